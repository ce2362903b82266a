package placement

import (
	"fmt"
	"slices"
	"testing"
)

func allCommit(GroupID) (bool, []NodeID) { return true, nil }

// stranded returns a map in which groups have set out for newcomers.
func stranded(t *testing.T, founders, joiners int) (m *Map, newcomers []NodeID) {
	m = found(t, founders, 3, 60).Next()
	for i := range joiners {
		m.Add(Node{Name: fmt.Sprint("new", i), Zone: fmt.Sprint("z", i%3)})
		newcomers = append(newcomers, NodeID(len(m.Nodes)))
	}
	m.ArrangeCells()
	m.StartMoves(NewView(m, 1))
	return m, newcomers
}

// steerAround plays the controller, and groups that arrive only where all are up.
func steerAround(m *Map, down []NodeID) *Map {
	for {
		v, next, seen := viewWithDown(m, down...), m.Next(), make([]Sighting, len(m.Groups))
		for id, g := range m.Groups {
			if v.downs(g.Members...) == 0 {
				seen[id].Arrived = g.Epoch
			}
		}
		next.FinishMoves(seen)
		if next.StartMoves(v); m.SamePlaces(next) {
			return next
		}
		m = next
	}
}

func TestDeadNewcomersCanBeRemoved(t *testing.T) {
	for _, founders := range []int{5, 7, 10} {
		for joiners := 1; joiners <= 15; joiners++ {
			m, dead := stranded(t, founders, joiners)
			for _, id := range dead {
				if err := m.Retire(m.Node(id).Name, viewWithDown(m, dead...), allCommit); err != nil {
					t.Fatalf("%d joined %d: %v", joiners, founders, err)
				}
				m = steerAround(m, dead)
				if founders == 5 && joiners <= 5 && m.Node(id).State != Removed {
					t.Errorf("of %d, node %d waits for the others, though its groups have somewhere to go", joiners, id)
				}
			}
			if checkShape(t, m); len(m.Present()) != founders {
				t.Errorf("%d joined %d, and %d are left", joiners, founders, len(m.Present()))
			}
		}
	}
}

func TestRemovingANodeThatIsBeingReplacedRetiresItAlone(t *testing.T) {
	m := found(t, 5, 3, 10).Next()
	name := m.Node(1).Name
	if err := m.Add(Node{Name: name}); err != nil {
		t.Fatal(err)
	}
	m.Replace(1, 6)
	if err := m.Retire(name+"@1", viewWithDown(m, 1), allCommit); err != nil || !m.Node(1).Retired || m.Node(6).Retired || m.Node(6).State != Active {
		t.Errorf("%v: %+v", err, m.Nodes)
	}
}

func TestRetireRefusesAmidMovesToo(t *testing.T) {
	m, dead := stranded(t, 5, 5)
	if m.Retire("new0", viewWithDown(m, dead...), noneCommits) == nil {
		t.Error("a node left a group that had moved to it, and stopped")
	}
	if m.Retire("n1", viewWithDown(m, slices.Concat(dead, []NodeID{2, 3})...), allCommit) == nil {
		t.Error("a node left groups that cannot do without it")
	}
}
