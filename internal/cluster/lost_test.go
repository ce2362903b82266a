package cluster

import (
	"slices"
	"testing"

	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/format"
)

func TestARecoveredClusterEndsTheNodesThatItLeftBehind(t *testing.T) {
	m := open(t, t.TempDir())
	first := foundWith(t, m.nonce)
	recovered, grown, split := branch(t, first, 1, 200), branch(t, first, 2, 100), first.Next()
	recovered.Version, recovered.Lost = recovered.Version+versionsSkipped, []placement.NodeID{2}
	split.Groups = append(slices.Clone(split.Groups), placement.Group{})
	if err := m.admit(recovered); err != nil {
		t.Fatal(err)
	}
	for name, tc := range map[string]struct {
		from placement.NodeID
		its  *placement.Map
		want error
	}{
		"a lost node":                             {2, first, errLost},
		"a lost node that has admitted others":    {2, grown, errLost},
		"one of those, whose number is taken":     {tipOf(recovered).Node, grown, errLost},
		"one of those, whose number is free":      {tipOf(grown).Node, grown, errLost},
		"a node that has heard of a lost split":   {3, split, errLost},
		"a node that has only missed the new map": {3, first, nil},
		"a node with a later map":                 {3, branch(t, recovered, 1, 300), nil},
	} {
		h := &hello{Levels: format.Spoken, Cluster: first.Cluster, Tip: tipOf(tc.its), History: historyOf(tc.its), From: tc.from, FromNonce: tc.its.Node(tc.from).Nonce}
		if err := m.screen(h); err != tc.want {
			t.Errorf("%s is told %v", name, err)
		}
	}
}

func TestOfTwoRecoveriesThatGaveEachOtherUpTheLaterStands(t *testing.T) {
	for _, oursIsLater := range []bool{true, false} {
		m := open(t, t.TempDir())
		first := foundWith(t, m.nonce)
		ours, theirs := branch(t, first, 1, 200), branch(t, first, 1, 100)
		ours.Lost, ours.Recovered, theirs.Lost, theirs.Recovered = []placement.NodeID{2}, 20, []placement.NodeID{1}, 30
		want := errOtherBranch
		if oursIsLater {
			theirs.Recovered, want = 10, errLost
		}
		if err := m.admit(ours); err != nil {
			t.Fatal(err)
		}
		for _, from := range []placement.NodeID{2, tipOf(theirs).Node} {
			h := &hello{Levels: format.Spoken, Cluster: first.Cluster, Tip: tipOf(theirs), History: historyOf(theirs), From: from, FromNonce: theirs.Node(from).Nonce}
			if err := m.screen(h); err != want {
				t.Errorf("node %d, which was recovered at %d, is told %v", from, theirs.Recovered, err)
			}
		}
	}
}
