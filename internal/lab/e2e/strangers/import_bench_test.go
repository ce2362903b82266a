package strangers

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/lab/load"
)

const trainSeats = 1000

// BenchmarkImport measures what a bulk load does to a light booking load beside it. Each importer
// stores one train of new seats after another, with one command for each. Run it with -benchtime 1x.
func BenchmarkImport(b *testing.B) {
	c, err := lab.Start(b.Context(), lab.Config{Binary: e2e.Binary})
	e2e.NoError(b, err)
	defer c.Close()
	e2e.AwaitPreferredLeaders(b, c)
	dial := func() *client.Client {
		store, err := client.Dial(b.Context(), c.ClientOptions())
		e2e.NoError(b, err)
		b.Cleanup(store.Close)
		return store
	}
	bystander, importer := dial(), dial()
	plan := load.Peak()
	plan.Seats, plan.Rate, plan.Warmup, plan.Duration = 10_000, 5000, 0, 2*time.Second

	var trains atomic.Int64
	for _, importers := range []int{0, 5, 40} {
		b.Run(fmt.Sprint("importers=", importers), func(b *testing.B) {
			run, err := load.Prepare(b.Context(), plan, bystander)
			e2e.NoError(b, err)
			ctx, stop := context.WithCancel(b.Context())
			var importing sync.WaitGroup
			before := trains.Load()
			for range importers {
				importing.Go(func() { importTrains(ctx, b, importer, &trains) })
			}
			run.Drive(ctx, time.Now())
			stop()
			importing.Wait()
			writes := run.Report().Writes
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(float64((trains.Load()-before-int64(importers))*trainSeats)/plan.Duration.Seconds(), "keys/s")
			b.ReportMetric(float64(writes.P(50)), "p50-ms")
			b.ReportMetric(float64(writes.P(99)), "p99-ms")
		})
	}
}

func importTrains(ctx context.Context, b *testing.B, store *client.Client, trains *atomic.Int64) {
	command := client.Command{Kind: client.Set, Keys: make([]string, trainSeats), Values: slices.Repeat([]string{strings.Repeat("v", 64)}, trainSeats)}
	for ctx.Err() == nil {
		stem := fmt.Sprintf("{train:%07d}:seat:", trains.Add(1))
		for seat := range command.Keys {
			command.Keys[seat] = stem + strconv.Itoa(seat)
		}
		if err := store.Do(ctx, command).Err; err != nil && ctx.Err() == nil {
			b.Error(err)
			return
		}
	}
}
