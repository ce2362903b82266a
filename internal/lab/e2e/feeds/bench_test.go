package feeds

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/client/feed"
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/resp"
)

var (
	nodes   = flag.Int("nodes", 3, "nodes of the benchmarks' cluster, each with four groups")
	cores   = flag.Int("cores-per-node", 0, "keep each node to so many cores of its own, and the clients to the rest")
	trains  = flag.Int("trains", 300, "trains of 1,000 seats, each with a feed")
	readers = flag.Int("readers", 10_000, "blocked readers, spread evenly over the trains")
	rate    = flag.Int("rate", 200, "changes a second")
	reads   = flag.Float64("reads", 0, "reads of a seat for each change")
	garbage = flag.Int("gogc", 100, "the clients' room for garbage, as in $GOGC, which the nodes would inherit")
	unfed   = flag.Bool("unfed", false, "declare no feeds, for comparison")
)

const trainSeats = 1000

func feedOf(train int) string { return fmt.Sprintf("{%d}:feed", train) }

func startTrains(b *testing.B) (*lab.Cluster, *client.Client) {
	debug.SetGCPercent(*garbage)
	config := lab.Config{Nodes: *nodes, Groups: 4 * *nodes}
	if *cores != 0 {
		var err error
		config.Machines, err = lab.Divide(*nodes, *cores)
		e2e.NoError(b, err)
	}
	c := e2e.StartSteadyCluster(b, config)
	store := e2e.DialStore(b, c, client.Options{ConnsPerNode: 4})
	for train := 0; train < *trains && !*unfed; train++ {
		send(b, store, "FEED", feedOf(train), "PREFIX", fmt.Sprintf("{%d}:", train), "MAXBYTES", 512<<10)
	}
	return c, store
}

// waits gathers times, by the second in which they began.
type waits struct {
	mu       sync.Mutex
	start    time.Time
	bySecond [][]time.Duration
}

func (w *waits) add(since time.Time) {
	took, second := time.Since(since), int(since.Sub(w.start)/time.Second)
	w.mu.Lock()
	defer w.mu.Unlock()
	for len(w.bySecond) <= second {
		w.bySecond = append(w.bySecond, nil)
	}
	w.bySecond[second] = append(w.bySecond[second], took)
}

func percentile(all []time.Duration, p int) float64 {
	if len(all) == 0 {
		return 0
	}
	slices.Sort(all)
	return all[len(all)*p/100].Seconds() * 1000
}

func (w *waits) report(b *testing.B, name string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	worst := 0.0
	for _, second := range w.bySecond {
		worst = max(worst, percentile(second, 99))
	}
	all := slices.Concat(w.bySecond...)
	b.ReportMetric(percentile(all, 50), name+"-p50-ms")
	b.ReportMetric(percentile(all, 99), name+"-p99-ms")
	b.ReportMetric(worst, name+"-worst-second-ms")
}

func anySeat() string { return fmt.Sprintf("{%d}:other:%d", rand.N(*trains), rand.N(100)) }

// change writes at a steady rate, and counts each wait from when the write was due. The value is that time.
func change(b *testing.B, store *client.Client, start time.Time, length time.Duration) *waits {
	w := &waits{start: start}
	var calls sync.WaitGroup
	owed := 0.0
	for due := start; due.Sub(start) < length; due = due.Add(time.Second / time.Duration(*rate)) {
		time.Sleep(time.Until(due))
		at := due
		for owed += *reads; owed >= 1; owed-- {
			store.Go(&client.Call{Command: client.Command{Kind: client.Get, Keys: []string{anySeat()}}})
		}
		calls.Go(func() {
			if err := store.Set(b.Context(), anySeat(), fmt.Sprintf("%064d", at.Sub(start)), 0); err != nil {
				b.Error(err)
			}
			w.add(at)
		})
	}
	calls.Wait()
	return w
}

// BenchmarkDelay measures from when a write was due until each reader of its train has it.
func BenchmarkDelay(b *testing.B) {
	c, store := startTrains(b)
	leaders := make([]*lab.Node, *trains)
	conns := make([]*resp.Conn, *readers)
	for i := range conns {
		if i < *trains {
			leaders[i] = e2e.LeaderOf(b, c, feedOf(i))
		}
		var err error
		conns[i], err = resp.Dialer{}.Dial(b.Context(), leaders[i%*trains].Addr)
		e2e.NoError(b, err)
	}
	delays := &waits{start: time.Now().Add(2 * time.Second)}
	var reading sync.WaitGroup
	var left atomic.Int64
	for i, conn := range conns {
		reading.Go(func() {
			defer left.Add(1)
			for id := "0"; ; {
				v, err := conn.Do(context.Background(), "XREAD", "BLOCK", "0", "STREAMS", feedOf(i%*trains), id)
				if err != nil {
					return
				}
				for _, entry := range v.Items[0].Items[1].Items {
					due, _ := strconv.ParseInt(entry.Items[1].Items[5].Text, 10, 64)
					delays.add(delays.start.Add(time.Duration(due)))
					id = entry.Items[0].Text
				}
			}
		})
	}
	writes := change(b, store, delays.start, 15*time.Second)
	time.Sleep(time.Second)
	b.ReportMetric(float64(left.Load()), "readers-redirected")
	for _, conn := range conns {
		conn.Close()
	}
	reading.Wait()
	writes.report(b, "write")
	delays.report(b, "delay")
}

// BenchmarkWave has every seat's hold end at one instant, and measures the writes around it.
func BenchmarkWave(b *testing.B) {
	_, store := startTrains(b)
	const party, lead = 4, 12 * time.Second
	end := time.Now().Add(lead)
	var holders sync.WaitGroup
	for train := range *trains {
		holders.Go(func() {
			for first := 0; first < trainSeats; first += party {
				args := []string{"MSETEX", strconv.Itoa(party)}
				for seat := range party {
					args = append(args, fmt.Sprintf("{%d}:seat:%d", train, first+seat), fmt.Sprintf("held:%059d", first))
				}
				args = append(args, "PXAT", strconv.FormatInt(end.UnixMilli(), 10))
				if r := store.Do(b.Context(), client.Command{Kind: client.Other, Keys: args[2:3], Args: args}); r.Reply.Int != 1 {
					b.Error(r.Err, r.Reply.Err)
				}
			}
		})
	}
	if holders.Wait(); time.Until(end) < 3*time.Second {
		b.Fatal("the holds took too long to make")
	}
	var reported time.Duration
	holders.Go(func() { // A feed is about done when it has two entries for each seat.
		time.Sleep(time.Until(end))
		for last := ""; !*unfed && reported == 0; time.Sleep(100 * time.Millisecond) {
			feeds, err := store.Feeds(b.Context())
			if i := slices.IndexFunc(feeds, func(f client.Feed) bool {
				_, last, _ = strings.Cut(f.LastID, "-")
				n, _ := strconv.Atoi(last)
				return n < 2*trainSeats
			}); err == nil && i < 0 {
				reported = time.Since(end)
			}
		}
	})
	change(b, store, end.Add(-2*time.Second), 10*time.Second).report(b, "write")
	holders.Wait()
	expired := 0
	for train := 0; train < *trains && !*unfed; train++ {
		r := feed.NewReader(store, feedOf(train))
		_, err := r.Rewind(b.Context())
		for changes := make([]feed.Change, 1); err == nil && len(changes) > 0; {
			changes, err = r.Next(b.Context(), 0)
			expired += len(slices.DeleteFunc(slices.Clone(changes), func(c feed.Change) bool { return c.Op != feed.Expired }))
		}
		e2e.NoError(b, err)
	}
	b.ReportMetric(float64(expired), "expiries")
	b.ReportMetric(reported.Seconds(), "s-until-reported")
}
