package queues

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/resp"
)

// A shop is a cluster of one group with a proxy, and a queue in a numbered database, as Sidekiq has.
type shop struct {
	*lab.Cluster
	addr string
	conn benchConn
	ran  atomic.Int64
}

func openShop(b *testing.B) *shop {
	c := e2e.StartSteadyCluster(b, lab.Config{Nodes: 3, Groups: 1})
	p, err := c.StartProxy(b.Context())
	e2e.NoError(b, err)
	b.Cleanup(p.Stop)
	s := &shop{Cluster: c, addr: p.Addr, conn: dial(b, p.Addr)}
	s.conn.send("SELECT 1").receive()
	return s
}

func (s *shop) add(jobs int) {
	for ; jobs > 0; jobs -= 1000 {
		s.conn.send("LPUSH q" + strings.Repeat(fmt.Sprint(" ", rand.Int()), min(jobs, 1000))).receive()
	}
}

// employ starts workers whose jobs take the given time on average. The result waits for their last pops.
func (s *shop) employ(workers int, job time.Duration) (dismiss func()) {
	var all sync.WaitGroup
	var dismissed atomic.Bool
	for range workers {
		all.Go(func() {
			for !dismissed.Load() {
				s.work(job, &dismissed)
			}
		})
	}
	return func() {
		dismissed.Store(true)
		all.Wait()
	}
}

// work uses one connection. As Sidekiq does, it hangs up on a pop that has had no answer for 7 s.
func (s *shop) work(job time.Duration, dismissed *atomic.Bool) {
	conn, err := resp.Dialer{}.Dial(context.Background(), s.addr)
	if err != nil {
		return
	}
	defer conn.Close()
	for _, err = conn.Do(context.Background(), "SELECT", "1"); err == nil && !dismissed.Load(); {
		var v resp.Value
		timeout := time.AfterFunc(7*time.Second, func() { conn.Close() })
		v, err = conn.Do(context.Background(), "BRPOP", "q", "2")
		if timeout.Stop(); len(v.Items) == 2 {
			s.ran.Add(1)
			time.Sleep(rand.N(2*job + 1))
		}
	}
}

// BenchmarkJobsLostInAPause pauses both followers for 9 s under ten workers, who have a backlog or else are waiting when jobs arrive.
func BenchmarkJobsLostInAPause(b *testing.B) {
	for _, load := range []struct {
		name            string
		job             time.Duration
		backlog, during int
	}{{"0ms", 0, 100_000, 0}, {"10ms", 10 * time.Millisecond, 10_000, 0}, {"100ms", 100 * time.Millisecond, 10_000, 0}, {"idle", 0, 0, 10}} {
		b.Run(load.name, func(b *testing.B) {
			s, added := openShop(b), 0
			for b.Loop() {
				leader := e2e.LeaderOf(b, s.Cluster, "q")
				followers := slices.DeleteFunc(slices.Clone(s.Nodes), func(n *lab.Node) bool { return n == leader })
				s.add(load.backlog)
				dismiss := s.employ(10, load.job)
				time.Sleep(500 * time.Millisecond)
				for _, n := range followers {
					n.Pause()
					time.AfterFunc(9*time.Second, n.Resume)
				}
				time.Sleep(20 * time.Millisecond)
				end := time.After(10 * time.Second)
				s.add(load.during)
				<-end
				dismiss()
				added += load.backlog + load.during
			}
			left, err := s.conn.Do(b.Context(), "LLEN", "q")
			e2e.NoError(b, err)
			b.ReportMetric(float64(int64(added)-left.Int-s.ran.Load())/float64(b.N), "lost/pause")
		})
	}
}

// BenchmarkWorkers drains a backlog in a healthy cluster.
func BenchmarkWorkers(b *testing.B) {
	s := openShop(b)
	for _, load := range []struct {
		workers int
		job     time.Duration
	}{{1, 0}, {10, 0}, {100, 0}, {1, 10 * time.Millisecond}, {10, 10 * time.Millisecond}} {
		b.Run(fmt.Sprint(load.workers, "x", load.job), func(b *testing.B) {
			s.add(100_000)
			defer s.employ(load.workers, load.job)()
			before := s.ran.Load()
			for b.Loop() {
				time.Sleep(time.Second)
			}
			b.ReportMetric(float64(s.ran.Load()-before)/b.Elapsed().Seconds(), "jobs/s")
		})
	}
}

// BenchmarkPickingUp times a push until an idle worker has the job, in a group that has nothing else to do.
func BenchmarkPickingUp(b *testing.B) {
	s := openShop(b)
	worker := dial(b, s.addr)
	worker.send("SELECT 1").receive()
	var waits []time.Duration
	for b.Loop() {
		worker.send("BRPOP q 2")
		time.Sleep(10 * time.Millisecond)
		began := time.Now()
		s.conn.send("LPUSH q job")
		worker.receive()
		waits = append(waits, time.Since(began))
		s.conn.receive()
	}
	slices.Sort(waits)
	b.ReportMetric(waits[len(waits)/2].Seconds()*1000, "median-ms")
}
