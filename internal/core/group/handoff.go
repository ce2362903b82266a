package group

import (
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
)

// A leader runs a request only if its own state says that the slot is the group's. The map that led the request here may be old.

func (g *Group) ownsSlotOf(req *Request) bool {
	return req.Flags()&command.AnySlot != 0 || g.reign.overlay.Peek(req.Slot).Serves()
}

// resumed reports whether the parked requests are to be served after all. Until they have been, no other may pass them.
// The first speaks for all, since a group gives one range of slots at a time.
func (g *Group) resumed() bool { return g.parked.head != nil && g.ownsSlotOf(g.parked.head) }

// passOn sends a request to the group that its slot has gone to, or has yet to come from. If the taker
// is not known to serve the slot yet, the request waits for that, and holds up no other.
func (g *Group) passOn(req *Request) {
	if req.attempt != nil { // A backup may hold up the handoff until the loans have ended.
		g.abandon(req.attempt)
	}
	if g.ownsSlotOf(req) || g.reign.overlay.Peek(req.Slot).Undecided() {
		g.parked.push(req)
		return
	}
	req.MovedTo = g.reign.overlay.Peek(req.Slot).Tenure().Partner
	g.end(req, Moved, 0)
}

// releaseParked reports whether it has put requests back among those that wait to be served.
func (g *Group) releaseParked() bool {
	for g.parked.head != nil && !g.resumed() && !g.reign.overlay.Peek(g.parked.head.Slot).Undecided() {
		g.passOn(g.parked.pop())
	}
	if !g.resumed() {
		return false
	}
	g.waiting.prepend(g.parked)
	g.parked = queue{}
	return true
}

// brakeMargin is the part of its deadline that a braked write keeps for its commit. Under a flood, those that ran would otherwise end as Uncertain.
const brakeMargin = 500 * time.Millisecond

// brakeOn returns the lock for which a request must wait, so that a copy of its slot can gain on the writes; or nil.
// One that has begun to borrow, or has been woken, holds up others and so goes on.
func (g *Group) brakeOn(req *Request) *command.Lock {
	if req.attempt != nil || req.Blocking.Woken {
		return nil
	}
	return g.reign.runner.Brake(&req.Batch)
}

// Handed is the state's, as it was last measured.
func (g *Group) Handed() uint64 { return g.contents.Handed }
