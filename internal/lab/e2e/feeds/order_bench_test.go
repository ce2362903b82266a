package feeds

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
)

var (
	order   = flag.String("order", "", "the ORDER of the feeds in BenchmarkJourneysOnFedTrains, if not the default")
	busyKey = flag.Bool("busy-key", false, "each sale there also writes to one busy key of its first train")
)

// Sixteen clients sell single seats and sixteen sell journeys, on four trains with feeds. Run it with -benchtime 1x.
func BenchmarkJourneysOnFedTrains(b *testing.B) {
	const trains, clients, length = 4, 16, 5 * time.Second
	c := e2e.StartSteadyCluster(b, lab.Config{Nodes: 3, Groups: 12})
	stores := make([]*client.Client, 2*clients) // On a shared connection, each journey would hold up the others.
	for i := range stores {
		stores[i] = e2e.DialStore(b, c, client.Options{})
	}
	for train := range trains {
		options := []any{"PREFIX", fmt.Sprintf("{%d}:seat:", train)}
		if *order != "" {
			options = append(options, "ORDER", *order)
		}
		send(b, stores[0], "FEED", feedOf(train), options...)
	}
	var mu sync.Mutex
	var selling sync.WaitGroup
	var took [2][]time.Duration // by the number of further trains
	end := time.Now().Add(length)
	for i, store := range stores {
		selling.Go(func() {
			for n := 0; time.Now().Before(end); n++ {
				sale, route := []any{}, rand.Perm(trains)[:1+i%2]
				for _, train := range route {
					sale = append(sale, fmt.Sprintf("{%d}:seat:%d:%d", train, i, n), "sold")
				}
				if *busyKey {
					sale = append(sale, fmt.Sprintf("{%d}:latest", route[0]), n)
				}
				began := time.Now()
				if _, err := store.Send(b.Context(), "MSET", sale[0].(string), sale[1:]...); err != nil {
					b.Error(err)
					return
				}
				mu.Lock()
				took[i%2] = append(took[i%2], time.Since(began))
				mu.Unlock()
			}
		})
	}
	selling.Wait()
	for i, name := range []string{"seat", "journey"} {
		slices.Sort(took[i])
		b.ReportMetric(float64(len(took[i]))/length.Seconds(), name+"s/s")
		b.ReportMetric(took[i][len(took[i])/2].Seconds()*1000, name+"-p50-ms")
		b.ReportMetric(took[i][len(took[i])*99/100].Seconds()*1000, name+"-p99-ms")
	}
}
