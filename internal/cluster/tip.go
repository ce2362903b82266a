package cluster

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/harrowgate/tappet/internal/cluster/controller"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// Before 1.0, an old copy of a single node could serve unreached, and admit nodes of its own. So can a majority that was
// cloned block by block. The cluster then has two branches under one id, whose maps give one number to different nodes.
// No connection may join the two.

var errOtherBranch = errors.New("the two nodes have one cluster id, but an old directory has admitted one of them")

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

// checkTip is given the tip of a peer with this cluster's id.
//
// A single node never grows, so one that meets a longer map runs on a directory from before an earlier release grew its cluster.
// It may have written since, at positions that the cluster's logs use for other entries. So it ends, and takes nothing from that peer.
func (m *Member) checkTip(theirs tip) error {
	switch ours := m.View().Map; {
	case theirs.contradicts(ours):
		return errOtherBranch
	case theirs.Node > tipOf(ours).Node && ours.Sole():
		offer(m.dismissed, fmt.Errorf("%s is from when this node was alone, and its cluster has grown since; "+
			"start the node on its newest directory, or on an empty one", m.config.Dir))
		return errors.New("the node runs on a directory from before the cluster grew")
	}
	return nil
}

// checkStillAlone has a single node compare tips with its seeds before it serves. Its map names no other node, so it would never call one.
func (m *Member) checkStillAlone(ctx context.Context, seeds []string) error {
	if !m.admission.Map.Sole() {
		return nil
	}
	var asking sync.WaitGroup
	for _, seed := range seeds {
		asking.Go(func() { _, _ = m.ask(ctx, seed, 0, controller.Change{Read: true}) }) // Only the tip in the answer matters.
	}
	asking.Wait()
	select {
	case err := <-m.dismissed:
		return err
	default:
		return nil
	}
}
