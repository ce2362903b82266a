package engine

import "time"

// A slow follower is outvoted, but a slow leader delays every request that it
// serves. So a node that is short of CPU, on a crowded host or under more than its
// share of the load, gives groups away. It tells by how late its ticks run, which
// it can measure whether it leads or not.
const (
	latenessTicks = 128                   // the average is over about this many
	lateMax       = 50 * time.Millisecond // one long pause is not a habit

	// A node starves if it is this late, and several times as late as a majority.
	starveLateness = time.Millisecond
	starveFactor   = 3
	// It gives up one group for each so much lateness. All at once would swamp the rest.
	latenessPerGroup = 100 * time.Millisecond
	// It may look well only because it leads less. So it takes no groups for a
	// while, and for twice as long after each relapse.
	restTicksMin, restTicksMax = 1500, 16 * 1500

	starvedReason = "it is short of CPU, and its peers are not"
)

type punctuality struct {
	lateness  time.Duration
	arrears   time.Duration // of lateness while starving, towards the next group
	starved   bool
	starvedAt int // the latest tick at which it was starving
	restTicks int
}

func (e *Engine) tickPunctuality() {
	late := min(e.now.Monotonic-e.nextTick, lateMax)
	e.lateness += (late - e.lateness) / latenessTicks
	coping, prompter := 0, 0
	for _, p := range e.partners {
		if p.linked() && p.fit && !p.starved && p.lateness < max(starveLateness, e.lateness) {
			if coping++; p.lateness*starveFactor < e.lateness {
				prompter++
			}
		}
	}
	switch majority := (len(e.partners)+1)/2 + 1; {
	case coping < majority: // the rest cannot do without it
		e.starved = false
	case prompter >= majority && e.lateness >= starveLateness:
		e.starve(late)
	case e.ticks-e.starvedAt >= e.restTicks:
		e.starved = false
	}
}

func (e *Engine) starve(late time.Duration) {
	if since := e.ticks - e.starvedAt; since >= 2*e.restTicks {
		e.restTicks = restTicksMin
		e.Log.Warn("this node gives groups away", "reason", starvedReason)
	} else if since >= e.restTicks {
		e.restTicks = min(2*e.restTicks, restTicksMax)
	}
	e.starved, e.starvedAt = true, e.ticks
	if e.arrears += late; e.arrears < latenessPerGroup {
		return
	}
	e.arrears = 0
	for _, h := range e.replicas {
		if h.GiveWay() {
			return
		}
	}
}
