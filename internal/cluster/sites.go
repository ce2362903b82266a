package cluster

import (
	"context"
	"net"

	"github.com/harrowgate/tappet/internal/cluster/controller"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/core/standby"
)

// This file gives the node's part in a pair of sites its way to the nodes of both.

// A SiteAgent is that part.
type SiteAgent interface {
	// Serve answers a connection that DialSite has made, and closes it.
	Serve(context.Context, net.Conn)
	// Status returns nil for a cluster that is in no pair.
	Status() *standby.Status
}

// SetSiteAgent must be called before Serve.
func (m *Member) SetSiteAgent(a SiteAgent) { m.siteAgent = a }

// DialSite connects to the agent of any node of a cluster, which may be another than this one's. Such a node has no number there.
func (m *Member) DialSite(ctx context.Context, cluster, addr string) (net.Conn, error) {
	conn, _, err := m.dial(ctx, addr, hello{Purpose: forSites, Cluster: cluster})
	return conn, err
}

// TryChange is ChangeMap with only one try.
func (m *Member) TryChange(ctx context.Context, change controller.Change) (*placement.Map, error) {
	return m.request(ctx, change, true)
}
