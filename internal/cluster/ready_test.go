package cluster

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/harrowgate/tappet/internal/core/placement"
)

// B1622. Node 6 stands for the predecessor, which a group was leaving.
func TestNotReadyWhileAMovingGroupStillHasThePredecessor(t *testing.T) {
	m := leadingAll(t, false)
	next := m.View().Map.Next()
	_ = next.Add(placement.Node{Name: m.config.Name})
	_ = next.Add(placement.Node{Name: "n7"})
	next.Groups[3].Members, next.Groups[3].Former = []placement.NodeID{2, 3, 4, 5, 7}, []placement.NodeID{2, 3, 4, 5, 6}
	m.view.Store(placement.NewView(next, m.admission.Self))
	if err := m.Ready(); !strings.Contains(fmt.Sprint(err), "group 3 has yet to replace") {
		t.Errorf("during the move, readiness is %v", err)
	}
	next.Groups[3].Former = nil
	if err := m.Ready(); err != nil {
		t.Errorf("after the move, readiness is %v", err)
	}
}

// B1623.
func TestNotReadyWhileAGroupThatIsLeavingLacksThisVoter(t *testing.T) {
	m := leadingAll(t, false)
	next := m.View().Map.Next()
	_ = next.Add(placement.Node{Name: "n6"})
	next.Replace(m.admission.Self, 6)
	m.view.Store(placement.NewView(next, m.admission.Self))
	if err := m.Ready(); err != nil {
		t.Errorf("while it is counted on, readiness is %v", err)
	}
	claims := slices.Clone(m.gossip.News().Reports[m.admission.Self].Leads)
	claims[3].Lacks = []placement.NodeID{m.admission.Self}
	m.gossip.Report(claims)
	if err := m.Ready(); !strings.Contains(fmt.Sprint(err), "group 3 cannot count on this node") {
		t.Errorf("while it is not, readiness is %v", err)
	}
}
