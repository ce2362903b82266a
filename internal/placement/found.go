package placement

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
)

// Found returns version 1 of the map of a cluster with the given number of
// data groups. Nodes get their IDs in the order given, from 1.
func Found(cluster string, nodes []Node, groups int) (*Map, error) {
	if len(nodes) == 0 {
		return nil, errors.New("a cluster needs at least one node")
	}
	if groups < 1 || groups > GroupsMax {
		return nil, fmt.Errorf("the number of groups must be from 1 to %d, not %d", GroupsMax, groups)
	}
	m := &Map{Cluster: cluster, Version: 1, Nodes: slices.Clone(nodes), Groups: make([]Group, groups+1)}
	named := map[string]bool{}
	for i := range m.Nodes {
		n := &m.Nodes[i]
		if named[n.Name] {
			return nil, fmt.Errorf("two nodes are named %q; give each its own --name", n.Name)
		}
		named[n.Name] = true
		n.ID = NodeID(i + 1)
	}

	// Dealt out in order of zone, every cell gets its share of every zone.
	cells := make([][]NodeID, max(1, len(nodes)/Replicas))
	byZone := slices.SortedStableFunc(slices.Values(m.Nodes), func(a, b Node) int { return cmp.Compare(a.Zone, b.Zone) })
	for i, n := range byZone {
		c := i % len(cells)
		m.Node(n.ID).Cell = c
		cells[c] = append(cells[c], n.ID)
	}

	held := make([]int, len(nodes)+1)
	led := make([]int, len(nodes)+1)
	placed := make([]int, len(cells))
	for i := range m.Groups {
		g := &m.Groups[(i+1)%len(m.Groups)] // Meta last: it must not skew the data
		c := 0
		for d := range cells {
			if (placed[d]+1)*len(cells[c]) < (placed[c]+1)*len(cells[d]) {
				c = d
			}
		}
		placed[c]++
		g.Leader = slices.MinFunc(cells[c], func(a, b NodeID) int { return led[a] - led[b] })
		led[g.Leader]++
		g.Members = []NodeID{g.Leader}
		for len(g.Members) < min(Replicas, len(cells[c])) {
			free := slices.DeleteFunc(slices.Clone(cells[c]), g.Has)
			g.Members = append(g.Members, slices.MinFunc(free, func(a, b NodeID) int {
				return cmp.Or(m.inZone(g.Members, a)-m.inZone(g.Members, b), held[a]-held[b])
			}))
		}
		slices.Sort(g.Members)
		for _, id := range g.Members {
			held[id]++
		}
	}
	return m, nil
}

// inZone counts the nodes that are in the same zone as id.
func (m *Map) inZone(nodes []NodeID, id NodeID) (n int) {
	for _, other := range nodes {
		if m.Node(other).Zone == m.Node(id).Zone {
			n++
		}
	}
	return n
}
