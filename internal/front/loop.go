package front

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/net/poll"
	"github.com/harrowgate/tappet/internal/net/security"
	"github.com/harrowgate/tappet/internal/script"
	"github.com/harrowgate/tappet/internal/traffic"
)

const (
	readBytesMax  = 64 << 10  // from one connection at a time
	writeBytesMax = 256 << 10 // likewise, give or take the last value

	// The loop writes to so many connections in each turn, and leaves further small writes to a courier.
	ownWritesMax     = 16
	deferredBytesMax = 16 << 10
)

// A loop is the part of a Server that only one goroutine touches, but for the inbox.
type loop struct {
	server *Server
	poller *poll.Poller

	mu    sync.Mutex
	inbox inbox

	side
	share
	laggards
	overdrawn   replyAccount // See holdForUser.
	clients     map[origin]*share
	clientsSeen int
	conns       map[*conn]bool
	blocked     []*line // of those that are shut out of the large window; the longest unserved first
	lines       map[lineKey]*line
	lanes       map[placement.GroupID]lane
	owed        time.Duration // all that has been charged for bytes

	spare           spareCalls
	streams         group.Streams
	batch           []*group.Request
	written         int // connections, in this turn
	ticks           int
	holdsBackSince  time.Duration // It is when shed last found nothing to free, or 0 if no client is held back.
	warned          []string      // These reasons have been logged in this tick.
	stopping, ended bool
	stopped         chan struct{} // closed once it has no connections left
	users           *security.Users
	scripts         script.Cache
	scriptsInUse    scriptsInUse

	loopPatience
	loopPublishing

	now           time.Duration // as of the last readClock
	reads, writes Waits         // of this turn
	meter         meter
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

func newLoop(s *Server) *loop {
	l := &loop{
		server: s, poller: s.config.Poller, in: make([]byte, readBytesMax), stopped: make(chan struct{}), meter: newMeter(),
		clients: map[origin]*share{}, conns: map[*conn]bool{}, lines: map[lineKey]*line{}, lanes: map[placement.GroupID]lane{},
		loopPatience: newLoopPatience(),
	}
	l.laggedAt = map[origin]int{}
	l.openRoom()
	l.joinPair(s.config.Beside)
	latestServer.Store(s)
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

// adopt gives the loop a connection, unless it is stopping.
func (l *loop) adopt(c *conn) (ok bool) {
	c.loop = l
	l.post(func(in *inbox) {
		if ok = !in.stopping; ok {
			in.arrived = append(in.arrived, c)
		}
	})
	return ok
}

// keepTime returns once ctx has ended, and then every connection.
func (l *loop) keepTime(ctx context.Context) {
	ticker := time.NewTicker(l.server.config.tick)
	defer ticker.Stop()
	for stop := ctx.Done(); ; {
		select {
		case <-ticker.C:
			l.post(func(in *inbox) { in.tick = true })
		case <-stop:
			stop = nil
			ticker.Reset(tickStopping)
			l.post(func(in *inbox) { in.stopping = true })
		case <-l.stopped:
			return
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
		c.start()
	}
	for _, errand := range in.errands {
		errand()
	}
	if in.stopping && !l.stopping {
		l.stopping, l.ticks = true, 0
		for c := range l.conns {
			c.finishAtRest()
			c.movedAt = 0
		}
	}
	if in.tick {
		l.tick()
	}
	if l.stopping && len(l.conns) == 0 && !l.ended {
		l.ended = true
		close(l.stopped)
	}
}

func (l *loop) tick() {
	l.ticks++
	l.warned = nil
	l.spare.shrink()
	l.readClock()
	l.watchWaiting()
	l.room.Tick()
	l.forgetMarks()
	l.measure()
	l.checkTrouble()
	overdue := l.stopping && l.ticks > int(stopWaitMax/tickStopping)
	before := l.users
	if users := l.server.config.Users; users != nil {
		l.users = users()
	}
	for c := range l.conns {
		if overdue {
			c.close()
			continue
		}
		c.finishAtRest()
		c.checkPatience()
		if l.users != before {
			c.checkLogin()
		}
		c.checkLeaver()
		c.checkProgress()
	}
	l.shedLaggards()
	maps.DeleteFunc(l.clients, func(_ origin, client *share) bool {
		client.keyBytes /= 2
		return client.held == [pools]int{}
	})
}

// warn logs one dropped client a tick for each of a few reasons. So a flood cannot fill the disk, and a common reason hides no rare one.
func (l *loop) warn(c *conn, why string) {
	const reasonsMax = 4
	total := l.server.dropped.Add(1)
	if len(l.warned) < reasonsMax && !slices.Contains(l.warned, why) {
		l.warned = append(l.warned, why)
		l.server.config.Log.Warn("dropping a client", "client", c.socket.RemoteAddr(), "why", why, "dropped", total)
	}
}
