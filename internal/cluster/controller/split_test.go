package controller

import (
	"testing"

	"github.com/harrowgate/tappet/internal/cluster/gossip/news"
	"github.com/harrowgate/tappet/internal/core/placement"
)

func TestOnlyANodeThatIsUpAndNotLostFoundsAGroup(t *testing.T) {
	const lost, down, up = 1, 2, 3
	offer := &news.Report{Leads: []news.Claim{{Group: 1, Volunteer: 7}}}
	offered := volunteers(&news.News{
		Map: &placement.Map{Lost: []placement.NodeID{lost}}, Up: map[placement.NodeID]bool{lost: true, up: true},
		Reports: map[placement.NodeID]*news.Report{lost: offer, down: offer, up: offer},
	})
	for node, want := range map[placement.NodeID]placement.ReplicaID{lost: 0, down: 0, up: 7} {
		if got := offered(1, node); got != want {
			t.Errorf("node %d offers replica %d", node, got)
		}
	}
}
