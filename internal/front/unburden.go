package front

import (
	"bytes"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/front/budget"
)

const errNoRoom command.Failure = "TRYAGAIN too many large commands are waiting; nothing was done"

const (
	// Of the connections that hold more than the average, so many are compared. Where there are more, each frees too little to pay for a search of all.
	shedSampleMax = 64
	// shedPause spaces the searches for memory to free, once one has found none.
	shedPause = 5 * time.Millisecond

	// A connection that is held back reads so much at a time, and has one call.
	heldBackReadBytes = 2 << 10
)

// shed brings the buffers back within their pool, at the cost of the client that holds the most. That client loses its largest connections.
// But it would send again the writes that a forwarder has run for them. So there it has large commands refused, and is then held back.
func (l *loop) shed() {
	s := l.server
	l.limits, l.awaitsShedding = s.memory.Limits(), false
	l.shedMessages()
	for l.memory.Total(budget.Buffers) > l.limits.Buffers {
		dire := s.memory.IsDire(l.memory.Total(budget.Buffers))
		if l.now < l.shedAgainAt && !dire {
			return
		}
		l.showHoldings()
		part := l.clients[s.largestClient()]
		switch largest := l.largestOf(part); {
		case l.unburden(part, largest, readBytesMax), dire && l.unburden(part, largest, heldBackReadBytes):
		case largest == nil:
			l.leaveSheddingToOthers(dire)
			return
		case largest.wrote && s.isPlain() && !dire:
			l.holdBack()
			return
		default:
			l.warn(largest, "clients' buffers are full, and this one held the most")
			largest.end(dropped)
		}
	}
	if s.clients.holdBack.Load() && l.memory.Total(budget.Buffers) < l.limits.Buffers*7/8 {
		s.clients.holdBack.Store(false)
		s.clients.each(func(_ origin, c *client) { c.HeldBack.Store(false) })
	}
}

// shedMessages has the subscribers that are furthest behind give way, if this loop has the subscribers.
func (l *loop) shedMessages() {
	if l.room != nil {
		l.room.ParcelBytesMax = l.limits.Messages
		l.room.Shed()
		l.memory.Add(budget.Messages, l.room.ParcelBytes-l.memory.Held()[budget.Messages])
	}
}

// largestClient returns the one that holds the most buffers, in all loops together.
func (s *Server) largestClient() (largest origin) {
	most := -1
	s.clients.each(func(from origin, c *client) {
		if held := c.Shown(budget.Buffers); held > most {
			largest, most = from, held
		}
	})
	return largest
}

// largestOf returns one of a client's largest connections. That is nil if those are in other loops, and so for a nil part.
func (l *loop) largestOf(part *clientPart) (largest *conn) {
	if part == nil {
		return nil
	}
	seen, sockets, held := 0, part.memory.Total(budget.Sockets), part.memory.Total(budget.Buffers)
	for c := range l.conns {
		if c.client != part || c.held[budget.Buffers]*sockets < held {
			continue
		}
		if largest == nil || c.held[budget.Buffers] > largest.held[budget.Buffers] {
			largest = c
		}
		if seen++; seen == shedSampleMax {
			break
		}
	}
	return largest
}

// leaveSheddingToOthers also has the loop take in nothing more for now, if the others have fallen far behind with that.
func (l *loop) leaveSheddingToOthers(dire bool) {
	l.wakeOthers()
	isFarOver := l.memory.Total(budget.Buffers) > l.limits.Buffers+l.limits.Buffers/16
	if l.awaitsShedding = dire || isFarOver && !l.server.clients.holdBack.Load(); !l.awaitsShedding {
		l.shedAgainAt = l.now + shedPause
	}
}

// holdBack marks the clients that hold at least the average.
func (l *loop) holdBack() {
	cs, held := &l.server.clients, l.memory.Total(budget.Buffers)
	cs.each(func(_ origin, c *client) { c.HeldBack.Store(c.Shown(budget.Buffers)*len(cs.all) >= held) })
	cs.holdBack.Store(true)
	l.shedAgainAt = l.now + shedPause
}

// unburden has a plain address refuse a command or a transaction of at least so many bytes that has not begun, and reports whether there was one.
// The memory of the largest connection may be in a write that has begun, so it tries the client's others too. Either may be nil.
func (l *loop) unburden(part *clientPart, largest *conn, bytesMin int) bool {
	if !l.server.isPlain() || part == nil {
		return false
	}
	if largest != nil && largest.dropUnbegun(bytesMin) {
		return true
	}
	for other := range l.conns {
		if other.client == part && other.dropUnbegun(bytesMin) {
			return true
		}
	}
	return false
}

func (c *conn) dropUnbegun(bytesMin int) bool {
	if !c.dropCommand(bytesMin) && !c.dropTransaction(bytesMin) {
		return false
	}
	c.countBuffers()
	c.loop.enqueue(c)
	return true
}

func (c *conn) dropCommand(bytesMin int) bool {
	if cap(c.in) <= 2*bytesMin {
		return false
	}
	if len(c.in) <= cap(c.in)/2 { // A large command has left this room behind.
		c.in = bytes.Clone(c.in)
		return true
	}
	if c.refusing || c.dropped {
		return false
	}
	used := c.parser.Drop(c.in, bytesMin)
	if used > 0 {
		c.in, c.dropped = bytes.Clone(c.in[used:]), true
	}
	return used > 0
}

func (c *conn) dropTransaction(bytesMin int) bool {
	if !c.inMulti() || c.txn.Bytes() < bytesMin {
		return false
	}
	*c.txn = transaction{open: true, doomed: true}
	return true
}
