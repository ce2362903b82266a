package sim

import (
	"fmt"
	"sync/atomic"
	"testing"
)

// These are the runs of TestSeeds, with transactions beside the other calls. For many, raise -seeds.
func TestRandomRunsWithTransactions(t *testing.T) {
	t.Parallel()
	const share = 5
	var ran, aborted atomic.Int64
	for n := range *seeds / share {
		t.Run(fmt.Sprint(*first+n), func(t *testing.T) {
			t.Parallel()
			result, err := runWith(*first+n, audience(), (*simulation).transact, (*simulation).watchAndSwap)
			if err != nil {
				t.Error(err)
			}
			ran.Add(int64(result.Marks["watched transaction ran"]))
			aborted.Add(int64(result.Marks["watched transaction aborted"]))
		})
	}
	t.Cleanup(func() {
		if t.Logf("%d watched transactions ran, and %d were aborted", ran.Load(), aborted.Load()); ran.Load() == 0 || aborted.Load() == 0 {
			t.Error("that tests too little")
		}
	})
}

// Many clients swap the same few keys, on disks so slow that a write is nearly always uncommitted. Some replies are lost, and leaders change.
func TestWatchersInARush(t *testing.T) {
	t.Parallel()
	scenario(t, five, func(c stage) {
		each(func(m *machine) { m.syncTime = 30 * ms }, c.machines...)
		c.lostReplies = 0.1
		c.startLoad()
		for range 3 {
			c.startCalling((*simulation).watchAndSwap)
		}
		for range 5 {
			c.wait(3 * sec)
			leader := c.elected(c.machines...)
			leader.kill()
			leader.start()
		}
		c.lulled = true
		c.wait(2 * callLength)
		c.auditHistory()
	})
}
