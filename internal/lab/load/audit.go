package load

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/harrowgate/tappet/history"
)

// ClockRateError is what a sound clock is allowed; see Plan.ClockRateError.
const ClockRateError = 0.001

// Audit returns an error if a seat was sold twice. It shares nothing with the checker and makes no
// search. A booking certainly has its seats from when it was acknowledged until it could have
// expired, or until its owner first asked to change it; two such tenures must never overlap.
func (run *Run) Audit() error {
	successors, err := run.successors()
	if err != nil {
		return err
	}
	type tenure struct {
		from, until time.Duration
		seat        uint32
		booking     booking
	}
	var tenures []tenure
	for i := range run.table {
		r, b := &run.table[i], booking(i+1)
		if r.outcome != history.OK || !r.action.writes() || r.action == release {
			continue
		}
		until := time.Duration(math.MaxInt64)
		if ttl := run.ttl(r); ttl > 0 {
			until = r.call + time.Duration(float64(ttl)*(1-run.plan.ClockRateError))
		}
		if next := successors[b]; next != free {
			until = min(until, run.request(next).call)
		}
		for seat := r.seat; seat < r.end() && r.returned < until; seat++ {
			tenures = append(tenures, tenure{r.returned, until, seat, b})
		}
	}
	slices.SortFunc(tenures, func(a, b tenure) int {
		return cmp.Or(cmp.Compare(a.seat, b.seat), cmp.Compare(a.from, b.from))
	})
	for i := 1; i < len(tenures); i++ {
		if first, second := tenures[i-1], tenures[i]; first.seat == second.seat && second.from < first.until {
			return fmt.Errorf("seat %s went to %v at %v while %v, acknowledged at %v, still had it",
				run.seats.key(first.seat), second.booking, second.from, first.booking, first.from)
		}
	}
	return nil
}

// successors returns, for each booking, the earliest request that replaced it or may have.
// It is an error for two to have certainly done so.
func (run *Run) successors() ([]booking, error) {
	successors := make([]booking, len(run.table)+1)
	for _, outcome := range []history.Outcome{history.OK, history.Unknown} {
		for i := range run.table {
			r, b := &run.table[i], booking(i+1)
			if r.action < extend || r.outcome != outcome {
				continue
			}
			rival := successors[r.other]
			if rival != free && outcome == history.OK {
				return nil, fmt.Errorf("booking %v of seat %s was replaced twice, by %v and by %v", r.other, run.seats.key(r.seat), rival, b)
			}
			if rival == free || r.call < run.request(rival).call {
				successors[r.other] = b
			}
		}
	}
	return successors, nil
}
