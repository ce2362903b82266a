package front

import (
	"cmp"
	"slices"
	"time"

	"github.com/harrowgate/tappet/internal/front/budget"
	"github.com/harrowgate/tappet/internal/net/poll"
)

// A new connection goes to the loop that has the fewest. It stays there unless it subscribes: all of a
// server's subscribers are in its first loop, so a message is matched, kept for repeats and encoded only once. See also fan_out.go.

// LoopsMax is more than it takes to keep one engine busy.
const LoopsMax = 6

// LoopsFor returns how many loops an address should have in a process with so many cores.
// They do about half of a request's work. See journal/client-loops.md.
func LoopsFor(cores int) int { return min((cores+1)/2, LoopsMax) }

// emptiest returns the loop for a new connection.
func (s *Server) emptiest() *loop {
	return slices.MinFunc(s.loops, func(a, b *loop) int { return cmp.Compare(a.fullness(), b.fullness()) })
}

// fullness gives the last loop of a small proxy three connections for five of another's. Such a proxy has a loop on every core,
// so one must leave time for the links to the leaders, and for interrupts. See journal/the-proxy-within-10-ms.md.
func (l *loop) fullness() int64 {
	s := l.server
	if s.isPlain() && s.config.Plain.IsProxy && l.index == len(s.loops)-1 && len(s.loops) < LoopsMax {
		return 5 * l.population.Load()
	}
	return 3 * l.population.Load()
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

// enter is for a connection that the loop has adopted.
func (c *conn) enter() {
	l := c.loop
	l.readClock()
	l.conns[c], c.movedAt, c.repliedAt, c.toldAt = true, l.ticks, l.ticks, l.ticks
	c.socket.Ready = func(is poll.Readiness) { l.polled = append(l.polled, readyConn{c, is}) }
	isNew := c.client == nil
	if l.open(c); isNew {
		c.start()
	} else {
		c.resume()
	}
	c.checkLogin()
	l.enqueue(c)
	c.watch() // One that is reset before its first go needs none.
}

// move is for after the go of a connection whose next command needs the first loop. It has no calls.
func (c *conn) move() {
	from, first := c.loop, c.server.first()
	if c.needsFirstLoop = false; c.phase != serving {
		return
	}
	c.leaveLoop()
	from.poller.Watch(c.socket, poll.Unwatched)
	c.hold(budget.Sockets, -1)
	c.pipeline.Leave()
	c.handOverPatience()
	c.user = nil
	c.hasMoved.Store(true)
	if !first.adopt(c) {
		c.loop = from
		from.population.Add(1)
		c.enter()
		c.end(sentAway)
	}
}

// leaveLoop takes a connection out of its loop's lists, and out of its buffers.
func (c *conn) leaveLoop() {
	l := c.loop
	c.replies.LeaveBuffers()
	c.hold(budget.Buffers, -c.held[budget.Buffers])
	c.dequeue()
	c.leaveWindow()
	delete(l.conns, c)
	l.population.Add(-1)
}

// soonFor is soon for an errand about a connection. It is dropped if that has left for another loop by then.
func (l *loop) soonFor(c *conn, errand func()) {
	l.soon(func() {
		if l.index == 0 || l.conns[c] || !c.hasMoved.Load() {
			errand()
		}
	})
}

// after is soonFor with a delay.
func (c *conn) after(delay time.Duration, errand func()) *time.Timer {
	l := c.loop
	return time.AfterFunc(delay, func() { l.soonFor(c, errand) })
}
