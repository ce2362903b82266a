package admin

import (
	"context"

	"github.com/harrowgate/tappet/internal/cluster"
	"github.com/harrowgate/tappet/internal/cluster/controller"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// Configure makes the assignment, unless that is nil, and returns the cluster's settings.
func (a Admin) Configure(ctx context.Context, addr string, set *controller.Assignment) (s placement.Settings, _ error) {
	o, err := a.Overview(ctx, addr)
	if err == nil {
		err = a.Call(ctx, addr, "config", cluster.Configure{Cluster: o.Cluster, Set: set}, &s)
	}
	return s, err
}
