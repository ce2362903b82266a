package splits

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
)

func TestStockClientsNoticeNothing(t *testing.T) {
	t.Parallel()
	c := e2e.StartSteadyCluster(t, lab.Config{Nodes: 5, Groups: 4, Plain: true})
	ctx := t.Context()
	clustered, plain := redis.NewClusterClient(&redis.ClusterOptions{Addrs: c.Addrs()}), redis.NewClient(&redis.Options{Addr: c.Nodes[0].Plain})
	defer clustered.Close()
	defer plain.Close()
	const counters = 64
	for name, store := range map[string]redis.Cmdable{"clustered": clustered, "plain": plain} {
		count := pipelinedCounting(ctx, store, name, counters)
		e2e.NoError(t, count())
		defer meanwhile(t, count)()
	}
	defer meanwhile(t, func() error {
		if keys, err := plain.DBSize(ctx).Result(); keys != 2*counters {
			return fmt.Errorf("DBSIZE gave %d, %v", keys, err)
		}
		return nil
	})()
	split(t, c, 10)
}

// pipelinedCounting returns a function that increments each of some counters three times in one pipeline, and requires every answer in order.
func pipelinedCounting(ctx context.Context, store redis.Cmdable, prefix string, counters int) func() error {
	var before int64
	return func() error {
		pipeline, replies := store.Pipeline(), make([]*redis.IntCmd, 3*counters)
		for i := range replies {
			replies[i] = pipeline.Incr(ctx, fmt.Sprint(prefix, i%counters))
		}
		_, _ = pipeline.Exec(ctx) // Each reply has its own error.
		for i, got := range replies {
			if want := before + 1 + int64(i/counters); got.Val() != want {
				return fmt.Errorf("%v, and not %d", got, want)
			}
		}
		before += 3
		return nil
	}
}

func TestFlushAllDuringASplitLeavesNoKey(t *testing.T) {
	t.Parallel()
	c := e2e.StartSteadyCluster(t, lab.Config{Nodes: 3, Groups: 4, Plain: true})
	ctx, plain := t.Context(), redis.NewClient(&redis.Options{Addr: c.Nodes[0].Plain})
	defer plain.Close()
	defer meanwhile(t, func() error { // Every counter must start from nothing again.
		return errors.Join(pipelinedCounting(ctx, plain, "counter", 200)(), plain.FlushAll(ctx).Err())
	})()
	split(t, c, 10)
}

func TestABlockedClientFollowsItsSlot(t *testing.T) {
	t.Parallel()
	c := e2e.StartSteadyCluster(t, lab.Config{Nodes: 3, Groups: 7})
	ctx, store, queue := t.Context(), redis.NewClusterClient(&redis.ClusterOptions{Addrs: c.Addrs()}), tagOf(placement.Slots-1)
	defer store.Close()
	popped := make(chan *redis.StringSliceCmd)
	go func() { popped <- store.BLPop(ctx, time.Minute, queue) }()
	split(t, c, 8)
	e2e.NoError(t, store.RPush(ctx, queue, "job").Err())
	if got := <-popped; !slices.Equal(got.Val(), []string{queue, "job"}) {
		t.Error(got)
	}
}
