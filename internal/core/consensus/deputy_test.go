package consensus

import (
	"slices"
	"testing"

	"github.com/harrowgate/tappet/internal/core/placement"
)

func TestEachPeerIsFirstToStandForOneOfANodesFourGroups(t *testing.T) {
	r := newRig(t, 5)
	for _, r.wanted.Leader = range r.wanted.Members {
		next := map[placement.NodeID]int{}
		for i := range placement.GroupID(4) {
			r.group = 4*placement.GroupID(r.wanted.Leader) - i
			next[slices.SortedFunc(slices.Values(r.config.Voters), r.byOrder)[1].Node()]++
		}
		r.expect(len(next) == 4 && next[r.wanted.Leader] == 0, "the groups of node %d go to %v", r.wanted.Leader, next)
	}
}
