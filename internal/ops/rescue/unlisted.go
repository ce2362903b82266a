package rescue

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/harrowgate/tappet/internal/cluster"
	"github.com/harrowgate/tappet/internal/core/archive"
	"github.com/harrowgate/tappet/internal/ops/admin"
)

// AskUnlisted returns the pieces of the archive that the nodes have stored since its last manifest. With an error, it returns those of the others.
func AskUnlisted(ctx context.Context, a admin.Admin, o *cluster.Overview) ([]archive.Unlisted, error) {
	all := make([]archive.Unlisted, len(o.Nodes))
	var calls errgroup.Group
	calls.SetLimit(askedAtOnce)
	for i, n := range o.Nodes {
		if n.Up {
			calls.Go(func() error {
				return a.Call(ctx, n.Client, "unlisted", cluster.Addressee{Cluster: o.Cluster, Node: n.ID}, &all[i])
			})
		}
	}
	return all, calls.Wait()
}
