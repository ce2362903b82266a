package front

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/net/poll"
	"github.com/harrowgate/tappet/internal/net/security"
)

const (
	turnPace      = 333 * time.Microsecond
	readBytesMax  = 64 << 10  // from one connection in one turn
	writeBytesMax = 256 << 10 // likewise, give or take the last value
)

// A loop is one goroutine and the connections that it alone touches. In each
// turn it reads what has arrived, submits it all at once, and then writes each
// connection's finished replies at once.
type loop struct {
	server     *Server
	poller     *poll.Poller
	population atomic.Int64

	mu    sync.Mutex
	inbox inbox

	spare     inbox
	conns     map[int]*conn // by descriptor
	touched   []*conn       // those with something to settle in this turn
	batch     []*group.Request
	calls     int // taken and not yet replied to
	heldBytes int
	round     round
	pacer     pacer
	sharers   int    // loops that have connections, or at least this one
	commands  uint64 // taken in this turn
	ticks     int
	warnedAt  int
	stopping  bool
	users     *security.Users

	now           time.Duration // as of the last readClock
	reads, writes Waits         // of this turn

	// Scratch space, which spares every connection its own.
	in, out []byte
	args    [][]byte
	command command.Command
}

// An inbox is what other goroutines leave for a loop.
type inbox struct {
	answered       []*call
	arrived        []*conn
	tick, stopping bool
}

func newLoop(s *Server) (*loop, error) {
	p, err := poll.New(turnPace)
	return &loop{server: s, poller: p, conns: map[int]*conn{}, in: make([]byte, readBytesMax), sharers: 1, warnedAt: -1}, err
}

// post changes the inbox, from any goroutine.
func (l *loop) post(change func(*inbox)) {
	l.mu.Lock()
	change(&l.inbox)
	l.mu.Unlock()
	l.poller.Wake()
}

// adopt gives the loop a connection, unless it is stopping.
func (l *loop) adopt(c *conn) (ok bool) {
	c.loop = l
	l.post(func(in *inbox) {
		if ok = !in.stopping; ok {
			in.arrived = append(in.arrived, c)
			l.population.Add(1)
		}
	})
	return ok
}

func (l *loop) run(ctx context.Context) {
	defer l.poller.Close()
	done := make(chan struct{})
	defer close(done)
	go l.keepTime(ctx, done)

	for report := l.report; !l.stopping || len(l.conns) > 0; {
		l.poller.Wait(l.patience(), report)
		l.submit()
		l.openInbox()
		l.nextRound()
		l.share()
		l.settle()
		l.submit()
		l.server.commands.Add(l.commands)
		l.commands = 0
		l.publishWaits()
	}
}

// patience is how long the loop may wait for input.
func (l *loop) patience() time.Duration {
	switch {
	case len(l.touched) > 0:
		return 0
	case len(l.round.deferred) > 0:
		return turnPace
	}
	return l.pacer.due(heavyShare * l.sharers)
}

// share takes the loop's part of what the node's clients may use.
func (l *loop) share() {
	l.sharers = 1
	for _, other := range l.server.loops {
		if other != l && other.population.Load() > 0 {
			l.sharers++
		}
	}
	l.readClock()
	l.pacer.pay(l.now, heavyShare*l.sharers)
}

func (l *loop) heldBytesMax() int { return nodeHeldBytesMax / l.sharers }

// settle goes once through the connections. One that has more to do is touched again, for the next turn.
func (l *loop) settle() {
	due := len(l.touched)
	for _, c := range l.touched {
		c.touched = false
		c.settle()
	}
	l.touched = slices.Delete(l.touched, 0, due)
}

func (l *loop) keepTime(ctx context.Context, done <-chan struct{}) {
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
		case <-done:
			return
		}
	}
}

func (l *loop) report(fd int, is poll.Readiness) {
	if c := l.conns[fd]; c != nil {
		c.ready(is)
	}
}

func (l *loop) touch(c *conn) {
	if !c.touched {
		c.touched = true
		l.touched = append(l.touched, c)
	}
}

func (l *loop) submit() {
	if len(l.batch) > 0 {
		l.server.member.Load().store.Submit(l.batch...)
		clear(l.batch)
		l.batch = l.batch[:0]
	}
}

func (l *loop) openInbox() {
	l.mu.Lock()
	in := l.inbox
	l.inbox = l.spare
	l.inbox.stopping = in.stopping
	l.mu.Unlock()

	for _, k := range in.answered {
		k.conn.answered(k)
	}
	for _, c := range in.arrived {
		l.conns[c.socket.FD()] = c
		c.start()
	}
	if in.stopping && !l.stopping {
		l.stopping, l.ticks = true, 0
		for _, c := range l.conns {
			c.finish()
			c.movedAt = 0
		}
	}
	if in.tick {
		l.tick()
	}
	clear(in.answered)
	clear(in.arrived)
	l.spare = inbox{answered: in.answered[:0], arrived: in.arrived[:0]}
}

func (l *loop) tick() {
	l.ticks++
	overdue := l.stopping && l.ticks > int(stopWaitMax/tickStopping)
	before := l.users
	if users := l.server.config.Users; users != nil {
		l.users = users()
	}
	for _, c := range l.conns {
		if overdue {
			c.close()
			continue
		}
		if l.users != before {
			c.checkLogin()
		}
		c.checkProgress()
	}
}

// shed closes the connections that hold the most memory, until the loop is within its budget.
func (l *loop) shed() {
	for l.heldBytes > l.heldBytesMax() {
		var largest *conn
		for _, c := range l.conns {
			if largest == nil || c.heldBytes > largest.heldBytes {
				largest = c
			}
		}
		l.warn(largest, "clients' buffers are full, and this one held the most")
		largest.close()
	}
}

// warn logs at most one dropped client a tick, or a flood would fill the disk.
func (l *loop) warn(c *conn, why string) {
	total := l.server.dropped.Add(1)
	if l.warnedAt != l.ticks {
		l.warnedAt = l.ticks
		l.server.config.Log.Warn("dropping a client", "client", c.socket.RemoteAddr(), "why", why, "dropped", total)
	}
}
