package front

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/front/budget"
	"github.com/harrowgate/tappet/internal/net/poll"
	"github.com/harrowgate/tappet/internal/traffic"
)

const (
	readBytesMax  = 64 << 10  // from one connection at a time
	writeBytesMax = 256 << 10 // likewise, give or take the last value
)

// A loop serves some of a Server's connections. Only one goroutine touches it, but for the inbox and what is atomic.
type loop struct {
	server      *Server
	poller      *poll.Poller
	index       int
	needsOthers bool // It is one of several at a plain address. See abreast.go.

	mu         sync.Mutex
	inbox      inbox
	population atomic.Int64 // So many connections are in it, or on their way.

	branch
	onlyReplies bool // The present go is for a connection that has been answered, and takes no input.

	clients map[origin]*clientPart
	changed []*clientPart // See showHoldings.
	conns   map[*conn]bool
	polled  []readyConn   // in this turn
	owed    time.Duration // all that has been charged for bytes

	memory         budget.Part
	limits         budget.Limits // as of the last shed
	shedAgainAt    time.Duration // Until then, shed does not look for memory to free.
	awaitsShedding bool          // See leaveSheddingToOthers.

	spare           spareCalls
	streams         group.Streams
	batch           []*group.Request
	ticks           int
	stopping, ended bool
	stopped         chan struct{} // closed once it has no connections left
	scriptsInUse    scriptsInUse
	sealing         sealing

	loopPatience
	abreast
	loopPublishing

	now           time.Duration // as of the last readClock
	reads, writes Waits         // of this turn
	meter         meter
	commands      atomic.Uint64
	usage         atomic.Pointer[Usage] // as of the last tick
	sampler       traffic.Sampler

	// Scratch space, which spares every connection its own.
	in, out     []byte
	args        [][]byte
	decodedArgs [][]byte
	parsed      command.Parsed
	unpacked    command.Parsed // for the commands inside a BATCH
}

// An inbox is what other goroutines leave for a loop.
type inbox struct {
	finished       []*call // tasks
	prepared       []preparation
	arrived        []*conn
	errands        []func() // They run on the loop.
	tick, stopping bool
}

func newLoop(s *Server, index int, poller *poll.Poller) *loop {
	l := &loop{
		server: s, poller: poller, index: index, needsOthers: s.isPlain() && len(s.config.Pollers) > 1,
		in: make([]byte, readBytesMax), stopped: make(chan struct{}), meter: newMeter(&s.names),
		clients: map[origin]*clientPart{}, conns: map[*conn]bool{}, memory: s.memory.NewPart(), limits: s.memory.Limits(),
		loopPatience: newLoopPatience(), sampler: traffic.Sampler{OneOf: len(s.config.Pollers)},
	}
	l.usage.Store(new(Usage))
	if s.config.NewRelay != nil {
		l.relay = s.config.NewRelay(poller.Wake)
	}
	if index == 0 {
		l.openRoom()
	}
	return l
}

// post changes the inbox, from any goroutine.
func (l *loop) post(change func(*inbox)) {
	l.mu.Lock()
	change(&l.inbox)
	l.mu.Unlock()
	l.poller.Wake()
}

// soon has the loop run an errand, for any goroutine.
func (l *loop) soon(errand func()) {
	l.post(func(in *inbox) { in.errands = append(in.errands, errand) })
}

// keepTime returns once ctx has ended, and then every connection.
func (s *Server) keepTime(ctx context.Context) {
	ticker := time.NewTicker(s.config.tick)
	defer ticker.Stop()
	postAll := func(change func(*inbox)) {
		for _, l := range slices.Backward(s.loops) {
			l.post(change)
		}
	}
	for stop, left := ctx.Done(), s.loops; len(left) > 0; {
		select {
		case <-ticker.C:
			postAll(func(in *inbox) { in.tick = true })
			s.closeExcessSpares()
		case <-stop:
			stop = nil
			ticker.Reset(tickStopping)
			postAll(func(in *inbox) { in.stopping = true })
		case <-left[0].stopped:
			left = left[1:]
		}
	}
}

func (l *loop) openInbox() {
	l.mu.Lock()
	in := l.inbox
	l.inbox = inbox{stopping: in.stopping}
	l.mu.Unlock()

	l.checkEarlySubscribers()
	for _, k := range in.finished {
		k.finishTask()
	}
	for _, p := range in.prepared {
		p.finish()
	}
	for _, c := range in.arrived {
		c.enter()
	}
	for _, errand := range in.errands {
		errand()
	}
	if in.stopping && !l.stopping {
		l.stopping, l.ticks = true, 0
		for c := range l.conns {
			c.finishAtRest()
			c.movedAt = 0
			if c.cause == askedForJob {
				l.enqueue(c)
			}
		}
	}
	if in.tick {
		l.tick()
	}
	// The pop of a connection that is closed may yet have an item to give back.
	if l.stopping && len(l.conns) == 0 && !l.ended && (l.server.blocked.Load() == 0 || l.isOverdue()) {
		l.ended = true
		close(l.stopped)
	}
}

func (l *loop) tick() {
	l.ticks++
	l.spare.shrink()
	l.readClock()
	l.watchWaiting()
	l.measure()
	if l.index == 0 {
		l.room.Tick()
		l.forgetMarks()
		l.server.laggards.tick()
		l.server.warned.clear()
		l.server.measure(l.now)
	}
	l.checkTrouble()
	for c := range l.conns {
		if l.isOverdue() {
			c.end(dropped)
			continue
		}
		c.finishAtRest()
		c.checkPatience()
		c.heedUsers()
		c.checkLeaver()
		c.checkProgress()
	}
	l.shedLaggards()
	l.forgetClients()
}

// isOverdue reports whether the loop has been stopping for as long as it may.
func (l *loop) isOverdue() bool { return l.stopping && l.ticks > int(stopWaitMax/tickStopping) }

// warnedMax is for so many reasons a tick.
const warnedMax = 4

// warn logs one dropped client a tick for each of a few reasons. So a flood cannot fill the disk, and a common reason hides no rare one.
func (l *loop) warn(c *conn, why string) {
	total := l.server.dropped.Add(1)
	if _, isNew := l.server.warned.admit(why, warnedMax); isNew {
		l.server.config.Log.Warn("dropping a client", "client", c.socket.RemoteAddr(), "why", why, "dropped", total)
	}
}
