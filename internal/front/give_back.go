package front

import (
	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/resp"
)

// The reply to a blocking pop is either written whole or given back, and never both. See spec/giving_back.md.

// holdsItems reports whether the call is such a pop, and has taken any.
func (k *call) holdsItems() bool {
	return k.Interest != nil && k.Outcome == group.Done && k.Reply.Err == command.OK && k.Reply.Len() > 1 && k.GivesBack()
}

// beginReply leaves out the life of a pop's key, but for a forwarder that has asked for it.
func (k *call) beginReply() {
	if k.unshown.Start(&k.Reply.Values); k.MayBlock() && !(k.version == resp.Exact && k.Blocking.TellsLife) {
		k.unshown, _ = k.CutLife(&k.Reply.Values)
	}
}

// giveBack is for a call whose reply will never be written whole.
func (k *call) giveBack() {
	if k.holdsItems() {
		k.conn.loop.relay.GiveBack(*k.credentials, k.GiveBack(&k.Reply.Values))
	}
}

// withholdItems is for a call whose reply is next. If that is given back, the commands that follow it never run.
func (c *conn) withholdItems(k *call) {
	if c.hasLeft(k) && k.holdsItems() && !k.unshown.More() {
		k.giveBack()
		k.Outcome, k.text = 0, k.text[:0]
		c.end(inputEnded)
	}
}

// unsentItems are those of the replies that have been written, but whose ends still wait in the socket.
type unsentItems struct {
	pops  []unsentPop // The oldest is first.
	bytes int
}

type unsentPop struct {
	who    *Credentials
	pushes []command.Batch
	bytes  int
	end    uint64 // The reply has left once the kernel has taken so many bytes.
}

// unsentPopBytes is about what one takes beside its commands.
const unsentPopBytes = 512

// followItems is for a pop whose reply was the end of a write, which has returned the given error.
func (c *conn) followItems(k *call, err error) {
	if err != nil {
		k.giveBack()
	} else if unsent := len(c.socket.Unsent()); unsent > 0 {
		pop := unsentPop{k.credentials, k.GiveBack(&k.Reply.Values), unsentPopBytes, c.socket.Taken() + uint64(unsent)}
		for i := range pop.pushes {
			pop.bytes += pop.pushes[i].HeldBytes()
		}
		c.unsentItems = unsentItems{append(c.unsentItems.pops, pop), c.unsentItems.bytes + pop.bytes}
	}
}

// dropUntil forgets the replies that have left, and returns the memory that the others take.
func (u *unsentItems) dropUntil(taken uint64) (bytes int) {
	for len(u.pops) > 0 && u.pops[0].end <= taken {
		u.bytes -= u.pops[0].bytes
		if u.pops[0], u.pops = (unsentPop{}), u.pops[1:]; len(u.pops) == 0 {
			u.pops = nil
		}
	}
	return u.bytes
}

// giveBackUnsent is for a connection that will write no more.
func (c *conn) giveBackUnsent() {
	c.unsentItems.dropUntil(c.socket.Taken())
	for _, pop := range c.unsentItems.pops {
		c.loop.relay.GiveBack(*pop.who, pop.pushes)
	}
	c.unsentItems = unsentItems{}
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
