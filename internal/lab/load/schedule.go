package load

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/harrowgate/tappet/history"
)

// A request is one row of a run's table. It has no pointers, and there may be 100 million.
type request struct {
	due      time.Duration // from the start of the measured time
	call     time.Duration // from the run's epoch
	returned time.Duration // likewise

	seat uint32
	// other is the value that an owner's call expects, or that a read of one seat saw. For a read of
	// a coach it is where in Run.seen the values are, and for a new booking the checksum of its value.
	other  value
	client uint32 // from 1; 0 if it was never sent

	seats   uint8
	action  action
	outcome history.Outcome // of the store's command; 0 until it has ended
	told    news            // by the desk
}

func (r *request) end() uint32    { return r.seat + uint32(r.seats) }
func (r *request) answered() bool { return r.outcome == history.OK || r.outcome == history.Refused }

// narrowed returns a read as if it had asked for only one of its seats.
func (r request) narrowed(place int) request {
	r.action, r.seat, r.seats = readSeat, r.seat+uint32(place), 1
	return r
}

// saw returns where a read keeps what it saw of one of its seats.
func (run *Run) saw(r *request, place int) *value {
	if r.action == readSeat {
		return &r.other
	}
	return &run.seen[int(r.other)+place]
}

// ttl returns how long what the request writes is to last, or 0 for ever.
func (run *Run) ttl(r *request) time.Duration {
	switch {
	case r.action == hold || r.action == extend:
		return run.plan.Hold.Truncate(time.Millisecond)
	case r.action == preload && run.plan.preloadsHolds():
		return max(run.plan.PreloadEnds.Sub(run.epoch)-r.call, time.Millisecond).Truncate(time.Millisecond)
	}
	return 0
}

type action uint8

const (
	readSeat action = iota
	readCoach
	preload // a booking made elsewhere, and copied in
	hold    // this and the rest are the calls of a booking.Desk
	extend  // this and the rest are an owner's
	confirm
	release
	refund
)

func (a action) writes() bool { return a >= preload }

// news is what a call's result says of its booking.
type news uint8

const (
	toldNothing news = iota
	toldHeld
	toldSold
	toldEnded
)

// schedule fills the table: first the preload, which books every seat, and then the load.
// Every write starts out as a hold.
func (run *Run) schedule() {
	plan, seats := &run.plan, run.seats
	run.table = make([]request, 0, int(seats.count)+int(plan.requests()*1.01)+1000)
	random := rand.New(rand.NewPCG(plan.Seed, 0))
	for seat := uint32(0); seat < seats.count; {
		_, end := seats.coach(seat)
		party := min(1+random.Uint32N(uint32(plan.Party)), end-seat)
		run.table = append(run.table, request{action: preload, seat: seat, seats: uint8(party)})
		for range party {
			run.preloadOf = append(run.preloadOf, row(len(run.table)))
		}
		seat += party
	}
	run.preloads = len(run.table)

	// Every part draws the same requests from here on, and keeps those for its own coaches.
	random = rand.New(rand.NewPCG(plan.Seed, 1))
	popularity := newZipf(plan.Seats, plan.Skew)
	coachReads := 0
	for due := -plan.Warmup; ; {
		rate := plan.Rate
		if plan.SurgeRate > 0 && due >= plan.Third(1) && due < plan.Third(2) {
			rate = plan.SurgeRate
		}
		rate = rate*float64(plan.OnSales) + plan.HotRate
		if due += time.Duration(math.Round(random.ExpFloat64() / rate * float64(time.Second))); due >= plan.Duration {
			break
		}
		r := request{due: due, action: hold, seats: uint8(1 + random.IntN(plan.Party))}
		own, reads := plan.Part == 0, plan.HotReads
		if random.Float64()*rate < plan.HotRate {
			r.seat = seats.hot()
		} else {
			sale := random.IntN(plan.OnSales)
			r.seat, own = seats.own(sale*plan.Seats + plan.seatOfRank(popularity.rank(random), due))
			reads = plan.Reads
		}
		switch x := random.Float64(); {
		case !own:
			continue
		case x < reads*plan.CoachReads:
			first, end := seats.coach(r.seat)
			r.action, r.seat, r.seats, r.other = readCoach, first, uint8(end-first), value(coachReads*coachSeats)
			coachReads++
		case x < reads:
			r.action, r.seats = readSeat, 1
		}
		run.table = append(run.table, r)
	}
	run.seen = make([]value, coachReads*coachSeats)
	clear(run.seen) // take the page faults now
}

// seatOfRank scatters the popular seats over the coaches, and moves them as time passes.
func (p *Plan) seatOfRank(rank int, at time.Duration) int {
	const prime = 2654435761 // above any number of seats, so multiplying by it permutes them
	shift := p.Seed
	if p.MoveEvery > 0 {
		shift += uint64(max(0, at) / p.MoveEvery)
	}
	return int((uint64(rank)*prime + shift*0x9e3779b97f4a7c15>>32) % uint64(p.Seats))
}

// zipf draws ranks from 0 by inverting the integral of x^-skew. That gives rank 0 about 9% more
// than Zipf's law at a skew of 1, and the others within 2%. The standard library's cannot do a
// skew of 1 or less.
type zipf struct {
	ranks       int
	power       float64 // 1 - skew
	first, span float64 // of the integral
}

func newZipf(ranks int, skew float64) zipf {
	z := zipf{ranks: ranks, power: 1 - skew}
	integral := math.Log
	if z.power != 0 {
		integral = func(x float64) float64 { return math.Pow(x, z.power) }
	}
	z.first = integral(0.5)
	z.span = integral(float64(ranks)+0.5) - z.first
	return z
}

func (z zipf) rank(random *rand.Rand) int {
	x := z.first + z.span*random.Float64()
	if z.power == 0 {
		x = math.Exp(x)
	} else {
		x = math.Pow(x, 1/z.power)
	}
	return min(max(int(x-0.5), 0), z.ranks-1)
}
