package link

import (
	"cmp"
	"time"
)

// The window goes by the baseline: the round trip of the empty link. A route may change, and only an empty link can tell a
// longer one from a queue. So when trips have been long for a while and something waits, an end doubts its
// baseline, and the link is drained until a frame has gone there and back alone.

const (
	queueTime     = 50 * time.Millisecond // that frames may wait on a full link, beyond one more baseline
	baselineMax   = 600 * time.Millisecond
	tripMax       = time.Minute // the peer has a say in it, and sums must not overflow
	doubtTime     = 500 * time.Millisecond
	wideDoubtTime = 2 * time.Second  // or a full link would do little but drain
	fullTime      = 10 * time.Second // for which a link that was found full is held to be
	peakTrips     = 8                // over which the baseline's peak fades

	// A window takes several round trips to open. So where even the quickest are long, small messages go beyond it on trust.
	trustPerSecond = 2 << 20
	nearTime       = 50 * time.Millisecond
	floorTime      = 1250 * time.Millisecond
)

type timing struct {
	trip     time.Duration // the latest; 0 if it is unknown
	baseline time.Duration
	peak     time.Duration // of the baseline, lately

	confirmedAt time.Duration // a trip last bore the baseline out
	longest     time.Duration // since then
	longSince   time.Duration // trips have been long, though alone
	doubts      bool
	full        bool // the latest drain has shown that the long trips were a queue
	fullAt      time.Duration

	transit   time.Duration // of a frame from the peer that met no queue, with the difference of the two clocks
	queueBack time.Duration // how much longer its latest took

	floors  [2]time.Duration // the quickest trips, in this stretch of floorTime and the last
	floorAt time.Duration
}

// horizon is the longest that a round trip should take. A queue on the way back is the peer's business.
func (t *timing) horizon() time.Duration { return 2*t.baseline + queueTime + t.queueBack }

// queues reports whether frames wait on their way there.
func (t *timing) queues() bool { return t.trip-t.queueBack >= t.baseline+queueTime/2 }

// trust is withheld as soon as trips grow, as the link may be thin too. That would be too late for a large append, which comes all at once.
func (t *timing) trust() (bytes int) {
	if t.full || beyond(t.trip, min(t.floors[0], t.floors[1])) {
		return 0
	}
	far := max(0, min(t.baseline, t.floors[0], t.floors[1])-nearTime)
	return int(far * trustPerSecond / time.Second)
}

// review is in less of a hurry while the window is wide, as a route that had grown much would have shut it.
func (t *timing) review(now time.Duration, waiting, wide bool) {
	patience := doubtTime
	if wide && !t.doubts {
		patience = wideDoubtTime
	}
	t.doubts = waiting && now > t.confirmedAt+patience+4*t.baseline
	if waiting && t.floorAt != 0 { // a queue that lasts must not pass for the floor
		t.floorAt = now
	}
	t.full = t.full && now < t.fullAt+fullTime
}

// time takes in the latest trip, whose two frames may have been alone on the link.
func (t *timing) time(transit time.Duration, alone bool, now time.Duration) {
	if t.floorAt == 0 {
		t.floors, t.floorAt = [2]time.Duration{t.trip, t.trip}, now
	}
	if t.floors[0] = min(t.floors[0], t.trip); now >= t.floorAt+floorTime {
		t.floors, t.floorAt = [2]time.Duration{min(t.trip, baselineMax), t.floors[0]}, now
	}
	t.longest = max(t.longest, t.trip)
	halfOld := !t.doubts && t.trip > nearTime && t.baseline > 0 // it may have begun on the old route, if there was one; near by, the horizon has room for that
	if alone && (t.full || halfOld) && beyond(t.trip, t.baseline) {
		// On a full link a frame may only seem alone, while the other end's queue drains. A longer route shows in the next trip too.
		t.longSince = cmp.Or(t.longSince, now)
		alone = now >= t.longSince+t.trip
	}
	if alone && (t.doubts || t.full && t.longSince != 0) { // the drain may have been for another link
		t.full, t.fullAt = beyond(t.longest, t.trip), now
	}
	if alone || !beyond(t.trip, t.baseline) {
		t.confirmedAt, t.longest, t.longSince = now, 0, 0
	}
	if alone && !t.full || !beyond(t.trip, t.baseline) { // only as the baseline follows, or a queue would be in neither
		t.transit = transit
	}
	switch {
	case t.full: // others may keep a queue that it shares from emptying
		t.baseline = min(t.baseline, t.trip)
	case alone: // trips vary, and the baseline should be a usual one
		t.baseline = min(max(t.trip, (t.trip+t.baseline)/2), baselineMax)
		t.peak -= (t.peak - t.baseline) / peakTrips
	}
	t.baseline, t.transit = min(t.baseline, 2*t.trip), min(t.transit, transit)
	t.peak = min(max(t.peak, t.baseline), 2*t.baseline)
	t.queueBack = max(0, min(transit-t.transit, t.trip-t.baseline))
}

// beyond reports whether a trip is so much longer than the baseline that the window would hardly grow.
func beyond(trip, baseline time.Duration) bool { return trip >= 2*baseline+queueTime/2 }
