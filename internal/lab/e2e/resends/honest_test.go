package resends

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/resp"
)

// B3028, B3029 and B3030. Like workers of RQ, these clients have the default patience, repeat their writes by turns, and never resend.
func TestAJobQueueGetsNoErrorWhenOtherNodesRestartOrPause(t *testing.T) {
	t.Parallel()
	cluster := e2e.StartSteadyCluster(t, lab.Config{Nodes: 5, Groups: 1, Plain: true})
	used, others := cluster.Nodes[:2], cluster.Nodes[2:]
	var workers sync.WaitGroup
	var isOver atomic.Bool
	defer workers.Wait()
	defer isOver.Store(true)
	rounds := make([]atomic.Int64, 2*len(used))
	for i := range rounds {
		conn, err := resp.Dialer{}.Dial(t.Context(), used[i%len(used)].Plain)
		e2e.NoError(t, err)
		_, err = conn.Do(t.Context(), "SELECT", "1")
		e2e.NoError(t, err)
		workers.Go(func() {
			defer conn.Close()
			for n := int64(1); !isOver.Load(); n++ {
				for _, counter := range []string{"beats", "jobs"} {
					conn.SetDeadline(time.Now().Add(time.Minute))
					conn.Write(resp.AppendCommand(nil, "INCR", fmt.Sprint(counter, i)))
					if v, err := conn.Replies.Read(); v.Int != n {
						t.Errorf("call %d of worker %d got %+v, %v", n, i, v, err)
						return
					}
				}
				rounds[i].Store(n)
			}
		})
	}
	awaitWork := func() {
		for i := range rounds {
			goal := rounds[i].Load() + 100
			e2e.Eventually(t, func() error {
				if rounds[i].Load() < goal && !t.Failed() {
					return fmt.Errorf("worker %d is stuck", i)
				}
				return nil
			})
		}
	}

	awaitWork()
	others[0].Stop()
	awaitWork()
	e2e.NoError(t, others[0].Start())
	e2e.Eventually(t, func() error { return others[0].Ready(t.Context()) })
	awaitWork()
	for _, n := range others {
		n.Pause()
	}
	time.Sleep(1300 * time.Millisecond)
	for _, n := range others {
		n.Resume()
	}
	awaitWork()
}
