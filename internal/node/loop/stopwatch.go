package loop

import (
	"time"

	"github.com/harrowgate/tappet/internal/base/phases"
)

// A phase is what the loop's thread is doing.
type phase int

const (
	receiving  phase = iota // It reads its peers' sockets.
	hearing                 // It takes in their messages, and events from the inbox.
	running                 // It runs requests.
	flushing                // It applies what is committed, proposes and ticks.
	sending                 // It writes to its peers' sockets.
	logging                 // It submits a frame of the log, or reaps one.
	describing              // It makes a Status.
	awaiting                // It waits for a helper, or for what is applied aside.
	resting                 // It is between turns.
	coreless                // This overlaps the others. It is the time within turns for which the thread did not run.
	phaseCount
)

// A stopwatch divides the loop's time among its phases.
type stopwatch struct {
	turns, syncs *phases.Recorder

	phase  phase
	since  time.Time
	times  [phaseCount]time.Duration
	worked time.Duration // This is its CPU time since the last lap, if that is known.
	shared bool          // Helpers are at work, and their calls are not the loop's.
}

func newStopwatch() stopwatch {
	return stopwatch{
		turns: phases.NewRecorder("turn", "receiving", "hearing", "running", "flushing", "sending", "logging", "describing", "awaiting_threads", "resting", "without_core"),
		syncs: phases.NewRecorder("sync", "behind_last_sync", "syncing"),
		phase: resting, since: time.Now(),
	}
}

// begin returns the phase that it has ended.
func (w *stopwatch) begin(next phase) (last phase) {
	if w.shared {
		return w.phase
	}
	return w.beginAt(next, time.Now())
}

func (w *stopwatch) beginAt(next phase, now time.Time) (last phase) {
	last = w.phase
	w.times[last] += now.Sub(w.since)
	w.phase, w.since = next, now
	return last
}

// lap records all since the last lap as one turn, even if the engine has taken it as two.
func (w *stopwatch) lap() {
	var length time.Duration
	for _, t := range w.times[:resting] {
		length += t
	}
	if w.worked > 0 {
		w.times[coreless] = max(0, length-w.worked)
	}
	w.turns.Record(length, w.times[:]...)
	w.times, w.worked = [phaseCount]time.Duration{}, 0
}

// Phases says where the time of the loop's turns has gone, and that of the log's frames, from their first record until they were synced.
func (l *Loop) Phases() []phases.Table {
	return []phases.Table{l.stopwatch.turns.Table(), l.stopwatch.syncs.Table()}
}
