package splits

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
)

// BenchmarkPause moves a slot of a million holds, about 110 MB, while eight clients write to it. It reports their longest wait.
//
//	go test ./internal/lab/e2e/splits -run - -bench Pause -benchtime 1x -count 5
func BenchmarkPause(b *testing.B) {
	ctx, tag := b.Context(), tagOf(placement.Slots-1)
	c, err := lab.Start(ctx, lab.Config{Binary: e2e.Binary, Nodes: 5, Groups: 7})
	e2e.NoError(b, err)
	defer c.Close()
	store, err := client.Dial(ctx, c.ClientOptions())
	e2e.NoError(b, err)
	defer store.Close()
	for batch := range 1000 {
		holds := client.Command{Kind: client.Set, TTL: time.Hour}
		for i := range 1000 {
			holds.Keys, holds.Values = append(holds.Keys, fmt.Sprint(tag, "seat:", batch, ":", i)), append(holds.Values, strings.Repeat("v", 64))
		}
		e2e.NoError(b, store.Do(ctx, holds).Err)
	}
	e2e.AwaitPreferredLeaders(b, c)

	longestDuring := func(work func()) float64 {
		longest, stops := make([]time.Duration, 8), []func(){}
		for i := range longest {
			stops = append(stops, meanwhile(b, func() error {
				began := time.Now()
				_, err := store.Incr(ctx, fmt.Sprint(tag, i))
				longest[i] = max(longest[i], time.Since(began))
				return err
			}))
		}
		work()
		for _, stop := range stops {
			stop()
		}
		return slices.Max(longest).Seconds() * 1000
	}
	b.ReportMetric(longestDuring(func() { time.Sleep(3 * time.Second) }), "ms-before")
	b.ReportMetric(longestDuring(func() { split(b, c, 8) }), "ms-during")
}
