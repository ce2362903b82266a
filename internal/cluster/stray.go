package cluster

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/harrowgate/tappet/internal/core/placement"
)

// A disk from when the cluster had one node may serve unreached, and admit nodes of its own. The cluster then has two
// branches, under one id, whose maps give one number to different nodes. No connection joins the two. And a branch is
// a second cluster (second.go), and stops, if all of these hold:
//
//   - The other branch serves.
//   - It was the first to admit a node after they parted.
//   - It misses a node from before that, just where this branch still runs it.
//   - This branch has not been restored from a backup.

var errOtherBranch = errors.New("the two nodes have one cluster id, but an old directory has admitted one of them; see 'A second cluster' in docs/operating.md")

// A tip is the last node of a map, which stands for all before it.
type tip struct {
	Node  placement.NodeID `json:"node"`
	Nonce string           `json:"nonce"`
}

func tipOf(m *placement.Map) tip {
	last := m.Nodes[len(m.Nodes)-1]
	return tip{last.ID, last.Nonce}
}

// contradicts can tell only if the map is as long, so both ends of a connection ask. An earlier version erased nonces.
func (t tip) contradicts(m *placement.Map) bool {
	n := m.Node(t.Node)
	return n != nil && n.Nonce != t.Nonce && n.Nonce != "" && t.Nonce != ""
}

// strayNodes is the rule at the head of this file. If this branch is to stop, it returns the nodes that only it has.
func (l lookout) strayNodes(r *rival) []placement.Node {
	parted := slices.IndexFunc(l.Map.Nodes, func(n placement.Node) bool {
		return tip{n.ID, n.Nonce}.contradicts(&placement.Map{Nodes: r.Nodes})
	})
	if r.Cluster != l.Map.Cluster || parted < 0 {
		return nil
	}
	shared, own := l.Map.Nodes[:parted], l.Map.Nodes[parted:]
	taken := func(n placement.Node) bool {
		now := l.Peer(n.ID)
		n.Addrs = now.Addrs
		return !now.Down && r.missesOneLike(n)
	}
	if r.Serves && r.Nodes[parted].Joined < own[0].Joined && slices.ContainsFunc(shared, taken) && l.unrestored() {
		return own
	}
	return nil
}

// strayed returns the reason for a branch to stop. Its first line lists the tips of that branch.
func strayed(own []placement.Node, addr string) Second {
	var tips []string
	for _, n := range own {
		tips = append(tips, n.Nonce)
	}
	return Second(fmt.Sprintf("%s\nthis cluster has stopped, as it grew from an old directory of one that still serves, with a node at %s; "+
		"see 'A second cluster' in docs/operating.md", strings.Join(tips, " "), addr))
}

// concerns reports whether a node with the same cluster id is to stop too.
func (s Second) concerns(t tip) bool {
	tips, _, branched := strings.Cut(string(s), "\n")
	return !branched || slices.Contains(strings.Fields(tips), t.Nonce)
}
