package admin

import (
	"context"
	"slices"
	"time"

	"github.com/harrowgate/tappet/internal/cluster"
	"github.com/harrowgate/tappet/internal/core/archiving"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/core/standby"
	"github.com/harrowgate/tappet/internal/disk"
	"github.com/harrowgate/tappet/internal/format"
)

// detailTimeout keeps one node that hangs from holding up the whole picture.
const detailTimeout = 2 * time.Second

// Status is one node's overview, filled in with what each node says of itself. A figure that nobody could give is nil.
type Status struct {
	Cluster   string              `json:"cluster"`
	Version   uint64              `json:"version"`
	Level     format.Level        `json:"level"`
	Unsettled int                 `json:"unsettled"` // groups that are moving, or have yet to
	Splitting cluster.Splitting   `json:"splitting,omitzero"`
	Repairs   []placement.Repair  `json:"repairs,omitempty"`
	Archive   *archiving.Overview `json:"archive,omitempty"`
	Standby   *standby.Status     `json:"standby,omitempty"`
	Nodes     []NodeStatus        `json:"nodes"`
	Groups    []GroupStatus       `json:"groups"`
}

// NodeStatus is a node.
type NodeStatus struct {
	cluster.NodeOverview
	cluster.Build
	Lag   *uint64 `json:"lag"`   // the most committed entries that any of its replicas lacks
	Bytes *int64  `json:"bytes"` // of live data, in all its replicas
	// Waiting lists the groups in which it takes no part yet, by what they wait for.
	Waiting map[string][]placement.GroupID `json:"waiting,omitempty"`
	Scrub   disk.ScrubReport               `json:"scrub,omitzero"`
	Error   string                         `json:"error,omitempty"` // why it could not be asked
}

// GroupStatus is a group. Its condition is what its leader has just said, and zero if no leader has answered.
type GroupStatus struct {
	cluster.GroupOverview
	// Unknown means that the group is said to commit, but that its leader could not be asked.
	Unknown  bool               `json:"unknown,omitempty"`
	Voters   []placement.NodeID `json:"voters"`
	Learners []placement.NodeID `json:"learners,omitempty"`
	Holders  []placement.NodeID `json:"holders"` // the nodes that answered, and have a voter's copy of its data
	// These are the nodes whose replicas have those verdicts; see group.Verdict.
	Odd      []placement.NodeID `json:"odd,omitempty"`
	Disputed []placement.NodeID `json:"disputed,omitempty"`

	// Only a leader knows the rest.
	Live   int     `json:"live,omitzero"` // voters that it hears from, itself included
	Commit uint64  `json:"commit,omitzero"`
	Lag    *uint64 `json:"lag"` // of the follower furthest behind, in entries
	Keys   *int    `json:"keys"`
	Bytes  *int64  `json:"bytes"`
	// Closed means that it is fenced, or is a mirror.
	Closed bool `json:"closed,omitempty"`
}

// Led reports whether a leader of the group has answered.
func (g *GroupStatus) Led() bool { return g.Live > 0 }

// Serves reports whether every group that is needed, the map's included, would take a write.
func (s *Status) Serves() bool {
	return !slices.ContainsFunc(s.Groups, func(g GroupStatus) bool { return !g.Serves() && g.Needed() })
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
	answers := make([]nodeAnswer, len(o.Nodes))
	a.Timeout = detailTimeout
	_ = each(len(o.Nodes), func(i int) error {
		n, answer := o.Nodes[i], &answers[i]
		if answer.err = a.Call(ctx, n.Client, "replicas", cluster.Addressee{Cluster: o.Cluster, Node: n.ID}, &answer.replicas); answer.err == nil {
			answer.err = a.Call(ctx, n.Client, "identify", nil, &answer.build)
		}
		if answer.err == nil {
			answer.err = a.Call(ctx, n.Client, "scrub", nil, &answer.scrub)
		}
		return nil
	})
	return collate(o, answers), ctx.Err()
}
