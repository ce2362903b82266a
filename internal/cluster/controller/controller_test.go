package controller

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/cluster/gossip/news"
	"github.com/harrowgate/tappet/internal/cluster/view"
	"github.com/harrowgate/tappet/internal/core/command/commandtest"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/format"
)

// A node believes that it leads the meta group, and that all nodes but one are up.
type node struct {
	*Controller
	meta  *kv.State
	heard *news.News
	down  placement.NodeID
	now   time.Duration

	watcher *view.Watcher // If it is set, the view comes from what has been heard.
}

func newNode(m *placement.Map, meta *kv.State) *node {
	n := &node{meta: meta, heard: &news.News{Map: m}}
	n.Controller = New(n)
	n.started = -sizesWithin // It has been up for a while.
	return n
}

func (n *node) News() *news.News   { return n.heard }
func (n *node) Now() time.Duration { return n.now }

func (n *node) View() *placement.View {
	if n.watcher != nil {
		v, _ := n.watcher.Look(n.heard, nil, n.now)
		return v
	}
	v := placement.NewView(n.heard.Map, n.heard.Map.Groups[placement.Meta].Leader)
	if n.heard.Map.Node(n.down) != nil {
		v.Peers[n.down-1].Down = true
	}
	return v
}

func (n *node) Offer(m *placement.Map) {
	if m.Version > n.heard.Map.Version {
		n.heard = &news.News{Map: m, Reports: n.heard.Reports, Up: n.heard.Up}
	}
}

func (n *node) hear(from placement.NodeID, claims ...news.Claim) {
	n.heard = &news.News{Map: n.heard.Map, Reports: map[placement.NodeID]*news.Report{from: {Leads: claims}}}
}

func (n *node) answer(req *group.Request) {
	req.Outcome = group.Done
	commandtest.Run(n.meta, req.Batch, 0, &req.Reply)
}

func (n *node) run(u *Update) *Update {
	for req := u.Next(); req != nil; req = u.Next() {
		n.answer(req)
	}
	return u
}

// fiveNodes returns the map of a cluster that has been founded.
func fiveNodes(t *testing.T) *placement.Map {
	t.Helper()
	nodes := make([]placement.Node, 5)
	for i := range nodes {
		nodes[i].Name = fmt.Sprint("n", i+1)
	}
	m, err := placement.Found("c", nodes, 20)
	if err != nil {
		t.Fatal(err)
	}
	return m.Next()
}

func joining(name string) Change { return Change{Join: &placement.Node{Name: name}} }

// Node 1 died leading group 1. The group has since moved to node 6, is on its way back, and has no leader just now.
func TestADeadNodesReportDoesNotEndAMove(t *testing.T) {
	home := []placement.NodeID{1, 2, 3, 4, 5}
	m := &placement.Map{Version: 9, Slots: placement.EvenSlots(1), Groups: []placement.Group{
		{Members: home, Leader: 3, Epoch: 1},
		{Members: home, Leader: 1, Epoch: 9, Former: []placement.NodeID{1, 2, 3, 4, 6}},
	}}
	for id := range placement.NodeID(6) {
		m.Nodes = append(m.Nodes, placement.Node{ID: id + 1, Cell: 1})
	}
	m.Node(6).State = placement.Leaving
	n := newNode(m, kv.New())

	n.hear(1, news.Claim{Group: 1, Term: 2, Sighting: placement.Sighting{Arrived: 1}})
	if m := n.run(n.Round()).Map; m.Node(6).State == placement.Removed || !m.Groups[1].Moving() {
		t.Fatal("the move is ended while group 1 still counts node 6 as a voter")
	}
	n.hear(2, news.Claim{Group: 1, Term: 3, Sighting: placement.Sighting{Arrived: 9}})
	if n.run(n.Round()).Map.Node(6).State != placement.Removed {
		t.Error("node 6 stays though group 1 has left it")
	}
}

func TestOfTwoControllersAtOnceOneWrites(t *testing.T) {
	m, meta := fiveNodes(t), kv.New()
	a, b := newNode(m, meta), newNode(m, meta)
	for round := range 2 { // with no value stored, and with one
		late := a.Request(joining(fmt.Sprint("late", round)))
		a.answer(late.Next())
		early := b.run(b.Request(joining(fmt.Sprint("early", round))))
		if a.run(late).Err == nil || !early.Changed {
			t.Fatalf("in round %d the errors are %v and %v", round, late.Err, early.Err)
		}
	}
	if last := a.run(a.Request(joining("last"))).Map; last.Version != m.Version+3 || last.Named("early1") == nil {
		t.Errorf("the map does not build on the other controller's: %+v", last.Nodes)
	}
}

func TestAJoinerReplacesOnlyTheNodeThatItFoundDown(t *testing.T) {
	before := fiveNodes(t)
	n, join := newNode(before, kv.New()), joining("n3")
	refused := func(why string) {
		t.Helper()
		if err := n.run(n.Request(join)).Err; err == nil || !strings.Contains(err.Error(), why) {
			t.Fatalf("want a refusal with %q, got %v", why, err)
		}
	}
	join.Replaces = 3
	refused("is running at")
	n.down = 3
	after := n.run(n.Request(join)).Map
	for g, now := range after.Groups {
		was := before.Groups[g]
		if !slices.Equal(now.Members, []placement.NodeID{1, 2, 4, 5, 6}) || !slices.Equal(now.Former, was.Members) ||
			now.Epoch != after.Version || (now.Leader == 6) != (was.Leader == 3) {
			t.Errorf("group %d went from %+v to %+v", g, was, now)
		}
	}
	if after.Node(3).State != placement.Leaving || after.Named("n3").ID != 6 || after.Newcomers() > 0 {
		t.Errorf("the nodes are %+v", after.Nodes)
	}
	n.down = 6 // and a copy of the request comes late
	refused("changed hands")

	join.Join.ID, join.Replaces = 3, 6 // its directory is put back
	back := n.run(n.Request(join)).Map
	if len(back.Nodes) != 6 || back.Named("n3").ID != 3 || back.Node(6).State != placement.Leaving || len(back.GroupsOn(3)) != len(back.Groups) {
		t.Errorf("the nodes are %+v, and node 3 has groups %v", back.Nodes, back.GroupsOn(3))
	}
}

func TestOnlyLastingLoadMovesALeader(t *testing.T) {
	n := newNode(fiveNodes(t), kv.New())
	moved := func(hot int, d time.Duration) bool {
		claims := make([]news.Claim, len(n.heard.Map.Groups))
		for g := range claims {
			claims[g] = news.Claim{Group: placement.GroupID(g), Term: 2, Sighting: placement.Sighting{Load: 1000}}
		}
		claims[1].Load += hot
		n.hear(1, claims...)
		for end := n.now + d; n.now < end; n.now += idleRest {
			if n.run(n.Round()).Changed {
				return true
			}
		}
		return false
	}
	for range 5 {
		if moved(10_000, 2*view.LoadWindow) || moved(0, view.LoadWindow) {
			t.Fatal("a burst moved a leader")
		}
	}
	if !moved(10_000, 3*view.LoadWindow) {
		t.Error("a lasting load moved none")
	}
}

func TestAWipeUndoesNoRemoval(t *testing.T) {
	n, join := newNode(fiveNodes(t), kv.New()), joining("n3")
	n.down, join.Replaces = 3, 3
	n.run(n.Request(Change{Remove: "n3"}))
	if u := n.run(n.Request(join)); u.Err != nil || u.Map.Node(6).State != placement.Leaving {
		t.Errorf("the error is %v, and the map %+v", u.Err, u.Map)
	}
}

func TestASingleNodeTakesInNoOther(t *testing.T) {
	single, _ := placement.Found("c", []placement.Node{{Name: "n1"}}, 1)
	n := newNode(single.Next(), kv.New())
	u := n.run(n.Request(joining("n2")))
	if u.Err != (Refusal{errSingleForLife}) || !n.heard.Map.Sole() {
		t.Errorf("it says %v, and has the nodes %v", u.Err, n.heard.Map.Nodes)
	}
}

// B1369.
func TestANodeThatHasJustStartedMovesNoGroupBeforeItHearsOfTheirSizes(t *testing.T) {
	n := newNode(fiveNodes(t), kv.New())
	n.Controller = New(n)
	n.run(n.Request(joining("n6")))
	for ; n.now < 5*time.Second; n.now += time.Second {
		if n.run(n.Round()).Map.Moving() > 0 {
			t.Fatalf("after %v, it moved groups that it took for empty", n.now)
		}
	}
	n.run(n.Round())
	if n.now += newcomersQuiet; n.run(n.Round()).Map.Moving() == 0 {
		t.Error("groups that stay silent hold it up for good")
	}
}

// B1369. A dead node's replicas are to be rebuilt in the other cell. Its groups have had no leader since the nodes started,
// so only their replicas can tell the controller whether they fit there.
func TestAGroupThatHasNeverHadALeaderIsNotTakenForEmpty(t *testing.T) {
	const groupBytes = 1000
	for limit, moves := range map[int64]bool{groupBytes / 2: false, 100 * groupBytes: true} {
		nodes := make([]placement.Node, 10)
		for i := range nodes {
			nodes[i].Name = fmt.Sprint("n", i+1)
		}
		m, err := placement.Found("c", nodes, 20)
		if err != nil {
			t.Fatal(err)
		}
		m = m.Next()
		m.Level = format.Fourth
		near := m.Groups[placement.Meta].Members
		far := m.Groups[slices.IndexFunc(m.Groups, func(g placement.Group) bool { return !slices.ContainsFunc(near, g.Has) })].Members
		dead, member := far[0], far[1]
		m.Nodes[dead-1].Dead = true
		var replicas []group.Status
		for _, id := range m.GroupsOn(member) {
			var r group.Status
			r.Group, r.Keys, r.Bytes = id, 1, groupBytes
			replicas = append(replicas, r)
		}

		n, atMember := newNode(m, kv.New()), view.NewWatcher(placement.NewView(m, member))
		n.Controller, n.watcher = New(n), view.NewWatcher(placement.NewView(m, m.Groups[placement.Meta].Leader))
		moved := false
		for ; n.now < 10*time.Second+newcomersQuiet; n.now += time.Second {
			_, claims := atMember.Look(n.heard, replicas, n.now)
			n.heard = &news.News{Map: n.heard.Map, Up: map[placement.NodeID]bool{}, Reports: map[placement.NodeID]*news.Report{member: {Leads: claims}}}
			for _, node := range m.Nodes {
				if n.heard.Up[node.ID] = node.ID != dead; slices.Contains(near, node.ID) {
					n.heard.Reports[node.ID] = &news.Report{Memory: placement.Memory{Limit: limit}}
				}
			}
			moved = n.run(n.Round()).Map.Moving() > 0 || moved
		}
		if moved != moves {
			t.Errorf("groups of %d bytes were moved to nodes with a limit of %d: %v", groupBytes, limit, moved)
		}
	}
}
