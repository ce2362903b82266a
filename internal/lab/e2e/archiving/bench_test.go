package archiving

import (
	"context"
	"encoding/json"
	"flag"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/base/pause"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/bench"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/ops/admin"
	"github.com/harrowgate/tappet/internal/ops/place"
	"github.com/harrowgate/tappet/internal/ops/place/placetest"
	"github.com/harrowgate/tappet/internal/ops/replay"
)

var (
	pairs    = flag.Int("pairs", 3, "runs of the benchmark without an archive, each with one that has an archive")
	cores    = flag.Int("cores", 0, "cores of its own for each of the benchmark's nodes")
	duration = flag.Duration("duration", 20*time.Second, "length of each of the benchmark's runs")
)

// BenchmarkArchiveCost runs the peak on five nodes, with and without an encrypted archive in turn. Run it with -benchtime 1x -v.
func BenchmarkArchiveCost(b *testing.B) {
	config := lab.Config{Groups: 20}
	if *cores > 0 {
		var err error
		config.Machines, err = lab.Divide(5, *cores)
		e2e.NoError(b, err)
	}
	for range *pairs {
		b.Run("off", func(b *testing.B) { runPeak(b, e2e.StartCluster(b, config)) })
		b.Run("on", func(b *testing.B) {
			c := e2e.StartCluster(b, config)
			public, _ := placetest.NewKeys(b)
			set(b, c, "archive-key", public)
			dir := b.TempDir()
			set(b, c, "archive", dir)
			awaitArchived(b, c)
			runPeak(b, c)
			reportLoose(b, place.Directory(dir))
		})
	}
}

// reportLoose counts the cuts that some time names, which are four a second if all are ordered, and the loose ones among them.
func reportLoose(b *testing.B, dir place.Directory) {
	a, err := replay.Open(b.Context(), dir, place.SecretKeys{}, func(string) {})
	e2e.NoError(b, err)
	latest, err := a.Latest(b.Context())
	e2e.NoError(b, err)
	named, loose := map[placement.Mark]bool{}, 0
	for ago := time.Duration(0); ago < *duration; ago += 50 * time.Millisecond {
		cut, err := a.At(b.Context(), latest.Until.Add(-ago))
		e2e.NoError(b, err)
		if !named[cut.Mark] && cut.Loose {
			loose++
		}
		named[cut.Mark] = true
	}
	b.ReportMetric(float64(len(named))/duration.Seconds(), "named-cuts/s")
	b.ReportMetric(float64(loose), "named-loose")
}

func runPeak(b *testing.B, c *lab.Cluster) {
	ctx, stop := context.WithCancel(b.Context())
	defer stop()
	var samples []sample
	var watching sync.WaitGroup
	watching.Go(func() { samples = watch(ctx, b, c) })
	out := tappet(b, c, "bench", "--json", "--check=false", "--duration", duration.String(), c.Nodes[0].Addr)
	stop()
	watching.Wait()

	var result bench.Result
	e2e.NoError(b, json.Unmarshal([]byte(out), &result))
	samples = slices.DeleteFunc(samples, func(s sample) bool { return s.at.Before(result.Start) || s.at.After(result.Start.Add(*duration)) })
	summary, first, last := result.Summary(), samples[0], samples[len(samples)-1]
	if summary.Failed > 0 {
		b.Errorf("%d requests failed", summary.Failed)
	}
	var behind time.Duration
	for _, s := range samples {
		behind = max(behind, s.behind)
	}
	b.ReportMetric(0, "ns/op")
	b.ReportMetric((last.cpu-first.cpu).Seconds()*1e6/last.at.Sub(first.at).Seconds()/summary.Rate, "µs/op")
	b.ReportMetric(float64(summary.WriteP99), "write-p99-ms")
	b.ReportMetric(float64(summary.ReadP99), "read-p99-ms")
	b.ReportMetric(behind.Seconds(), "behind-s")
}

// A sample has the CPU time of all nodes so far, and the age of the latest state that the archive can restore.
type sample struct {
	at          time.Time
	cpu, behind time.Duration
}

// watch keeps no time with the archive, so that it sees each part of the second between two pieces.
func watch(ctx context.Context, b *testing.B, c *lab.Cluster) (samples []sample) {
	for pause.For(ctx, 170*time.Millisecond) {
		status, err := admin.Admin{}.Status(b.Context(), c.Nodes[0].Addr)
		s := sample{at: time.Now()}
		if err != nil {
			b.Error(err)
		} else if status.Archive != nil {
			s.behind = s.at.Sub(status.Archive.Through)
		}
		for _, n := range c.Nodes {
			s.cpu += lab.UsageOf(n.PID()).CPU
		}
		samples = append(samples, s)
	}
	return samples
}
