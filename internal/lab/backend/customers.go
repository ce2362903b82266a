package backend

import (
	"math/rand/v2"
	"time"
)

// customers decides what one thread asks for. Only that thread confirms or releases the bookings that it has made.
type customers struct {
	plan       *Plan
	random     *rand.Rand
	popularity *rand.Zipf
	quota      int // of bookings on each train
	trains     []bookings
	rushes     bool // They all want the train after the plan's last.

	lastNumber, threads uint32 // The threads' bookings have numbers that differ modulo threads.
}

// bookings are those of one train for which no request is under way, oldest first.
type bookings struct{ held, sold []booking }

// newCustomers makes those of one thread. The first threads, so many, have the ordinary load, and the rest have the rush.
func newCustomers(plan *Plan, thread, ordinary, threads int) customers {
	random := rand.New(rand.NewPCG(plan.Seed, uint64(thread)))
	return customers{
		plan: plan, random: random, popularity: rand.NewZipf(random, plan.Skew, 1, uint64(plan.Trains/plan.Railways-1)),
		rushes: thread >= ordinary, quota: max(1, bookingsPerTrain/ordinary),
		trains: make([]bookings, plan.Trains+1), lastNumber: uint32(thread), threads: uint32(threads),
	}
}

// next draws the request that is due at a time.
func (c *customers) next(due time.Duration) request {
	r := request{due: due, train: c.train(due), booking: c.seats()}
	switch train := &c.trains[r.train]; {
	case c.rushes:
		r.train, train = uint16(c.plan.Trains), &c.trains[c.plan.Trains]
		c.chooseWrite(&r, train, len(train.sold) > 0 && c.random.IntN(rushRefundsEvery) == 0)
	case c.random.Float64() < c.plan.Scripts:
		c.chooseWrite(&r, train, len(train.held)+len(train.sold) >= c.quota)
	default:
		c.chooseRead(&r, train)
	}
	if r.action == hold && c.plan.Journeys > 0 && c.random.Float64() < c.plan.Journeys {
		c.addTrain(&r)
	}
	return r
}

// train draws one by how popular it is at a time.
func (c *customers) train(due time.Duration) uint16 {
	const trainsMoved = 997 // It is prime, so that it takes many moves to come back to a train.
	moves := uint64(max(due, 0) / c.plan.MoveEvery)
	each := uint64(c.plan.Trains / c.plan.Railways)
	train := (c.popularity.Uint64() + moves*trainsMoved) % each
	if c.plan.Railways > 1 {
		train += each * c.random.Uint64N(uint64(c.plan.Railways))
	}
	return uint16(train)
}

// addTrain makes a journey of a hold. Either train may come first.
func (c *customers) addTrain(r *request) {
	if r.action, r.onward = journey, c.train(r.due); r.onward == r.train {
		r.onward = (r.train + 1) % uint16(c.plan.Trains)
	}
	if c.random.IntN(2) == 0 {
		r.train, r.onward = r.onward, r.train
	}
}

// seats draws a booking that has no number yet.
func (c *customers) seats() booking {
	party, legs := 1+c.random.IntN(partyMax), 1+c.random.IntN(journeyLegs)
	return booking{
		seat: uint16(c.random.IntN(seatsPerTrain - party + 1)), party: uint8(party),
		leg: uint8(c.random.IntN(legsPerTrain - legs + 1)), legs: uint8(legs),
	}
}

func (c *customers) newNumber() uint32 {
	c.lastNumber += c.threads
	return c.lastNumber
}

// chooseWrite confirms two holds of three, and refunds the oldest sale of a train that is full.
func (c *customers) chooseWrite(r *request, train *bookings, full bool) {
	switch {
	case len(train.held) > 0 && (c.random.IntN(2) == 0 || full && len(train.sold) == 0):
		r.action, r.booking, train.held = confirm, train.held[0], train.held[1:]
		if c.random.IntN(3) == 0 {
			r.action = release
		}
	case full:
		r.action, r.booking, train.sold = release, train.sold[0], train.sold[1:]
	default:
		r.action, r.number = hold, c.newNumber()
	}
}

func (c *customers) chooseRead(r *request, train *bookings) {
	r.action = readSeat + action(c.random.IntN(4))
	if r.action != readBooking {
		return
	}
	r.number = c.lastNumber // It is probably of another train, so its record is missing.
	for _, list := range [...][]booking{train.sold, train.held} {
		if len(list) > 0 {
			r.number = list[len(list)-1].number
		}
	}
}

// learn is told of each request that has ended. A booking whose request has no answer is never used again.
func (c *customers) learn(r *request) {
	switch train := &c.trains[r.train]; {
	case r.outcome == changed && r.action == journey: // From now on it is two bookings.
		train.held, c.trains[r.onward].held = append(train.held, r.booking), append(c.trains[r.onward].held, r.booking)
	case r.outcome == changed && r.action == hold:
		train.held = append(train.held, r.booking)
	case r.outcome == changed && r.action == confirm:
		train.sold = append(train.sold, r.booking)
	}
}
