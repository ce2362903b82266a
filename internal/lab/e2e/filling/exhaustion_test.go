package filling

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
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/lab/hostile"
	"github.com/harrowgate/tappet/internal/ops/admin"
	"github.com/harrowgate/tappet/internal/resp"
)

func TestHostileClientsTakeNoNodePastItsMemory(t *testing.T) {
	c, withinBound := e2e.StartLimited(t, 32<<20, lab.Config{Nodes: 3, Groups: 3})
	target := hostile.Target{Addr: e2e.LeaderOf(t, c, "t").Addr, Tag: "t"}
	e2e.NoError(t, target.Prepare(t.Context()))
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
	e2e.NoError(t, c.WaitServing(t.Context()))
}

// One client is left less than all of them together.
func TestManyHostileClientsTakeNoNodePastItsMemory(t *testing.T) {
	c, withinBound := e2e.StartLimited(t, 32<<20, lab.Config{Nodes: 3, Groups: 3})
	target := hostile.Target{Addr: e2e.LeaderOf(t, c, "t").Addr, Tag: "t"}
	e2e.NoError(t, target.Prepare(t.Context()))
	for _, attack := range append([]hostile.Attack{hostile.LargestReads}, hostile.Crowding...) {
		ctx, stop := context.WithTimeout(t.Context(), 3*time.Second)
		target.Addr = e2e.LeaderOf(t, c, "t").Addr
		var all sync.WaitGroup
		for host := range byte(32) {
			from := target
			from.From = net.IPv4(127, 0, 1, host+1)
			all.Go(func() { attack.Run(ctx, from, 16) })
		}
		all.Wait()
		stop()
		withinBound(attack.Name)
		e2e.NoError(t, c.WaitServing(t.Context()))
	}
}

// One group is the worst case: a backup freezes all of the data, and a node that catches up has all of it twice.
func TestMemoryStaysBoundedThroughABackupAndCatchingUp(t *testing.T) {
	const limitBytes, valueBytes = 256 << 20, 900
	const keys = limitBytes / 10 * 9 / (valueBytes + 40)
	c, withinBound := e2e.StartLimited(t, limitBytes, lab.Config{Nodes: 3, Groups: 1})
	leader := e2e.LeaderOf(t, c, "k")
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
	e2e.NoError(t, <-backedUp)
	withinBound("a backup, during which every key changed")

	e2e.NoError(t, laggard.Start())
	writeAll(t, c, keys, strings.Repeat("c", valueBytes))
	e2e.Eventually(t, func() error {
		var replicas []group.Status
		err := admin.Admin{}.Call(t.Context(), e2e.LeaderOf(t, c, "k").Addr, "replicas", nil, &replicas)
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
		e2e.Eventually(t, func() error {
			conn, err := resp.Dialer{}.Dial(t.Context(), e2e.LeaderOf(t, c, "k").Addr)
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
