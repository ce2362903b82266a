package front

import (
	"time"

	"github.com/harrowgate/tappet/internal/base/phases"
	"github.com/harrowgate/tappet/internal/core/group"
)

// This file times some of the requests that cross an Exchange, phase by phase.

// One request in so many is timed. It is a prime, so that it does not fall in step with a pipeline.
const timedEvery = 61

// queuedMax keeps a few requests that wait long, as those of a greedy client do, from speaking for the rest.
const queuedMax = 12 * time.Millisecond

var requestPhases = []string{"way_in", "awaiting_engine", "running", "awaiting_majority", "applying", "way_back"}

// A timeline has the moments at which a request passed from one phase to the next, by its loop's clock.
type timeline struct {
	recorder *phases.Recorder

	arrived  time.Duration
	left     time.Duration // Its loop left it for the store.
	taken    time.Duration // A turn of the store took it.
	ran      time.Duration // That turn ended. This is 0 if the request was answered in it.
	lastTurn time.Duration // The turn that answered it began.
	answered time.Duration
}

// A timer is an Exchange's, whose lock guards it.
type timer struct {
	started       time.Time
	reads, writes *phases.Recorder
	untimed       int         // So many more requests pass before one is timed.
	left, running []*timeline // These have yet to be taken, and are in the store's turn.
	turnBegan     time.Duration
	queued        time.Duration // This is a moving average of the wait until a turn. Only the store uses it.
}

func newTimer(started time.Time) timer {
	return timer{started: started, reads: phases.NewRecorder("read", requestPhases...), writes: phases.NewRecorder("write", requestPhases...)}
}

func (t *timer) now() time.Duration { return time.Since(t.started) }

// leave picks some of the requests that a loop leaves for the store.
func (t *timer) leave(requests []*group.Request) {
	for ; t.untimed < len(requests); t.untimed += timedEvery {
		if k, ok := requests[t.untimed].Caller.(*call); ok && !k.MayBlock() && !k.Stateless() {
			k.timeline = &timeline{recorder: t.reads, arrived: k.arrived, left: t.now()}
			if k.Writes() {
				k.timeline.recorder = t.writes
			}
			t.left = append(t.left, k.timeline)
		}
	}
	t.untimed -= len(requests)
}

func (t *timer) beginTurn() {
	now := t.now()
	if len(t.left) == 0 { // The last timed request may be from long ago.
		t.queued -= min(t.queued, (now-t.turnBegan)/8)
	}
	t.turnBegan = now
	t.running, t.left = t.left, t.running[:0]
	for _, line := range t.running {
		line.taken = t.turnBegan
		t.queued += (min(line.taken-line.arrived, queuedMax) - t.queued) / 16
	}
}

func (t *timer) endTurn() {
	for _, line := range t.running {
		if line.answered == 0 { // Otherwise it is its loop's again.
			line.ran = t.now()
		}
	}
}

func (t *timer) answer(req *group.Request) {
	if k, ok := req.Caller.(*call); ok && k.timeline != nil {
		k.timeline.lastTurn, k.timeline.answered = t.turnBegan, t.now()
	}
}

// record is for a request whose reply is being written.
func (l *timeline) record(now time.Duration) {
	if l.answered == 0 {
		return
	}
	ran, lastTurn, now := l.ran, l.lastTurn, max(now, l.answered)
	if ran == 0 {
		ran, lastTurn = l.answered, l.answered
	}
	l.recorder.Record(now-l.arrived, l.left-l.arrived, l.taken-l.left, ran-l.taken, lastTurn-ran, l.answered-lastTurn, now-l.answered)
}

// Queued returns how long requests have lately waited from their arrival until Take.
func (x *Exchange) Queued() time.Duration { return x.timer.queued }

// Phases says where the time of reads and writes has gone, from when they were read until their replies were written.
func (x *Exchange) Phases() []phases.Table {
	return []phases.Table{x.timer.writes.Table(), x.timer.reads.Table()}
}
