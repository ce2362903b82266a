package slow

import (
	"context"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/lab/fault"
	"github.com/harrowgate/tappet/internal/lab/known"
)

// "The majority side serves again within 5 seconds." The cluster holds next to nothing, but every sync takes 200 ms.
func TestSlowDisksServeInTimeAfterAPowerCut(t *testing.T) {
	t.Parallel()
	c := e2e.StartSteadyCluster(t, lab.Config{Prepare: e2e.WithFaults})
	store := e2e.DialStore(t, c, client.Options{})
	for _, n := range c.Nodes {
		e2e.NoError(t, n.Reboot())
		e2e.NoError(t, n.Suffer(fault.Conditions{SyncDelay: 200 * time.Millisecond}))
	}
	for _, n := range c.Nodes {
		e2e.NoError(t, n.Start())
	}
	start := time.Now()
	ctx, cancel := context.WithTimeout(t.Context(), 25*time.Second)
	defer cancel()
	var all sync.WaitGroup
	for key := range 400 {
		all.Go(func() { store.Incr(ctx, strconv.Itoa(key)) })
	}
	all.Wait()
	servedInTime(t, start)
}

func servedInTime(t *testing.T, since time.Time) {
	t.Helper()
	took := time.Since(since)
	if took > 5*time.Second {
		t.Fatalf("every group had taken a write only after %v", took)
	}
	t.Logf("every group had taken a write after %v", took)
}

// "The majority side serves again within 5 seconds." Two nodes miss some writes, and return just as two others fail.
// No disk is lost, nothing reboots, the data is a few MB, and round trips take 125 to 250 ms.
func TestAMajorityWithTwoLaggardsServesInTime(t *testing.T) {
	t.Parallel()
	laggards{missedRounds: 100, valueBytes: 1000, delay: 125 * time.Millisecond}.serveInTime(t)
}

// With 16 MB of data each snapshot takes several round trips, of 250 ms on average. So a receiver must take in all 60 at once.
func TestThreeThatRestartWithTwoLaggardsServeInTime(t *testing.T) {
	t.Parallel()
	known.Sometimes(t, 65, `every group had taken a write only after [56]\.`)
	laggards{missedRounds: 3, valueBytes: 40_000, delay: 165 * time.Millisecond, thirdRestarts: true}.serveInTime(t)
}

type laggards struct {
	missedRounds, valueBytes int
	delay                    time.Duration
	thirdRestarts            bool
}

func (l laggards) serveInTime(t *testing.T) {
	c := e2e.StartSteadyCluster(t, lab.Config{Flags: []string{"--log-bytes", "4MiB"}, Prepare: e2e.WithFaults})
	store := e2e.DialStore(t, c, client.Options{})
	const keys = 400
	writeAll := func(patience time.Duration, value string) (failed int64) {
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		defer cancel()
		var all sync.WaitGroup
		var n atomic.Int64
		for key := range keys {
			all.Go(func() {
				if store.Set(ctx, strconv.Itoa(key), value, 0) != nil {
					n.Add(1)
				}
			})
		}
		all.Wait()
		return n.Load()
	}
	c.Nodes[3].Kill()
	c.Nodes[4].Kill()
	for range l.missedRounds {
		writeAll(10*time.Second, strings.Repeat("x", l.valueBytes))
		time.Sleep(50 * time.Millisecond)
	}
	for _, n := range c.Nodes {
		e2e.NoError(t, n.Suffer(fault.Conditions{Delay: l.delay}))
	}
	c.Nodes[0].Kill()
	c.Nodes[1].Kill()
	if l.thirdRestarts {
		c.Nodes[2].Kill()
		e2e.NoError(t, c.Nodes[2].Start())
	}
	e2e.NoError(t, c.Nodes[3].Start())
	e2e.NoError(t, c.Nodes[4].Start())
	start := time.Now()
	for writeAll(3*time.Second, "sold") > 0 && time.Since(start) < time.Minute {
	}
	servedInTime(t, start)
}
