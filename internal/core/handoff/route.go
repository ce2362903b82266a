package handoff

import (
	"cmp"
	"slices"

	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// A Route finds one mover's way to the taker's leader, round any broken link. The zero value tries the direct way first.
type Route struct {
	hint   placement.NodeID   // The node that last answered has named this one as the leader.
	first  placement.NodeID   // The latest step was handed to this one.
	silent []placement.NodeID // Steps that were handed to these got no answer. Each is listed once, and the latest last.
}

// Next returns the node that is thought to lead the taker, and the one to hand a step to. If they differ, the second passes it on.
func (r *Route) Next(v *placement.View, taker placement.GroupID) (leader, first placement.NodeID) {
	leader = cmp.Or(r.hint, v.Leaders[taker])
	ways := []placement.NodeID{leader}
	holders := v.Map.Groups[taker].Holders()
	doubtsGossip := !v.MajorityUp(holders) // If that is right, no way helps.
	for _, id := range holders {
		if leader != v.Self && id != leader && id != v.Self && (doubtsGossip || !v.Peer(id).Down) {
			ways = append(ways, id)
		}
	}
	r.first = slices.MinFunc(ways, func(a, b placement.NodeID) int { return slices.Index(r.silent, a) - slices.Index(r.silent, b) })
	return leader, r.first
}

// Failed is for a step that has had no verdict. An answer may have named a leader. It reports whether to pause before the next try.
func (r *Route) Failed(silent bool, named placement.NodeID) (pause bool) {
	if silent {
		r.silent = append(slices.DeleteFunc(r.silent, func(id placement.NodeID) bool { return id == r.first }), r.first)
	}
	pause, r.hint = named == 0 || r.hint != 0, named
	return pause
}

// Onward returns where a node with the given replicas passes a step on to. Its own replica of the taker knows the leader better than the mover's gossip does.
func Onward(replicas []group.Status, taker placement.GroupID, meantFor placement.NodeID) placement.NodeID {
	if i := slices.IndexFunc(replicas, func(r group.Status) bool { return r.Group == taker }); i >= 0 {
		return cmp.Or(replicas[i].Leader, meantFor)
	}
	return meantFor
}
