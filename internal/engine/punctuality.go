package engine

import (
	"slices"
	"time"
)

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
	// It may look well only because it leads less, so it is slow to take groups again.
	convalesceTicks = 1500
)

type punctuality struct {
	lateness     time.Duration
	arrears      time.Duration // of lateness while starving, towards the next group
	starvedTicks int           // left until it takes groups again
}

func (e *Engine) starved() bool { return e.starvedTicks > 0 }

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
		e.starvedTicks = 0
	case prompter >= majority && e.lateness >= starveLateness:
		if !e.starved() {
			e.Log.Warn("this node gives groups away: it is short of CPU, and its peers are not")
		}
		e.starvedTicks = convalesceTicks
		if e.arrears += late; e.arrears >= latenessPerGroup {
			e.arrears = 0
			_ = slices.ContainsFunc(e.replicas, func(h *hosted) bool { return h.GiveWay() })
		}
	case e.starved():
		e.starvedTicks--
	}
}
