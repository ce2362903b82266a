package slow

import (
	"context"
	"errors"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/lab/fault"
	"github.com/harrowgate/tappet/internal/resp"
)

// "So a slow network, an election and a deep pipeline are waited for." Here round trips take 150 to 300 ms, two nodes
// are cut off, and the load is steady and a small part of what the cluster can do.
func TestAnElectionOnASlowNetworkIsNotTakenForOverload(t *testing.T) {
	t.Parallel()
	c := e2e.StartSteadyCluster(t, lab.Config{Prepare: e2e.WithFaults})
	impose := func(on, cut []*lab.Node) {
		conditions := fault.Conditions{Delay: 150 * time.Millisecond}
		for _, n := range cut {
			conditions.Cut = append(conditions.Cut, n.Peer)
		}
		for _, n := range on {
			e2e.NoError(t, n.Suffer(conditions))
		}
	}
	impose(c.Nodes, nil)
	time.Sleep(3 * time.Second)

	var all sync.WaitGroup
	var calls, refused atomic.Int64
	finished := func(call *client.Call) {
		if calls.Add(1); errors.Is(call.Err, client.ErrOverloaded) {
			refused.Add(1)
		}
		all.Done()
	}
	start := time.Now()
	for range 4 {
		store := e2e.DialStore(t, c, client.Options{})
		all.Go(func() {
			for i := 0; time.Since(start) < 9*time.Second; time.Sleep(5 * time.Millisecond) {
				for ; i < int(time.Since(start)/time.Millisecond); i++ {
					all.Add(1)
					store.Go(&client.Call{Command: client.Command{Kind: client.Incr, Keys: []string{strconv.Itoa(i % 1000)}}, Finished: finished})
				}
			}
		})
	}
	time.Sleep(2 * time.Second)
	impose(c.Nodes[:2], c.Nodes[2:])
	impose(c.Nodes[2:], c.Nodes[:2])
	if all.Wait(); refused.Load() > 0 {
		t.Fatalf("%d of %d calls ended with ErrOverloaded, at 1,000 a second for each client", refused.Load(), calls.Load())
	}
}

// "The majority side serves again within 5 seconds", and "a client that reaches both sides finds the majority".
// Every node is evenly slow, so that a write takes 200 to 400 ms, and two are cut off from the other three.
func TestTheGoClientIsServedByASlowMajority(t *testing.T) {
	t.Parallel()
	for name, slow := range map[string]fault.Conditions{"disks": {SyncDelay: 200 * time.Millisecond}, "network": {Delay: 150 * time.Millisecond}} {
		t.Run(name, func(t *testing.T) { splitWhileSlow(t, slow) })
	}
}

func splitWhileSlow(t *testing.T, slow fault.Conditions) {
	c := e2e.StartSteadyCluster(t, lab.Config{Prepare: e2e.WithFaults})
	store := e2e.DialStore(t, c, client.Options{})
	small, large := c.Nodes[:2], c.Nodes[2:]
	for _, sides := range [][2][]*lab.Node{{small, large}, {large, small}} {
		slow.Cut = nil
		for _, n := range sides[1] {
			slow.Cut = append(slow.Cut, n.Peer)
		}
		for _, n := range sides[0] {
			e2e.NoError(t, n.Suffer(slow))
		}
	}
	time.Sleep(6 * time.Second)

	const calls = 600
	var all sync.WaitGroup
	var failed, failedDirectly, attempts atomic.Int64
	for i := range calls {
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		key := strconv.Itoa(i)
		all.Go(func() {
			if r := store.Do(ctx, client.Command{Kind: client.Incr, Keys: []string{key}}); r.Err != nil {
				failed.Add(1)
				attempts.Store(int64(r.Attempts))
			}
		})
		all.Go(func() { // the control: one of the three takes the same write
			err := errors.New("not yet")
			for _, n := range large {
				if err != nil {
					err = e2e.Attempt(ctx, resp.Dialer{}, n.Addr, "INCR", key)
				}
			}
			if err != nil {
				failedDirectly.Add(1)
			}
		})
		time.Sleep(10 * time.Millisecond)
	}
	if all.Wait(); failed.Load() > 0 {
		t.Fatalf("from 6 s after the split, %d of %d calls got no answer in 5 s, the last in %d attempts; of as many sent straight to the majority, %d failed",
			failed.Load(), calls, attempts.Load(), failedDirectly.Load())
	}
}
