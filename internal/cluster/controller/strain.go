package controller

import (
	"cmp"
	"slices"
	"time"

	"github.com/harrowgate/tappet/internal/cluster/gossip/news"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// strainedFor is how long a strain must last before data is copied to ease it. Moving leaders is cheaper, and gets its chance first.
const strainedFor = 2 * unevenFor

// strains holds the time since which each has been seen in every round.
type strains map[placement.Strain]time.Duration

// rebalance lets the policies act, and returns the strains that they have seen.
func (before strains) rebalance(next *placement.Map, v *placement.View, leads []news.Lead, seen []placement.Sighting, now time.Duration) strains {
	for id, l := range leads {
		if l.Node == 0 && next.Groups[id].Founding == nil && next.Groups[id].State != placement.Retired {
			return nil // After a power cut, a cell whose groups have yet to report would seem empty.
		}
	}
	current := strains{}
	restoring := slices.ContainsFunc(leads, func(l news.Lead) bool { return l.Restoring })
	lasted := func(s placement.Strain) bool {
		since, known := before[s]
		if !known {
			since = now
		}
		current[s] = since
		return now-since >= cmp.Or(s.Patience, strainedFor)
	}
	next.Rebalance(v, seen, !restoring, lasted)
	next.ReplaceUnfounded(v, committing(v, leads), lasted)
	return current
}
