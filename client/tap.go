package client

import (
	"context"
	"maps"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/harrowgate/tappet/internal/base/shrink"
	"github.com/harrowgate/tappet/internal/resp"
)

const (
	// tapPace is how often an idle tap asks for its node's claim. If nothing at all comes for tapPatience, other nodes are asked who leads.
	tapPace, tapPatience = 100 * time.Millisecond, 250 * time.Millisecond
	// tapSilenceMax is when its connection is given up. That loses messages, so it outlasts any mere pause.
	tapSilenceMax = 5 * time.Second
	// listenTopicsMax keeps one LISTEN far below the size of the largest command.
	listenTopicsMax = 256
)

// A tap is a listener's connection to one node. It works in rounds: it sends what has changed, in resp.Listen, and
// waits for the replies, while messages come in between. When the connection ends, so does the tap.
type tap struct {
	listener *Listener
	node     *node
	wake     chan struct{}
	reads    atomic.Int64 // This rises whenever something has come.

	// The listener's lock guards these.
	topics                   map[resp.Topic]struct{}      // The node has these, or is about to.
	ended                    int                          // See shrink.Delete.
	changes                  map[resp.Topic]int           // These are for the next round.
	missed                   *resp.SlotSet                // The next round asks for the recent messages of these slots.
	repeats                  map[resp.Topic]time.Duration // It also asks for those of these topics, up to such an age.
	version, sent, confirmed uint64                       // Every change makes a version, and a round sends and confirms the latest.
	claim                    resp.Claim
	progress                 resp.Extents // This came with the claim.
	heardAt                  time.Time    // This is when those came.
	doubted                  bool         // The node is silent, or the tap has ended.
}

// tapAt needs l.mu.
func (l *Listener) tapAt(n *node) *tap {
	if l.taps[n] == nil {
		p := &tap{listener: l, node: n, wake: make(chan struct{}, 1), topics: map[resp.Topic]struct{}{}, changes: map[resp.Topic]int{}}
		l.taps[n] = p
		for t := range l.patterns {
			p.set(t, l.topics[t])
		}
		go p.run()
	}
	return l.taps[n]
}

// set returns the version that has the change.
func (p *tap) set(t resp.Topic, subscribers int) uint64 {
	if p.retired() {
		return 0
	}
	if p.changes[t], p.topics[t] = subscribers, struct{}{}; subscribers == 0 {
		shrink.Delete(&p.topics, t, &p.ended)
	}
	return p.advance()
}

// askToRepeat has the next round bring the slot's recent messages.
func (p *tap) askToRepeat(slot uint16) {
	if p.missed == nil {
		p.missed = new(resp.SlotSet)
	}
	p.missed.Add(slot)
}

// askToRepeatTopic returns the version whose round brings the topic's messages, up to an age.
func (p *tap) askToRepeatTopic(t resp.Topic, age time.Duration) uint64 {
	if p.repeats == nil {
		p.repeats = map[resp.Topic]time.Duration{}
	}
	p.repeats[t] = age
	return p.advance()
}

func (p *tap) advance() uint64 {
	p.version++
	signal(p.wake)
	return p.version
}

// A round is so many commands, whose last reply confirms a version.
type round struct {
	commands int
	version  uint64
}

func (p *tap) run() {
	l, c := p.listener, p.node.client
	ctx, end := context.WithCancel(c.ctx)
	defer end()
	defer func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		p.retire()
	}()
	rounds, confirmed := make(chan round, 1), make(chan struct{}, 1)
	go p.watch(ctx, end)
	conn, err := c.connect(ctx, p.node.addr, c.cluster)
	if err != nil {
		return
	}
	context.AfterFunc(ctx, func() { conn.Close() })
	go func() {
		defer end()
		p.receive(conn, rounds, confirmed)
	}()

	for busyAt := time.Now(); ; {
		commands, r := p.nextRound(&busyAt)
		if r.commands == 0 {
			return
		}
		rounds <- r
		if _, err := conn.Write(commands); err != nil {
			return
		}
		select {
		case <-confirmed:
		case <-ctx.Done():
			return
		}
		select {
		case <-p.wake:
		case <-time.After(tapPace):
		}
	}
}

// retire needs the listener's lock. The next probe that finds the node makes a new tap.
func (p *tap) retire() {
	if l := p.listener; l.taps[p.node] == p {
		delete(l.taps, p.node)
	}
	p.doubted = true
	p.changes, p.topics = nil, nil
}

func (p *tap) retired() bool { return p.listener.taps[p.node] != p }

// nextRound returns no commands if the tap has long had no topics.
func (p *tap) nextRound(busyAt *time.Time) (commands []byte, r round) {
	p.listener.mu.Lock()
	if len(p.topics)+len(p.changes) > 0 || p.confirmed < p.version {
		*busyAt = time.Now()
	} else if time.Since(*busyAt) > idleMax {
		defer p.listener.mu.Unlock()
		p.retire()
		return nil, round{}
	}
	changes, missed, repeats := p.changes, p.missed, p.repeats
	p.changes, p.missed, p.repeats, p.sent, r.version = map[resp.Topic]int{}, nil, nil, p.version, p.version
	p.listener.mu.Unlock()

	for topics := slices.Collect(maps.Keys(changes)); len(topics) > 0 || r.commands == 0; r.commands++ {
		words, n := []string{resp.Listen}, min(len(topics), listenTopicsMax)
		for _, t := range topics[:n] {
			words = append(words, strconv.Itoa(int(t.Kind)), t.Name, strconv.Itoa(min(changes[t], resp.SubscribersMax)))
		}
		commands, topics = resp.AppendCommand(commands, words...), topics[n:]
	}
	if missed != nil {
		commands = resp.AppendCommand(commands, resp.Listen, string(missed[:]))
		r.commands++
		maps.DeleteFunc(repeats, func(t resp.Topic, _ time.Duration) bool { // They would come twice.
			slot, _ := slotOf(t)
			return missed.Has(slot)
		})
	}
	for topics := range slices.Chunk(slices.Collect(maps.Keys(repeats)), listenTopicsMax) {
		words := []string{resp.Listen, resp.Repeat}
		for _, t := range topics {
			words = append(words, strconv.Itoa(int(t.Kind)), t.Name, strconv.FormatInt(int64(repeats[t]), 10))
		}
		commands = resp.AppendCommand(commands, words...)
		r.commands++
	}
	return commands, r
}

// watch doubts a node that has gone silent, and in the end gives it up. It counts ticks, so a pause of this process is not held against the node.
func (p *tap) watch(ctx context.Context, end func()) {
	const tick = 50 * time.Millisecond
	defer end()
	pace := time.NewTicker(tick)
	defer pace.Stop()
	for reads, silent := int64(0), time.Duration(0); silent < tapSilenceMax; {
		select {
		case <-ctx.Done():
			return
		case <-pace.C:
		}
		if silent += tick; p.reads.Load() != reads {
			reads, silent = p.reads.Load(), 0
		}
		p.listener.mu.Lock()
		p.doubted = silent >= tapPace+tapPatience || p.retired()
		p.listener.mu.Unlock()
	}
}

// receive returns when the connection has ended, or the node has said something that it should not.
func (p *tap) receive(conn *connection, rounds <-chan round, confirmed chan struct{}) {
	var r reply
	var current round
	var messages []resp.Message
	for bytes := 0; r.read(conn.from, 0) == nil; {
		p.reads.Add(1)
		m, isMessage := r.message()
		if isMessage {
			messages, bytes = append(messages, m), bytes+bytesOf(&m)
		}
		if len(messages) > 0 && (!isMessage || conn.from.Buffered() == 0 || bytes >= passBytesMax) {
			p.listener.pass(p, messages)
			messages, bytes = nil, 0
		}
		switch {
		case isMessage:
			continue
		case r.kind != '$' || current.commands+len(rounds) == 0:
			return
		case current.commands == 0:
			current = <-rounds
		}
		if current.commands--; current.commands == 0 {
			p.confirm(current.version, resp.Claim(r.text))
			signal(confirmed)
		}
	}
}

// Messages are passed on in lists of about passBytesMax, in which each counts for messageBytes besides its text.
const passBytesMax, messageBytes = 64 << 10, 64

func bytesOf(m *resp.Message) int {
	return len(m.Name) + len(m.Channel) + len(m.Payload) + messageBytes
}

func (p *tap) confirm(version uint64, claim resp.Claim) {
	l := p.listener
	l.mu.Lock()
	defer l.mu.Unlock()
	p.confirmed, p.claim, p.doubted = version, claim, p.retired()
	p.heardAt = time.Now()
	l.noteProgress(p)
	l.release()
}

// message reads what resp.Exact has written.
func (r *reply) message() (m resp.Message, ok bool) {
	f := r.items
	if len(f) < 7 {
		return m, false
	}
	m.Kind, m.Name, m.Channel, m.Payload = resp.TopicKind(f[0].number), f[1].text, f[2].text, f[3].text
	m.Place.Reign, m.Replayed = resp.Reign{Handoff: uint64(f[4].number), Term: uint64(f[5].number)}, f[6].number != 0
	if len(f) >= 9 {
		m.Place.Stamp, m.Place.Number = uint64(f[7].number), uint64(f[8].number)
	}
	if len(f) >= 10 {
		m.Age = time.Duration(f[9].number)
	}
	return m, true
}
