package placement

import (
	"fmt"
	"testing"

	"github.com/harrowgate/tappet/internal/lab/known"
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

// docs/operating.md: with three zones of nearly equal size, and no more than two fifths of the nodes in one,
// "a group then has at most two replicas in one, and outlives its loss".
func TestZonesStayMixed(t *testing.T) {
	known.Bug(t, 50, `replicas in one`)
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
