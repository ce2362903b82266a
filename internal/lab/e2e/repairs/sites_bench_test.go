package repairs

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/internal/base/pause"
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/lab/fault"
)

// BenchmarkSites prints the waits of docs/sites.md. Run it with -benchtime 1x. The client is next to whichever node leads.
func BenchmarkSites(b *testing.B) {
	for _, leases := range []bool{false, true} {
		b.Run(fmt.Sprint("leases=", leases), func(b *testing.B) {
			zone := inThreeZones()
			c := e2e.StartCluster(b, lab.Config{Nodes: 5, Groups: 20, Flags: []string{fmt.Sprint("--leases=", leases)}, Prepare: func(n *lab.Node) {
				zone(n)
				n.AcceptFaults()
			}})
			for _, n := range c.Nodes {
				e2e.NoError(b, n.Suffer(fault.Conditions{Distances: lab.Distances(n, c.Nodes)}))
			}
			_, err := c.Tappet(b.Context(), "config", c.URL(c.Nodes[0].Addr), "leader-zone", "a,b")
			e2e.NoError(b, err)
			store := e2e.DialStore(b, c, client.Options{})
			time.Sleep(5 * time.Second)
			logWaits(b, store, "all sites", 3*time.Second)

			first := []*lab.Node{c.Nodes[0], c.Nodes[3]}
			time.AfterFunc(500*time.Millisecond, func() {
				for _, n := range first {
					n.Pause()
				}
			})
			logWaits(b, store, "losing the first", 2500*time.Millisecond)
			logWaits(b, store, "moving to the second", 4*time.Second)
			logWaits(b, store, "without the first", 3*time.Second)
			for _, n := range first {
				n.Resume()
			}
			logWaits(b, store, "moving back", 5*time.Second)
		})
	}
}

// logWaits has callers share the client for a while. Half of them read the keys that the others write.
func logWaits(b *testing.B, store *client.Client, phase string, length time.Duration) {
	ctx, cancel := context.WithTimeout(b.Context(), length)
	defer cancel()
	var callers sync.WaitGroup
	var mu sync.Mutex
	waits := map[string][]time.Duration{}
	for caller := range 40 {
		callers.Go(func() {
			for i := caller; ctx.Err() == nil; i++ {
				command, key, value := "HGET", fmt.Sprint("train:", i%100), []any{"seat"}
				if caller%2 == 0 {
					command, value = "HSET", append(value, i)
				}
				began := time.Now()
				if _, err := store.Send(b.Context(), command, key, value...); err != nil {
					b.Error(err)
				}
				mu.Lock()
				waits[command] = append(waits[command], time.Since(began))
				mu.Unlock()
				pause.For(ctx, 5*time.Millisecond)
			}
		})
	}
	callers.Wait()
	line := phase
	for _, command := range []string{"HGET", "HSET"} {
		all := slices.Sorted(slices.Values(waits[command]))
		at := func(percent int) time.Duration { return all[(len(all)-1)*percent/100].Round(100 * time.Microsecond) }
		line += fmt.Sprintf("; %s p50 %v, p99 %v, slowest %v", command, at(50), at(99), at(100))
	}
	b.Log(line)
}
