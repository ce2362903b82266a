package placement

import (
	"fmt"
	"slices"
)

// A node that stays down is taken for dead. It gives up its seat in its cell, and its groups move to substitutes as they would
// for any other reason, so a wrong guess costs only the copying. It stays a node of the cluster, and is a newcomer if it returns.

// When more nodes are down than both of these, the cause is likely to be shared, and to pass.
const outageNodes, outagePercent = 2, 10

// DeclareDead has the node's replicas rebuilt on others, as far as there are others to take them.
func (m *Map) DeclareDead(id NodeID) {
	if len(without(slices.Concat(m.cells()...), id)) == 0 {
		return // A map always has a cell.
	}
	m.pinGroups()
	m.Node(id).Dead, m.Node(id).Cell = true, 0
}

// Revive takes back the dead nodes that are up in v.
func (m *Map) Revive(v *View) {
	for i, n := range m.Nodes {
		m.Nodes[i].Dead = n.Dead && v.Peer(n.ID).Down
	}
}

// A Stage is how far the repair for one node has come, or what it waits for.
type Stage string

const (
	RepairOff    Stage = "off"
	Outage       Stage = "outage"  // So many nodes are down that none is taken for dead.
	Pending      Stage = "pending" // The node has not been down for long enough.
	Rebuilding   Stage = "rebuilding"
	NoMajority   Stage = "no-majority" // Some group cannot change its members.
	NoSubstitute Stage = "no-node"     // No node can take the replicas that are left.
	Rebuilt      Stage = "rebuilt"
)

// Stalled reports whether the repair can get no further until some node returns, or an operator acts.
func (s Stage) Stalled() bool { return s == Outage || s == NoMajority || s == NoSubstitute }

// A Repair is what the cluster does about one node that is down.
type Repair struct {
	Node  NodeID `json:"node"`
	Stage Stage  `json:"stage"`
	Text  string `json:"text"` // the same for people
}

// Repairs returns one for each node that is down, unless it is leaving.
func (v *View) Repairs() (repairs []Repair) {
	var goal *Map
	if v.Map.hasDead() {
		goal = v.goal()
	}
	waiting := v.StageOfMissing()
	for _, n := range v.Map.Nodes {
		if n.State != Active || !v.Peer(n.ID).Down {
			continue
		}
		stage := waiting
		if n.Dead {
			stage = v.stageOfDead(n.ID, goal)
		}
		if (stage == Pending || stage == Rebuilding) && v.lacksMajority(Meta) {
			stage = NoMajority
		}
		repairs = append(repairs, Repair{n.ID, stage, n.Name + " " + v.explain(n.ID, stage)})
	}
	return repairs
}

// Missing returns the nodes that are down, but have not been taken for dead.
func (v *View) Missing() []NodeID {
	return slices.DeleteFunc(v.Map.active(), func(id NodeID) bool { return !v.Peer(id).Down })
}

// StageOfMissing is Pending if the missing nodes are to be taken for dead in time.
func (v *View) StageOfMissing() Stage {
	m, missing, active := v.Map, v.Missing(), v.Map.active()
	zoneIsOut := func(id NodeID) bool {
		down := m.inZone(missing, id)
		return down > 1 && 2*down > m.inZone(active, id)
	}
	switch _, replaces := m.Settings.Patience(); {
	case !replaces:
		return RepairOff
	case len(missing) > max(outageNodes, len(active)*outagePercent/100), slices.ContainsFunc(missing, zoneIsOut):
		return Outage
	}
	return Pending
}

func (v *View) stageOfDead(id NodeID, goal *Map) Stage {
	stage := Rebuilt
	for g := range GroupID(len(v.Map.Groups)) {
		switch {
		case !slices.Contains(v.Map.Groups[g].Holders(), id):
		case v.lacksMajority(g):
			return NoMajority
		case goal.Groups[g].Has(id), !v.canTake(v.Map.Groups[g].arriving()):
			if stage == Rebuilt {
				stage = NoSubstitute
			}
		default:
			stage = Rebuilding
		}
	}
	return stage
}

// lacksMajority reports whether too few of a group's nodes are up, wherever a move may have got to.
func (v *View) lacksMajority(id GroupID) bool {
	g := v.Map.Groups[id]
	return !v.MajorityUp(g.Members) && !v.MajorityUp(g.Former)
}

func (v *View) explain(id NodeID, stage Stage) string {
	switch stage {
	case RepairOff:
		return "is down, and keeps its replicas because replace-after is off. Restart it, or run 'tappet node remove'."
	case Outage:
		return "is down, and is not replaced while most of a zone or many other nodes are down too. If it is gone for good, run 'tappet node remove'."
	case Pending:
		return fmt.Sprintf("is down. Once that has lasted for %s, its replicas are rebuilt on any nodes that can take them.", replaceAfter.Get(v.Map.Settings))
	case Rebuilding:
		return "is taken for dead, and its replicas are being rebuilt on other nodes."
	case NoMajority:
		return "is down, and cannot be replaced while group 0 or one of its own groups lacks a majority. Bring nodes back, or see 'tappet recover --help'."
	case NoSubstitute:
		where := ""
		if zone := v.Map.Zone(id); zone != "" {
			where = " in zone " + zone
		}
		return fmt.Sprintf("is taken for dead, but some of its replicas wait for a node that has room and keeps the zones spread. Restart it, or add a node%s.", where)
	}
	return "is dead, and its replicas have been rebuilt on other nodes. If it returns, it is used again. If it never will, run 'tappet node remove'."
}

// repairsFirst lists all groups, beginning with those that have a dead member, so that no other takes the room that they need.
func (m *Map) repairsFirst() []GroupID {
	var first, rest []GroupID
	for id, g := range m.Groups {
		if m.anyDead(g.Members) {
			first = append(first, GroupID(id))
		} else {
			rest = append(rest, GroupID(id))
		}
	}
	return append(first, rest...)
}

func (m *Map) anyDead(nodes []NodeID) bool {
	return slices.ContainsFunc(nodes, func(id NodeID) bool { return m.Node(id).Dead })
}

func (m *Map) hasDead() bool {
	return slices.ContainsFunc(m.Nodes, func(n Node) bool { return n.Dead })
}

// arriving returns the members that are on their way in.
func (g *Group) arriving() []NodeID {
	return slices.DeleteFunc(slices.Clone(g.Members), func(id NodeID) bool { return !g.awaits(id) })
}
