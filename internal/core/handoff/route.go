package handoff

import (
	"cmp"

	"github.com/harrowgate/tappet/internal/core/placement"
)

// A Route finds one mover's way to the taker's leader, round any broken link. The zero value tries the direct way first.
type Route struct {
	hint     placement.NodeID // The node that last answered has named this one as the leader.
	silences int              // Each step that gets no answer sends the following ones by the next way.
}

// Next returns the node that is thought to lead the taker, and the one to hand a step to. If they differ, the second passes it on.
func (r *Route) Next(v *placement.View, taker placement.GroupID) (leader, first placement.NodeID) {
	leader = cmp.Or(r.hint, v.Leaders[taker])
	ways := []placement.NodeID{leader}
	for _, id := range v.Map.Groups[taker].Holders() {
		if leader != v.Self && id != leader && id != v.Self && !v.Peer(id).Down {
			ways = append(ways, id)
		}
	}
	return leader, ways[r.silences%len(ways)]
}

// Failed is for a step that has had no verdict. An answer may have named a leader. It reports whether to pause before the next try.
func (r *Route) Failed(silent bool, named placement.NodeID) (pause bool) {
	if silent {
		r.silences++
	}
	pause, r.hint = named == 0 || r.hint != 0, named
	return pause
}
