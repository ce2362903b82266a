package sim

import (
	"cmp"
	"slices"
	"time"

	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/engine"
)

const machinesMax = 16

// A link carries frames one way between two machines. Its zero value is sound.
type link struct {
	cut             bool
	loss, duplicate float64
	delay           time.Duration
	straggle        float64 // the share of frames that are seconds late
	timeout         float64 // the share that TCP loses, and resends only after a timeout, with all that follow waiting
	lastArrival     time.Duration
	dials           bool // a new connection takes two round trips to open, as a real one does

	bytesPerSecond int           // 0 for no limit
	busyUntil      time.Duration // with what is queued
	hangups        int
	shares         *link // if set, it waits in that one's queue, as behind one uplink

	bytesMax int // as with a wrong MTU, a larger frame blocks the stream until it is closed; 0 for no limit
	blocked  bool
}

// abandon throws away what is queued.
func (l *link) abandon() { l.busyUntil, l.hangups, l.blocked = 0, l.hangups+1, false }

type network struct {
	links    [machinesMax + 1][machinesMax + 1]link
	withheld []pattern // a frame with a message that matches is held back
	held     []func()
	traps    []trap
	tape     *tape // nil unless frames are being recorded
	message  consensus.Message
}

func (s *simulation) link(from, to *machine) *link { return &s.links[from.id][to.id] }

func (s *simulation) send(from *process, to *machine, frame []byte) {
	s.witness(frame)
	hold := false
	for d := engine.Messages(frame, &from.pieces[to.id]); d.More(); {
		if err := s.message.Decode(&d); err != nil {
			s.violated("%v sent a bad frame: %v", from, err)
		}
		hold = hold || slices.ContainsFunc(s.withheld, func(p pattern) bool { return p(&s.message) })
	}
	arrive := func(p *process) {
		p.input(func() {
			if err := p.engine.Receive(from.id, frame); err != nil {
				s.violated("%v refused a frame from %v: %v", to, from, err)
			}
		})
	}
	if s.tape != nil {
		s.tape[to.id] = append(s.tape[to.id], arrive)
	}
	if hold {
		s.held = append(s.held, func() { s.arrive(to, arrive) })
	} else {
		s.queue(from.machine, to, len(frame), arrive)
	}
}

// queue has a frame wait its turn on a link that is throttled.
func (s *simulation) queue(from, to *machine, bytes int, arrive func(*process)) {
	l := s.link(from, to)
	if l.blocked = l.blocked || l.bytesMax > 0 && bytes > l.bytesMax; l.blocked {
		return
	}
	if l.bytesPerSecond == 0 {
		s.carry(from, to, arrive)
		return
	}
	hangups := l.hangups
	queue := cmp.Or(l.shares, l)
	queue.busyUntil = max(queue.busyUntil, s.now) + time.Duration(bytes)*sec/time.Duration(l.bytesPerSecond)
	s.after(queue.busyUntil-s.now, func() {
		if l.hangups == hangups && l.bytesPerSecond != 0 { // a link that was mended has let its queue go
			s.carry(from, to, arrive)
		}
	})
}

// carry takes something over a link, to whichever process is there when it arrives.
func (s *simulation) carry(from, to *machine, arrive func(*process)) {
	l := s.link(from, to)
	if l.cut || l.loss > 0 && s.chance(l.loss) {
		s.marks["frame lost"]++
		return
	}
	deliver := func() { s.arrive(to, arrive) }
	if l.duplicate > 0 && s.chance(l.duplicate) {
		s.marks["frame repeated"]++
		s.after(s.upTo(oneOf(s.dice, 10*ms, sec, 5*sec)), deliver)
	}
	if l.straggle > 0 && s.chance(l.straggle) {
		s.marks["frame overtaken"]++
		s.after(s.upTo(oneOf(s.dice, 50*ms, sec, 5*sec)), deliver)
		return
	}
	behindSnapshots := min(s.buffer, max(0, from.uploadsUntil-s.now))
	if l.timeout > 0 && s.chance(l.timeout) {
		l.lastArrival = max(l.lastArrival, s.now+200*ms)
	}
	l.lastArrival = max(l.lastArrival, s.now+behindSnapshots+s.lasting(s.hop+l.delay))
	s.after(l.lastArrival-s.now, deliver)
}

func (s *simulation) arrive(to *machine, arrive func(*process)) {
	switch p := to.process; {
	case p == nil:
	case p.paused != nil:
		p.backlog = append(p.backlog, func() { arrive(p) })
	default:
		arrive(p)
	}
}

// A tape has the frames that were sent to each machine, whether or not they arrived.
type tape [machinesMax + 1][]func(*process)

func (s *simulation) record() { s.tape = new(tape) }

func (s *simulation) stopRecording() (recorded *tape) {
	recorded, s.tape = s.tape, nil
	return recorded
}

// replay delivers a machine's frames again, as a network that had kept copies might.
func (s *simulation) replay(t *tape, to *machine) {
	s.note("old frames reach %v", to)
	for _, arrive := range t[to.id] {
		s.arrive(to, arrive)
	}
}

// redial keeps a link's frames waiting until it has a new connection.
func (s *simulation) redial(from, to *machine) {
	if l := s.link(from, to); l.dials {
		l.lastArrival = max(l.lastArrival, s.now+5*(s.hop+l.delay))
	}
}

// hangUp tells a peer that a machine's connection has closed.
func (s *simulation) hangUp(m, peer *machine) {
	if peer != m {
		s.carry(m, peer, func(p *process) {
			p.linkedUntil[m.id] = 0
			p.input(func() { p.engine.Lost(m.id) })
		})
		s.redial(m, peer)
	}
}

// cut stops all that any of the senders sends to any of the receivers.
func (s *simulation) cut(senders, receivers []*machine) {
	s.note("cut %v -> %v", senders, receivers)
	for _, from := range senders {
		for _, to := range receivers {
			s.link(from, to).cut = true
		}
	}
}

// split cuts the machines off from the rest, both ways.
func (s *simulation) split(side ...*machine) {
	s.cut(side, s.allBut(side...))
	s.cut(s.allBut(side...), side)
}

// reconnect mends every link, and lets go of the frames held back.
func (s *simulation) reconnect() {
	s.note("reconnected")
	s.links = network{}.links
	s.release()
}

func (s *simulation) release() {
	held := s.held
	s.withheld, s.held = nil, nil
	for _, deliver := range held {
		deliver()
	}
}
