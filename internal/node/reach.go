package node

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/harrowgate/tappet/internal/base/pause"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/resp"
)

// Nothing that clients do moves a leader. So a node whose address for clients leads nowhere keeps its groups, and
// somebody must be told. Each node tries the addresses of its cell, and reports those that fail though their nodes are up.

const (
	reachEvery    = 5 * time.Second
	reachPatience = 3 * time.Second
)

// watchReach keeps n.unreachable up to date until ctx ends. It takes two failures in a row, since gossip is slow to see that a node is down.
func (n *node) watchReach(ctx context.Context) {
	var suspects []string
	for pause.For(ctx, reachEvery) {
		failed := n.tryPeers(ctx)
		twice := slices.DeleteFunc(slices.Clone(failed), func(name string) bool { return !slices.Contains(suspects, name) })
		if len(twice) > 0 && !slices.Equal(twice, n.unreachablePeers()) {
			n.config.Log.Warn("these nodes are up, but their addresses for clients do not answer; check --advertise and the firewall", "nodes", twice)
		}
		n.unreachable.Store(&twice)
		suspects = failed
	}
}

func (n *node) unreachablePeers() []string {
	if names := n.unreachable.Load(); names != nil {
		return *names
	}
	return nil
}

// tryPeers returns the names of the cell's other nodes that are up and do not answer, in order.
func (n *node) tryPeers(ctx context.Context) []string {
	view := n.member.View()
	names := make([]string, len(view.Map.Nodes))
	var tries sync.WaitGroup
	for i, peer := range view.Map.Nodes {
		if peer.ID != view.Self && peer.Cell == view.Map.Node(view.Self).Cell && !view.Peer(peer.ID).Down {
			tries.Go(func() {
				if !n.reaches(ctx, view.Peer(peer.ID)) {
					names[i] = peer.Name
				}
			})
		}
	}
	tries.Wait()
	slices.Sort(names)
	return slices.DeleteFunc(slices.Compact(names), func(name string) bool { return name == "" })
}

// reaches sends QUIT, which is the one command that needs neither a login nor the cluster's name.
func (n *node) reaches(ctx context.Context, peer placement.Presence) bool {
	ctx, cancel := context.WithTimeout(ctx, reachPatience)
	defer cancel()
	var dialer resp.Dialer
	if c := n.config.Credentials; c != nil {
		dialer.TLS = c.ToClientPorts()
	}
	conn, err := dialer.Dial(ctx, peer.Client)
	if err != nil {
		return false
	}
	defer conn.Close()
	_, err = conn.Do(ctx, "QUIT")
	return err == nil
}
