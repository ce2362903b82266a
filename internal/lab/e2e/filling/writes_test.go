package filling

import (
	"bufio"
	"context"
	"errors"
	"flag"
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/ops/admin"
)

var limitMiB = flag.Int64("cell-limit-mib", 8, "each node's limit in TestUnevenWrites…; at 128 the process passes its bound too")

// In a cell of over five nodes, a full node has peers with room, and must store whatever they accept as leaders.
func TestUnevenWritesTakeNoNodeFarPastItsLimit(t *testing.T) {
	limit := *limitMiB << 20
	c, withinBound := e2e.StartLimited(t, limit, lab.Config{Nodes: 9})
	o, err := admin.Admin{}.Overview(t.Context(), c.Addrs()[0])
	e2e.NoError(t, err)
	held := map[placement.NodeID]int64{}
	measure := func() (most int64) {
		for _, n := range o.Nodes {
			var replicas []group.Status
			e2e.Eventually(t, func() error { return admin.Admin{}.Call(t.Context(), n.Client, "replicas", nil, &replicas) })
			held[n.ID] = 0
			for _, r := range replicas {
				held[n.ID] += r.Bytes
			}
			most = max(most, held[n.ID])
		}
		return most
	}
	roomy := func(g int) int {
		return len(slices.DeleteFunc(slices.Clone(o.Groups[g].Members), func(id placement.NodeID) bool { return held[id] > limit/8*7 }))
	}

	stock := redis.NewClusterClient(&redis.ClusterOptions{Addrs: c.Addrs()})
	defer stock.Close()
	keys, most, m := int64(0), int64(0), o.Slots
	for range 5 {
		// One node's groups are filled in turn, those with the fewest roomy members first.
		next := 0
		for g := 1; g < len(o.Groups); g++ {
			if slices.Contains(o.Groups[g].Members, 1) && roomy(g) > 0 && (next == 0 || roomy(g) < roomy(next)) {
				next = g
			}
		}
		if next == 0 {
			break
		}
		tag := ""
		for i := 0; tag == "" || int(m.GroupOf(placement.Slot([]byte(tag)))) != next; i++ {
			tag = fmt.Sprintf("{%d}", i)
		}
		for accepted := time.Now(); time.Since(accepted) < 5*time.Second; {
			pairs := make([]any, 0, 4000)
			for ; len(pairs) < cap(pairs); keys++ {
				pairs = append(pairs, tag+strconv.FormatInt(keys, 36), "")
			}
			if err := stock.MSet(t.Context(), pairs...).Err(); err == nil {
				accepted = time.Now()
			} else if time.Sleep(100 * time.Millisecond); !strings.HasPrefix(err.Error(), "OOM") {
				t.Log(err)
			}
		}
		withinBound(fmt.Sprintf("filling group %d, on nodes %v", next, o.Groups[next].Members))
		most = measure()
		t.Logf("a node has %.1f times its limit of data", float64(most)/float64(limit))
	}
	if most > 3*limit {
		t.Errorf("a node has %d MiB of data, and its limit is %d MiB: at a real limit, three times that and 512 MiB cannot hold it", most>>20, limit>>20)
	}
}

// One client overwrites the values of one slot, which take 80% of the limit. What is logged while that group's snapshot is
// saved was once restated as one record, in five copies. The test needs a disk that takes the log about as fast as a snapshot.
func TestRewritingOneGroupTakesNoNodePastItsMemory(t *testing.T) {
	const limitBytes, valueBytes = 320 << 20, 64 << 10
	c, withinBound := e2e.StartLimited(t, limitBytes, lab.Config{Nodes: 1})
	stock := redis.NewClusterClient(&redis.ClusterOptions{Addrs: c.Addrs()})
	defer stock.Close()
	ctx, stop := context.WithTimeout(t.Context(), 15*time.Second)
	defer stop()
	var writers sync.WaitGroup
	var sent atomic.Int64
	for range 32 {
		writers.Go(func() {
			for value := strings.Repeat("v", valueBytes); ctx.Err() == nil; {
				if stock.Set(ctx, fmt.Sprint("{t}", sent.Add(1)%(limitBytes/10*8/valueBytes)), value, 0).Err() != nil {
					time.Sleep(10 * time.Millisecond)
				}
			}
		})
	}
	writers.Wait()
	time.Sleep(10 * time.Second)
	if err := stock.Set(t.Context(), "small", "x", 0).Err(); err != nil {
		t.Errorf("after 10 s with no load, and under the limit, a write gets: %v", err)
	}
	withinBound("rewriting")
}

// With one checkpoint a tick, a round took 20 ms a group, and the log grew with the rate of writes,
// whatever the data. A start then held all that the busy groups had logged in that time.
func TestARestartTakesANodePastItsMemory(t *testing.T) {
	const limit, bound = 16 << 20, 3*16<<20 + 512<<20
	c := e2e.StartCluster(t, lab.Config{Nodes: 1, Groups: 1200, Flags: []string{"--memory-bytes", fmt.Sprint(limit)}})
	n, value := c.Nodes[0], strings.Repeat("x", 1_000_000)
	var writers sync.WaitGroup
	for w := range 4 { // 4 MB of data, written over 300 times
		writers.Go(func() {
			conn, err := net.Dial("tcp", n.Addr)
			if err != nil {
				t.Error(err)
				return
			}
			defer conn.Close()
			for i, replies := 0, bufio.NewReader(conn); i < 300; i++ {
				fmt.Fprintf(conn, "*3\r\n$3\r\nSET\r\n$2\r\nk%d\r\n$%d\r\n%s\r\n", w, len(value), value)
				if _, err := replies.ReadString('\n'); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	writers.Wait()
	running, disk := n.PeakMemoryBytes(), n.Usage().DiskBytes
	n.Kill()
	e2e.NoError(t, errors.Join(n.Start(), c.WaitServing(t.Context())))
	if peak := n.PeakMemoryBytes(); peak > bound {
		t.Errorf("4 MB of data take %d MiB of disk; the node ran in %d MiB, but needs %d MiB to start, and its bound is %d", disk>>20, running>>20, peak>>20, bound>>20)
	}
}
