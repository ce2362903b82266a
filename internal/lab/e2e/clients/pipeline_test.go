package clients

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/redis/rueidis"

	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
)

// Each caller has a key of its own, and pipelines a GET and then an INCR. The GET must not see that INCR.
func TestAPipelinedReadDoesNotSeeTheWriteAfterIt(t *testing.T) {
	t.Parallel()
	c := e2e.StartSteadyCluster(t, lab.Config{Nodes: 3, Groups: 1})
	stock := redis.NewClusterClient(&redis.ClusterOptions{Addrs: c.Addrs()})
	defer stock.Close()
	ctx, stop := context.WithCancel(t.Context())
	var callers sync.WaitGroup
	var answered, reversed atomic.Int64
	for i := range 16 {
		callers.Go(func() {
			for key := fmt.Sprint("counter", i); ctx.Err() == nil; {
				pipe := stock.Pipeline()
				get, incr := pipe.Get(ctx, key), pipe.Incr(ctx, key)
				if _, err := pipe.Exec(ctx); err != nil {
					continue
				}
				answered.Add(1)
				if before, _ := get.Int64(); before >= incr.Val() && reversed.Add(1) == 1 {
					t.Errorf("GET %s said %d, and the INCR after it said %d, with no error", key, before, incr.Val())
				}
			}
		})
	}
	for pauses := 0; pauses < 10 && !t.Failed(); pauses++ {
		time.Sleep(time.Second)
		leader := e2e.LeaderOf(t, c, "k")
		leader.Pause()
		time.Sleep(time.Second)
		leader.Resume()
		time.Sleep(500 * time.Millisecond)
		t.Logf("after pause %d, %d of %d pipelines were reversed", pauses+1, reversed.Load(), answered.Load())
	}
	stop()
	callers.Wait()
}

// Nothing is wrong with the cluster. The node drops some of the replies with TRYAGAIN, so it must not run the write
// behind them: the client sends those reads again by itself, on the same connection, and reports no error.
func TestAPipelinedReadOfALargeValueSeesNoLaterWrite(t *testing.T) {
	t.Parallel()
	c := e2e.StartSteadyCluster(t, lab.Config{Nodes: 1, Groups: 1})
	store, err := rueidis.NewClient(rueidis.ClientOption{InitAddress: c.Addrs(), DisableCache: true})
	e2e.NoError(t, err)
	defer store.Close()

	const tries, reads = 10, 40
	old, wrong := strings.Repeat("x", 1<<20), 0
	for range tries {
		e2e.NoError(t, store.Do(t.Context(), store.B().Set().Key("k").Value(old).Build()).Error())
		var pipeline rueidis.Commands
		for range reads {
			pipeline = append(pipeline, store.B().Get().Key("k").Build())
		}
		replies := store.DoMulti(t.Context(), append(pipeline, store.B().Set().Key("k").Value("new").Build())...)
		for _, reply := range replies[:reads] {
			if value, err := reply.ToString(); err == nil && value == "new" {
				wrong++
				break
			}
		}
	}
	if wrong > 0 {
		t.Errorf("in %d of %d pipelines a GET returned, with no error, what the SET after it wrote", wrong, tries)
	}
}
