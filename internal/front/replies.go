package front

import (
	"slices"
	"strings"
	"sync/atomic"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/reply"
)

// A reply's size is not known when its command is taken, so the store asks before it makes a large one. These bound those that have yet to be written.
const (
	connReplyBytesMax = 2 * reply.BytesMax
	replyPoolBytes    = 112 << 20
	userReplyBytesMax = replyPoolBytes * 2 / 3 // See poolHasRoom.
	// Each newcomer may take half of what is left of the pool, so a few slow readers leave nothing. Beyond it lies a reserve, of which
	// any client may have enough for a modest reply.
	replyReserveBytes, replyFloorBytes = 16 << 20, 64 << 10
	// A leader undoes a write whose reply has no room. A forwarder cannot, and the reply may be the only copy of a popped item.
	// So it lets the replies of writes pass all the limits above by this much in all, and keeps half for those that are on their way.
	overdraftBytes = 128 << 20
)

// A replyAccount counts the bytes of large replies. It is the only account that the store changes, which may be on another thread.
type replyAccount struct{ atomic.Int64 }

func (a *replyAccount) bytes() int { return int(a.Load()) }

// Spend makes a call the reply.Budget of its own request.
func (k *call) Spend(n int) bool {
	c := k.conn
	own, client, free := c.replies.bytes()+n, c.parent.replies.bytes()+n, replyPoolBytes-c.loop.replies.bytes()-n
	modest := client <= replyFloorBytes && free+max(c.loop.overdrawn.bytes(), c.loop.overdraft.bytes())+replyReserveBytes >= 0
	switch {
	case own <= connReplyBytesMax && (modest || c.poolHasRoom(n, client, own) && !c.parent.heldBack.Load()):
		k.holdReply(n)
		return true
	case k.mayOverdraw(free, own):
		return keeper{k}.Spend(n)
	}
	c.loop.noteRefusal(client)
	return false
}

func (k *call) holdReply(bytes int) {
	k.replyBytes += bytes
	k.conn.holdReplies(bytes)
}

// poolHasRoom reports whether the pool has room for n more bytes, after which the client and the connection would hold so many.
// Addresses are cheap, so all the clients of a user together must also leave half as much free as they hold.
func (c *conn) poolHasRoom(n, client, own int) bool {
	l, user := c.loop, 0
	if accounts := c.parent.ofUser; accounts != nil {
		user = accounts[l.index].bytes() + takenBeside(accounts[1-l.index].Load(), replyPoolBytes) + n
	}
	free := l.freeReplies() - n
	return fits(free, client, own) && fits(free, user, 0) && (free >= replyPoolBytes/2 || own <= replyFloorBytes || !c.onProbation.Load())
}

func (l *loop) freeReplies() int {
	return replyPoolBytes - l.repliesBeside() - l.replies.bytes() + l.overdrawn.bytes()
}

// A keeper is the reply.Budget of a call whose reply is counted in the overdraft, and never refused.
type keeper struct{ call *call }

func (b keeper) Spend(n int) bool {
	b.call.holdReply(n)
	b.call.overdraftBytes += n
	b.call.conn.loop.overdraft.Add(int64(n))
	return true
}

// Refund makes a call a reply.Refunder.
func (k *call) Refund() {
	if k.holdReply(-k.replyBytes); k.overdraftBytes > 0 {
		k.conn.loop.overdraft.Add(int64(-k.overdraftBytes))
		k.overdraftBytes = 0
	}
}

// KeepReply is part of Sender.
func (k *call) KeepReply() {
	k.Refund()
	k.Reply.Budget = keeper{k}
}

// mayOverdraw leaves a part of the overdraft to connections that hold less. A pop's reply is always kept: it has only
// what the cluster no longer stores, and HasRoom holds further pops back.
func (k *call) mayOverdraw(free, own int) bool {
	return k.isForwardedWrite() && (free+overdraftBytes > own/8 || k.OnlyTakes())
}

func (k *call) isForwardedWrite() bool { return k.Writes() && (k.relayed || k.conn.server.isPlain()) }

// takes reports whether a command removes all the data that it replies with.
func takes(row *command.Row) bool {
	return row.Name == "getdel" || row.Name == "getset" || strings.Contains(row.Name, "pop") && !strings.HasSuffix(row.Name, "push")
}

// OnlyTakes is part of Sender.
func (k *call) OnlyTakes() bool {
	return !slices.ContainsFunc(k.Rows(), func(row *command.Row) bool { return !takes(row) })
}

// MayTake is part of Sender.
func (k *call) MayTake() bool {
	return k.Writes() && (k.Flags()&(command.Scripted|command.Read) != 0 || slices.ContainsFunc(k.Rows(), takes))
}

// HasRoom is part of Sender. A connection's own replies do not count against its oldest call, since they wait for that one.
func (k *call) HasRoom() bool {
	c := k.conn
	own, left := c.replies.bytes(), replyPoolBytes+overdraftBytes/2-c.loop.replies.bytes()
	switch {
	case c.parent.heldBack.Load():
		return false
	case c.parent.replies.bytes() <= replyFloorBytes:
		if user := c.parent.ofUser; user != nil && user[c.loop.index].bytes() <= replyFloorBytes {
			left += c.loop.overdrawn.bytes() // That is what other users hold beyond their shares.
		}
		return left+overdraftBytes/4 > 0
	case k.opens || c.oldest.Load() == k:
		return left+own > 0
	}
	return left > own
}

func (c *conn) holdReplies(bytes int) {
	for s := &c.share; s != nil && bytes != 0; s = s.parent {
		s.replies.Add(int64(bytes))
	}
	c.holdForUser(bytes)
}

// holdForUser keeps apart what a user holds beyond its share. That is of the overdraft, and so takes nothing of the pool from other users.
func (c *conn) holdForUser(bytes int) {
	if bytes != 0 && c.parent != nil && c.parent.ofUser != nil {
		beyond := c.parent.ofUser[c.loop.index].Add(int64(bytes)) - userReplyBytesMax
		if change := max(beyond, 0) - max(beyond-int64(bytes), 0); change != 0 {
			c.loop.overdrawn.Add(change)
		}
	}
}
