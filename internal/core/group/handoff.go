package group

import (
	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/kv"
)

// A leader runs a request only if its own state says that the slot is the group's. The map that led the request here may be old.

func (g *Group) ownsSlotOf(req *Request) bool {
	return req.Flags()&command.AnySlot != 0 || g.reign.overlay.Peek(req.Slot).Serves()
}

// passOn sends a request to the group that its slot has gone to, or has yet to come from. If the taker
// is not known to serve the slot yet, the request waits for that, and holds up no other.
func (g *Group) passOn(req *Request) {
	tenure := g.reign.overlay.Peek(req.Slot).Tenure()
	if tenure.Stage == kv.Given {
		g.parked.push(req)
		return
	}
	req.MovedTo = tenure.Partner
	g.end(req, Moved, 0)
}

// releaseParked need only look at the first request, since a group gives one range of slots at a time.
func (g *Group) releaseParked() {
	for g.parked.head != nil && g.reign.overlay.Peek(g.parked.head.Slot).Tenure().Stage != kv.Given {
		g.passOn(g.parked.pop())
	}
}

// Handed is the state's, as it was last measured.
func (g *Group) Handed() uint64 { return g.contents.Handed }
