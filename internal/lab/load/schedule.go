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
	// other is the booking that a write expects, or that a read of one seat saw.
	// For a read of a coach it is where in Run.seen the bookings are.
	other  booking
	client uint32 // from 1; 0 if it was never sent

	seats   uint8
	action  action
	dice    uint8           // 0 to 99: picks a write's action, once the seat's state is known
	outcome history.Outcome // 0 until it has ended
}

func (r *request) end() uint32    { return r.seat + uint32(r.seats) }
func (r *request) answered() bool { return r.outcome == history.OK || r.outcome == history.Refused }

type action uint8

const (
	readSeat action = iota
	readCoach
	preload // sell, whatever is there
	hold    // if the seats are free
	extend  // this and the rest: if the seats have the expected booking
	sell
	release
)

func (a action) writes() bool { return a >= preload }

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
		r := request{due: due, action: hold, dice: uint8(random.UintN(100)), seats: uint8(1 + random.IntN(plan.Party))}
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
			r.action, r.seat, r.seats, r.other = readCoach, first, uint8(end-first), booking(coachReads*coachSeats)
			coachReads++
		case x < reads:
			r.action, r.seats = readSeat, 1
		}
		run.table = append(run.table, r)
	}
	run.seen = make([]booking, coachReads*coachSeats)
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
