package controller

import (
	"github.com/harrowgate/tappet/internal/cluster/gossip/news"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// steerSplit founds the groups that a split has added, and starts the handoffs whose turn has come.
func (c *Controller) steerSplit(next *placement.Map, known knowledge, leads []news.Lead) {
	if len(next.Handoffs) == 0 && next.Site.Turn == 0 || next.Site.Role == placement.Yielding { // A mirror is founded with no handoff.
		return
	}
	commits := committing(known.view, leads)
	next.FoundGroups(volunteers(known.news), commits)
	next.StartHandoffs(known.view, func(g placement.GroupID) bool {
		return next.Site.Open() && commits(g) && !leads[g].Restoring && c.cutter.mayHandOver(next, g)
	})
}

func committing(v *placement.View, leads []news.Lead) func(placement.GroupID) bool {
	return func(g placement.GroupID) bool { return leads[g].Commits && !v.Peer(leads[g].Node).Down }
}

// volunteers returns a function that gives the replica which a node that is up has offered to a new group, or 0.
func volunteers(heard *news.News) func(placement.GroupID, placement.NodeID) placement.ReplicaID {
	type seat struct {
		group placement.GroupID
		node  placement.NodeID
	}
	offers := map[seat]placement.ReplicaID{}
	for node, report := range heard.Reports {
		for _, claim := range report.Leads {
			if claim.Volunteer != 0 && heard.Up[node] && !heard.Map.IsLost(node) {
				offers[seat{claim.Group, node}] = claim.Volunteer
			}
		}
	}
	return func(g placement.GroupID, node placement.NodeID) placement.ReplicaID { return offers[seat{g, node}] }
}
