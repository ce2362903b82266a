package sandbox

import (
	"context"
	"sync"
	"time"
)

const (
	watchInterval = 5 * time.Millisecond
	// If the watchdog has not looked for longer than this, the process was paused or had no core. The script is not to blame for that.
	watchGapMax = 25 * time.Millisecond
)

// A watchdog stops a run whose time is up. Its timer is left running between runs, because to set one for
// each would cost more than a short script does.
type watchdog struct {
	stop context.CancelCauseFunc

	mu                  sync.Mutex
	running, armed      bool
	left                time.Duration
	startedAt, lookedAt time.Time
}

func newWatchdog(stop context.CancelCauseFunc) *watchdog { return &watchdog{stop: stop} }

func (w *watchdog) start(allowed time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	now := time.Now()
	w.running, w.left, w.startedAt, w.lookedAt = true, allowed, now, now
	if !w.armed {
		w.arm()
	}
}

func (w *watchdog) end() (left time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.charge()
	w.running = false
	return w.left
}

func (w *watchdog) look() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.armed = false; !w.running {
		return
	}
	if w.charge(); w.left > 0 {
		w.arm()
	} else {
		w.stop(ErrTime)
	}
}

func (w *watchdog) arm() {
	w.armed = true
	time.AfterFunc(watchInterval, w.look)
}

func (w *watchdog) charge() {
	gap := time.Since(w.lookedAt)
	w.left -= min(gap, watchGapMax)
	w.lookedAt = w.lookedAt.Add(gap)
}
