package sandbox

import (
	"context"
	"math"
	"sync"
	"time"
)

// No clock can tell a script's work from a stall of its thread or of the whole machine, but the guards bound the work between two polls.
// So the stretch between two readings of the clock counts only up to that bound, and one stall, however long, takes a small part of a script's time.
// A node that is starved of CPU stalls again and again, and that does count, or a script could hold up its loop until an election.
const (
	stretchMax = 15 * time.Millisecond
	// A reading costs half as much as a poll, so a stretch has several.
	stretchPolls = 4
	// One step can read a whole string. So once a run has a long one, a stretch is one poll, and may count for more.
	longStringBytes, longStretchMax = 64 << 10, 35 * time.Millisecond
	// Long stalls would add up to an election first. So a run that has had so many also ends once it has lasted so much longer than it may, by the clock.
	// That spares a script that has done little work between them.
	starvedStalls, starvedOverrunMax, littleWork = 3, 100 * time.Millisecond, 4 * time.Millisecond
)

var epoch = time.Now()

func monotonic() time.Duration { return time.Since(epoch) }

// A watchdog stops a run whose time is up. The run itself reads the clock, as it polls.
// A search for a pattern makes no polls, so a timer watches one that may be long.
type watchdog struct {
	stop  context.CancelCauseFunc
	clock func() time.Duration
	timer *time.Timer

	allowed       time.Duration
	unread        int // So many more polls may pass without a reading.
	hasLongString bool

	mu                                  sync.Mutex // While searching is set, the timer shares these.
	searching                           bool
	stalls                              int           // So many stretches have been too long. In case one was work and no stall, each is then one poll.
	worked                              time.Duration // In the other stretches.
	left, startedAt, lappedAt, lookedAt time.Duration
}

func newWatchdog(stop context.CancelCauseFunc) *watchdog {
	w := &watchdog{stop: stop, clock: monotonic, left: math.MaxInt64, allowed: math.MaxInt64 / 2} // Libraries poll while they are installed.
	w.timer = time.AfterFunc(time.Hour, w.lookAtSearch)
	w.timer.Stop()
	return w
}

func (w *watchdog) start(allowed time.Duration) {
	now := w.clock()
	w.allowed, w.left, w.startedAt, w.lappedAt, w.lookedAt = allowed, allowed, now, now, now
	w.unread, w.hasLongString, w.stalls, w.worked = stretchPolls-1, false, 0, 0
}

func (w *watchdog) lap() (took time.Duration) {
	took = w.allowed - w.settle()
	w.left, w.stalls, w.worked, w.lappedAt = w.allowed, 0, 0, w.lookedAt
	return took
}

func (w *watchdog) poll() {
	if w.unread--; w.unread < 0 {
		w.read()
	}
}

func (w *watchdog) read() {
	if w.settle() <= 0 {
		w.stop(ErrTime)
	}
	if !w.hasLongString && w.stalls == 0 {
		w.unread = stretchPolls - 1
	}
}

func (w *watchdog) noteLongString() {
	w.unread, w.hasLongString = 0, true
}

// settle charges the run for its time so far, and returns what is left.
func (w *watchdog) settle() (left time.Duration) {
	if w.searching {
		w.mu.Lock()
		w.searching = false
		w.timer.Stop()
		w.mu.Unlock()
	}
	return w.charge()
}

func (w *watchdog) charge() (left time.Duration) {
	now, most := w.clock(), stretchMax
	if w.hasLongString && !w.searching {
		most = longStretchMax
	}
	if now-w.lookedAt > most {
		w.stalls++
	} else {
		w.worked += now - w.lookedAt
	}
	w.left -= min(now-w.lookedAt, most)
	if w.stalls >= starvedStalls && w.worked > littleWork && now-w.lappedAt >= w.allowed+starvedOverrunMax {
		w.left = min(w.left, 0)
	}
	w.lookedAt = now
	return w.left
}

// beginSearch has the timer poll in the run's place, until the run next does.
func (w *watchdog) beginSearch() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.searching, w.unread = true, 0
	w.timer.Reset(min(w.left, stretchMax/2))
}

func (w *watchdog) lookAtSearch() {
	w.mu.Lock()
	defer w.mu.Unlock()
	switch {
	case !w.searching:
	case w.charge() <= 0:
		w.stop(ErrTime)
	default:
		w.timer.Reset(min(w.left, stretchMax/2))
	}
}
