package front

import (
	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/retry"
)

// The reply to a blocking pop is either written or given back, and never both. See spec/giving_back.md.

// holdsItems reports whether the call is such a pop, and none of its reply has been written.
func (k *call) holdsItems() bool {
	return k.Interest != nil && k.Outcome == group.Done && k.Reply.Err == command.OK && k.Reply.Len() > 1 && !k.unshown.More() && k.GivesBack()
}

// giveBack is for a call whose reply will never be written.
func (k *call) giveBack() {
	if k.holdsItems() {
		k.conn.loop.relay.GiveBack(*k.credentials, k.GiveBack(&k.Reply.Values))
	}
}

// hasLeft reports whether the client of a pop has hung up. One whose end comes with its command may only have stopped sending.
// It asks the kernel, since after a pause of the process the loop knows neither of the end, nor how long the command has lain unread.
func (c *conn) hasLeft(k *call) bool {
	now := c.loop.now
	if now-c.rule.WaitsSince(k.arrived) >= retry.FirstChance {
		return c.ended || c.socket.PeerHasEnded()
	}
	return c.ended && now-c.rule.WaitsSince(now-c.socket.QuietFor()) >= retry.FirstChance
}

// withholdItems is for a call whose reply is next. If that is given back, the commands that follow it never run.
func (c *conn) withholdItems(k *call) {
	if k.holdsItems() && c.hasLeft(k) {
		k.giveBack()
		k.Outcome, k.text = 0, k.text[:0]
		c.finish()
	}
}

// Orphaned makes a call a group.Giver.
func (k *call) Orphaned() group.Caller {
	return &heir{k.conn.loop.relay, *k.credentials, k.GiveBack(&k.Reply.Values)}
}

// An heir gives back the items of a pop that has committed after its client was told UNCERTAIN.
type heir struct {
	relay  Relay
	who    Credentials
	pushes []command.Batch
}

func (h *heir) Answered(*group.Request) { h.relay.GiveBack(h.who, h.pushes) }
