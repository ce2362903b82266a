package controller

import (
	"time"

	"github.com/harrowgate/tappet/internal/core/placement"
)

// unwatchedMax is the most that counts of the time between two rounds.
// A controller that was paused, or whose group had stopped, does not know who was up meanwhile.
const unwatchedMax = 2 * idleRest

// absences is how long this controller has seen each missing node to be down.
// It is not in the map, so the next controller counts from zero, which can only delay a repair.
type absences struct {
	downFor map[placement.NodeID]time.Duration
	asOf    time.Duration
}

// judge takes for dead the nodes that have been down for long enough, and takes back those that are up again.
// An outage stops the count, so nodes that are slow to return from one get the full time.
func (a *absences) judge(next *placement.Map, v *placement.View, now time.Duration) {
	next.Revive(v)
	before, passed := a.downFor, min(now-a.asOf, unwatchedMax)
	*a = absences{map[placement.NodeID]time.Duration{}, now}
	patience, replaces := next.Settings.Patience() // The view may have an older map.
	if !replaces || v.StageOfMissing() != placement.Pending {
		return
	}
	for _, id := range v.Missing() {
		switch downFor, seen := before[id]; {
		case !seen:
			a.downFor[id] = 0
		case downFor+passed < patience:
			a.downFor[id] = downFor + passed
		default:
			next.DeclareDead(id)
		}
	}
}

// counting reports whether the passing of time alone may give the controller something to do.
func (a *absences) counting() bool { return len(a.downFor) > 0 }
