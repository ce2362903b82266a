package view

import (
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/cluster/gossip/news"
	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/format"
)

func TestViewNamesTheBestLiveLeader(t *testing.T) {
	m, err := placement.Found("c", []placement.Node{{Name: "a"}, {Name: "b"}, {Name: "c"}, {Name: "d"}, {Name: "e"}}, 20)
	if err != nil {
		t.Fatal(err)
	}
	claim := func(term uint64) *news.Report { return &news.Report{Leads: []news.Claim{{Group: 1, Term: term}}} }
	heard := &news.News{
		Map: m, Reports: map[placement.NodeID]*news.Report{2: claim(7), 3: claim(8), 4: claim(6)},
		Up: map[placement.NodeID]bool{2: true, 3: true, 4: true, 5: true},
	}
	leader := func(local consensus.Status) placement.NodeID {
		v, _ := NewWatcher(placement.NewView(m, 5)).Look(heard, []group.Status{{Status: local}}, 0)
		return v.Leaders[1]
	}
	if got := leader(consensus.Status{Group: 1, Leader: 2, Term: 7}); got != 3 {
		t.Errorf("the highest term is node 3's, not %d's", got)
	}
	if got := leader(consensus.Status{Group: 1, Leader: 4, Term: 9}); got != 4 {
		t.Errorf("the local replica knows that node 4 leads, not %d", got)
	}
	delete(heard.Up, 3)
	if got := leader(consensus.Status{}); !heard.Up[got] {
		t.Errorf("clients are sent to node %d, which is down", got)
	}
	delete(heard.Up, 2)
	if got := leader(consensus.Status{}); got != 3 {
		t.Errorf("the small side of a split names node %d, and not the last leader", got)
	}
}

func TestALaterLookLeavesEarlierViewsAsTheyWere(t *testing.T) {
	m, err := placement.Found("c", []placement.Node{{Name: "a"}, {Name: "b"}, {Name: "c"}}, 1)
	if err != nil {
		t.Fatal(err)
	}
	watcher, views := NewWatcher(placement.NewView(m, 1)), map[placement.NodeID]*placement.View{}
	for id := placement.NodeID(1); id <= 3; id++ {
		report := &news.Report{Leads: []news.Claim{{Group: 1, Term: uint64(id), Sighting: placement.Sighting{Bytes: int64(id)}}}}
		heard := &news.News{Map: m, Reports: map[placement.NodeID]*news.Report{id: report}, Up: map[placement.NodeID]bool{id: true}}
		views[id], _ = watcher.Look(heard, nil, 0)
	}
	for id, v := range views {
		if v.Leaders[1] != id || v.Bytes[1] != int64(id) || v.Peer(id).Down {
			t.Errorf("the view in which node %d led has become %+v", id, v)
		}
	}
}

// The controller would otherwise find room on nodes that have none (B560).
func TestAGroupKeepsItsSizeBetweenLeaders(t *testing.T) {
	m, err := placement.Found("c", []placement.Node{{Name: "a"}, {Name: "b"}, {Name: "c"}}, 1)
	if err != nil {
		t.Fatal(err)
	}
	type reports = map[placement.NodeID]*news.Report
	claim := func(term uint64, bytes int64) *news.Report {
		return &news.Report{Leads: []news.Claim{{Group: 1, Term: term, Sighting: placement.Sighting{Bytes: bytes}}}}
	}
	watcher := NewWatcher(placement.NewView(m, 1))
	for _, step := range []struct {
		when  string
		heard reports
		want  int64
	}{
		{"only a dead leader has been heard", reports{3: claim(1, 100)}, 100},
		{"a live one has followed it", reports{3: claim(1, 100), 2: claim(2, 900)}, 900},
		{"that one has handed over", reports{3: claim(1, 100)}, 900},
		{"nobody claims the group", reports{}, 900},
		{"the next leader has deleted keys", reports{1: claim(3, 50)}, 50},
	} {
		v, _ := watcher.Look(&news.News{Map: m, Reports: step.heard, Up: map[placement.NodeID]bool{1: true, 2: true}}, nil, 0)
		if v.Bytes[1] != step.want {
			t.Errorf("when %s, the group has %d bytes, and not %d", step.when, v.Bytes[1], step.want)
		}
	}
}

// B1369.
func TestANodeThatHasJustStartedKnowsTheSizesOfItsOwnGroups(t *testing.T) {
	m, err := placement.Found("c", []placement.Node{{Name: "a"}, {Name: "b"}, {Name: "c"}}, 1)
	if err != nil {
		t.Fatal(err)
	}
	var own group.Status
	own.Group, own.Bytes = 1, 900
	if v, _ := NewWatcher(placement.NewView(m, 1)).Look(&news.News{Map: m}, []group.Status{own}, 0); v.Bytes[1] != 900 {
		t.Errorf("the group has %d bytes", v.Bytes[1])
	}
}

// B1369. After a loss of power, group 1 elects no leader, and the controller's node has no replica of it.
func TestAGroupThatHasNeverBeenClaimedIsNotTakenForEmpty(t *testing.T) {
	for level, want := range map[format.Level]int64{format.Third: 0, format.Fourth: 900} {
		m, err := placement.Found("c", []placement.Node{{Name: "a"}, {Name: "b"}, {Name: "c"}}, 1)
		if err != nil {
			t.Fatal(err)
		}
		m.Level = level
		heard := &news.News{Map: m, Reports: map[placement.NodeID]*news.Report{}, Up: map[placement.NodeID]bool{1: true, 2: true, 3: true}}
		for node, bytes := range map[placement.NodeID]int64{2: 900, 3: 700} {
			var replica group.Status
			replica.Group, replica.Keys, replica.Bytes = 1, 9, bytes
			member := NewWatcher(placement.NewView(m, node))
			if _, claims := member.Look(&news.News{Map: m}, []group.Status{replica}, time.Hour); len(claims) > 0 {
				t.Errorf("it reports %v before there has been time for an election", claims)
			}
			_, claims := member.Look(&news.News{Map: m}, []group.Status{replica}, time.Hour+3*time.Second)
			heard.Reports[node] = &news.Report{Node: node, Leads: claims}
		}
		if v, _ := NewWatcher(placement.NewView(m, 1)).Look(heard, nil, 0); v.Bytes[1] != want || heard.Leads()[1].Node != 0 {
			t.Errorf("at level %d, the group has %d bytes, and is claimed by %d", level, v.Bytes[1], heard.Leads()[1].Node)
		}
	}
}
