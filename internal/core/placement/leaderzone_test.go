package placement

import (
	"slices"
	"testing"

	"github.com/harrowgate/tappet/internal/format"
)

func countPreferred(m *Map, v *View, elected NodeID) []int {
	led := make([]int, len(m.Nodes))
	for _, g := range m.Groups[1:] {
		if v.Peer(g.Preferred()).Down {
			led[elected-1]++
		} else {
			led[g.Preferred()-1]++
		}
	}
	return led
}

func TestTheGroupsOfALostZoneSpreadOverTheNextAndGoBack(t *testing.T) {
	for _, c := range []struct {
		zones   string
		down    []NodeID
		elected NodeID // It wins every election.
		want    []int
	}{
		{"off", []NodeID{1, 2}, 3, []int{0, 0, 20, 20, 20}},
		{"z0", []NodeID{1, 2}, 3, []int{0, 0, 20, 20, 20}},
		{"z0,z1", []NodeID{1, 2}, 5, []int{0, 0, 30, 30, 0}},
		{"z0,z2,z1", []NodeID{1, 2}, 3, []int{0, 0, 0, 0, 60}},
		{"z0,z2,z1", []NodeID{1}, 3, []int{0, 60, 0, 0, 0}},
		{"z2,z1", []NodeID{3, 5}, 1, []int{0, 0, 0, 60, 0}},
	} {
		m := foundInZones(t, 2, 2, 1).Next()
		if err := setLeaderZone(m, c.zones); err != nil {
			t.Fatal(err)
		}
		m.LeadFromZone(viewWithDown(m))
		before, outage := m.Next(), viewWithDown(m, c.down...)
		round := func(v *View) {
			m.LeadFromZone(v)
			m.AppointStandIns(v, func(GroupID) NodeID { return c.elected })
		}
		round(outage)
		if got := countPreferred(m, outage, c.elected); !slices.Equal(got, c.want) {
			t.Errorf("%+v: the nodes lead %v", c, got)
		}
		settled := m.Next()
		if round(outage); !m.SamePlaces(settled) {
			t.Errorf("%+v: a second round has changed the map", c)
		}
		if round(viewWithDown(m)); !m.SamePlaces(before) {
			t.Errorf("%+v: the map is not as it was before the outage", c)
		}
	}
}

func TestGroupsThatAreWellPlacedOrHaveNoLeaderGetNoStandIn(t *testing.T) {
	m := foundInZones(t, 2, 2, 1)
	dealt, turn := map[GroupID]NodeID{}, 0
	for id, g := range m.Groups {
		if id > 0 && g.Leader == 1 {
			dealt[GroupID(id)] = NodeID(2 + turn%4)
			turn++
		}
	}
	for _, elected := range []func(GroupID) NodeID{func(g GroupID) NodeID { return dealt[g] }, func(GroupID) NodeID { return 1 }} {
		next := m.Next()
		if next.AppointStandIns(viewWithDown(m, 1), elected); !next.SamePlaces(m) {
			t.Error("the map has changed")
		}
	}
}

func TestListsOfZonesAndStandInsWaitForTheUpgrade(t *testing.T) {
	m := foundInZones(t, 2, 2, 1)
	m.Level = format.Third
	next := m.Next()
	next.AppointStandIns(viewWithDown(m, 1, 2), func(GroupID) NodeID { return 3 })
	if setLeaderZone(next, "z0,z1") == nil || !next.SamePlaces(m) {
		t.Error("the map has something that release 1.2 cannot read")
	}
}
