package front

import (
	"sync/atomic"

	"github.com/harrowgate/tappet/internal/core/reply"
)

// A reply's size is not known when its command is taken, so the store asks before it makes a large one. These bound those that have yet to be written.
const (
	connReplyBytesMax = 2 * reply.BytesMax
	replyPoolBytes    = 112 << 20
	// Each newcomer may take half of what is left of the pool, so a few slow readers leave nothing. Beyond it lies a reserve, of which
	// any client may have enough for a modest reply.
	replyReserveBytes, replyFloorBytes = 16 << 20, 64 << 10
	// A leader undoes a write whose reply has no room. A forwarder cannot, and the reply may be the only copy of
	// a popped item. So it lets such replies pass all the limits above, by this much in all.
	overdraftBytes = 128 << 20
)

// A replyAccount counts the bytes of large replies. It is the only account that the store changes, which may be on another thread.
type replyAccount struct{ atomic.Int64 }

func (a *replyAccount) bytes() int { return int(a.Load()) }

// Spend makes a call the reply.Budget of its own request.
func (k *call) Spend(n int) bool {
	c := k.conn
	own, client, free := c.replies.bytes()+n, c.parent.replies.bytes()+n, replyPoolBytes-c.loop.replies.bytes()-n
	modest := client <= replyFloorBytes && free+replyReserveBytes >= 0
	if hasRoom := own <= connReplyBytesMax && (modest || fits(free, client, own)); !hasRoom && !k.mayOverdraw(free, own) {
		return false
	}
	k.replyBytes += n
	c.holdReplies(n)
	return true
}

// mayOverdraw leaves a part of the overdraft to connections that hold less, and to those that do not pipeline.
func (k *call) mayOverdraw(free, own int) bool {
	left := free + overdraftBytes
	if !k.opens {
		left -= overdraftBytes / 4
	}
	return k.conn.server.isPlain() && k.Writes() && left > own/4
}

func (c *conn) holdReplies(bytes int) {
	for s := &c.share; s != nil && bytes != 0; s = s.parent {
		s.replies.Add(int64(bytes))
	}
}
