package backend

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"syscall"
	"time"

	"github.com/harrowgate/tappet/internal/base/fifo"
	"github.com/harrowgate/tappet/internal/base/pause"
	"github.com/harrowgate/tappet/internal/net/poll"
	"github.com/harrowgate/tappet/internal/net/tcp"
	"github.com/harrowgate/tappet/internal/resp"
)

const (
	dialTimeout = 5 * time.Second
	redialPause = 500 * time.Millisecond
	// A thread opens so many connections to a node at once.
	dialsMax = 4
)

// A pool is one thread's connections to one node. They are used in turn, as those of many small processes would be.
type pool struct {
	thread        *thread
	addr          string
	open, dialing int
	down          bool // A connection has failed since one was last opened or answered.

	idle    queue[*conn]
	waiting queue[*request] // These have found no idle connection.
	shares  []Share         // These are of the present run, by the second.
}

type queue[T any] struct {
	items  []T
	memory fifo.Memory[T]
}

func (q *queue[T]) push(item T) { q.items = q.memory.Append(q.items, item) }

func (q *queue[T]) pop() (item T) {
	item, q.items = q.items[0], q.items[1:]
	return item
}

// A conn carries one request at a time.
type conn struct {
	pool    *pool
	socket  *poll.Socket
	stream  io.ReadWriter // It is the socket, or TLS over it.
	request *request      // It is nil while the connection is idle.
	in      []byte        // This is the start of a reply.
}

// An opening is the result of a dial, which runs on a goroutine of its own.
type opening struct {
	*conn
	owner *request
	err   error
}

// fill begins to open the connections that the pool should have by itself.
func (p *pool) fill(way Redial) {
	size, atOnce := p.thread.poolSize, dialsMax
	switch way {
	case Eager:
		atOnce = size
	case OnDemand, Each:
		size = 1
	}
	for p.open+p.dialing < size && p.dialing < atOnce {
		p.dialFor(nil)
	}
}

// refill is fill during a run.
func (p *pool) refill() { p.fill(p.thread.backend.plan.Redial) }

// dialsBy reports whether a request should open a connection in that way.
func (p *pool) dialsBy(way Redial) bool {
	return p.thread.backend.plan.Redial == way && !p.down && p.open+p.dialing < p.thread.poolSize
}

// dialFor begins to open a connection, which is kept for the request if there is one.
func (p *pool) dialFor(r *request) {
	t, c, waits := p.thread, &conn{pool: p}, p.down
	p.dialing++
	go func() {
		if waits {
			pause.For(t.backend.life, redialPause)
		}
		t.openings <- opening{c, r, c.dial()}
	}()
}

func (c *conn) dial() (err error) {
	if c.socket, c.stream, err = c.pool.thread.backend.dial(c.pool.addr); err == nil {
		c.socket.Ready = c.receive
	}
	return err
}

// dial returns a socket for a thread's poller, and what to read and write it through.
func (b *Backend) dial(addr string) (*poll.Socket, io.ReadWriter, error) {
	ctx, cancel := context.WithTimeout(b.life, dialTimeout)
	defer cancel()
	plain, err := tcp.Dial(ctx, addr)
	if err != nil {
		return nil, nil, err
	}
	socket := poll.Wrap(plain)
	opened, err := b.access.Open(ctx, socket, addr)
	if err != nil {
		return nil, nil, err
	}
	return socket, opened.Conn, socket.Detach()
}

// adopt takes the result of a dial.
func (p *pool) adopt(o opening) error {
	if p.dialing--; o.owner != nil {
		p.waiting.push(o.owner)
	}
	if p.down = o.err != nil; p.down {
		p.turnAwayWaiting()
		return o.err
	}
	p.open++
	p.thread.conns[o.conn] = true
	if err := p.thread.poller.Watch(o.socket, poll.Readable); err != nil {
		o.drop(err)
		return err
	}
	p.offer(o.conn)
	return nil
}

func (p *pool) turnAwayWaiting() {
	for len(p.waiting.items) > 0 {
		p.thread.tryElsewhere(p.waiting.pop(), p)
	}
}

func (p *pool) submit(r *request) {
	switch {
	case p.dialsBy(Each):
		p.dialFor(r)
	case len(p.idle.items) > 0:
		p.idle.pop().send(r, false)
	case p.down:
		p.thread.tryElsewhere(r, p)
	default:
		if p.waiting.push(r); p.dialsBy(OnDemand) {
			p.dialFor(nil)
		}
	}
}

// offer gives a connection that has come free to the request that has waited longest.
func (p *pool) offer(c *conn) {
	if p.dropOverdue(); len(p.waiting.items) > 0 {
		c.send(p.waiting.pop(), false)
	} else {
		p.idle.push(c)
	}
}

var errNeverSent = errors.New("not sent in time: every connection to its node was busy")

func (p *pool) dropOverdue() {
	for len(p.waiting.items) > 0 && p.thread.isOverdue(p.waiting.items[0]) {
		p.thread.fail(p.waiting.pop(), notDone, errNeverSent)
	}
}

var errNoRoom = errors.New("the kernel had no room for a request")

func (c *conn) send(r *request, withSource bool) {
	t := c.pool.thread
	c.request, r.sent = r, t.now()
	t.out = r.appendCommand(t.out[:0], t.backend.trains, withSource)
	if _, err := c.stream.Write(t.out); err != nil {
		c.drop(err)
	} else if len(c.socket.Unsent()) > 0 {
		c.drop(errNoRoom)
	}
}

var errUnasked = errors.New("a reply came that no request had asked for")

func (c *conn) receive(poll.Readiness) {
	t := c.pool.thread
	c.socket.Allow(len(t.in))
	for {
		n, err := c.stream.Read(t.in)
		c.in = append(c.in, t.in[:n]...)
		size := replyLength(c.in)
		switch {
		case size > 0 && (c.request == nil || size < len(c.in)) || len(c.in) > len(t.in):
			c.dropForSurplus(size)
		case size > 0:
			reply, r := c.in, c.request
			c.in, c.request, c.pool.down = c.in[:0], nil, false
			t.take(c, r, reply)
		case err == nil:
			continue
		case !errors.Is(err, syscall.EAGAIN):
			c.drop(err)
		}
		return
	}
}

// dropForSurplus is for more bytes than one reply can have. Any ordinary client would use them, so they count as a wrong answer,
// unless they are an error with which the store is hanging up. The first so many are a whole reply.
func (c *conn) dropForSurplus(size int) {
	t, surplus := c.pool.thread, c.in
	if r := c.request; r != nil && size > 0 {
		if surplus = c.in[size:]; resp.Kind(c.in[0]) != resp.Error && r.take(c.in[:size]) {
			c.request = nil
			t.end(r)
		}
	}
	if len(surplus) == 0 || resp.Kind(surplus[0]) != resp.Error {
		t.misfit = cmp.Or(t.misfit, fmt.Errorf("the reply %.60q, of %d bytes or more, %w", c.in, len(c.in), resp.ErrMisfit))
	}
	c.drop(errUnasked)
}

// drop closes the connection. A read on it is tried again, but a script never is, since it may have run.
func (c *conn) drop(cause error) {
	p, t := c.pool, c.pool.thread
	c.close()
	p.open, p.down = p.open-1, true
	switch r := c.request; {
	case r == nil:
		p.idle.items = slices.DeleteFunc(p.idle.items, func(idle *conn) bool { return idle == c })
	case r.action.writes():
		t.fail(r, unknown, cause)
	default:
		t.tryElsewhere(r, p)
	}
	p.turnAwayWaiting()
}

func (c *conn) close() {
	t := c.pool.thread
	_ = t.poller.Watch(c.socket, poll.Unwatched) // Closing it ends the watch anyway.
	c.socket.Release()
	delete(t.conns, c)
}
