package placement

import (
	"cmp"
	"slices"
)

// A View is what one process knows of the cluster now: the map, and hints
// that may be stale. It is immutable; a newer one replaces it whole.
type View struct {
	Map     *Map
	Self    NodeID
	Leaders []NodeID   // by GroupID: the last known leader, never 0. For a retired group it is this node, whose table has the slots' owners.
	Peers   []Presence // in step with Map.Nodes
	// Slots is the table by which requests are routed: that of the map, after the handoffs whose takers are known to serve.
	Slots *SlotTable
	Bytes []int64 // by GroupID: about how large it is
}

// Presence is what was last heard of a node.
type Presence struct {
	Addrs
	Down     bool
	NoRoom   bool // some move waits for its memory
	Memory   Memory
	DiskFull bool // or hung
}

// full reports whether the node can take no further replica for now.
func (p Presence) full() bool { return p.NoRoom || p.DiskFull }

// NewView returns the view of a node that knows only the map.
func NewView(m *Map, self NodeID) *View {
	v := &View{m, self, make([]NodeID, len(m.Groups)), make([]Presence, len(m.Nodes)), m.Slots, make([]int64, len(m.Groups))}
	for g := range m.Groups {
		v.Leaders[g] = cmp.Or(m.Groups[g].Leader, self)
	}
	for i, n := range m.Nodes {
		v.Peers[i] = Presence{Addrs: n.Addrs, Down: n.State == Removed}
	}
	return v
}

// Peer returns what is known of the node. One that joined after this view was
// made has no addresses and counts as down.
func (v *View) Peer(id NodeID) Presence {
	if id == 0 || int(id) > len(v.Peers) {
		return Presence{Down: true}
	}
	return v.Peers[id-1]
}

// ClientAddr returns the host:port on which the node serves clients, or "".
func (v *View) ClientAddr(id NodeID) string { return v.Peer(id).Client }

// downs counts those of the nodes that are down.
func (v *View) downs(nodes ...NodeID) (n int) {
	for _, id := range nodes {
		if v.Peer(id).Down {
			n++
		}
	}
	return n
}

// canTake reports whether a group can be copied to all of the nodes now.
func (v *View) canTake(nodes []NodeID) bool {
	return !slices.ContainsFunc(nodes, func(id NodeID) bool { return v.Peer(id).Down || v.Peer(id).full() })
}

// MajorityUp reports whether more than half of the nodes are up.
func (v *View) MajorityUp(nodes []NodeID) bool { return 2*v.downs(nodes...) < len(nodes) }

// AllUp reports whether every node that is to stay is up.
func (v *View) AllUp() bool { return v.downs(v.Map.active()...) == 0 }

// HasHeardOf reports whether this node may take a step of a handoff. Only then can it route the slots' clients to their new group.
func (v *View) HasHeardOf(h Handoff) bool { return v.Map.Version >= h.Version }

// HasDuty reports whether this node should be working on a handoff, because that is under way and the node leads its giver.
func (v *View) HasDuty(h Handoff) bool {
	return h.Started() && v.Map.Site.Open() && v.Leaders[h.Group] == v.Self && slices.Contains(v.Map.Handoffs, h)
}
