package front

import (
	"context"

	"github.com/harrowgate/tappet/internal/core/group"
)

// While a command may be blocked, its connection runs nothing else. It goes on reading, to notice if the client leaves.

// wantBytes is about what a leader keeps for each key that a command waits for.
const wantBytes = 256

// beginWait is for a call that may block.
func (c *conn) beginWait(k *call) {
	k.alone = true
	k.Interest, c.abandonWait = context.WithCancel(context.Background())
	c.server.blocked.Add(1)

	bytes := k.CountKeys() * wantBytes
	k.bytes += bytes
	c.hold(calls, bytes)
}

func (k *call) Context() context.Context { return k.Interest.(context.Context) }

func (c *conn) waits() bool { return c.abandonWait != nil }

// checkWait abandons the wait if the client has left, or the connection is to be closed.
func (c *conn) checkWait() {
	if c.waits() && (c.ended || c.phase != serving) {
		c.abandonWait()
	}
}

// endWait is for the answer to such a call. If the wait was cut short, the commands that follow it never run.
func (c *conn) endWait(k *call) {
	if k.Interest.Err() != nil && k.Outcome != group.Done {
		c.finish()
	}
	c.abandonWait()
	c.abandonWait = nil
	c.server.blocked.Add(-1)
	c.inAt = c.loop.now // It was not the node that kept those commands waiting.
}
