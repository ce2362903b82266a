package placement

import (
	"math/rand/v2"
	"slices"
	"testing"
)

// The two ways in which a node that is down loses its replicas.
var departures = map[string]func(t *testing.T, m *Map, id NodeID, down []NodeID){
	"dead": func(_ *testing.T, m *Map, id NodeID, _ []NodeID) { m.DeclareDead(id) },
	"removed": func(t *testing.T, m *Map, id NodeID, down []NodeID) {
		if err := m.Retire(m.Node(id).Name, viewWithDown(m, down...), allCommit); err != nil {
			t.Fatal(err)
		}
	},
}

func TestLittleMoreIsCopiedThanWasLost(t *testing.T) {
	for name, depart := range departures {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			allLost, allCopied, worst := 0, 0, 0.0
			for seed := range uint64(160) {
				if seed >= 120 { // From 2595 on there are four with which evening out a cell would copy too much.
					seed += 2595 - 120
				}
				r := rand.New(rand.NewPCG(seed, 0))
				nodes, zones := 6+r.IntN(25), 1+r.IntN(5)
				m, down := found(t, nodes, zones, 1+r.IntN(12*nodes)), []NodeID{}
				for range min(5, nodes-Replicas) {
					victim := m.active()[r.IntN(len(m.active()))]
					lost, exposed, copied := len(m.GroupsOn(victim)), exposedGroups(m), 0
					m, down = m.Next(), append(down, victim)
					depart(t, m, victim, down)
					m, copied = settle(t, m, down...)
					if 2*copied > 3*lost {
						t.Errorf("seed %d: with %v of %d nodes in %d zones gone, %d replicas were copied to replace %d", seed, down, nodes, zones, copied, lost)
					}
					shrunk := slices.ContainsFunc(m.Groups, func(g Group) bool { return len(g.Members) != Replicas })
					if shrunk || name == "dead" && exposedGroups(m) > exposed {
						t.Fatalf("seed %d: the groups are worse off: %v", seed, m.Groups)
					}
					if left := m.GroupsOn(victim); len(left) > 0 && (name == "removed" || zones == 1 || m.evenZones(m.active())) {
						t.Fatalf("seed %d: node %d keeps the groups %v", seed, victim, left)
					}
					allLost, allCopied, worst = allLost+lost, allCopied+copied, max(worst, float64(copied)/float64(max(1, lost)))
				}
			}
			t.Logf("%d replicas were copied to replace %d, and at worst %.2f times as many", allCopied, allLost, worst)
		})
	}
}

func withDead(t *testing.T, m *Map, dead ...NodeID) *Map {
	m = m.Next()
	for _, id := range dead {
		m.DeclareDead(id)
	}
	m, _ = settle(t, m, dead...)
	return m
}

func wantStages(t *testing.T, v *View, want ...Stage) {
	t.Helper()
	if got := v.Repairs(); !slices.EqualFunc(got, want, func(r Repair, s Stage) bool { return r.Stage == s }) {
		t.Errorf("want the stages %v, got %v", want, got)
	}
}

func TestACellIsWholeAgainOnceItsSeatIsFilled(t *testing.T) {
	for name, fill := range map[string]func(m *Map) (down []NodeID){
		"by the node itself": func(m *Map) []NodeID { m.Revive(NewView(m, 1)); return nil },
		"by a newcomer":      func(m *Map) []NodeID { m.Add(Node{Name: "new", Zone: m.Zone(7)}); return []NodeID{7} },
		"by a namesake":      func(m *Map) []NodeID { m.Add(Node{Name: "n7"}); m.Replace(7, 16); return []NodeID{7} },
	} {
		t.Run(name, func(t *testing.T) {
			first := found(t, 15, 3, 180)
			m := withDead(t, first, 7).Next()
			wantStages(t, viewWithDown(m, 7), Rebuilt)
			m, copied := settle(t, m, fill(m)...)
			checkShape(t, m)
			checkSurvivesAZone(t, m)
			if m.pinned() || copied != len(first.GroupsOn(7)) {
				t.Errorf("%d replicas were copied, and the cells are %v", copied, m.cells())
			}
		})
	}
}

func TestOneNewcomerDissolvesNoneOfSeveralShortCells(t *testing.T) {
	m := found(t, 15, 1, 180)
	dead := []NodeID{m.cells()[1][0], m.cells()[2][0]}
	m = withDead(t, m, dead...).Next()
	m.Add(Node{Name: "new", Zone: "z0"})
	if m, copied := settle(t, m, dead...); copied != 60 || len(m.GroupsOn(16)) != 60 {
		t.Errorf("%d replicas were copied, and the newcomer has %d", copied, len(m.GroupsOn(16)))
	}
}

func TestADeadNodeKeepsItsSeatUntilThereIsASubstitute(t *testing.T) {
	for name, first := range map[string]*Map{"three": found(t, 3, 3, 6), "five": found(t, 5, 1, 6), "the last of its zone": foundInZones(t, 1, 3, 3)} {
		t.Run(name, func(t *testing.T) {
			m := withDead(t, first, 1)
			wantStages(t, viewWithDown(m, 1), NoSubstitute)
			if !slices.EqualFunc(m.Groups, first.Groups, func(a, b Group) bool { return slices.Equal(a.Members, b.Members) }) || m.TooSmall() {
				t.Fatalf("the groups are now %v", m.Groups)
			}
			m = m.Next()
			m.Add(Node{Name: "new", Zone: m.Zone(1)})
			m, _ = settle(t, m, 1)
			wantStages(t, viewWithDown(m, 1), Rebuilt)
			checkShape(t, m)
		})
	}
}

func TestNothingIsRebuiltOnANodeThatIsNearlyFull(t *testing.T) {
	m := found(t, 10, 1, 20).Next()
	m.DeclareDead(1)
	v := viewWithDown(m, 1)
	for i := range v.Peers {
		v.Peers[i].Memory.Limit = 1100 // Each holds 1,000.
	}
	for g := range v.Bytes {
		v.Bytes[g] = 100
	}
	wantStages(t, v, NoSubstitute)
	v.Peers[9].Memory.Limit = 2400
	wantStages(t, v, Rebuilding)
	if got := len(v.goal().GroupsOn(10)); got != len(m.Groups) {
		t.Errorf("the only node with room is to have %d replicas", got)
	}
}

func TestARepairGoesRoundAFullDisk(t *testing.T) {
	const dead, full NodeID = 7, 8
	for _, fillsAt := range []int{0, 1} { // The disk is full from the start, or once the first moves have begun.
		m := found(t, 8, 1, 32).Next()
		m.DeclareDead(dead)
		for step := range 100 {
			v := viewWithDown(m, dead)
			v.Peers[full-1].DiskFull = step >= fillsAt
			m = m.Next()
			m.StartMoves(v)
			for id, g := range m.Groups {
				if !slices.Contains(g.arriving(), full) {
					m.Groups[id].Former = nil
				}
			}
		}
		for id, g := range m.Groups {
			if slices.Contains(g.Holders(), dead) {
				t.Errorf("with a disk that fills at step %d, group %d is left on its way from %v to %v", fillsAt, id, g.Former, g.Members)
			}
		}
	}
}

func TestANewcomersRoomGoesToRepairsFirst(t *testing.T) {
	for dead := NodeID(1); dead <= 6; dead++ {
		m := found(t, 6, 1, 6).Next()
		m.DeclareDead(dead)
		m.Add(Node{Name: "new", Zone: "z0"})
		m.ArrangeCells()
		for range m.GroupsOn(dead) {
			m.StartMoves(viewWithDown(m, dead))
			for id, g := range m.Groups {
				if g.Moving() && !slices.Contains(g.Former, dead) && len(m.GroupsOn(dead)) > 0 {
					t.Errorf("group %d moves while node %d still has the groups %v", id, dead, m.GroupsOn(dead))
				}
				m.Groups[id].Former = nil
			}
		}
	}
}

func TestNothingIsRebuiltWithoutAMajority(t *testing.T) {
	m := found(t, 10, 1, 20).Next()
	m.DeclareDead(10)
	m, copied := settle(t, m, 8, 9, 10)
	wantStages(t, viewWithDown(m, 8, 9, 10), Pending, Pending, NoMajority)
	if copied > 0 {
		t.Errorf("%d replicas were copied", copied)
	}
}

func TestAnOutageIsToldFromAFewDeaths(t *testing.T) {
	for _, c := range []struct {
		nodes, zones int
		down         []NodeID
		want         Stage
	}{
		{15, 3, []NodeID{1, 2}, Pending},
		{15, 3, []NodeID{1, 6, 11}, Outage},
		{6, 3, []NodeID{1, 2}, Outage},
		{6, 3, []NodeID{1, 3}, Pending},
		{6, 6, []NodeID{1}, Pending},
		{50, 3, []NodeID{1, 2, 3, 4, 5}, Pending},
		{50, 10, []NodeID{1, 2, 3, 4, 5}, Outage},
	} {
		if got := viewWithDown(found(t, c.nodes, c.zones, 6), c.down...).StageOfMissing(); got != c.want {
			t.Errorf("%+v: got %s", c, got)
		}
	}
}

func TestLeadersKeepToTheirZoneAndSpreadOutAgain(t *testing.T) {
	m := found(t, 15, 3, 180).Next()
	m.Settings.LeaderZone = "z1"
	m.LeadFromZone(viewWithDown(m, 6))
	m.LeadFromZone(viewWithDown(m))
	m, _ = settle(t, m)
	for id, led := range m.countLed()[1:] {
		if n := m.Nodes[id]; (n.Zone == "z1") != (led > 0) {
			t.Errorf("%s, in zone %s, leads %d groups", n.Name, n.Zone, led)
		}
	}
	m.Settings.LeaderZone = ""
	m, _ = settle(t, m)
	if least, most := leaderRange(m); 4*least < 3*most {
		t.Errorf("nodes lead from %d to %d groups", least, most)
	}
}

func BenchmarkStartMovesWith10Of1000NodesDead(b *testing.B) {
	m, dead := found(b, 1000, 3, 2000).Next(), []NodeID{1, 101, 201, 301, 401, 501, 601, 701, 801, 901}
	for _, id := range dead {
		m.DeclareDead(id)
	}
	v := viewWithDown(m, dead...)
	for b.Loop() {
		m.Next().StartMoves(v)
	}
}

// No node would start again with such a map, since R8 forbids a group of two.
func TestADeathLeavesNoGroupWithTwoMembers(t *testing.T) {
	split := withDead(t, found(t, 3, 1, 4), 3).Next()
	if err := split.Split(8, viewWithDown(split, 3)); err != nil || split.TooSmall() {
		t.Errorf("a split gave the groups %v, and the error %v", split.Groups, err)
	}

	shrunk := found(t, 6, 1, 12).Next()
	for _, n := range shrunk.Nodes[:3] {
		if err := shrunk.Retire(n.Name, viewWithDown(shrunk), allCommit); err != nil {
			t.Fatal(err)
		}
	}
	shrunk = withDead(t, shrunk, 6)
	if shrunk.TooSmall() {
		t.Errorf("the removals gave the groups %v", shrunk.Groups)
	}
}
