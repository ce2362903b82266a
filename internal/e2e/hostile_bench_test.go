package e2e

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/internal/admin"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/hostile"
	"github.com/harrowgate/tappet/internal/resp"
)

// BenchmarkBystander measures what each attack does to a client that writes to the very
// group under attack, 500 times a second, open loop. Run it with -benchtime 1x.
func BenchmarkBystander(b *testing.B) {
	for _, attack := range append([]hostile.Attack{{Name: "none"}}, hostile.Attacks...) {
		for _, connections := range []int{1, 64} {
			b.Run(fmt.Sprintf("%s/%d", attack.Name, connections), func(b *testing.B) { measureBystander(b, attack, connections) })
		}
	}
}

func measureBystander(b *testing.B, attack hostile.Attack, connections int) {
	const lasts, every = 4 * time.Second, 2 * time.Millisecond
	c, err := lab.Start(b.Context(), lab.Config{Binary: binary, Flags: []string{"--memory-bytes", "128MiB"}})
	noError(b, err)
	defer c.Close()
	awaitPreferredLeaders(b, c)
	store, err := client.Dial(b.Context(), c.ClientOptions())
	noError(b, err)
	defer store.Close()
	target := hostile.Target{Addr: leaderOf(b, c, "t").Addr, Tag: "t"}
	noError(b, target.Prepare(b.Context()))
	termsBefore := sumOfTerms(b, c)

	ctx, stop := context.WithTimeout(b.Context(), lasts)
	defer stop()
	var all sync.WaitGroup
	if attack.Name != "none" {
		all.Go(func() { attack.Run(ctx, target, connections) })
	}
	waits, start := make([]time.Duration, lasts/every), time.Now()
	for i := range waits {
		due := start.Add(time.Duration(i) * every)
		time.Sleep(time.Until(due))
		all.Go(func() {
			waits[i] = time.Hour
			if store.Do(b.Context(), client.Command{Kind: client.Incr, Keys: []string{"{t}:count"}, By: 1}).Outcome == client.Done {
				waits[i] = time.Since(due)
			}
		})
	}
	all.Wait()
	slices.Sort(waits)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(waits[len(waits)*99/100].Seconds()*1000, "p99-ms")
	b.ReportMetric(float64(sumOfTerms(b, c)-termsBefore), "elections")
	b.ReportMetric(float64(mostResident(c)>>20), "MiB")
}

func sumOfTerms(b *testing.B, c *lab.Cluster) (sum uint64) {
	var replicas []group.Status
	noError(b, admin.Admin{Dialer: resp.Dialer(c.Login)}.Call(b.Context(), c.Nodes[0].Addr, "replicas", nil, &replicas))
	for _, r := range replicas {
		sum += r.Term
	}
	return sum
}
