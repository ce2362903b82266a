package load

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"time"

	"github.com/harrowgate/tappet/history"
)

// ClockRateError is what a sound clock is allowed; see Plan.ClockRateError.
const ClockRateError = 0.001

// Audit returns an error if a seat had two buyers, or a booking lost its seats: a sale before its
// refund, or a hold before its time or its release.
//
// It goes by what customers were told, and knows neither the desk's commands nor the checker. The
// checker cannot do this job: a store that faithfully carries out the wrong commands passes it.
func (run *Run) Audit() error {
	fates, err := run.fates()
	if err != nil {
		return err
	}
	tenures, err := run.tenures(fates)
	if err != nil {
		return err
	}
	return cmp.Or(run.findOverlap(tenures), run.findVanished(tenures))
}

// A fate sums up the calls that one booking's owner made.
type fate struct {
	sold bool // so the owner was told

	stood, extended    time.Duration // the latest call that certainly took effect, and the latest such extension
	released, refunded time.Duration // the earliest such call that may have
	ended              time.Duration // when the owner was first told so
}

var untouched = fate{released: forever, refunded: forever, ended: forever}

func (run *Run) fates() (map[row]fate, error) {
	fates, replaced := map[row]fate{}, map[value]bool{}
	for i := range run.table {
		r := &run.table[i]
		if r.action < extend {
			continue
		}
		f := cmp.Or(fates[r.other.booking()], untouched)
		did := r.outcome == history.OK
		mayHave := did || r.outcome == history.Unknown
		switch {
		case r.action == extend && did:
			f.extended = max(f.extended, r.call)
		case r.action == release && mayHave:
			f.released = min(f.released, r.call)
		case r.action == refund && mayHave:
			f.refunded = min(f.refunded, r.call)
		}
		switch r.told {
		case toldSold:
			f.sold = true
		case toldEnded:
			f.ended = min(f.ended, r.returned)
		}
		if did {
			f.stood = max(f.stood, r.call)
		}
		fates[r.other.booking()] = f

		if did && r.action != extend {
			if replaced[r.other] {
				return nil, fmt.Errorf("seat %s: two calls each took the place of %v", run.seats.key(r.seat), r.other)
			}
			replaced[r.other] = true
		}
	}
	return fates, nil
}

// A tenure is a time for which a booking certainly had a seat.
type tenure struct {
	from, until time.Duration
	seat        uint32
	as          value // sold, if it ever was
}

// tenures returns them in order of seat and time. One runs from when a booking was acknowledged
// until its refund was asked for or, if it is not known to be sold, until it could have expired or
// its release was asked for.
func (run *Run) tenures(fates map[row]fate) (all []tenure, err error) {
	for i := range run.table {
		r, booking := &run.table[i], row(i+1)
		if r.outcome != history.OK || r.action != hold && r.action != preload {
			continue
		}
		f := cmp.Or(fates[booking], untouched)
		t := tenure{from: r.returned, until: f.refunded, as: sold(booking)}
		if ttl := run.ttl(r); ttl > 0 && !f.sold {
			expires := max(r.call, f.extended) + time.Duration(float64(ttl)*(1-run.plan.ClockRateError))
			t.until, t.as = min(expires, f.released), held(booking)
		}
		t.until = max(t.until, f.stood)
		if f.ended < t.until {
			return nil, fmt.Errorf("seat %s was %v, yet at %v its owner was told that the booking had ended", run.seats.key(r.seat), t.as, f.ended)
		}
		for t.seat = r.seat; t.seat < r.end() && t.from < t.until; t.seat++ {
			all = append(all, t)
		}
	}
	slices.SortFunc(all, func(a, b tenure) int { return cmp.Or(cmp.Compare(a.seat, b.seat), cmp.Compare(a.from, b.from)) })
	return all, nil
}

func (run *Run) findOverlap(tenures []tenure) error {
	for i := 1; i < len(tenures); i++ {
		if first, second := tenures[i-1], tenures[i]; first.seat == second.seat && second.from < first.until {
			return fmt.Errorf("seat %s was %v, yet at %v it was %v too", run.seats.key(first.seat), first.as, second.from, second.as)
		}
	}
	return nil
}

// findVanished looks for a read that lay within a tenure, and did not see that booking.
func (run *Run) findVanished(tenures []tenure) error {
	bySeat := make([][]tenure, run.seats.hot()+1)
	for i, t := range tenures {
		bySeat[t.seat] = tenures[i-len(bySeat[t.seat]) : i+1]
	}
	for r, saw := range run.sightings {
		own := bySeat[r.seat]
		begun := sort.Search(len(own), func(i int) bool { return own[i].from >= r.call })
		if begun == 0 {
			continue
		}
		if t := own[begun-1]; r.returned < t.until && saw.booking() != t.as.booking() {
			return fmt.Errorf("seat %s was %v, yet at %v it was seen %v", run.seats.key(r.seat), t.as, r.returned, saw)
		}
	}
	return nil
}

// sightings yields every read that was answered, the sweep's too, as one read of each seat.
func (run *Run) sightings(yield func(request, value) bool) {
	for _, requests := range [][]request{run.table, run.swept} {
		for i := range requests {
			r := &requests[i]
			for place := 0; !r.action.writes() && r.answered() && place < int(r.seats); place++ {
				if !yield(r.narrowed(place), *run.saw(r, place)) {
					return
				}
			}
		}
	}
}
