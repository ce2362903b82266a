// Package growth tests what a cluster does by itself about new nodes, hot trains and cells that fill up.
package growth

import (
	"context"
	"flag"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/lab/known"
	"github.com/harrowgate/tappet/internal/lab/load"
	"github.com/harrowgate/tappet/internal/ops/admin"
)

// The full trial is -nodes 25 -patient -skew 0 -seats 500000, with as high a -rate as the machine can carry.
var (
	nodes   = flag.Int("nodes", 10, "to which the cluster grows")
	patient = flag.Bool("patient", false, "also wait for what the cluster does only after half a minute of uneven load")
	rate    = flag.Float64("rate", 1000, "of requests meanwhile")
	skew    = flag.Float64("skew", 1, "of those; at 1, the most popular seat alone has a tenth of them")
	seats   = flag.Int("seats", 20_000, "that they are for, in coaches of 64")
	crashes = flag.Int("crashes", 0, "while the cluster grows")
)

func TestMain(m *testing.M) { e2e.Main(m) }

func quietOn(nodes, groups int) func(*admin.Status) bool {
	return func(s *admin.Status) bool {
		return len(s.Groups) == groups+1 && s.Splitting.Slots == 0 && e2e.SettledOn(nodes)(s)
	}
}

// busiest returns the load that the busiest node leads, as a multiple of the mean.
func busiest(s *admin.Status) float64 {
	var most, all float32
	for _, n := range s.Nodes {
		most, all = max(most, n.Load.PerSecond), all+n.Load.PerSecond
	}
	return float64(most) * float64(len(s.Nodes)) / float64(all)
}

func TestThreeNodesGrowWithNoCommandButJoin(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t, lab.Config{Nodes: 3, Groups: placement.GroupsFor(3), MustBeNamed: true})
	intact := e2e.PlantKeys(t, c)
	report := e2e.WhileSelling(t, c, func() {
		began := time.Now()
		for len(c.Nodes) < *nodes {
			_, err := c.Add(t.Context())
			e2e.NoError(t, err)
		}
		for i := range *crashes {
			time.Sleep(time.Second)
			victim := c.Nodes[7*i%len(c.Nodes)]
			victim.Kill()
			e2e.NoError(t, victim.Start())
		}
		e2e.AwaitStatus(t, c.Nodes[0], quietOn(*nodes, placement.GroupsFor(*nodes)))
		t.Logf("it had grown after %v", time.Since(began).Round(time.Second/10))
		if *patient {
			unmeasured := func(n admin.NodeStatus) bool { return !n.Load.Known }
			time.Sleep(40 * time.Second) // Leaders and then groups may move meanwhile.
			var ratios []float64
			for range 9 {
				time.Sleep(2 * time.Second)
				s := e2e.AwaitStatus(t, c.Nodes[0], func(s *admin.Status) bool { return !slices.ContainsFunc(s.Nodes, unmeasured) })
				ratios = append(ratios, busiest(s))
			}
			slices.Sort(ratios)
			if t.Logf("the busiest node led %.2f times the mean", ratios); ratios[len(ratios)/2] > 1.25 {
				t.Fail()
			}
		}
	}, func(plan *load.Plan) { plan.Rate, plan.Skew, plan.Seats = *rate, *skew, *seats })
	reads, writes := report.WorstSecond()
	t.Logf("%d requests failed; in the worst second, reads took %v and writes %v", report.Failed(), reads, writes)
	intact()
}

func TestNoWriteIsRefusedWhileAnotherCellHasRoom(t *testing.T) {
	t.Parallel()
	overfillACell(t, true)
}

func TestNoWriteIsRefusedThoughItOutrunsTheMoves(t *testing.T) {
	t.Parallel()
	known.Sometimes(t, 1371, "OOM")
	overfillACell(t, false)
}

// All the data is for the slots of one group, and is half as much again as its cell can hold.
func overfillACell(t *testing.T, awaitsCopies bool) {
	const limit, valueBytes = 16 << 20, 64 << 10
	c := e2e.StartCluster(t, lab.Config{Nodes: 10, Groups: 4, MemoryBytes: func(int) int64 { return limit }})
	store, value := e2e.DialStore(t, c, c.ClientOptions()), strings.Repeat("v", valueBytes)
	var keys []string
	for i := 0; len(keys) < 3*limit/2/valueBytes; i++ {
		if key := fmt.Sprint("seat", i); placement.Slot([]byte(key)) < placement.Slots/4 {
			keys = append(keys, key)
		}
	}
	for some := range slices.Chunk(keys, len(keys)/24) {
		for _, key := range some {
			e2e.NoError(t, store.Set(t.Context(), key, value, 0))
		}
		if !awaitsCopies {
			continue
		}
		// No cluster can copy as fast as this could write. So it waits until no copy is under way, and the fullest cell has room for more.
		e2e.AwaitStatus(t, c.Nodes[0], func(s *admin.Status) bool {
			full := func(n admin.NodeStatus) bool { return n.Bytes == nil || *n.Bytes > limit*87/100 }
			return s.Unsettled == 0 && s.Splitting.Slots == 0 && !slices.ContainsFunc(s.Nodes, full)
		})
	}
	for _, key := range keys {
		if got, _, err := store.Get(t.Context(), key); got != value {
			t.Fatalf("%s has %d bytes, %v", key, len(got), err)
		}
	}
}

func TestAHotTrainGetsAGroupAndALeaderToItself(t *testing.T) {
	if !*patient && os.Getenv("CI") == "" {
		t.Skip("this needs a minute of several cores, so it runs only in CI or with -patient")
	}
	const train = "{train:7}:seat"
	c := e2e.StartCluster(t, lab.Config{Nodes: 5, Groups: placement.GroupsFor(5)})
	store, slot := e2e.DialStore(t, c, c.ClientOptions()), fmt.Sprint(placement.Slot([]byte(train)))
	ctx, stop := context.WithCancel(t.Context())
	var crowd sync.WaitGroup
	defer crowd.Wait()
	defer stop()
	for range 64 {
		crowd.Go(func() {
			for ctx.Err() == nil {
				if r := store.Do(t.Context(), client.Command{Kind: client.Incr, Keys: []string{train}}); r.Err != nil {
					t.Error(r.Err)
					return
				}
			}
		})
	}
	report := e2e.WhileSelling(t, c, func() {
		began := time.Now()
		s := e2e.AwaitStatus(t, c.Nodes[0], func(s *admin.Status) bool {
			i := slices.IndexFunc(s.Groups, func(g admin.GroupStatus) bool { return g.Slots == slot+"-"+slot })
			return i > 0 && !slices.ContainsFunc(s.Groups[1:], func(g admin.GroupStatus) bool { return int(g.ID) != i && g.Leader == s.Groups[i].Leader })
		})
		t.Logf("that took %v, and there are %d groups", time.Since(began).Round(time.Second/10), len(s.Groups)-1)
	})
	t.Logf("%d other requests failed", report.Failed())
}
