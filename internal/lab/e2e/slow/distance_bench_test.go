package slow

import (
	"context"
	"io"
	"path/filepath"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/bench"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/lab/fault"
	"github.com/harrowgate/tappet/internal/lab/load"
	"github.com/harrowgate/tappet/internal/resp"
)

// BenchmarkFarAway slows the Go client's network just as the measuring of a steady load begins. Nothing should fail.
func BenchmarkFarAway(b *testing.B) {
	for _, delay := range []time.Duration{30 * time.Millisecond, 200 * time.Millisecond, time.Second} {
		b.Run(delay.String(), func(b *testing.B) {
			c, err := lab.Start(b.Context(), lab.Config{Binary: e2e.Binary})
			e2e.NoError(b, err)
			defer c.Close()
			faults := filepath.Join(b.TempDir(), "faults")
			network, err := fault.Follow(b.Context(), faults)
			e2e.NoError(b, err)
			target := bench.Local(c)
			target.Connect = func(ctx context.Context, job bench.Job, dial bench.Dial) (bench.Store, error) {
				return bench.Driver(resp.Dialer{})(ctx, job, network.Network(dial))
			}

			plan, start := load.Peak(), time.Now().Add(8*time.Second)
			plan.Seats, plan.Rate, plan.Clients, plan.Duration = 100_000, 50_000, 200_000, 40*time.Second
			defer time.AfterFunc(time.Until(start), func() { _ = fault.Impose(faults, fault.Conditions{Serial: 1, Delay: delay}) }).Stop() // the waits show if it failed
			job := bench.Job{Plan: plan, Driver: bench.OwnDriver, Connections: 2}
			r, err := bench.Run(b.Context(), target, bench.Options{Job: job, Processes: 1, StartAt: start, Progress: io.Discard})
			e2e.NoError(b, err)
			if r.Report.Failed() > 0 {
				b.Log(r)
			}
			b.ReportMetric(float64(r.Report.Answered()), "answered")
			b.ReportMetric(float64(r.Report.Failed()), "failed")
			b.ReportMetric(float64(r.Report.All().P(50)), "p50-ms")
			b.ReportMetric(float64(r.Report.All().P(99)), "p99-ms")
		})
	}
}
