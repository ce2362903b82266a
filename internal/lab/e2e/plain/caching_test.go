package plain

import (
	"testing"
	"time"

	"github.com/redis/rueidis"

	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
)

func TestRueidisWorksWithItsDefaultsAndCachesNothing(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t, lab.Config{Nodes: 1, Groups: 1, Plain: true})
	for _, addr := range []string{c.Nodes[0].Addr, c.Nodes[0].Plain} {
		store, err := rueidis.NewClient(rueidis.ClientOption{InitAddress: []string{addr}})
		e2e.NoError(t, err)
		defer store.Close()
		ctx, get := t.Context(), func() rueidis.Cacheable { return store.B().Get().Key("k").Cache() }
		e2e.Eventually(t, func() error { return store.Do(ctx, store.B().Set().Key("k").Value("v").Build()).Error() })

		cached := store.DoMultiCache(ctx, rueidis.CT(get(), time.Hour), rueidis.CT(store.B().Strlen().Key("k").Cache(), time.Hour))
		cached = append(cached, store.DoCache(ctx, get(), time.Hour), store.DoCache(ctx, get().ToStaticTTL(), time.Hour),
			store.DoCache(ctx, store.B().Mget().Key("k").Cache(), time.Hour))
		for _, result := range cached {
			e2e.FailWith(t, result.Error(), "client-side caching is not supported")
		}
		e2e.Eventually(t, func() error { return store.Do(ctx, store.B().Get().Key("k").Build()).Error() })
	}
}
