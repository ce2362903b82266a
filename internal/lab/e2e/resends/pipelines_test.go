package resends

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
)

// balanced returns a client whose connections go to the nodes' plain addresses in turn, and the number of those connections.
func balanced(t *testing.T, nodes []*lab.Node, timeout time.Duration) (*redis.Client, *atomic.Int64) {
	dials := new(atomic.Int64)
	c := redis.NewClient(&redis.Options{ReadTimeout: timeout, WriteTimeout: timeout, Dialer: func(ctx context.Context, network, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, network, nodes[int(dials.Add(1))%len(nodes)].Plain)
	}})
	t.Cleanup(func() { c.Close() })
	return c, dials
}

// sellSlowly sends a pipeline that is served for 2 s on any machine, and adds one to each of its counters.
func sellSlowly(ctx context.Context, c *redis.Client, key string) error {
	commands, _ := c.Pipelined(ctx, func(p redis.Pipeliner) error {
		for i := range 20 {
			p.HIncrBy(ctx, key, fmt.Sprint(i), 1)
			p.Do(ctx, "BLPOP", key+":empty", "0.1")
		}
		return nil
	})
	for _, command := range commands {
		if err := command.Err(); err != nil && !errors.Is(err, redis.Nil) { // The pops find nothing.
			return err
		}
	}
	return nil
}

// B1028.
func TestAPipelineOfGoRedisThatIsResentAtAnotherNodeRunsOnce(t *testing.T) {
	t.Parallel()
	nodes := e2e.StartSteadyCluster(t, lab.Config{Nodes: 3, Groups: 3, Plain: true}).Nodes
	hasty, dials := balanced(t, nodes, time.Second)
	if err := sellSlowly(t.Context(), hasty, "resent"); !redis.HasErrorPrefix(err, "UNCERTAIN") || dials.Load() < 2 {
		t.Errorf("after %d attempts, the pipeline got %v", dials.Load(), err)
	}

	var callers sync.WaitGroup
	patient, _ := balanced(t, nodes, time.Minute)
	for range 3 { // Each begins while the nodes have been warned of the last, which is equal.
		callers.Go(func() {
			if err := sellSlowly(t.Context(), patient, "equal"); err != nil {
				t.Error(err)
			}
		})
		time.Sleep(900 * time.Millisecond)
	}
	callers.Wait()

	for key, want := range map[string]string{"resent": "1", "equal": "3"} {
		counts, err := patient.HGetAll(t.Context(), key).Result()
		e2e.NoError(t, err)
		for _, runs := range counts {
			if runs != want {
				t.Fatalf("the %s writes ran so often: %v", key, counts)
			}
		}
		if len(counts) == 0 {
			t.Errorf("none of the %s writes ran", key)
		}
	}
}

// B1840.
func TestAWriteWhoseNodeFreezesRunsOnce(t *testing.T) {
	t.Parallel()
	stopUnderWrite(t, func(n *lab.Node) {
		n.Pause()
		t.Cleanup(n.Resume)
	})
}

// B1841.
func TestAWriteWhoseNodeIsKilledRunsOnce(t *testing.T) {
	t.Parallel()
	stopUnderWrite(t, (*lab.Node).Kill)
}

// stopUnderWrite stops a node once a write has run, but before it has answered the pipeline or warned the others.
func stopUnderWrite(t *testing.T, stop func(*lab.Node)) {
	nodes := e2e.StartSteadyCluster(t, lab.Config{Nodes: 5, Groups: 1, Plain: true}).Nodes
	c, dials := balanced(t, nodes[:2], time.Second)
	observer, _ := balanced(t, nodes[:1], time.Minute)
	var call sync.WaitGroup
	call.Go(func() {
		_, _ = c.Pipelined(t.Context(), func(p redis.Pipeliner) error { // Only the counter matters.
			p.Incr(t.Context(), "sales")
			return p.Do(t.Context(), "BLPOP", "empty", "0.4").Err()
		})
	})
	e2e.Eventually(t, func() error { return observer.Get(t.Context(), "sales").Err() })
	stop(nodes[1])
	call.Wait()
	if runs := observer.Get(t.Context(), "sales").Val(); runs != "1" {
		t.Errorf("the write ran %s times, in %d attempts", runs, dials.Load())
	}
}
