package controller

import (
	"slices"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/cluster/gossip/news"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// endure steers for a while, during which slot 7 has the load. It returns the handoffs that have been ordered.
func (q *quietNode) endure(load int, state group.Condition, d time.Duration) []placement.Handoff {
	seen := placement.Sighting{Load: load, Centre: placement.Centre{Slot: 7, Hot: true}}
	claims := make([]news.Claim, len(q.heard.Map.Groups))
	for g := range claims {
		claims[g] = news.Claim{Group: placement.GroupID(g), Term: 2}
	}
	claims[1].Sighting, claims[1].Condition = seen, state
	q.hear(1, claims...)
	q.watch(0, d)
	return q.heard.Map.Handoffs
}

func TestAHotTrainIsSetApartOnlyOnceItsLoadHasLasted(t *testing.T) {
	q := newQuietNode(fiveNodes(t), kv.New())
	for range 5 {
		q.endure(50_000, group.Condition{}, strainedFor)
		if orders := q.endure(0, group.Condition{}, idleRest); len(orders) > 0 {
			t.Fatalf("a passing rush has led to %v", orders)
		}
	}
	orders := q.endure(50_000, group.Condition{}, strainedFor+idleRest)
	movesIt := func(h placement.Handoff) bool { return h.Has(7) }
	if m := q.heard.Map; m.SlotsToHandOver() != placement.EvenSlots(20).RangeOf(7).Len()-1 || slices.ContainsFunc(orders, movesIt) || m.DataGroups() != 20 {
		t.Errorf("there are %d groups, and the handoffs %v", m.DataGroups(), orders)
	}
}

func TestNothingSplitsDuringARestoreOrIfThatIsOff(t *testing.T) {
	q := newQuietNode(fiveNodes(t), kv.New())
	if orders := q.endure(50_000, group.Condition{Restoring: true}, time.Minute); len(orders) > 0 {
		t.Errorf("during a restore it ordered %v", orders)
	}
	if q.set("split-groups", "no") == nil || q.set("split-groups", "off") != nil || len(q.endure(50_000, group.Condition{}, time.Minute)) > 0 {
		t.Errorf("the setting is %+v, and it ordered %v", q.heard.Map.Settings, q.heard.Map.Handoffs)
	}
	if q.set("split-groups", "on") != nil || len(q.endure(50_000, group.Condition{}, time.Minute)) == 0 {
		t.Error("it did not split once that was on again")
	}
}

func TestNothingIsRebalancedUntilEveryGroupHasReported(t *testing.T) {
	q := newQuietNode(fiveNodes(t), kv.New())
	q.hear(1, news.Claim{Group: 1, Term: 2, Sighting: placement.Sighting{Load: 50_000, Centre: placement.Centre{Slot: 7}}})
	if q.watch(0, time.Minute); len(q.heard.Map.Handoffs) > 0 {
		t.Errorf("it ordered %v", q.heard.Map.Handoffs)
	}
}
