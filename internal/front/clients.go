package front

import (
	"net/netip"
	"sync"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"github.com/harrowgate/tappet/internal/front/budget"
	"github.com/harrowgate/tappet/internal/net/security"
	"github.com/harrowgate/tappet/internal/wire"
)

// An origin names a client: the connections from one address that first logged in as one user.
type origin struct {
	source netip.Prefix
	login  security.Login
}

// A client is what all the loops of a server know of an origin.
type client struct {
	*budget.Client
	number    int
	loginHash uint64 // It is part of each patience.Event.Write. The host is not, since a copy may come through another load balancer.

	busyLoops atomic.Int32           // So many loops have work of its. See conn.charge.
	slowIn    [LoopsMax]atomic.Int32 // So many of its connections in each loop are slow. See conn.checkSlowness.

	largeWeight int // The lock of the large window guards this,
	loops       int // and that of the clients this, which counts its parts.
}

// A clientPart is a client's connections in one loop.
type clientPart struct {
	*client
	branch
	memory budget.Part
	// keyBytes is the most that its wide reads have got for each key. It halves in each tick.
	keyBytes          int
	isBusy, isChanged bool // It counts in busyLoops, and it is in loop.changed.
}

// clients are all those of a server.
type clients struct {
	count    atomic.Int64
	holdBack atomic.Bool // Some are held back. See shed.

	mu   sync.Mutex
	all  map[origin]*client
	seen int
}

// join returns a client for one more loop, which must leave it again.
func (s *Server) join(from origin) *client {
	cs := &s.clients
	cs.mu.Lock()
	defer cs.mu.Unlock()
	c := cs.all[from]
	if c == nil {
		var user string
		if s.config.Users != nil {
			user = from.login.Name()
		}
		cs.seen++
		c = &client{Client: s.memory.NewClient(user), number: cs.seen}
		c.loginHash = xxh3.HashString(from.login.Name())
		cs.all[from] = c
		cs.count.Add(1)
	}
	c.loops++
	return c
}

func (cs *clients) leave(from origin) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	if cs.all[from].loops--; cs.all[from].loops == 0 {
		delete(cs.all, from)
		cs.count.Add(-1)
	}
}

// each visits them all, under the lock.
func (cs *clients) each(visit func(origin, *client)) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	for from, c := range cs.all {
		visit(from, c)
	}
}

// open gives a connection its accounts in the loop.
func (l *loop) open(c *conn) {
	part := l.clients[c.origin]
	if part == nil {
		part = &clientPart{client: l.server.join(c.origin)}
		part.memory, part.below, l.clients[c.origin] = part.NewPart(), &part.branch, part
		part.inAnswered.below = &part.branch
		l.admit(&part.share)
	}
	c.share, c.inAnswered, c.client, c.replies.Client = share{conn: c}, share{conn: c}, part, part.Client
	part.admit(&c.share)
	c.pipeline.Enter(&l.streams)
	c.hold(budget.Sockets, 1)
}

// forgetClients runs in each tick.
func (l *loop) forgetClients() {
	l.showHoldings()
	for from, part := range l.clients {
		if part.keyBytes /= 2; *part.memory.Held() == (budget.Holdings{}) {
			delete(l.clients, from)
			l.server.clients.leave(from)
		}
	}
}

// hold counts so much more of a pool for a connection, its client and its address.
func (c *conn) hold(p budget.Pool, n int) {
	l, part := c.loop, c.client
	c.held[p] += n
	part.memory.Add(p, n)
	l.memory.Add(p, n)
	if !part.isChanged {
		part.isChanged, l.changed = true, append(l.changed, part)
	}
}

// showHoldings tells the other loops what this one holds.
func (l *loop) showHoldings() {
	for _, part := range l.changed {
		part.memory.Show()
		isBusy := part.place > 0 || part.memory.Held()[budget.Calls] > 0
		if isBusy != part.isBusy {
			part.busyLoops.Add(int32(wire.Bit(isBusy)) - int32(wire.Bit(part.isBusy)))
		}
		part.isBusy, part.isChanged = isBusy, false
	}
	clear(l.changed)
	l.changed = l.changed[:0]
	l.memory.Show()
}
