package slow

import (
	"context"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/lab/fault"
	"github.com/harrowgate/tappet/internal/lab/known"
	"github.com/harrowgate/tappet/internal/resp"
)

// "A greedy connection is slowed or gets an error, and others are served meanwhile." Round trips take 20 ms.
// Four connections keep writing 8 MB to one group, and 600 write 16 KiB to another. Alone, those wait about 0.7 s.
func TestLargeWritesToOneGroupHoldUpNoOther(t *testing.T) {
	known.Sometimes(t, 106, `writes to another group waited for a median of \S+`)
	const groups = 12
	c := e2e.StartSteadyCluster(t, lab.Config{Nodes: 3, Groups: groups, Prepare: e2e.WithFaults})
	n := c.Nodes[0]
	var keys []string
	for _, key := range e2e.KeysOfGroups(groups) {
		if e2e.Attempt(t.Context(), resp.Dialer{}, n.Addr, "EXISTS", key) == nil {
			keys = append(keys, key)
		}
	}
	if len(keys) < 2 {
		t.Skip("this machine moves leaders by itself")
	}
	for _, n := range c.Nodes {
		e2e.NoError(t, n.Suffer(fault.Conditions{Delay: 10 * time.Millisecond}))
	}

	ctx, stop := context.WithTimeout(t.Context(), 10*time.Second)
	defer stop()
	var all sync.WaitGroup
	var mu sync.Mutex
	waits := map[string][]time.Duration{}
	repeat := func(args ...string) {
		conn, err := resp.Dialer{}.Dial(ctx, n.Addr)
		if err != nil {
			return
		}
		defer conn.Close()
		for ctx.Err() == nil {
			began := time.Now()
			// The last is cut short, which only lowers the median. A refusal is no quick write.
			if _, err := conn.Do(ctx, args...); err != nil && ctx.Err() == nil {
				continue
			}
			mu.Lock()
			waits[args[0]] = append(waits[args[0]], time.Since(began))
			mu.Unlock()
		}
	}
	for range 4 {
		all.Go(func() {
			repeat(append([]string{"MSET"}, slices.Repeat([]string{keys[0], strings.Repeat("v", 1e6)}, 8)...)...)
		})
	}
	for range 600 {
		all.Go(func() { repeat("SET", keys[1], strings.Repeat("v", 16<<10)) })
	}
	all.Wait()
	if sets := slices.Sorted(slices.Values(waits["SET"])); len(sets) > 0 && sets[len(sets)/2] > 2*time.Second {
		t.Errorf("writes to another group waited for a median of %v, and up to %v", sets[len(sets)/2], sets[len(sets)-1])
	}
}
