package e2e

import (
	"context"
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/front/resp"
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/hostile"
	"github.com/harrowgate/tappet/internal/ops/admin"
)

// startLimited returns a cluster, and a check of what docs/operating.md promises of its memory.
func startLimited(t *testing.T, limitBytes int64, config lab.Config) (_ *lab.Cluster, withinBound func(after string)) {
	config.Flags = append(config.Flags, "--memory-bytes", fmt.Sprint(limitBytes))
	c := startSteadyCluster(t, config)
	return c, func(after string) {
		t.Helper()
		held, bound := mostResident(c), 3*limitBytes+512<<20
		t.Logf("after %s, a node has held %d MiB of the %d allowed", after, held>>20, bound>>20)
		if held > bound {
			t.FailNow()
		}
	}
}

// mostResident is the most memory that any node's present process has ever held.
func mostResident(c *lab.Cluster) (most int64) {
	for _, n := range c.Nodes {
		most = max(most, n.PeakMemoryBytes())
	}
	return most
}

func TestHostileClientsTakeNoNodePastItsMemory(t *testing.T) {
	c, withinBound := startLimited(t, 32<<20, lab.Config{Nodes: 3, Groups: 3})
	target := hostile.Target{Addr: leaderOf(t, c, "t").Addr, Tag: "t"}
	noError(t, target.Prepare(t.Context()))
	strike := func(attacks []hostile.Attack, connections int) {
		ctx, stop := context.WithTimeout(t.Context(), 4*time.Second)
		defer stop()
		var all sync.WaitGroup
		for _, attack := range attacks {
			all.Go(func() {
				if attack.Run(ctx, target, connections) == 0 {
					t.Errorf("%s sent nothing", attack.Name)
				}
			})
		}
		all.Wait()
	}
	strike([]hostile.Attack{hostile.LargestReads}, 512)
	withinBound("reads alone")
	strike(hostile.Attacks, 32)
	withinBound("every attack at once")
	noError(t, c.WaitServing(t.Context()))
}

// One client is left less than all of them together.
func TestManyHostileClientsTakeNoNodePastItsMemory(t *testing.T) {
	c, withinBound := startLimited(t, 32<<20, lab.Config{Nodes: 3, Groups: 3})
	target := hostile.Target{Addr: leaderOf(t, c, "t").Addr, Tag: "t"}
	noError(t, target.Prepare(t.Context()))
	for _, attack := range append([]hostile.Attack{hostile.LargestReads}, hostile.Crowding...) {
		ctx, stop := context.WithTimeout(t.Context(), 3*time.Second)
		target.Addr = leaderOf(t, c, "t").Addr
		var all sync.WaitGroup
		for host := range byte(32) {
			from := target
			from.From = net.IPv4(127, 0, 1, host+1)
			all.Go(func() { attack.Run(ctx, from, 16) })
		}
		all.Wait()
		stop()
		withinBound(attack.Name)
		noError(t, c.WaitServing(t.Context()))
	}
}

// One group is the worst case: a backup freezes all of the data, and a node that catches up has all of it twice.
func TestMemoryStaysBoundedThroughABackupAndCatchingUp(t *testing.T) {
	const limitBytes, valueBytes = 256 << 20, 900
	const keys = limitBytes / 10 * 9 / (valueBytes + 40)
	c, withinBound := startLimited(t, limitBytes, lab.Config{Nodes: 3, Groups: 1})
	leader := leaderOf(t, c, "k")
	writeAll(t, c, keys, strings.Repeat("a", valueBytes))
	withinBound("filling")

	laggard := c.Nodes[0]
	if laggard == leader {
		laggard = c.Nodes[1]
	}
	laggard.Kill()
	backedUp := make(chan error, 1)
	go func() {
		_, err := c.Tappet(t.Context(), "backup", leader.Addr, filepath.Join(t.TempDir(), "backup"))
		backedUp <- err
	}()
	writeAll(t, c, keys, strings.Repeat("b", valueBytes))
	noError(t, <-backedUp)
	withinBound("a backup, during which every key changed")

	noError(t, laggard.Start())
	writeAll(t, c, keys, strings.Repeat("c", valueBytes))
	eventually(t, func() error {
		var replicas []group.Status
		err := admin.Admin{}.Call(t.Context(), leaderOf(t, c, "k").Addr, "replicas", nil, &replicas)
		for _, r := range replicas {
			if slices.ContainsFunc(r.Followers, func(f consensus.Follower) bool { return !f.Live || f.Lag > 0 }) {
				return fmt.Errorf("the followers are %+v", r.Followers)
			}
		}
		return err
	})
	withinBound("catching up")
}

// writeAll sets so many keys of a cluster that has one group.
func writeAll(t *testing.T, c *lab.Cluster, keys int, value string) {
	const depth = 4000
	for from := 0; from < keys; from += depth {
		var batch []byte
		count := min(depth, keys-from)
		for i := range count {
			batch = resp.AppendCommand(batch, "SET", fmt.Sprint(from+i), value)
		}
		eventually(t, func() error {
			conn, err := resp.Dialer{}.Dial(t.Context(), leaderOf(t, c, "k").Addr)
			if err != nil {
				return err
			}
			defer conn.Close()
			conn.Write(batch)
			for range count {
				if reply, err := conn.Replies.Read(); err != nil || reply.Kind == resp.Error {
					return fmt.Errorf("a write got %v, %v", reply, err)
				}
			}
			return nil
		})
	}
}
