// Package placement says where data lives: keys hash to slots, slots belong to
// groups, and a group's replicas sit on the nodes of one cell.
//
// A cell is five to nine nodes. Because no group crosses cells, a node has
// about four busy peers however large the cluster is, so its batches stay full.
// The exception is a cell that has lost a node: see substitutes.go.
//
// The package is pure: no I/O, no clock, and equal inputs give equal maps.
package placement

import (
	"fmt"
	"slices"

	"github.com/harrowgate/tappet/internal/format"
)

// NodeID numbers a node within its cluster, from 1. It never passes to another directory. 0 is none.
type NodeID uint16

// GroupID numbers a Raft group. Data groups are 1..N.
type GroupID uint16

// Meta is the group that holds the map. It has no slots.
const Meta GroupID = 0

// MetaKey is the key of the map in that group.
const MetaKey = "map"

const (
	// Replicas is the size of a group in a cluster that has that many nodes.
	Replicas = 5
	// GroupsMax bounds the number of data groups, so each has several slots.
	GroupsMax = 4096
)

// A Map is the cluster as it should be. Each group moves itself towards it;
// only a group's own log says where it really is. A Map is immutable once
// shared: change a copy made by Next.
type Map struct {
	Cluster string  `json:"cluster"` // drawn at random when the cluster is founded
	Version uint64  `json:"version"` // 1 at founding
	Nodes   []Node  `json:"nodes"`   // in order of ID, without gaps; see Map.Node
	Groups  []Group `json:"groups"`  // indexed by GroupID

	Slots *SlotTable `json:"slots,omitempty"`
	// Handoffs are the slots that are to change groups. Until that is over, the table has them with their givers.
	Handoffs []Handoff `json:"handoffs,omitempty"`
	// SizedFor is the number of cells for which the number of groups was last chosen.
	SizedFor int      `json:"sized_for,omitempty"`
	Settings Settings `json:"settings,omitzero"`
	// Lost lists the nodes that an operator has given up. They may hold a majority of an earlier history, so no node talks to them.
	Lost []NodeID `json:"lost,omitempty"`
	// Recovered is the Unix millisecond at which nodes were last given up, and only grows.
	Recovered int64 `json:"recovered,omitempty"`
	// Archive is what the nodes need to write the archive that the settings name.
	Archive Archive `json:"archive,omitzero"`
	// Site is where the cluster stands with its standby, or its primary.
	Site Site `json:"site,omitzero"`
	// Level is the format that every node writes. A node saves a map before it acts on it,
	// so a build that does not speak the level finds that out before it reads anything else.
	Level format.Level `json:"level,omitempty"`
	// Raised says that the map was stored at a level that this build no longer speaks. Decode has put in the oldest that it does.
	Raised bool `json:"-"`
}

// A Node is one directory, and the process that runs on it. Its name is only a label, which a later node may bear too.
type Node struct {
	ID    NodeID `json:"id"`
	Name  string `json:"name"`
	Zone  string `json:"zone,omitempty"`
	Cell  int    `json:"cell"` // from 1; 0 while it has none
	State State  `json:"state,omitempty"`
	// Retired says that an operator has removed it, or its successor. Whoever bears its name from then on owes it no place.
	Retired bool `json:"retired,omitempty"`
	// Dead says that it has been down for so long that its replicas are to be rebuilt on others. It has no cell meanwhile.
	Dead bool `json:"dead,omitempty"`
	// Addrs are the addresses last recorded. A View has the current ones.
	Addrs
	// Nonce names the process that made the directory a node. No other can take this place.
	// It outlasts a removal, since it also tells two histories of a cluster apart.
	Nonce string `json:"nonce,omitempty"`
}

// wanted reports whether the node should hold replicas.
func (n *Node) wanted() bool { return n.State == Active && !n.Dead }

// Addrs are the host:port pairs that a node advertises.
type Addrs struct {
	Client string `json:"client"`
	Peer   string `json:"peer"`
	HTTP   string `json:"http,omitempty"`
}

// State is where a node is in its life.
type State string

const (
	Active  State = ""        // holds replicas, or is about to
	Leaving State = "leaving" // its replicas are moving away
	Removed State = "removed" // kept so that its ID stays its own
)

// A Group is where one Raft group should be.
type Group struct {
	Members []NodeID `json:"members"` // where its replicas should be, ascending
	Leader  NodeID   `json:"leader"`  // the member that should lead while it is fit
	// StandIn is the member that should lead while Leader is down, or 0 if any will do.
	StandIn NodeID `json:"stand_in,omitempty"`
	// Cell is the cell to which the group is pinned, or 0. Only a pinned group stays on nodes of several cells.
	Cell int `json:"cell,omitempty"`
	// Epoch is the version of the map in which Members last changed. It names the move.
	Epoch uint64 `json:"epoch"`
	// Former lists the members before a move, until the move is seen to be over.
	Former []NodeID `json:"former,omitempty"`
	// Founding is set from when a split adds the group until it is seen to commit. It has no slots meanwhile.
	Founding *Founding  `json:"founding,omitempty"`
	State    GroupState `json:"state,omitempty"`
	// Gave is the version of the last handoff that a merging group has finished.
	Gave uint64 `json:"gave,omitempty"`
	// Took is the version of the last finished handoff to the group. A log that does not show it lacks whole slots.
	Took uint64 `json:"took,omitempty"`
}

// Has reports whether the group should have a replica on the node.
func (g *Group) Has(id NodeID) bool { return slices.Contains(g.Members, id) }

// Preferred returns the member that should lead for now.
func (g *Group) Preferred() NodeID {
	if g.StandIn != 0 && g.Has(g.StandIn) {
		return g.StandIn
	}
	return g.Leader
}

// Moving reports whether the group may not have reached its members yet.
func (g *Group) Moving() bool { return len(g.Former) > 0 }

// awaits reports whether a member is on its way in.
func (g *Group) awaits(id NodeID) bool { return g.Moving() && !slices.Contains(g.Former, id) }

// Holders returns the nodes that have, or may still have, a replica.
func (g *Group) Holders() []NodeID { return append(without(g.Former, g.Members...), g.Members...) }

// Node returns the node with the ID, or nil if this version has none.
func (m *Map) Node(id NodeID) *Node {
	if id == 0 || int(id) > len(m.Nodes) {
		return nil
	}
	return &m.Nodes[id-1]
}

// Named returns the node that bears the name: the active one, or else the newest that is leaving; or nil.
// A lost node has no place to pass on, so it bears none.
func (m *Map) Named(name string) (bearer *Node) {
	for i, n := range m.Nodes {
		if n.Name == name && n.State != Removed && !m.IsLost(n.ID) && (bearer == nil || bearer.State != Active) {
			bearer = &m.Nodes[i]
		}
	}
	return bearer
}

// Find returns the node that an operator means, by NAME or NAME@NUMBER. It never guesses between two.
func (m *Map) Find(label string) (NodeID, error) {
	switch found := slices.DeleteFunc(m.Present(), func(n Node) bool { return label != n.Name && label != fmt.Sprint(n.Name, "@", n.ID) }); len(found) {
	case 0:
		return 0, fmt.Errorf("no node is named %q; 'tappet status' lists them", label)
	case 1:
		return found[0].ID, nil
	}
	if m.Named(label) == nil {
		return 0, fmt.Errorf("the nodes named %s have been given up, and leave by themselves", label)
	}
	return 0, fmt.Errorf("%s is being replaced, and the old one leaves by itself; if you mean its successor, say %[1]s@%d", label, m.Named(label).ID)
}

// Present returns the nodes that have not been removed.
func (m *Map) Present() []Node {
	return slices.DeleteFunc(slices.Clone(m.Nodes), func(n Node) bool { return n.State == Removed })
}

// Sole reports whether the cluster has only one node, and so only one copy of its data.
func (m *Map) Sole() bool { return len(m.Present()) == 1 }

// GroupsOn lists the groups that should have a replica on the node.
func (m *Map) GroupsOn(node NodeID) (groups []GroupID) {
	for id, g := range m.Groups {
		if g.Has(node) {
			groups = append(groups, GroupID(id))
		}
	}
	return groups
}

// DataGroups is the number of groups that have slots, once those that split or merge have done so.
func (m *Map) DataGroups() int { return len(m.InUse()) }

// GroupOf returns the group that owns the slot.
func (m *Map) GroupOf(slot uint16) GroupID { return m.Slots.GroupOf(slot) }

// Next returns a copy with the next version, for the caller to change. Lists
// of members are shared with m: replace them, never write to them.
func (m *Map) Next() *Map {
	next := *m
	next.Version, next.Nodes, next.Groups = m.Version+1, slices.Clone(m.Nodes), slices.Clone(m.Groups)
	next.Handoffs, next.Raised = slices.Clone(m.Handoffs), false
	return &next
}

// active returns the nodes that should hold replicas.
func (m *Map) active() (ids []NodeID) {
	for _, n := range m.Nodes {
		if n.wanted() {
			ids = append(ids, n.ID)
		}
	}
	return ids
}

// Zone returns a node's zone: "" if it has none, or if this version lacks the node.
func (m *Map) Zone(id NodeID) string {
	if n := m.Node(id); n != nil {
		return n.Zone
	}
	return ""
}

func (m *Map) inZone(nodes []NodeID, id NodeID) int { return Zones(m.Zone).Beside(nodes, id) }

// without returns a copy of the nodes that lacks the given ones.
func without(nodes []NodeID, drop ...NodeID) []NodeID {
	return slices.DeleteFunc(slices.Clone(nodes), func(id NodeID) bool { return slices.Contains(drop, id) })
}
