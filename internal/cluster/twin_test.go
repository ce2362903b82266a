package cluster

import (
	"slices"
	"testing"

	"github.com/harrowgate/tappet/internal/cluster/gossip/news"
	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/placement"
)

func TestANumberIsKeptOnlyWhereNoGroupWaitsForTheOldDirectory(t *testing.T) {
	const old = 6
	in := foundWith(t, "").Next()
	_ = in.Add(placement.Node{Name: "n6"})
	in.Groups[1].Members = []placement.NodeID{1, 2, 3, 4, old}
	in.Groups[2].Former = []placement.NodeID{1, 2, 3, 4, old}
	for story, tc := range map[string]struct {
		stopped  []int
		up, kept bool
	}{
		"group 0 is down":            {stopped: []int{0}, kept: true},
		"so is another's group":      {stopped: []int{0, 3}, kept: true},
		"so is one of its own":       {stopped: []int{0, 1}},
		"so is one that it has left": {stopped: []int{0, 2}},
		"group 0 is up":              {},
		"the old directory is up":    {stopped: []int{0}, up: true},
	} {
		l := lookout{View: placement.NewView(in, 1), leads: make([]news.Lead, len(in.Groups))}
		l.Peers[old-1].Down = !tc.up
		for g := range l.leads {
			l.leads[g].Commits = !slices.Contains(tc.stopped, g)
		}
		if l.mayKeepNumber(old) != tc.kept {
			t.Errorf("%s, and the answer is %v", story, !tc.kept)
		}
	}
}

func TestANodeGivesWayOnlyToATwinThatIsFurtherOn(t *testing.T) {
	running := func(commits ...uint64) *Member {
		m, store := open(t, t.TempDir()), &reporting{}
		if err := m.admit(foundWith(t, m.nonce)); err != nil {
			t.Fatal(err)
		}
		for g, commit := range commits {
			store.status.Groups = append(store.status.Groups, group.Status{Status: consensus.Status{Group: placement.GroupID(g), Commit: commit}})
		}
		m.store = store
		close(m.running)
		return m
	}
	for story, tc := range map[string]struct {
		challenger *Member
		wins       bool
	}{
		"is further on":               {running(5, 6), true},
		"is level":                    {running(5, 5), false},
		"is from before groups moved": {running(4, 4, 4), false},
	} {
		m := running(5, 5)
		if m.givesWay(tc.challenger.asTwin()) != tc.wins || len(m.dismissed) > 0 != tc.wins {
			t.Errorf("the twin %s, and the node ends: %v", story, !tc.wins)
		}
	}
}
