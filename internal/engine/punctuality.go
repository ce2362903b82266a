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
	// It may then look well only because it leads less, so it takes none for a while.
	restTicks = 1500

	starvedReason = "it is short of CPU, and its peers are not"
)

type punctuality struct {
	lateness  time.Duration
	arrears   time.Duration // of lateness while starving, towards the next group
	starved   bool
	restUntil int // a tick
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
	majority := (len(e.partners)+1)/2 + 1
	if coping < majority {
		e.restUntil = 0 // the others cannot do without it
	}
	starving := prompter >= majority && e.lateness >= starveLateness
	if starving {
		e.arrears += late
	}
	if e.arrears >= latenessPerGroup {
		e.arrears = 0
		e.giveOneAway()
	}
	e.starved = starving || e.ticks < e.restUntil
}

func (e *Engine) giveOneAway() {
	for _, h := range e.replicas {
		if h.GiveWay() {
			e.Log.Warn("this node gives a group away", "group", h.id, "reason", starvedReason)
			e.restUntil = e.ticks + restTicks
			return
		}
	}
}
