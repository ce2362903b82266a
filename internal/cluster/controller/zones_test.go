package controller

import (
	"fmt"
	"testing"

	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// An earlier build saw nothing to gain by a swap between these cells. One of an a for a b would let both outlive any zone.
func badlyMixed() *placement.Map {
	m := &placement.Map{Version: 9, Slots: placement.EvenSlots(1)}
	for cell, zones := range []string{"aaabc", "aabbcc"} {
		for _, zone := range zones {
			id := placement.NodeID(len(m.Nodes) + 1)
			m.Nodes = append(m.Nodes, placement.Node{ID: id, Name: fmt.Sprint("n", id), Zone: string(zone), Cell: cell + 1})
		}
	}
	first := placement.Group{Members: []placement.NodeID{1, 2, 3, 4, 5}, Leader: 1, Epoch: 1}
	second := placement.Group{Members: []placement.NodeID{6, 7, 8, 9, 10}, Leader: 6, Epoch: 1}
	m.Groups = []placement.Group{second, first, second}
	return m
}

func (n *node) steerAWhile() *placement.Map {
	for range 10 {
		n.run(n.Round())
		n.now += newcomersQuiet
	}
	return n.heard.Map
}

func TestCellsThatAnEarlierBuildMixedBadlyAreMixedAgain(t *testing.T) {
	checkSpread(t, newNode(badlyMixed(), kv.New()).steerAWhile())
}

// Without its second c, a group that gave up a b would have to take a third a.
func TestMixingCostsNoGroupItsSpreadWhileANodeIsDown(t *testing.T) {
	for _, begun := range []bool{false, true} {
		m := badlyMixed()
		if begun {
			m.MixAgain()
		}
		n := newNode(m, kv.New())
		n.down = 11
		if m := n.steerAWhile(); !placement.Zones(m.Zone).Spread(m.Groups[0].Members) {
			t.Fatalf("begun: %v; a group that would have outlived any zone was sent to %v", begun, m.Groups[0].Members)
		}
		n.down = 0
		checkSpread(t, n.steerAWhile())
	}
}

func checkSpread(t *testing.T, m *placement.Map) {
	t.Helper()
	for id, g := range m.Groups {
		if !placement.Zones(m.Zone).Spread(g.Members) {
			t.Errorf("group %d still has three replicas in one zone: %v", id, g.Members)
		}
	}
}
