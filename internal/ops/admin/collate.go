package admin

import (
	"slices"

	"github.com/harrowgate/tappet/internal/cluster"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/disk"
)

// A nodeAnswer is what a node says of its replicas and its build, or why it could not be asked.
type nodeAnswer struct {
	replicas []group.Status
	build    cluster.Build
	scrub    disk.ScrubReport
	err      error
}

// A heldReplica is a replica, and the node that described it.
type heldReplica struct {
	node placement.NodeID
	group.Status
}

// collate fills in an overview with the answers of its nodes, which come in the same order.
func collate(o *cluster.Overview, answers []nodeAnswer) *Status {
	s := &Status{Cluster: o.Cluster, Version: o.Version, Level: o.Level, Unsettled: o.Unsettled, Splitting: o.Splitting, Repairs: o.Repairs, Archive: o.Archive}
	s.Standby = o.Standby
	replicas, silent := map[placement.GroupID][]heldReplica{}, map[placement.NodeID]bool{}
	for i, n := range o.Nodes {
		s.Nodes = append(s.Nodes, nodeStatus(n, answers[i], o.Groups))
		silent[n.ID] = answers[i].err != nil
		for _, r := range answers[i].replicas {
			replicas[r.Group] = append(replicas[r.Group], heldReplica{n.ID, r})
		}
	}

	lag, lagUnknown := map[placement.NodeID]uint64{}, map[placement.NodeID]bool{}
	for _, heard := range o.LiveGroups() {
		g := GroupStatus{GroupOverview: heard}
		g.Condition = group.Condition{} // only the leader's own word counts
		for _, r := range replicas[g.ID] {
			if slices.Contains(r.Voters, r.node) {
				g.Holders = append(g.Holders, r.node)
			}
			switch r.Compared.Verdict {
			case group.Odd:
				g.Odd = append(g.Odd, r.node)
			case group.Disputed:
				g.Disputed = append(g.Disputed, r.node)
			}
			if r.Serving && r.Term >= g.Term {
				g.ledBy(r, lag)
				g.Closed = r.Closed
			}
		}
		if !g.Led() {
			g.Unknown = heard.Commits && silent[heard.Leader]
			for _, id := range g.Members {
				lagUnknown[id] = true
			}
			for _, r := range replicas[g.ID] {
				g.Term = max(g.Term, r.Term)
			}
		}
		s.Groups = append(s.Groups, g)
	}
	for i, n := range s.Nodes {
		if !lagUnknown[n.ID] {
			s.Nodes[i].Lag = new(lag[n.ID])
		}
	}
	return s
}

func nodeStatus(heard cluster.NodeOverview, answer nodeAnswer, groups []cluster.GroupOverview) NodeStatus {
	if answer.err != nil {
		return NodeStatus{NodeOverview: heard, Error: answer.err.Error()}
	}
	n := NodeStatus{NodeOverview: heard, Build: answer.build, Scrub: answer.scrub, Bytes: new(int64)}
	for _, r := range answer.replicas {
		*n.Bytes += r.Bytes
		if r.Waiting == "" || int(r.Group) >= len(groups) {
			continue
		}
		// A node that is on its way out votes until the move is over.
		if g := groups[r.Group]; g.Moving || slices.Contains(g.Members, n.ID) {
			if n.Waiting == nil {
				n.Waiting = map[string][]placement.GroupID{}
			}
			n.Waiting[r.Waiting] = append(n.Waiting[r.Waiting], r.Group)
		}
	}
	return n
}

func (g *GroupStatus) ledBy(r heldReplica, nodeLag map[placement.NodeID]uint64) {
	g.Leader, g.Term, g.Voters, g.Learners = r.node, r.Term, r.Voters, r.Learners
	g.Condition, g.Commit, g.Keys, g.Bytes = r.Condition(), r.Commit, &r.Keys, &r.Bytes
	g.Live, g.Lag = 1, new(uint64)
	for _, f := range r.Followers {
		*g.Lag, nodeLag[f.Node] = max(*g.Lag, f.Lag), max(nodeLag[f.Node], f.Lag)
		if f.Live && !slices.Contains(r.Learners, f.Node) {
			g.Live++
		}
	}
}
