package load

import (
	"math"
	"sync"
	"time"

	"github.com/harrowgate/tappet/client/booking"
)

const forever = time.Duration(math.MaxInt64)

// An owner keeps what the desk gave for one booking, and goes by what it has been told since.
// Being wrong only wastes a request.
type owner struct {
	held  value
	seat  uint32
	seats uint8
	hold  booking.Hold

	mu    sync.Mutex
	sale  *booking.Sale
	ends  time.Duration // forever, once it may be sold
	ended bool
	calls int // in progress

	unanswered bool // its last extension or release
}

// choose decides what a write does, and for which owner. On a taken seat, about a third come from a
// rival whose hold will be refused, and the rest from the booking's owner. So every kind of write has
// the plan's skew, and seats go round from free to held to sold to free.
func (run *Run) choose(r *request) *owner {
	o := run.ownerOf(r.seat, r.call)
	if o == nil || !o.act(r, run.plan.Impatient) {
		run.seatParty(r, o == nil)
		if run.plan.Journeys > 0 {
			run.addReturn(r, o == nil)
		}
		return nil
	}
	r.seat, r.seats = o.seat, o.seats
	return o
}

// actionOnTakenSeat draws what a write does. A hold is a rival's.
func (r *request) actionOnTakenSeat(isSold bool) action {
	switch dice := uint64(r.due) % 100; { // nanoseconds, drawn at random
	case dice < 35:
		return hold
	case isSold:
		return refund
	case dice >= 70:
		return confirm
	case dice >= 55:
		return extend
	}
	return release
}

// act makes the request the owner's next call, unless it is left to a rival.
func (o *owner) act(r *request, impatient bool) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	switch chosen := r.actionOnTakenSeat(o.sale != nil); {
	case chosen == hold || o.calls > 0 && !impatient:
		return false
	case chosen == refund:
		r.action, r.other = refund, o.held.sold()
	case chosen == confirm || o.unanswered: // which is when a late request can do most harm
		r.action, r.other, o.ends = confirm, o.held, forever
	default:
		r.action, r.other = chosen, o.held
	}
	o.calls++
	return true
}

// hear takes in how a call ended, and the sale if it gave one.
func (o *owner) hear(r *request, lasts time.Duration, sale *booking.Sale) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.calls--
	o.unanswered = r.told == toldNothing && r.action != confirm
	switch {
	case r.told == toldEnded:
		o.ended = true
	case r.told == toldHeld:
		o.ends = max(o.ends, r.call+lasts)
	case o.sale == nil:
		o.sale = sale
	}
}

// seatParty grows a hold from its seat to the party's size, within the coach.
// A careful customer settles for fewer seats rather than ask for one that looks taken.
func (run *Run) seatParty(r *request, careful bool) {
	first, end := run.seats.coach(r.seat)
	wanted := func(seat uint32) bool { return !careful || run.ownerOf(seat, r.call) == nil }
	party := r.seats
	for r.seats = 1; r.seats < party; r.seats++ {
		if r.end() < end && wanted(r.end()) {
			continue
		}
		if r.seat == first || !wanted(r.seat-1) {
			return
		}
		r.seat--
	}
}

// ownerOf returns who is thought to have the seat, if anyone.
func (run *Run) ownerOf(seat uint32, now time.Duration) *owner {
	if run.owners[seat].Load() == nil {
		run.wakePreloadedOwner(seat)
	}
	o := run.owners[seat].Load()
	if o == nil {
		return nil
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.ended || now > o.ends {
		return nil
	}
	return o
}

// wakePreloadedOwner fetches a sale as a ticket office would from its records. Millions of
// them, made beforehand, would keep the collector busy. Preloaded holds have been abandoned.
func (run *Run) wakePreloadedOwner(seat uint32) {
	if seat == run.seats.hot() || run.plan.preloadsHolds() {
		return
	}
	r := run.preloadRequest(seat)
	o := &owner{held: r.other.booking(), seat: r.seat, seats: r.seats, sale: new(booking.Sale), ends: forever}
	text := run.plan.appendPreloaded(append(make([]byte, 0, 128), '"'), run.preloadOf[seat])
	for seat := r.seat; seat < r.end(); seat++ {
		text = append(append(text, `" "`...), run.seats.key(seat)...)
	}
	if err := o.sale.UnmarshalText(append(text, '"')); err != nil {
		panic(err)
	}
	for seat := r.seat; seat < r.end(); seat++ {
		run.owners[seat].CompareAndSwap(nil, o)
	}
}

// admit makes a holder the owner of its seats, unless the news came so late that the hold may be
// over. It could then push out a later owner, who alone can free them.
func (run *Run) admit(r *request, hold booking.Hold) {
	o := &owner{held: r.other, seat: r.seat, seats: r.seats, hold: hold, ends: r.call + run.ttl(r)}
	if r.returned >= o.ends {
		return
	}
	for seat := r.seat; seat < r.end(); seat++ {
		run.owners[seat].Store(o)
	}
}
