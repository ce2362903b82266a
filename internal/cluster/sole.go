package cluster

import (
	"context"
	"sync"

	"github.com/harrowgate/tappet/internal/cluster/controller"
	"github.com/harrowgate/tappet/internal/pause"
)

// confirmSole is for a node that is the only one by its directory, which may be from before the cluster grew. The store may
// take its own word for that disk only once every seed has shown a map that is no newer. One with no map may have been wiped.
func (m *Member) confirmSole(ctx context.Context) {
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
	if ctx.Err() == nil && unchanged() {
		m.store.Asked()
	}
}
