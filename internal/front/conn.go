package front

import (
	"errors"
	"io"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/harrowgate/tappet/internal/front/resp"
	"github.com/harrowgate/tappet/internal/net/poll"
	"github.com/harrowgate/tappet/internal/net/security"
)

// What clients may make a node hold. A connection at one of these limits is not
// read until it has room again.
const (
	// One group's election holds up a connection's replies for up to 2 s, and
	// its commands for other groups should go on meanwhile.
	connCallsMax = 32 << 10
	nodeCallsMax = 128 << 10
	connCallsMin = 16 // allowed even when the node is at its limit

	connCallBytesMax   = 8 << 20
	connUnsentBytesMax = 16 << 20

	// Past this much in buffers and calls, the loops close their largest connections.
	nodeHeldBytesMax = 128 << 20
)

type phase uint8

const (
	serving   phase = iota
	finishing       // takes no more commands, but owes replies
	lingering       // owes nothing; closing while input still arrives would reset the last replies away
	closed
)

// A conn is one client's connection.
type conn struct {
	server  *Server
	loop    *loop // nil until it has logged in
	socket  *poll.Socket
	stream  io.ReadWriter // the socket, or TLS over it
	phase   phase
	touched bool
	ended   bool // the client will send no more
	paused  bool // in starts with a command for which there was no room
	movedAt int  // the tick at which the client last made progress, or began to owe some

	in         []byte // read and not yet taken
	head, tail *call  // taken and not yet replied to, oldest first
	calls      int
	callBytes  int
	replyBytes atomic.Int64
	heldBytes  int

	work      time.Duration // in the window
	round     int           // the last in which it took a command
	roundWork time.Duration // in that round
	deferred  bool          // it waits for the next round
	busy      bool          // counted in Server.busy
	paid      time.Duration // by the pacer, and not yet used
	claiming  bool          // it waits for the pacer

	session uint64
	version resp.Version
	name    string
	login   security.Login
	role    security.Role
	inMulti bool
}

func (c *conn) start() {
	c.movedAt = c.loop.ticks
	c.checkLogin()
	c.take(nil) // what came with the login
	c.receive() // and what TLS has read beyond that
}

// checkLogin holds an open connection to the users as they are now.
func (c *conn) checkLogin() {
	users := c.server.config.Users
	if users == nil || c.phase != serving {
		return
	}
	if c.role = users().RoleOf(c.login); c.role == security.Nobody {
		c.fail(errNoAuth)
	}
}

func (c *conn) ready(is poll.Readiness) {
	if is&poll.Writable != 0 {
		sent, err := c.socket.Drain()
		if err != nil {
			c.close()
			return
		}
		if sent > 0 {
			c.movedAt = c.loop.ticks
		}
		c.loop.touch(c)
	}
	switch {
	case is&(poll.Readable|poll.Broken) != 0 && c.socket.Watched()&poll.Readable != 0:
		c.receive()
	case is&poll.Broken != 0:
		c.close()
	}
}

func (c *conn) receive() {
	c.loop.touch(c)
	c.socket.Allow(readBytesMax)
	for {
		n, err := c.stream.Read(c.loop.in)
		if n > 0 && c.phase == serving {
			c.take(c.loop.in[:n])
		}
		if err != nil {
			if !errors.Is(err, unix.EAGAIN) {
				c.ended = true
			}
			return
		}
	}
}

// take runs as many commands as there is room for, and keeps the rest of the input.
func (c *conn) take(arrived []byte) {
	l := c.loop
	l.readClock()
	in := arrived
	if len(c.in) > 0 {
		c.in = append(c.in, arrived...)
		in = c.in
	} else {
		c.progress()
	}
	rest := in
	for c.paused = false; len(rest) > 0 && c.phase == serving; {
		args, n, err := resp.ParseCommand(rest, l.args)
		l.args = args
		if err != nil {
			c.fail("ERR " + err.Error())
		} else if n == 0 {
			break
		} else if len(args) > 0 && !(c.hasRoom() && c.inRound() && c.run(args, n)) {
			c.paused = true
			break
		}
		rest = rest[n:]
	}
	switch {
	case len(rest) == 0 || c.phase != serving:
		c.in = nil
	case len(rest) < len(in):
		c.progress()
		fallthrough
	case len(c.in) == 0:
		c.in = append(c.in[:0], rest...)
	}
	c.checkBusy()
}

// progress notes progress in sending commands, which counts for nothing while
// the client has to read.
func (c *conn) progress() {
	if len(c.socket.Unsent()) == 0 {
		c.movedAt = c.loop.ticks
	}
}

// hasRoom is false only while the connection has calls or a backlog, whose
// progress will settle it again.
func (c *conn) hasRoom() bool {
	if c.tail != nil && c.tail.alone {
		return false
	}
	return c.withinShare() && c.inWindow() && c.calls < connCallsMax && c.callBytes < connCallBytesMax &&
		c.replyBytes.Load() < connReplyBytesMax/2 && len(c.socket.Unsent()) < connUnsentBytesMax
}

// withinShare lets any connection use the loop's room for calls while there is some, and then only its own part.
func (c *conn) withinShare() bool {
	l := c.loop
	calls, bytes := nodeCallsMax/l.sharers, l.heldBytesMax()/2
	if c.calls < connCallsMin || l.calls < calls && l.heldBytes < bytes {
		return true
	}
	return c.calls < calls/len(l.conns) && c.callBytes < bytes/len(l.conns)
}

// settle ends the connection's part in a turn.
func (c *conn) settle() {
	if c.phase == closed {
		return
	}
	if c.reply() != nil {
		c.close()
		return
	}
	if c.paused && !c.claiming && !c.deferred && c.hasRoom() {
		before := c.calls
		if c.take(nil); c.calls > before {
			c.loop.touch(c)
		}
	}
	if c.ended && !c.paused {
		c.finish()
	}
	if c.phase != serving && c.head == nil && len(c.socket.Unsent()) == 0 {
		if c.ended {
			c.close()
			return
		}
		c.linger()
	}

	watched := poll.Broken
	if !c.paused && !c.ended {
		watched |= poll.Readable
	}
	if len(c.socket.Unsent()) > 0 {
		watched |= poll.Writable
	}
	if c.loop.poller.Watch(c.socket, watched) != nil {
		c.close()
		return
	}
	c.checkBusy()
	c.hold(cap(c.in) + cap(c.socket.Unsent()) + c.callBytes)
	c.loop.shed()
}

// reply writes one turn's worth of the replies that are ready and have none before them that is not.
func (c *conn) reply() error {
	if !c.canReply() {
		return nil
	}
	l := c.loop
	l.readClock()
	out := l.out[:0]
	for c.canReply() {
		k := c.head
		if !k.partlyShown() && !c.afford(time.Duration(k.largeBytes())*byteWork) {
			break
		}
		out = k.appendReply(out)
		if !k.partlyShown() {
			l.observe(k)
			c.pop().release()
		}
		if len(out) >= writeBytesMax {
			l.touch(c)
			break
		}
	}
	if len(out) == 0 {
		return nil
	}
	if cap(out) <= 2*valueBytesMax {
		l.out = out
	}
	c.progress()
	_, err := c.stream.Write(out)
	return err
}

// canReply leaves a large reply where it is until the client reads: there it is no copy.
func (c *conn) canReply() bool {
	if c.head == nil || !c.head.done {
		return false
	}
	if c.head.replyBytes > 0 {
		return len(c.socket.Unsent()) < writeBytesMax
	}
	return len(c.socket.Unsent()) < connUnsentBytesMax
}

func (c *conn) hold(bytes int) {
	c.loop.heldBytes += bytes - c.heldBytes
	c.heldBytes = bytes
}

// checkProgress ends a connection whose client has kept it waiting too long.
// One that is merely idle may stay for ever.
func (c *conn) checkProgress() {
	if c.loop.ticks-c.movedAt <= patienceTicks {
		return
	}
	switch unread := len(c.socket.Unsent()) > 0; {
	case c.phase == lingering, c.phase == finishing && unread:
		c.close()
	case c.phase == finishing: // waits for the store
	case unread:
		c.fail("ERR closing a connection whose replies were not read; later commands were not run")
	case len(c.in) > 0 && !c.paused:
		c.fail("ERR closing a connection that was too slow to finish its command")
	}
}

// fail ends the connection with an error, after the replies that it is owed.
func (c *conn) fail(why string) {
	c.loop.warn(c, why)
	c.refuse(why)
	c.finish()
}

func (c *conn) finish() {
	if c.phase == serving {
		c.phase, c.paused, c.in, c.movedAt = finishing, false, nil, c.loop.ticks
		c.loop.touch(c)
	}
}

func (c *conn) linger() {
	if c.phase == finishing {
		c.phase, c.movedAt = lingering, c.loop.ticks
		if secure, ok := c.stream.(security.Conn); ok {
			secure.CloseWrite()
		}
		c.socket.CloseWrite()
	}
}

func (c *conn) close() {
	l := c.loop
	c.phase, c.in = closed, nil
	for c.head != nil {
		// The store still has the calls that are not done: see answered.
		if k := c.pop(); k.done {
			k.release()
		}
	}
	c.hold(0)
	c.checkBusy()
	l.pacer.withdraw(c)
	delete(l.conns, c.socket.FD())
	l.population.Add(-1)
	l.server.connections.Add(-1)
	l.poller.Watch(c.socket, poll.Unwatched)
	c.socket.Release()
}

func (c *conn) push(k *call) {
	if c.tail == nil {
		c.head = k
	} else {
		c.tail.next = k
	}
	c.tail = k
	k.bytes += len(k.Op) + len(k.text)
	c.calls++
	c.loop.calls++
	c.callBytes += k.bytes
}

func (c *conn) pop() *call {
	k := c.head
	if c.head, k.next = k.next, nil; c.head == nil {
		c.tail = nil
	}
	c.calls--
	c.loop.calls--
	c.callBytes -= k.bytes
	return k
}

func (c *conn) answered(k *call) {
	c.end(k)
	if k.done = true; c.phase == closed {
		k.release()
		c.checkBusy()
	} else if k == c.head || c.paused {
		c.loop.touch(c)
	}
}
