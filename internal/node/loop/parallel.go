package loop

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A thread takes about 0.1 ms to wake, and this many requests take three times as long.
	parallelRequestsMin = 256
	// The loop would take as long to wake again, so it does not sleep until it has waited this long for its helpers.
	spinTimeMax = 300 * time.Microsecond
)

// Parallel has the loop take tasks too. So a helper that is slow to wake holds up nothing, and only finds none left.
func (w world) Parallel(n int, task func(int)) {
	var begun, ended atomic.Int32
	var running sync.WaitGroup
	running.Add(n)
	work := func() {
		for i := begun.Add(1); int(i) <= n; i = begun.Add(1) {
			task(int(i - 1))
			running.Done()
			ended.Add(1)
		}
	}
	for i := 0; n > 1 && i < w.config.Helpers; i++ {
		go work()
	}
	work()
	for began := time.Now(); int(ended.Load()) < n && time.Since(began) < spinTimeMax; {
	}
	running.Wait()
}

func (w world) Lock()   { w.shared.Lock() }
func (w world) Unlock() { w.shared.Unlock() }
