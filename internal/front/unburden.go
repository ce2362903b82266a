package front

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/reply"
)

const errNoRoom command.Failure = "TRYAGAIN too many large commands are waiting; nothing was done"

const (
	// Of the connections that hold more than the average, so many are compared. Where there are more, each frees too little to pay for a search of all.
	shedSampleMax = 64
	// shedPause spaces the searches for memory to free, once one has found none.
	shedPause = 5 * time.Millisecond

	// A connection that is held back reads so much at a time, and has one call.
	heldBackReadBytes = 2 << 10
	// Replies move into the buffers as they are written, so those may pass their pool. This bounds the two together.
	heldBytesMax = 128<<20 + replyPoolBytes + replyReserveBytes + overdraftBytes
)

// shed brings the buffers back within their pool, at the cost of the client that holds the most. That client loses its largest connections.
// But it would send again the writes that a forwarder has run for them. So there it has large commands refused, and is then held back.
func (l *loop) shed() {
	l.divideMemory()
	l.room.Shed()
	for l.held[buffers] > l.limits[buffers] {
		dire := l.held[buffers]+min(l.replies.bytes(), heldBytesMax-poolBytes[buffers]-reply.BytesMax) > heldBytesMax
		if l.holdsBackSince > 0 && l.now-l.holdsBackSince < shedPause && !dire {
			return
		}
		switch largest := l.largest(); {
		case largest.unburden(readBytesMax), dire && largest.unburden(heldBackReadBytes):
		case largest.wrote && l.server.isPlain() && !dire:
			l.holdBack()
			return
		default:
			l.warn(largest, "clients' buffers are full, and this one held the most")
			largest.close()
		}
	}
	if l.holdsBackSince > 0 && l.held[buffers] < l.limits[buffers]*7/8 {
		l.holdsBackSince = 0
		for _, client := range l.clients {
			client.heldBack.Store(false)
		}
	}
}

// largest returns one of the largest connections of the client that holds the most.
func (l *loop) largest() (largest *conn) {
	client := slices.MaxFunc(slices.Collect(maps.Values(l.clients)), func(a, b *share) int { return a.held[buffers] - b.held[buffers] })
	seen := 0
	for c := range l.conns {
		if c.parent != client || c.held[buffers]*client.held[sockets] < client.held[buffers] {
			continue
		}
		if largest == nil || c.held[buffers] > largest.held[buffers] {
			largest = c
		}
		if seen++; seen == shedSampleMax {
			break
		}
	}
	return largest
}

// holdBack marks the clients that hold at least the average.
func (l *loop) holdBack() {
	l.holdsBackSince = l.now
	for _, client := range l.clients {
		client.heldBack.Store(client.held[buffers]*len(l.clients) >= l.held[buffers])
	}
}

// unburden has a plain address refuse a command or a transaction of at least so many bytes that has not begun, and reports whether there was one.
// This connection's memory may be in a write that has begun, so it tries its client's others too.
func (c *conn) unburden(bytesMin int) bool {
	if !c.server.isPlain() {
		return false
	}
	if c.dropUnbegun(bytesMin) {
		return true
	}
	for other := range c.loop.conns {
		if other.parent == c.parent && other.dropUnbegun(bytesMin) {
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
