package placement

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

func foundInZones(t *testing.T, sizes ...int) *Map {
	var list []Node
	for zone, size := range sizes {
		for range size {
			list = append(list, Node{Name: fmt.Sprint("n", len(list)+1), Zone: fmt.Sprint("z", zone)})
		}
	}
	m, err := Found("c", list, 60)
	if err != nil {
		t.Fatal(err)
	}
	return m
}

// exposedGroups counts the groups that the loss of one zone would stop.
func exposedGroups(m *Map) (groups int) {
	for _, g := range m.Groups {
		for _, n := range g.Members {
			if m.inZone(g.Members, n) > 2 {
				groups++
				break
			}
		}
	}
	return groups
}

// docs/setup.md: with three zones of nearly equal size, and no more than two fifths of the nodes in one,
// "a group then has at most two replicas in one, and outlives its loss".
func TestZonesStayMixed(t *testing.T) {
	t.Run("a machine is replaced in another zone", func(t *testing.T) {
		m := foundInZones(t, 4, 3, 3).Next()
		if err := m.Add(Node{Name: "n1", Zone: "z1"}); err != nil {
			t.Fatal(err)
		}
		m.Replace(1, 11)
		if m, _ = settle(t, m); exposedGroups(m) > 0 {
			t.Errorf("with zones of 3, 4 and 3, %d of %d groups have three replicas in one", exposedGroups(m), len(m.Groups))
		}
	})
	t.Run("five nodes join", func(t *testing.T) {
		m := foundInZones(t, 6, 6, 6).Next()
		for i, zone := range []string{"z0", "z1", "z0", "z0", "z2"} {
			if err := m.Add(Node{Name: fmt.Sprint("new", i), Zone: zone}); err != nil {
				t.Fatal(err)
			}
		}
		if m, _ = settle(t, m); exposedGroups(m) > 0 {
			t.Errorf("with zones of 9, 7 and 7, %d of %d groups have three replicas in one", exposedGroups(m), len(m.Groups))
		}
	})
}

// canSeat tries every way to give each of so many cells five nodes, with no more than two of a zone.
func canSeat(cells int, sizes []int) bool {
	var seat func(zone, seats int) bool
	seat = func(zone, seats int) bool {
		if seats == 0 {
			return canSeat(cells-1, sizes)
		}
		for take := 0; zone < len(sizes) && take <= min(2, seats, sizes[zone]); take++ {
			sizes[zone] -= take
			ok := seat(zone+1, seats-take)
			if sizes[zone] += take; ok {
				return true
			}
		}
		return false
	}
	return cells == 0 || seat(0, Replicas)
}

func TestGroupsOutliveAZoneWheneverTheyCould(t *testing.T) {
	possible := 0
	for seed := range uint64(300) {
		r := rand.New(rand.NewPCG(seed, 0))
		zones := 3 + r.IntN(3)
		var made int
		node := func() Node {
			made++
			return Node{Name: fmt.Sprint("n", made), Zone: fmt.Sprint(r.IntN(zones+2) % zones)}
		}
		var founders []Node
		for range 5 + r.IntN(15) {
			founders = append(founders, node())
		}
		m, err := Found("c", founders, 8)
		if err != nil {
			t.Fatal(err)
		}
		for step := range 10 {
			active, sizes := m.active(), make([]int, zones)
			for _, id := range active {
				sizes[m.Zone(id)[0]-'0']++
			}
			if canSeat(len(active)/Replicas, slices.Clone(sizes)) {
				if possible++; exposedGroups(m) > 0 {
					t.Fatalf("seed %d, step %d: zones of %v make the cells %v of %v", seed, step, sizes, m.cells(), m.Nodes)
				}
			}
			m = m.Next()
			switch some := active[r.IntN(len(active))]; {
			case r.IntN(3) == 0:
				m.Add(node())
				m.Replace(some, NodeID(len(m.Nodes)))
			case len(active) > 5+r.IntN(20):
				if err := m.Retire(m.Node(some).Name, NewView(m, 1), allCommit); err != nil {
					t.Fatal(err)
				}
			default:
				for range 1 + r.IntN(6) {
					m.Add(node())
				}
			}
			m = steerAround(arranged(m), nil)
			checkShape(t, m)
			if m.Next().MixAgain() {
				t.Fatalf("seed %d, step %d: a new controller would mix the cells %v again", seed, step, m.cells())
			}
		}
	}
	if possible < 1000 {
		t.Errorf("only %d shapes could outlive a zone", possible)
	}
}

func arranged(m *Map) *Map {
	if m.Newcomers() > 0 {
		m.ArrangeCells()
	}
	return m
}

// Five voters in two live zones can spare a node. Three, of which one is dead, cannot.
func TestAGroupWithADeadMemberGrowsOntoAnyZone(t *testing.T) {
	m := foundInZones(t, 1, 1, 1).Next()
	for _, name := range []string{"n4", "n5"} {
		if err := m.Add(Node{Name: name, Zone: "z0"}); err != nil {
			t.Fatal(err)
		}
	}
	if m, _ = settle(t, m, 3); len(m.Groups[1].Members) != 5 {
		t.Errorf("it stayed on %v", m.Groups[1].Members)
	}
}
