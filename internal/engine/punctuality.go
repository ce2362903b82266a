package engine

import "time"

// A slow follower is outvoted, but a slow leader delays every request that it
// serves. So a node that is short of CPU, as on a crowded host, avoids leading.
// It tells by how late its ticks run, which it can measure whether it leads or not.
const (
	latenessTicks = 128                   // the average is over about this many
	lateMax       = 50 * time.Millisecond // one long pause is not a habit

	// A node starves if it is this late, and several times as late as a majority.
	starveLateness = time.Millisecond
	starveFactor   = 3
	// It may look well only because it has stopped leading, so it is slow to try again.
	convalesceTicks = 1500
)

type punctuality struct {
	lateness     time.Duration
	starvedTicks int // left until it may lead again
}

func (e *Engine) tickPunctuality() {
	e.lateness += (min(e.now.Monotonic-e.nextTick, lateMax) - e.lateness) / latenessTicks
	coping, prompter := 0, 0
	for _, p := range e.partners {
		if p.linked() && p.fit && p.lateness < max(starveLateness, e.lateness) {
			if coping++; p.lateness*starveFactor < e.lateness {
				prompter++
			}
		}
	}
	switch majority := (len(e.partners)+1)/2 + 1; {
	case coping < majority: // the rest cannot do without it
		e.starvedTicks = 0
	case prompter >= majority && e.lateness >= starveLateness:
		e.starvedTicks = convalesceTicks
	case e.starvedTicks > 0:
		e.starvedTicks--
	}
}
