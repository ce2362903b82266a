package backup

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestMoreBatchesAreSentAtOnceOnlyWhileTheyAreQuick(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWindow()
		// send returns the most batches that were under way at a time.
		send := func(each time.Duration) (most int) {
			var sending sync.WaitGroup
			defer sending.Wait()
			for range 100 {
				leave := w.enter()
				sending.Go(func() {
					time.Sleep(each)
					leave()
				})
				w.mu.Lock()
				most = max(most, w.underWay)
				w.mu.Unlock()
			}
			return most
		}
		for _, step := range []struct {
			each time.Duration
			most int
		}{{quickCommit, groupsAtOnce}, {time.Millisecond, groupsAtOnce * lanes}, {quickCommit, groupsAtOnce * lanes}, {quickCommit, groupsAtOnce}} {
			if most := send(step.each); most != step.most {
				t.Errorf("%d batches of %v each were under way, and not %d", most, step.each, step.most)
			}
		}
	})
}
