package cluster

import (
	"errors"
	"fmt"
	"slices"

	"github.com/harrowgate/tappet/internal/cluster/gossip/news"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// A lookout is what one node knows of every group. Nothing here counts who is
// up: a group's condition is its leader's word, or else it has stopped.
type lookout struct {
	*placement.View
	leads []news.Lead // by GroupID
	held  map[placement.GroupID]group.Status
}

// lookout is for a node that belongs to a cluster.
func (m *Member) lookout() lookout {
	l := lookout{View: m.View(), held: map[placement.GroupID]group.Status{}}
	l.leads = liveLeads(m.gossip.News().Leads(), l.View)
	if !closed(m.running) {
		return l
	}
	for _, r := range m.store.Status().Groups {
		if int(r.Group) >= len(l.leads) { // A split has added it since the view was read.
			break
		}
		l.held[r.Group] = r
		// A voter misses a silent leader seconds before gossip does.
		if lead := &l.leads[r.Group]; r.Voting && r.Leader != lead.Node {
			lead.Condition = group.Condition{}
		}
	}
	return l
}

// Conditions returns each group's condition, by GroupID. The node must belong to a cluster.
func (m *Member) Conditions() []group.Condition {
	leads := m.lookout().leads
	conditions := make([]group.Condition, len(leads))
	for id, lead := range leads {
		conditions[id] = lead.Condition
	}
	return conditions
}

const movesAway = "is moving to other nodes; if 'tappet status' shows any of those as down, bring them back or remove them"

// Ready returns nil if each of the node's groups can commit, and can count
// on this node to do so. Otherwise it says what is missing.
func (m *Member) Ready() error {
	if err := m.started(); err != nil {
		return err
	}
	l := m.lookout()
	if l.Map.Node(l.Self).State == placement.Removed {
		return m.errRemoved()
	}
	if m.controllerIsStuck() {
		return errors.New("this node's controller has stopped, so restart the node")
	}
	needed := map[int]bool{int(placement.Meta): true} // No client needs a new group until it has slots.
	for _, r := range l.Slots.Ranges() {
		needed[int(r.Group)] = true
	}
	namesake := func(id placement.NodeID) bool { return id != l.Self && l.Map.Node(id).Name == m.config.Name }
	for id, g := range l.Map.Groups {
		r, c := l.held[placement.GroupID(id)], l.leads[id].Condition
		had := slices.Contains(g.Former, l.Self)
		succeeds := slices.ContainsFunc(g.Former, namesake)
		due := !g.Moving() || succeeds // no ordinary move excuses it
		staying := g.Has(l.Self) && (had || due)
		switch {
		case !needed[id]:
		case succeeds && !g.Has(l.Self):
			return fmt.Errorf("group %d has yet to replace the replica that this node's predecessor had, as it %s", id, movesAway)
		case !g.Has(l.Self) && !had:
		case r.Waiting != "" && (staying || !c.Commits):
			return fmt.Errorf("group %d waits %s", id, r.Waiting)
		case !c.Commits:
			return l.cannotCommit(id)
		case c.Restoring:
			return errors.New("the cluster is being restored, and serves once 'tappet restore' or 'tappet recover --backup' has finished")
		case c.KeysStuck:
			return fmt.Errorf("group %d cannot serve some keys, which it has lent or is handing to a group that does not answer", id)
		case had && !staying && slices.Contains(c.Lacks, l.Self):
			return fmt.Errorf("group %d cannot count on this node, and %s", id, movesAway)
		case !staying:
		case !r.Voting || slices.Contains(c.Lacks, l.Self):
			return fmt.Errorf("group %d cannot count on this node, which is behind, out of touch, or has a full or stalled disk", id)
		case r.Changing && due:
			return fmt.Errorf("group %d is changing its voters", id)
		}
	}
	if m.store.Status().DiskFull { // A node with no groups has none to say so.
		return errors.New("this node's disk is full, or cannot take the cluster's map")
	}
	return nil
}

// OKToStop returns nil if each group that has a replica here would go on
// committing without this node. Otherwise it names one that would not.
func (m *Member) OKToStop() error {
	if err := m.started(); err != nil {
		return err
	}
	l := m.lookout()
	for id, g := range l.Map.Groups {
		_, held := l.held[placement.GroupID(id)]
		switch c := l.leads[id].Condition; {
		case !held && !g.Has(l.Self), g.Founding != nil, c.Outlasts(l.Self):
		case !c.Commits:
			return l.cannotCommit(id)
		default:
			return fmt.Errorf("group %d has no node to spare%s", id, l.lacking(id))
		}
	}
	return nil
}

func (l lookout) cannotCommit(id int) error {
	if len(l.leads[id].Lacks) == 0 {
		return fmt.Errorf("group %d cannot commit, as it has no leader", id)
	}
	return fmt.Errorf("group %d cannot commit%s", id, l.lacking(id))
}

func (l lookout) lacking(id int) (clause string) {
	joint := ", as it cannot count on "
	for _, node := range l.leads[id].Lacks {
		if int(node) <= len(l.Map.Nodes) { // the leader may have a newer map
			clause, joint = clause+joint+l.Map.Node(node).Name, " or "
		}
	}
	return clause
}
