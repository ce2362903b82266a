package load

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/harrowgate/tappet/history"
)

// ClockRateError is what a sound clock is allowed; see Plan.ClockRateError.
const ClockRateError = 0.001

// Audit returns an error if a seat had two buyers, or a booking lost its seats: a sale before its
// refund, or a hold before its time or its release. The run must have been recorded, and be over.
//
// It goes by what customers were told, and knows neither the desk's commands nor the checker. The
// checker cannot do this job: a store that faithfully carries out the wrong commands passes it.
func (run *Run) Audit() error {
	run.auditor.advance(forever)
	return run.auditor.err
}

// An auditor goes through the requests in order of time, and keeps only the latest bookings.
type auditor struct {
	run     *Run
	waiting []request // for all earlier ones to be known
	current []*tenure // by seat: the last to begin
	late    []*tenure // by seat: the last whose news came too late to show that it had begun
	doubted []*tenure // whose end has been seen, and not yet weighed
	err     error

	// An owner's last call may leave just after another got its seats, so those are kept for a while.
	former [2]map[bookingID]*tenure
	turned time.Duration // when the older half of them was dropped
}

const formerTime = 30 * time.Second

type bookingID struct {
	seat uint32 // its first
	held value
}

// A tenure is the time for which a booking certainly had its seats. It runs from when the booking was
// acknowledged until its refund was asked for or, if it is not known to be sold, until it could have
// expired or its release was asked for.
type tenure struct {
	bookingID
	from, expires      time.Duration
	stood              time.Duration // the latest call that certainly took effect
	released, refunded time.Duration // the earliest such call that may have

	lost     time.Duration // the earliest time by which it is known to have lost a seat,
	lostSeat uint32        // which one,
	lostTo   value         // and to what; to itself, if its owner was told so

	seats    uint8
	isLate   bool
	sold     bool    // so the owner was told
	replaced [2]bool // as a hold, and as a sale
}

func (t *tenure) until() time.Duration {
	if t.sold {
		return max(t.stood, t.refunded)
	}
	return max(t.stood, min(t.expires, t.released))
}

func newAuditor(run *Run) *auditor {
	seats := run.seats.hot() + 1
	return &auditor{run: run, current: make([]*tenure, seats), late: make([]*tenure, seats), former: [2]map[bookingID]*tenure{{}, {}}}
}

// add takes a write, or a read of one seat.
func (a *auditor) add(r request) {
	moot := r.action == hold && r.returned >= r.call+a.run.ttl(&r) // it shows nothing, and gets no owner
	if r.action >= extend || r.outcome == history.OK && !moot {
		a.waiting = append(a.waiting, r)
	}
}

// advance may be called once every request that was called before a time has been added.
func (a *auditor) advance(to time.Duration) {
	at := func(r *request) time.Duration {
		if r.action == hold {
			return r.returned
		}
		return r.call
	}
	// Within one tick of the clock, a read may come before a hold, and its owner's call can only come after.
	slices.SortFunc(a.waiting, func(x, y request) int { return cmp.Or(cmp.Compare(at(&x), at(&y)), cmp.Compare(x.action, y.action)) })
	done := 0
	for ; done < len(a.waiting) && at(&a.waiting[done]) < to; done++ {
		switch r := &a.waiting[done]; r.action {
		case readSeat:
			a.sight(r.seat, r.returned, r.other)
		case hold:
			a.begin(a.newTenure(r))
		default:
			a.hear(r)
		}
	}
	a.waiting = slices.Delete(a.waiting, 0, done)

	// A call that is yet to come can end a tenure no earlier than it is made.
	a.doubted = slices.DeleteFunc(a.doubted, func(t *tenure) bool {
		if t.lost < to && t.lost < t.until() && a.err == nil {
			a.err = a.describe(t)
		}
		return t.lost < to
	})
	if to-a.turned > formerTime {
		a.former, a.turned = [2]map[bookingID]*tenure{{}, a.former[0]}, to
	}
}

func (a *auditor) describe(t *tenure) error {
	key, was := a.run.seats.key(t.lostSeat), t.held
	if t.sold {
		was = was.sold()
	}
	if t.lostTo == t.held {
		return fmt.Errorf("seat %s was %v, yet at %v its owner was told that the booking had ended", key, was, t.lost)
	}
	return fmt.Errorf("seat %s was %v, yet at %v it was %v", key, was, t.lost, t.lostTo)
}

func (a *auditor) newTenure(r *request) *tenure {
	return &tenure{
		bookingID: bookingID{r.seat, r.other.booking()}, seats: r.seats, from: r.returned, expires: a.expiry(r), sold: a.run.ttl(r) == 0,
		released: forever, refunded: forever, lost: forever,
	}
}

func (a *auditor) expiry(r *request) time.Duration {
	return r.call + time.Duration(float64(a.run.ttl(r))*(1-a.run.plan.ClockRateError))
}

// tenureOf returns the last to begin on a seat, or nil. That of the preload is made when it is first needed.
func (a *auditor) tenureOf(seat uint32) *tenure {
	if a.current[seat] == nil && int(seat) < len(a.run.preloadOf) {
		r := a.run.preloadRequest(seat)
		t := a.newTenure(r)
		for seat := r.seat; seat < r.end(); seat++ {
			a.current[seat] = t
		}
	}
	return a.current[seat]
}

// sight notes that a seat held something by some time.
func (a *auditor) sight(seat uint32, by time.Duration, saw value) {
	for _, t := range [...]*tenure{a.tenureOf(seat), a.late[seat]} {
		if t != nil && saw.booking() != t.held {
			a.lose(t, seat, by, saw)
		}
	}
}

func (a *auditor) begin(t *tenure) {
	t.isLate = t.from >= t.until()
	for seat := t.seat; seat < t.seat+uint32(t.seats); seat++ {
		latest := &a.late[seat]
		if !t.isLate {
			a.sight(seat, t.from, t.held)
			latest = &a.current[seat]
		}
		if before := *latest; before != nil {
			a.former[0][before.bookingID] = before
		}
		*latest = t
	}
}

// hear takes in a call that an owner made.
func (a *auditor) hear(r *request) {
	id := bookingID{r.seat, r.other.booking()}
	t := cmp.Or(a.former[0][id], a.former[1][id])
	for seat := r.seat; t == nil && seat < r.end(); seat++ {
		for _, known := range [...]*tenure{a.tenureOf(seat), a.late[seat]} {
			if known != nil && known.bookingID == id {
				t = known
			}
		}
	}
	did := r.outcome == history.OK
	if t == nil {
		if did || r.told == toldSold {
			a.err = cmp.Or(a.err, fmt.Errorf("seat %s: a call found %v standing, long after others had the seats", a.run.seats.key(r.seat), r.other))
		}
		return
	}
	switch mayHave := did || r.outcome == history.Unknown; {
	case r.action == extend && did:
		t.expires = max(t.expires, a.expiry(r))
	case r.action == release && mayHave:
		t.released = min(t.released, r.call)
	case r.action == refund && mayHave:
		t.refunded = min(t.refunded, r.call)
	}
	if did && (r.action != release || !a.run.plan.isJourney(r)) { // That shows only that the hold stood on its first train.
		t.stood = max(t.stood, r.call)
	}
	if t.sold = t.sold || r.told == toldSold; t.lost != forever {
		a.doubted = append(a.doubted, t)
	}
	if t.isLate && t.from < t.until() {
		a.begin(t)
	}
	if r.told == toldEnded {
		a.lose(t, r.seat, r.returned, t.held)
	}
	if replaced := &t.replaced[r.other/soldBit]; did && r.action != extend {
		if *replaced {
			a.err = cmp.Or(a.err, fmt.Errorf("seat %s: two calls each took the place of %v", a.run.seats.key(r.seat), r.other))
		}
		*replaced = true
	}
}

func (a *auditor) lose(t *tenure, seat uint32, by time.Duration, to value) {
	if by < t.lost {
		t.lost, t.lostSeat, t.lostTo, a.doubted = by, seat, to, append(a.doubted, t)
	}
}
