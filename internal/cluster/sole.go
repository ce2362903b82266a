package cluster

import (
	"context"
	"sync"

	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/pause"
)

// askSeeds is for a node that is the only one by its directory, which may be from before the cluster
// grew. The store may take its own word for that disk only once every seed has answered.
func (m *Member) askSeeds(ctx context.Context) {
	if !m.admission.Map.Sole() {
		return
	}
	stillSole := func() bool { return m.gossip.News().Map.Version == m.admission.Map.Version }
	var asking sync.WaitGroup
	for _, seed := range m.config.Seeds {
		asking.Go(func() {
			for seed != m.config.Addrs.Peer && stillSole() && !m.askSeed(ctx, seed) && pause.For(ctx, joinEvery) {
			}
		})
	}
	asking.Wait()
	if ctx.Err() == nil && stillSole() {
		m.store.Asked()
	}
}

// askSeed reports whether a node answered: with a map, or by turning this one away, as one of no cluster or of another does.
func (m *Member) askSeed(ctx context.Context, seed string) (answered bool) {
	conn, a, err := m.dial(ctx, seed, hello{Purpose: forChange})
	if err != nil {
		return a.Error != ""
	}
	conn.Close()
	theirs, err := placement.Decode(a.Map)
	if err == nil {
		m.gossip.Offer(theirs)
	}
	return err == nil
}
