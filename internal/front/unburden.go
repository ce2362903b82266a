package front

import (
	"bytes"

	"github.com/harrowgate/tappet/internal/core/command"
)

const errNoRoom command.Failure = "TRYAGAIN too many large commands are waiting; nothing was done"

// unburden frees memory by refusing a large command or transaction that has not begun, and reports whether there was one.
// A plain address does that in place of closing the connection, after which a client would send again the writes that have run.
// This connection's memory may be in a write that has begun, so it tries its client's others too.
func (c *conn) unburden() bool {
	if !c.server.isPlain() {
		return false
	}
	if c.dropUnbegun() {
		return true
	}
	for other := range c.loop.conns {
		if other.parent == c.parent && other.dropUnbegun() {
			return true
		}
	}
	return false
}

func (c *conn) dropUnbegun() bool {
	if !c.dropCommand() && !c.dropTransaction() {
		return false
	}
	c.countBuffers()
	c.loop.enqueue(c)
	return true
}

func (c *conn) dropCommand() bool {
	if cap(c.in) <= 2*readBytesMax {
		return false
	}
	if len(c.in) <= cap(c.in)/2 { // A large command has left this room behind.
		c.in = bytes.Clone(c.in)
		return true
	}
	if c.refusing || c.dropped {
		return false
	}
	used := c.parser.Drop(c.in, readBytesMax)
	if used > 0 {
		c.in, c.dropped = bytes.Clone(c.in[used:]), true
	}
	return used > 0
}

func (c *conn) dropTransaction() bool {
	if !c.inMulti() || c.txn.Bytes() < readBytesMax {
		return false
	}
	*c.txn = transaction{open: true, doomed: true}
	return true
}
