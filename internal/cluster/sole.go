package cluster

import (
	"context"
	"sync"

	"github.com/harrowgate/tappet/internal/cluster/controller"
	"github.com/harrowgate/tappet/internal/pause"
)

// askForNewerMap is for a node that is the only one by its directory. That may be from before the cluster grew, and the others may not know where to call it.
func (m *Member) askForNewerMap(ctx context.Context) {
	had := m.admission.Map
	unchanged := func() bool { return m.gossip.News().Map.Version == had.Version }
	if !had.Sole() {
		return
	}
	var asking sync.WaitGroup
	for _, seed := range m.config.Seeds {
		asking.Go(func() {
			for seed != m.config.Addrs.Peer && unchanged() {
				if theirs, err := m.ask(ctx, seed, 0, controller.Change{}); err == nil {
					m.gossip.Offer(theirs)
					return
				} else if !pause.For(ctx, joinEvery) {
					return
				}
			}
		})
	}
	asking.Wait()
}
