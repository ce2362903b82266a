package admin

import (
	"context"
	"slices"
	"time"

	"github.com/harrowgate/tappet/internal/cluster"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// detailTimeout keeps one node that hangs from holding up the whole picture.
const detailTimeout = 2 * time.Second

// Status is one node's overview, filled in with what each node says of itself.
type Status struct {
	Cluster   string        `json:"cluster"`
	Version   uint64        `json:"version"`
	Unsettled int           `json:"unsettled"` // groups that are moving, or have yet to
	Nodes     []NodeStatus  `json:"nodes"`
	Groups    []GroupStatus `json:"groups"`
}

// NodeStatus is a node.
type NodeStatus struct {
	cluster.NodeOverview
	Lag   uint64 `json:"lag"`   // the most committed entries that any of its replicas lacks
	Bytes int64  `json:"bytes"` // of live data, in all its replicas
	// Waiting lists the groups in which it takes no part yet, by what they wait for.
	Waiting map[string][]placement.GroupID `json:"waiting,omitempty"`
	Error   string                         `json:"error,omitempty"` // why it could not be asked
}

// GroupStatus is a group. Its condition and the details are what its leader has just said, and zero without one.
type GroupStatus struct {
	cluster.GroupOverview
	Voters   []placement.NodeID `json:"voters"`
	Learners []placement.NodeID `json:"learners,omitempty"`
	Live     int                `json:"live"` // voters that the leader hears from, itself included
	Commit   uint64             `json:"commit"`
	Lag      uint64             `json:"lag"` // of the follower furthest behind, in entries
	Keys     int                `json:"keys"`
	Bytes    int64              `json:"bytes"`
}

// Serves reports whether every group, the map's included, would take a write.
func (s *Status) Serves() bool {
	return !slices.ContainsFunc(s.Groups, func(g GroupStatus) bool { return !g.Serves() })
}

// Restoring counts the groups that are closed until a restore has finished.
func (s *Status) Restoring() int {
	return count(s.Groups, func(g GroupStatus) bool { return g.Restoring })
}

// Exposed counts the groups that the loss of one zone would stop, where they are or where they are going.
// A cluster with only one zone, or none, has asked for no better.
func (s *Status) Exposed() int {
	zoneOf := map[placement.NodeID]string{}
	for _, n := range s.Nodes {
		zoneOf[n.ID] = n.Zone
	}
	if !slices.ContainsFunc(s.Nodes, func(n NodeStatus) bool { return n.Zone != s.Nodes[0].Zone }) {
		return 0
	}
	zones := placement.Zones(func(id placement.NodeID) string { return zoneOf[id] })
	return count(s.Groups, func(g GroupStatus) bool { return !zones.Spread(g.Voters) || !zones.Spread(g.Members) })
}

// Status asks the node at addr about the cluster, and then every node about itself.
func (a Admin) Status(ctx context.Context, addr string) (*Status, error) {
	o, err := a.Overview(ctx, addr)
	if err != nil {
		return nil, err
	}
	s := &Status{o.Cluster, o.Version, o.Unsettled, make([]NodeStatus, len(o.Nodes)), make([]GroupStatus, len(o.Groups))}
	for i, g := range o.Groups {
		g.Condition = group.Condition{} // hearsay
		s.Groups[i].GroupOverview = g
	}
	held := make([][]group.Status, len(o.Nodes))
	a.Timeout = detailTimeout
	_ = each(len(o.Nodes), func(i int) error {
		s.Nodes[i].NodeOverview = o.Nodes[i]
		to := cluster.Addressee{Cluster: o.Cluster, Node: o.Nodes[i].ID}
		if err := a.Call(ctx, o.Nodes[i].Client, "replicas", to, &held[i]); err != nil {
			s.Nodes[i].Error = err.Error()
		}
		return nil
	})

	lag := map[placement.NodeID]uint64{}
	for i, replicas := range held {
		n := &s.Nodes[i]
		for _, r := range replicas {
			n.Bytes += r.Bytes
			if int(r.Group) >= len(s.Groups) {
				continue
			}
			// A node that is on its way out votes until the move is over.
			if g := &s.Groups[r.Group]; r.Waiting != "" && (g.Moving || slices.Contains(g.Members, n.ID)) {
				if n.Waiting == nil {
					n.Waiting = map[string][]placement.GroupID{}
				}
				n.Waiting[r.Waiting] = append(n.Waiting[r.Waiting], r.Group)
			}
			if r.Serving && r.Term >= s.Groups[r.Group].Term {
				s.Groups[r.Group].ledBy(n.ID, r, lag)
			}
		}
	}
	for i := range s.Nodes {
		s.Nodes[i].Lag = lag[s.Nodes[i].ID]
	}
	return s, ctx.Err()
}

func (g *GroupStatus) ledBy(leader placement.NodeID, r group.Status, nodeLag map[placement.NodeID]uint64) {
	g.Leader, g.Term, g.Voters, g.Learners = leader, r.Term, r.Voters, r.Learners
	g.Condition, g.Commit, g.Keys, g.Bytes, g.Live, g.Lag = r.Condition(), r.Commit, r.Keys, r.Bytes, 1, 0
	for _, f := range r.Followers {
		g.Lag, nodeLag[f.Node] = max(g.Lag, f.Lag), max(nodeLag[f.Node], f.Lag)
		if f.Live && !slices.Contains(r.Learners, f.Node) {
			g.Live++
		}
	}
}
