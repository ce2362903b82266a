package front

import (
	"slices"
	"strings"

	"github.com/harrowgate/tappet/internal/core/command"
)

// This file has the store ask package budget before it makes a large reply.

// Spend makes a call the reply.Budget of its own request. A pop's reply is always kept: it has only
// what the cluster no longer stores, and HasRoom holds further pops back.
func (k *call) Spend(n int) bool {
	c := k.conn
	switch {
	case c.replies.HasRoom(n):
		k.holdReply(n)
		return true
	case k.isForwardedWrite() && (c.replies.MayOverdraw(n) || k.OnlyTakes()):
		return keeper{k}.Spend(n)
	}
	c.server.noteRefusal(c.client.ReplyBytes() + n)
	return false
}

func (k *call) holdReply(bytes int) {
	k.replyBytes += bytes
	k.conn.replies.Hold(bytes)
}

// A keeper is the reply.Budget of a call whose reply is counted in the overdraft, and never refused.
type keeper struct{ call *call }

func (b keeper) Spend(n int) bool {
	b.call.holdReply(n)
	b.call.overdraftBytes += n
	b.call.conn.replies.Overdraw(n)
	return true
}

// Refund makes a call a reply.Refunder.
func (k *call) Refund() {
	if k.holdReply(-k.replyBytes); k.overdraftBytes > 0 {
		k.conn.replies.Overdraw(-k.overdraftBytes)
		k.overdraftBytes = 0
	}
}

// KeepReply is part of Sender.
func (k *call) KeepReply() {
	k.Refund()
	k.Reply.Budget = keeper{k}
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

// HasRoom is part of Sender.
func (k *call) HasRoom() bool { return k.conn.replies.MayTake(k.opens || k.conn.oldest.Load() == k) }
