package cluster

import (
	"context"
	"net"

	"github.com/harrowgate/tappet/internal/cluster/controller"
	"github.com/harrowgate/tappet/internal/cluster/gossip"
	"github.com/harrowgate/tappet/internal/core/archiving"
	"github.com/harrowgate/tappet/internal/core/marks"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// This file gives the node's archiver its cutter, its changes of the map, and its way to other nodes.

// An Archiver is the node's part in the continuous archive.
type Archiver interface {
	// Vet tries what an assignment names, if it is one for the archive, before that is made.
	// With acceptLoss, it may end a history that lacks writes.
	Vet(ctx context.Context, set controller.Assignment, acceptLoss bool) error
	// Serve answers a connection that another node has made with ToArchiver, and closes it.
	Serve(context.Context, net.Conn)
	// Overruled returns an error if the archive shows that a recovery, of which the map knows nothing, has given the node up.
	Overruled(context.Context, *placement.Map, placement.NodeID) error
	// Overview returns nil while the archive is off.
	Overview() *archiving.Overview
}

// SetArchiver must be called before Serve.
func (m *Member) SetArchiver(a Archiver) { m.archiver = a }

// ToArchiver returns the way to another node's.
func (m *Member) ToArchiver(to placement.NodeID) gossip.Dial { return m.dialer(to, forArchive) }

// ChangeMap carries out a change, and returns a map that has it.
func (m *Member) ChangeMap(ctx context.Context, change controller.Change) (*placement.Map, error) {
	return m.insist(ctx, m.View().Map.Cluster, change)
}

// Cut issues the next cut, and returns it with a map that has all its groups. It reports false if it could not, as when another node leads group 0.
func (m *Member) Cut(ctx context.Context, progress marks.Progress) (marks.Cut, *placement.Map, bool) {
	if !closed(m.running) {
		return marks.Cut{}, nil, false
	}
	m.updating.Lock()
	defer m.updating.Unlock()
	issue := m.controller.Cut(progress)
	if issue == nil {
		return marks.Cut{}, nil, false
	}
	for req := issue.Next(); req != nil; req = issue.Next() {
		if m.submit(ctx, req) != nil {
			return marks.Cut{}, nil, false
		}
	}
	return issue.Cut, m.gossip.News().Map, issue.Err == nil
}
