package disks

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/google/uuid"
	"golang.org/x/sync/errgroup"

	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/ops/admin"
)

// losingUnsyncedWrites makes a kill as hard on the disk as a power cut.
func losingUnsyncedWrites(n *lab.Node) { n.AcceptFaults() }

func TestServiceResumesWhicheverTwoNodesAreKilled(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t, lab.Config{Prepare: losingUnsyncedWrites})
	store := e2e.DialStore(t, c, client.Options{})
	keys := e2e.KeysOfGroups(60)
	e2e.WhileSelling(t, c, func() {
		var kills int64
		for i, first := range c.Nodes {
			for _, second := range c.Nodes[:i] {
				e2e.AwaitStatus(t, first, func(s *admin.Status) bool {
					return !slices.ContainsFunc(s.Nodes, func(n admin.NodeStatus) bool { return n.Leads == 0 })
				})
				ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
				first.Kill()
				second.Kill()
				kills++
				var writes errgroup.Group
				for _, key := range keys {
					writes.Go(func() error {
						n, err := store.Incr(ctx, key)
						if err != nil || n != kills {
							return fmt.Errorf("without %s and %s, increment %d gave %d, %v", first.Name, second.Name, kills, n, err)
						}
						return nil
					})
				}
				err := writes.Wait()
				cancel()
				e2e.NoError(t, err)
				e2e.Restart(t, c)
			}
		}
	})
}

func TestEveryAcknowledgedWriteOutlivesAllFiveNodes(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t, lab.Config{Prepare: losingUnsyncedWrites, Flags: []string{"--log-bytes", "1000000"}})
	var mu sync.Mutex
	outcomes := map[string]client.Outcome{}
	for round, takeDown := range []func(*lab.Node){(*lab.Node).Kill, func(n *lab.Node) { _ = n.Reboot() }, (*lab.Node).Kill} {
		store := e2e.DialStore(t, c, client.Options{})
		var written atomic.Int64
		var writers sync.WaitGroup
		enough := make(chan struct{})
		for w := range 200 {
			writers.Go(func() {
				for i := 0; ; i++ {
					key := fmt.Sprint(round, ".", w, ".", i)
					r := store.Do(t.Context(), client.Command{Kind: client.Set, Keys: []string{key}, Values: []string{key}})
					mu.Lock()
					outcomes[key] = r.Outcome
					mu.Unlock()
					if written.Add(1) == 10_000 {
						close(enough)
					}
					if errors.Is(r.Err, client.ErrClosed) {
						return
					}
				}
			})
		}
		<-enough
		c.Each(takeDown)
		store.Close() // before the restart, or a retry could make good a lost write
		writers.Wait()
		e2e.Restart(t, c)
	}

	store, acknowledged := e2e.DialStore(t, c, client.Options{}), 0
	var reads errgroup.Group
	reads.SetLimit(200)
	for key, outcome := range outcomes {
		if outcome == client.Done {
			acknowledged++
		}
		reads.Go(func() error {
			value, found, err := store.Get(t.Context(), key)
			if outcome == client.Done && value != key || outcome == client.NotDone && found {
				return fmt.Errorf("writing %s was %v, and it holds %q, %v", key, outcome, value, err)
			}
			return err
		})
	}
	e2e.NoError(t, reads.Wait())
	if acknowledged < 30_000 {
		t.Errorf("only %d writes were acknowledged", acknowledged)
	}
}

func TestAResentWriteAppliesOnce(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t, lab.Config{Groups: 1, Prepare: losingUnsyncedWrites, Flags: []string{"--log-bytes", "65536"}})
	store := e2e.DialStore(t, c, client.Options{})
	increment := []string{"ONCE", "n", uuid.Must(uuid.NewV7()).String(), "INCR", "n"}
	resend := func(when string) {
		t.Helper()
		if reply, value := e2e.AskLeader(t, c, increment...), e2e.AskLeader(t, c, "GET", "n"); reply.Int != 1 || value.Text != "1" {
			t.Fatalf("%s, the write was answered %d and left %q", when, reply.Int, value.Text)
		}
	}
	group := func(n *lab.Node) group.Status {
		var replicas []group.Status
		e2e.NoError(t, admin.Admin{}.Call(t.Context(), n.Addr, "replicas", nil, &replicas))
		return replicas[1]
	}
	resend("at first")

	leader := e2e.LeaderOf(t, c, "n")
	leader.Kill()
	resend("under a new leader")
	e2e.Restart(t, c)

	// Once every snapshot is past all the entries that hold the write, only the snapshots remember it.
	written := e2e.AwaitStatus(t, leader, func(s *admin.Status) bool { return s.Groups[1].Commit > 0 }).Groups[1].Commit + 10
	for _, n := range c.Nodes {
		for group(n).Snapshot <= written {
			e2e.NoError(t, store.Set(t.Context(), "filler", string(make([]byte, 10_000)), 0))
		}
	}
	c.Each((*lab.Node).Kill)
	e2e.Restart(t, c)
	resend("after a whole restart from snapshots")

	for _, n := range c.Nodes {
		e2e.NoError(t, n.Wipe())
		e2e.Restart(t, c)
	}
	resend("after each node was rebuilt from another's snapshot")
}
