package front

import (
	"math"
	"slices"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/reply"
	"github.com/harrowgate/tappet/internal/resp"
)

// The reply to a pop is either written whole or given back, and never both. See spec/giving_back.md.

// holdsItems reports whether the call is such a pop, or a forwarder's batch with some, and may have taken any.
func (k *call) holdsItems() bool {
	return k.HasPops() && (k.Blocking.TellsLife || k.Blocking.HasForwardersToken()) && k.Outcome == group.Done && k.Reply.Err == command.OK && !k.Reply.Withheld &&
		(k.Reply.Len() > 1 || k.Reply.First().Kind == reply.Bulk)
}

// beginReply leaves out the life of a pop's key, but for a forwarder that has asked for it.
func (k *call) beginReply() {
	if k.unshown.Start(&k.Reply.Values); k.HasPops() && !(k.version == resp.Exact && k.Blocking.TellsLife) {
		k.unshown = k.WithoutLives(&k.Reply.Values)
	}
}

// pushes returns the writes that undo the call's pop.
func (k *call) pushes() []command.Batch {
	if k.HasToken() {
		return k.Withdrawal(&k.Reply.Values)
	}
	return k.GiveBack(&k.Reply.Values)
}

// giveBack is for a call whose reply will never be written whole.
func (k *call) giveBack() {
	if k.holdsItems() {
		k.conn.loop.relay.GiveBack(*k.credentials, k.pushes())
	}
}

// withholdItems is for a call whose reply is next. No reply may follow one that is withheld, so the commands behind a wait never run,
// and any other pop must be all that its client was waiting for.
func (c *conn) withholdItems(k *call, isUnsent bool) {
	if c.hasLeft(k) && isUnsent && k.holdsItems() && k.GivesBack() && (k.alone || k.opens && !k.follows && k.next == nil && c.ended && !c.paused) {
		k.giveBack()
		k.Outcome, k.text = 0, k.text[:0]
		c.end(inputEnded)
	}
}

// A client whose input has ended may have closed its socket, or only have stopped sending. So it is sent the first byte of a pop's reply,
// as a probe. Its kernel resets the connection in the first case, and acknowledges the byte in the second.
type probe uint8

const (
	probeSent     probe = iota + 1
	probeAnswered       // The rest of that reply is next.
	probeOver
)

// beginsProbe is for a call whose reply is next. A subscriber gets no probe, since a message could follow that.
func (c *conn) beginsProbe(k *call) bool {
	if c.presence == present || c.probe != 0 || c.subscriber != nil || !k.holdsItems() {
		return false
	}
	c.probe = probeSent
	c.awaitProbe(time.Millisecond)
	return true
}

// awaitProbe looks again and again, since no event tells of an acknowledgement. A reset ends the connection, as ever.
func (c *conn) awaitProbe(delay time.Duration) {
	c.after(delay, func() {
		switch {
		case c.phase == closed:
		case len(c.socket.Unsent()) > 0 || c.socket.HasUnacknowledged():
			c.awaitProbe(min(2*delay, time.Second))
		default:
			c.probe = probeAnswered
			c.loop.enqueue(c)
		}
	})
}

func (k *call) firstByte() byte {
	if k.number != 0 {
		return resp.NumberKind
	}
	if len(k.text) > 0 {
		return k.text[0]
	}
	k.beginReply()
	items := k.unshown
	k.unshown = reply.Cursor{}
	return k.version.AppendNext(nil, &items)[0]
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

// neverSent is the end of a reply that will not leave.
const neverSent = math.MaxUint64

// A poppedReply is that of a pop which holds items, and ends after so many bytes of a write.
type poppedReply struct {
	*call
	bytes int
}

// writeItems is writeReplies for a write that has such replies, or a probe. It releases their calls.
func (c *conn) writeItems(out []byte, popped []poppedReply) error {
	c.socket.Recall()
	start := c.socket.Taken() + uint64(len(c.socket.Unsent()))
	err := c.writeReplies(out)
	c.releaseReplies() // Its client could leave meanwhile.
	for _, k := range popped {
		switch {
		case k.bytes < len(out): // With TLS it ends later, so it may be taken for sent too soon, but never the other way round.
			c.followItems(k.call, start+uint64(k.bytes))
		case err != nil:
			c.followItems(k.call, neverSent)
		default:
			c.followItems(k.call, c.socket.Taken()+uint64(len(c.socket.Unsent())))
		}
		k.release()
	}
	return err
}

// followItems keeps what a call has popped until the kernel has taken so many bytes.
func (c *conn) followItems(k *call, end uint64) {
	if end > c.socket.Taken() && k.holdsItems() {
		pop := unsentPop{k.credentials, k.pushes(), unsentPopBytes, end}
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

// giveBackUnsent is for a connection that will write no more. It undoes the last pop first, so that the items are in their old order.
func (c *conn) giveBackUnsent() {
	c.unsentItems.dropUntil(c.socket.Taken())
	var pushes []command.Batch
	for i, pop := range slices.Backward(c.unsentItems.pops) {
		if pushes = append(pushes, pop.pushes...); i == 0 || c.unsentItems.pops[i-1].who != pop.who {
			c.loop.relay.GiveBack(*pop.who, pushes)
			pushes = nil
		}
	}
	c.unsentItems = unsentItems{}
}

// Orphaned makes a call a group.Giver.
func (k *call) Orphaned() group.Caller {
	return &heir{k.conn.loop.relay, *k.credentials, k.pushes()}
}

// An heir gives back the items of a pop that has committed after its client was told UNCERTAIN.
type heir struct {
	relay  Relay
	who    Credentials
	pushes []command.Batch
}

func (h *heir) Answered(*group.Request) { h.relay.GiveBack(h.who, h.pushes) }
