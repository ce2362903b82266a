package slow

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/lab/fault"
	"github.com/harrowgate/tappet/internal/ops/admin"
)

// A value may have 1 MiB, a slow network "may cost time", and "a cluster that is evenly slow changes no leaders".
// All five nodes are up, and every link carries 4 Mbit/s, so this write needs about 2 s.
func TestALargeWriteOnEvenlyThinLinks(t *testing.T) {
	t.Parallel()
	c := e2e.StartSteadyCluster(t, lab.Config{Groups: 5, Prepare: e2e.WithFaults})
	for _, n := range c.Nodes {
		e2e.NoError(t, n.Suffer(fault.Conditions{BytesPerSecond: 500_000}))
	}
	terms := func() (sum int) {
		o, err := admin.Admin{}.Overview(t.Context(), c.Addrs()[0])
		e2e.NoError(t, err)
		for _, g := range o.Groups {
			sum += int(g.Term)
		}
		return sum
	}
	store, before := e2e.DialStore(t, c, client.Options{}), terms()
	ctx, cancel := context.WithTimeout(t.Context(), 25*time.Second)
	defer cancel()
	if err := store.Set(ctx, "plan", strings.Repeat("x", 1<<20), 0); err != nil {
		t.Fatalf("after 25 s and %d elections: %v", terms()-before, err)
	}
}
