package client

import (
	"sync/atomic"
	"time"

	"github.com/harrowgate/tappet/internal/front/resp"
)

// outboxBytesMax bounds the messages that a client is passing on. Beyond it, they are lost.
const outboxBytesMax = 64 << 20

// passOn publishes the messages that came with a call's reply, and then ends the call. It is done, whatever becomes of them.
//
// If the leader sent them, one that had been paused could do so long after a resend of the call had been answered, and so after its caller's later messages.
func (c *Client) passOn(call *Call, outbox resp.Outbox) {
	bytes := int64(len(outbox))
	end := func() {
		c.outboxBytes.Add(-bytes)
		c.end(call)
	}
	batches := outbox.Batches()
	if c.outboxBytes.Add(bytes) > outboxBytesMax || len(batches) == 0 {
		end()
		return
	}
	var left atomic.Int64
	left.Store(int64(len(batches)))
	for _, batch := range batches {
		next := &Call{Batch: batch, Caller: call.Caller, Deadline: call.deadline, Finished: func(*Call) {
			if left.Add(-1) == 0 {
				end()
			}
		}}
		if now := time.Now(); c.begin(next, now) {
			next.ctx = call.ctx // Do must still return when that ends.
			c.start(next, now)
		}
	}
}
