package placement

import "slices"

// Zones says which zone each node is in. Nodes without one count as sharing one.
type Zones func(NodeID) string

// Beside counts those of the nodes that are in the same zone as id.
func (zone Zones) Beside(nodes []NodeID, id NodeID) (n int) {
	own := zone(id)
	for _, other := range nodes {
		if zone(other) == own {
			n++
		}
	}
	return n
}

// Spread reports whether a majority of the nodes is left after the loss of any one zone.
func (zone Zones) Spread(nodes []NodeID) bool {
	return !slices.ContainsFunc(nodes, func(id NodeID) bool { return 2*zone.Beside(nodes, id) >= len(nodes) })
}
