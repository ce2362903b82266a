package controller

import (
	"fmt"
	"testing"

	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// An earlier build saw nothing to gain by a swap between these cells. One of an a for a b would let both outlive any zone.
func TestCellsThatAnEarlierBuildMixedBadlyAreMixedAgain(t *testing.T) {
	m := &placement.Map{Version: 9}
	for cell, zones := range []string{"aaabc", "aabbcc"} {
		for _, zone := range zones {
			id := placement.NodeID(len(m.Nodes) + 1)
			m.Nodes = append(m.Nodes, placement.Node{ID: id, Name: fmt.Sprint("n", id), Zone: string(zone), Cell: cell + 1})
		}
	}
	first := placement.Group{Members: []placement.NodeID{1, 2, 3, 4, 5}, Leader: 1, Epoch: 1}
	second := placement.Group{Members: []placement.NodeID{6, 7, 8, 9, 10}, Leader: 6, Epoch: 1}
	m.Groups = []placement.Group{second, first, second}

	n := newNode(m, kv.New())
	for range 10 {
		n.run(n.Round())
		n.now += newcomersQuiet
	}
	m = n.heard.Map
	for id, g := range m.Groups {
		if !placement.Zones(m.Zone).Spread(g.Members) {
			t.Errorf("group %d still has three replicas in one zone: %v", id, g.Members)
		}
	}
}
