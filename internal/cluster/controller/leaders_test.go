package controller

import (
	"testing"

	"github.com/harrowgate/tappet/internal/cluster/gossip/news"
	"github.com/harrowgate/tappet/internal/cluster/view"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// B1970. The load is uneven all the while, but never twice in the same way.
func TestALoadThatKeepsShiftingMovesNoLeader(t *testing.T) {
	n := newNode(fiveNodes(t), kv.New())
	groups := len(n.heard.Map.Groups) - 1
	for shift := range 12 {
		claims := make([]news.Claim, 1+groups)
		for g := range claims {
			claims[g] = news.Claim{Group: placement.GroupID(g), Term: 2, Sighting: placement.Sighting{Load: 1000}}
		}
		claims[1+shift*7%groups].Load += 10_000
		n.hear(1, claims...)
		for end := n.now + 2*view.LoadWindow; n.now < end; n.now += idleRest {
			if n.run(n.Round()).Changed {
				t.Fatalf("shift %d changed the map", shift)
			}
		}
	}
}
