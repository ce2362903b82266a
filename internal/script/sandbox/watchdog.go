package sandbox

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	watchInterval = 5 * time.Millisecond
	// A shorter stretch is charged in full, which saves a system call.
	briefTime = time.Millisecond
)

// A watchdog stops a run whose time is up. Its timer is left running between runs, because to set one for
// each would cost more than a short script does.
type watchdog struct {
	stop context.CancelCauseFunc

	mu                  sync.Mutex
	running, armed      bool
	left                time.Duration
	startedAt, lookedAt time.Time
	used                time.Duration // The processorTime when the timer was last set.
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
	w.armed = false
	if !w.running {
		return
	}
	w.charge()
	if w.left > 0 {
		w.arm()
	} else {
		w.stop(ErrTime)
	}
}

func (w *watchdog) arm() {
	w.armed, w.used = true, processorTime()
	time.AfterFunc(watchInterval, w.look)
}

// charge leaves out most time in which the process was paused or had no core, since the script is not to blame for that.
// With half a core it still counts in full, or on a busy machine a script could hold up the loop until an election.
func (w *watchdog) charge() {
	gap := time.Since(w.lookedAt)
	w.lookedAt = w.lookedAt.Add(gap)
	if gap > briefTime {
		gap = min(gap, 2*(processorTime()-w.used))
	}
	w.left -= gap
}

// processorTime is the whole process's, because a goroutine may move between threads.
func processorTime() time.Duration {
	var used unix.Timespec
	check(unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &used))
	return time.Duration(used.Nano())
}
