package sim

import (
	"fmt"
	"sync/atomic"
	"testing"
)

// playWith plays a share of the runs of TestSeeds, with more kinds of call beside the others. For many, raise -seeds.
// Each of the marks must be seen in some run.
func playWith(t *testing.T, marks []string, more ...calling) {
	playAnd(t, marks, func(s *simulation) {
		for _, call := range more {
			s.startCalling(call)
		}
	})
}

// playAnd is playWith for anything that can be started beside the load.
func playAnd(t *testing.T, marks []string, start func(*simulation)) {
	playShare(t, 5, marks, start)
}

// playShare plays one in so many of the runs of TestSeeds.
func playShare(t *testing.T, share uint64, marks []string, start func(*simulation)) {
	counts := make([]atomic.Int64, len(marks))
	for n := range *seeds / share {
		t.Run(fmt.Sprint(*first+n), func(t *testing.T) {
			t.Parallel()
			result, err := runWith(*first+n, audience(), start)
			if err != nil {
				t.Error(err)
			}
			for i, mark := range marks {
				counts[i].Add(int64(result.Marks[mark]))
			}
		})
	}
	t.Cleanup(func() {
		for i, mark := range marks {
			t.Log(counts[i].Load(), mark)
			if counts[i].Load() == 0 {
				t.Error("that tests too little")
			}
		}
	})
}

func TestRandomRunsWithCollections(t *testing.T) {
	t.Parallel()
	playWith(t, []string{"collection used"}, (*simulation).useCollections)
}

// The disks are so slow that many changes to each collection are uncommitted at any time, and that each new leader inherits some.
func TestCollectionsInARush(t *testing.T) {
	t.Parallel()
	scenario(t, five, func(c stage) {
		each(func(m *machine) { m.syncTime = 200 * ms }, c.machines...)
		for range 3 {
			c.startCalling((*simulation).useCollections)
		}
		for range 8 {
			c.wait(4 * sec)
			leader := c.elected(c.machines...)
			leader.kill()
			leader.start()
		}
		c.auditHistory()
	})
}
