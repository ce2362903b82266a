package placement

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

func found(t testing.TB, nodes, zones, groups int) *Map {
	t.Helper()
	var list []Node
	for i := range nodes {
		list = append(list, Node{Name: fmt.Sprint("n", i+1), Zone: fmt.Sprint("z", i*zones/nodes)})
	}
	m, err := Found("c", list, groups)
	if err != nil {
		t.Fatal(err)
	}
	return m
}

func viewWithDown(m *Map, down ...NodeID) *View {
	v := NewView(m, 1)
	for _, id := range down {
		v.Peers[id-1].Down = true
	}
	return v
}

func noneCommits(GroupID) (bool, []NodeID) { return false, nil }

// settle plays the controller, and groups that finish each move in one round.
func settle(t *testing.T, m *Map, down ...NodeID) (_ *Map, replicasMoved int) {
	t.Helper()
	for range 10_000 {
		seen := make([]Sighting, len(m.Groups))
		for g := range seen {
			seen[g].Arrived = m.Groups[g].Epoch
		}
		v, next := viewWithDown(m, down...), m.Next()
		next.FinishMoves(seen)
		if next.Newcomers() > 0 {
			next.ArrangeCells()
		}
		next.StartMoves(v)
		next.BalanceLeaders(v, seen)
		arriving := map[NodeID]int{}
		for _, g := range next.Groups {
			if !g.Has(g.Leader) {
				t.Fatalf("leader is no member: %v", g)
			}
			if !g.Moving() {
				continue
			}
			for _, id := range without(g.Members, g.Former...) {
				replicasMoved++
				if arriving[id]++; arriving[id] > movesPerNodeMax || slices.Contains(down, id) {
					t.Fatalf("too many replicas go to node %d", id)
				}
			}
		}
		if m.SamePlaces(next) {
			return m, replicasMoved
		}
		m = next
	}
	t.Fatal("the map never stopped changing")
	return nil, 0
}

func checkShape(t *testing.T, m *Map) {
	t.Helper()
	if m.pinned() && len(m.active()) == len(m.Nodes) {
		t.Fatal("groups are pinned, though no node has been lost")
	}
	size := min(Replicas, len(m.active()))
	for _, cell := range m.cells() {
		if len(cell) < size && !m.pinned() || len(cell) > 9 {
			t.Fatalf("a cell has %d nodes", len(cell))
		}
	}
	for id, g := range m.Groups {
		if len(g.Members) != size || !slices.IsSorted(g.Members) || g.Moving() {
			t.Fatalf("group %d is %v", id, g)
		}
		for _, n := range g.Members {
			if !m.Node(n).wanted() || m.Node(n).Cell != m.Node(g.Leader).Cell && g.Cell == 0 {
				t.Fatalf("group %d is on %+v and %+v", id, m.Node(n), m.Node(g.Leader))
			}
		}
	}
}

func checkSurvivesAZone(t *testing.T, m *Map) {
	t.Helper()
	for id, g := range m.Groups {
		for _, n := range g.Members {
			if 2*m.inZone(g.Members, n) >= len(g.Members) {
				t.Fatalf("of %d nodes, zone %s has half of group %d", len(m.active()), m.Node(n).Zone, id)
			}
		}
	}
}

func leaderRange(m *Map) (least, most int) {
	led := make([]int, len(m.Nodes))
	for _, g := range m.Groups[1:] {
		led[g.Leader-1]++
	}
	return slices.Min(led), slices.Max(led)
}

func TestFoundedMapIsEvenAndFinal(t *testing.T) {
	for _, c := range [][2]int{{1, 60}, {3, 60}, {5, 60}, {7, 60}, {9, 60}, {14, 60}, {25, 300}, {100, 1200}, {1000, 2000}} {
		m := found(t, c[0], 3, c[1])
		checkShape(t, m)
		if c[0] >= 3 {
			checkSurvivesAZone(t, m)
		}
		if least, most := leaderRange(m); most-least > 1 {
			t.Errorf("%d nodes lead from %d to %d groups each", c[0], least, most)
		}
		if after, _ := settle(t, m.Next()); after.Version != 2 {
			t.Errorf("a new map of %d nodes changed %d times", c[0], after.Version-2)
		}
	}
}

func TestGrowingMovesOnlyWhatItMust(t *testing.T) {
	for seed := range uint64(20) {
		m := found(t, 5, 3, 60).Next()
		for _, i := range rand.New(rand.NewPCG(seed, 0)).Perm(10) {
			m.Add(Node{Name: fmt.Sprint("new", i), Zone: fmt.Sprint("z", (i+2)%3)})
		}
		m, moved := settle(t, m)
		checkShape(t, m)
		checkSurvivesAZone(t, m)
		if least, most := leaderRange(m); moved != 40*Replicas || least != 4 || most != 4 {
			t.Errorf("seed %d: moved %d replicas, and nodes lead from %d to %d groups", seed, moved, least, most)
		}
	}
}

func TestRandomJoinsAndRemovalsSettle(t *testing.T) {
	for seed := range uint64(30) {
		r := rand.New(rand.NewPCG(seed, 0))
		zones := 1 + r.IntN(5)
		m := found(t, max(VotersMin, 1+r.IntN(20)), zones, 1+r.IntN(70))
		for step := range 12 {
			m = m.Next()
			active := m.active()
			if r.IntN(2) == 0 && len(active) > VotersMin {
				gone := m.Node(active[r.IntN(len(active))]).Name
				if err := m.Retire(gone, NewView(m, 1), noneCommits); err != nil {
					t.Fatal(err)
				}
				if m, _ = settle(t, m); m.Named(gone) != nil {
					t.Fatalf("seed %d: %s was not removed", seed, gone)
				}
			} else {
				for i := range 1 + r.IntN(6) {
					m.Add(Node{Name: fmt.Sprint("new", step, "-", i), Zone: fmt.Sprint("z", r.IntN(zones))})
				}
				m, _ = settle(t, m)
			}
			checkShape(t, m)
		}
	}
}

func TestDeadNodeIsReplaced(t *testing.T) {
	m := found(t, 5, 1, 60).Next()
	m.Add(Node{Name: "new"})
	if err := m.Retire("n2", viewWithDown(m, 2), noneCommits); err != nil {
		t.Fatal(err)
	}
	m, moved := settle(t, m, 2)
	checkShape(t, m)
	if m.Node(2).State != Removed || moved != 61 {
		t.Errorf("moved %d replicas, and the node is %+v", moved, m.Node(2))
	}
}

func TestRetireRefusesToCostAMajority(t *testing.T) {
	for _, c := range []struct {
		nodes int
		down  []NodeID
		want  string
	}{
		{5, []NodeID{2, 3}, "would cost"},
		{5, []NodeID{1, 2, 3}, "has lost"},
		{1, nil, "last node"},
	} {
		m := found(t, c.nodes, 1, 6).Next()
		err := m.Retire("n1", viewWithDown(m, c.down...), noneCommits)
		if err == nil || !strings.Contains(err.Error(), c.want) || m.Node(1).State != Active {
			t.Errorf("with %v of %d down: %v", c.down, c.nodes, err)
		}
	}
}

func TestNoGroupShrinksWhileANewcomerWaitsForItsCell(t *testing.T) {
	m := found(t, 5, 1, 4).Next()
	if err := m.Retire(m.Node(5).Name, viewWithDown(m), noneCommits); err != nil {
		t.Fatal(err)
	}
	if err := m.Add(Node{Name: "successor"}); err != nil {
		t.Fatal(err)
	}
	if m.StartMoves(viewWithDown(m)); m.Moving() > 0 {
		t.Errorf("the groups are now %v", m.Groups)
	}
	m, _ = settle(t, m)
	checkShape(t, m)
}

func TestLeadersFollowLoadAndIgnoreNoise(t *testing.T) {
	m := found(t, 5, 1, 60)
	v, r := NewView(m, 1), rand.New(rand.NewPCG(1, 1))
	measure := func(hot int) []Sighting {
		seen := make([]Sighting, len(m.Groups))
		for g := range seen {
			seen[g].Load = 1800 + r.IntN(400)
		}
		seen[1].Load += hot
		return seen
	}
	changes := func(hot int) (n int) {
		for range 200 {
			if m.BalanceLeaders(v, measure(hot)) {
				n++
			}
		}
		return n
	}
	if n := changes(0); n != 0 {
		t.Errorf("even load moved %d leaders", n)
	}
	// One group now carries as much as a whole node did.
	if n := changes(24_000); n < 4 || n > 11 || m.Groups[1].Leader != v.Leaders[1] {
		t.Errorf("a hot group moved %d leaders, and is led by %d", n, m.Groups[1].Leader)
	}
}

func BenchmarkStartMoves1000Nodes(b *testing.B) {
	m := found(b, 1000, 3, 2000)
	v := NewView(m, 1)
	for b.Loop() {
		m.Next().StartMoves(v)
	}
}

func TestTheCoachesOfATrainHaveSeveralLeaders(t *testing.T) {
	for _, size := range [][2]int{{3, 12}, {3, 60}, {5, 20}, {5, 60}, {5, 100}, {15, 60}} {
		m := found(t, size[0], 1, size[1])
		for train := range 100 {
			leaders := map[NodeID]bool{}
			for coach := range 4 {
				leaders[m.Groups[m.GroupOf(Slot(fmt.Appendf(nil, "{train:%d:%d}", train, coach)))].Leader] = true
			}
			if len(leaders) < min(4, size[0]) {
				t.Fatalf("%d nodes and %d groups: four coaches of train %d have %d leaders", size[0], size[1], train, len(leaders))
			}
		}
	}
}
