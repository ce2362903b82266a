package controller

import (
	"testing"
	"time"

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

func TestANewGroupThatNeverCommitsIsReplaced(t *testing.T) {
	const giver, stuck, next = 1, 2, 3
	for name, change := range map[string]func(*placement.Map, *placement.View, []news.Lead){
		"":                      func(*placement.Map, *placement.View, []news.Lead) {},
		"its giver has stopped": func(_ *placement.Map, _ *placement.View, l []news.Lead) { l[giver].Commits = false },
		"a handoff has started": func(m *placement.Map, _ *placement.View, _ []news.Lead) { m.Handoffs[0].Version = 1 },
		"it has no voters yet":  func(m *placement.Map, _ *placement.View, _ []news.Lead) { m.Groups[stuck].Founding.Voters = nil },
		"two of its nodes are down": func(_ *placement.Map, v *placement.View, _ []news.Lead) {
			v.Peers[1].Down, v.Peers[2].Down = true, true
		},
	} {
		m, _ := placement.Found("c", []placement.Node{{Name: "a"}, {Name: "b"}, {Name: "c"}}, 1)
		if err := m.Split(2, placement.NewView(m, 0)); err != nil {
			t.Fatal(err)
		}
		m.Groups[stuck].Founding.Voters = []placement.ReplicaID{1, 2, 3}
		v, leads := placement.NewView(m, 1), []news.Lead{{Node: 1}, {Node: 1}, {}}
		leads[giver].Commits = true
		change(m, v, leads)
		seen := make([]placement.Sighting, len(leads))
		since := strains{}.rebalance(m, v, leads, seen, 0)
		if !m.Lives(stuck) {
			t.Fatalf("%s: it got no time", name)
		}
		if since.rebalance(m, v, leads, seen, time.Minute); m.Lives(stuck) != (name != "") {
			t.Fatalf("%s: it is %+v", name, m.Groups[stuck])
		}
		if _, err := placement.Decode(m.Encode()); err != nil || m.DataGroups() != 2 || name == "" && !m.Groups[next].SeeksVoters() {
			t.Errorf("%s: the groups are %+v: %v", name, m.Groups, err)
		}
	}
}
