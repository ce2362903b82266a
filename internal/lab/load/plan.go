// Package load is the booking load: customers who read, hold, extend, buy and give back seats.
// Every write that is checked is a call of package booking, whichever store and client carry it.
//
// It is open loop. Every request is given the time at which it is due well beforehand, and its wait
// counts from then, so a store that stalls cannot slow the clock by which it is judged.
//
// A run fills in pages of requests that hold no pointers. Percentiles, the audit and the history are
// all worked out from those by one goroutine that follows the load, and then a page is dropped. That
// keeps their cost out of the waits, and a run's memory from growing with its length.
package load

import (
	"errors"
	"fmt"
	"time"
)

// A Plan says what load to make. Equal plans make the same requests due at the same times.
type Plan struct {
	Seed     uint64
	Warmup   time.Duration // of load before the measured time; in the history, but in no figure
	Duration time.Duration

	// OnSales is the number of on-sales at once. Each has the seats, rate and clients below.
	OnSales int
	Seats   int
	Rate    float64 // requests a second
	Clients int     // each has at most one request in progress; a request waits for a free one

	Skew       float64       // Zipf exponent of the seats' popularity; 0 is uniform
	MoveEvery  time.Duration // how often other seats become the popular ones; 0 is never
	Reads      float64       // share of requests
	CoachReads float64       // share of reads that ask for a whole coach
	Party      int           // a booking is for 1 to this many seats side by side
	ValueBytes int
	Hold       time.Duration // how long a hold lasts
	Timeout    time.Duration // for a free client, and again for the answer

	Impatient    bool    // an owner may make a call before its last is answered, as a second click does
	OneGroup     bool    // all keys share a slot
	HotRate      float64 // further requests a second, all for one seat, and reported apart
	HotReads     float64 // share of those
	SurgeRate    float64 // replaces Rate for the middle third of the run; 0 is no surge
	SurgeCoaches int     // if not 0, what the surge adds is all for so many coaches
	Scripts      float64 // share of writes that are sent as Lua scripts
	Journeys     float64 // share of bookings that have seats on two trains, in different slots
	LostReplies  float64 // share of replies that are thrown away unread

	// Sample is the share of coaches whose requests are made at a desk, recorded and audited. Unless it is 0,
	// some popular seats' coaches are added to those. The others are left to a crowd, which costs far less.
	Sample float64

	// ClockRateError is by how much a server's clock may run fast, and so a hold end early.
	ClockRateError float64

	// PreloadEnds, if set, makes the preloaded seats holds that all end then, instead of sales.
	PreloadEnds time.Time

	// Several processes share a plan by each taking one Part, from 0, of its coaches. No key is
	// then driven from two clocks, so each history can be checked alone.
	Part, Parts int
}

// Peak is the busiest hour of one on-sale.
func Peak() Plan {
	return Plan{
		Seed: 1, Warmup: 2 * time.Second, Duration: 30 * time.Second,
		OnSales: 1, Seats: 2_000_000, Rate: 150_000, Clients: 40_000,
		Skew: 1, Reads: 0.7, Party: 1, ValueBytes: 64,
		Hold: 5 * time.Second, Timeout: 5 * time.Second,
		HotReads: 52.0 / 60, Sample: 1, Parts: 1, ClockRateError: ClockRateError,
	}
}

// Validate returns what is wrong with the plan, if anything.
func (p *Plan) Validate() error {
	share := func(x float64) bool { return x >= 0 && x <= 1 }
	pace := func(rate float64) bool { return rate == 0 || rate >= 1e-3 && rate <= 1e8 }
	switch {
	case p.OnSales < 1 || p.Seats < 1 || p.Clients < 1:
		return errors.New("there must be at least one on-sale, one seat and one client")
	case !(p.Rate >= 0 && p.HotRate >= 0 && p.SurgeRate >= 0 && p.Rate+p.HotRate > 0):
		return errors.New("the rate must be above 0")
	case !pace(p.Rate) || !pace(p.HotRate) || !pace(p.SurgeRate):
		return errors.New("a rate must be from 0.001 to 100 million a second")
	case float64(p.OnSales)*float64(p.Clients) > 1e8 || p.ValueBytes > 64<<20:
		return errors.New("there may be at most 100 million clients, and a value may have at most 64 MiB")
	case p.Duration <= 0 || p.Timeout <= 0 || p.Hold < time.Millisecond || p.Warmup < 0 || p.MoveEvery < 0:
		return errors.New("the duration, the timeout and the length of a hold must be above 0, and no time below it")
	case !share(p.Reads) || !share(p.CoachReads) || !share(p.HotReads) || !share(p.LostReplies) || !share(p.Scripts) || !share(p.Journeys):
		return errors.New("a share must be from 0 to 1, such as 0.7")
	case !share(p.Sample) || p.Sample < 1 && (p.Party > 1 || p.Journeys > 0 || p.preloadsHolds()):
		return errors.New("a sample is a share from 0 to 1, and parties, journeys and a wave of expiry need all of it")
	case p.Journeys > 0 && (p.Seats%2 != 0 || p.OneGroup):
		return errors.New("journeys need an even number of seats, in more than one group")
	case !(p.Skew >= 0 && p.Skew <= 5):
		return errors.New("the skew must be from 0 (uniform) to 5")
	case p.SurgeCoaches < 0 || p.SurgeCoaches*coachSeats > p.Seats:
		return fmt.Errorf("a surge can be for at most the %d coaches that there are", p.Seats/coachSeats)
	case p.Party < 1 || p.Party > coachSeats:
		return fmt.Errorf("a party must be from 1 to %d seats, which is a coach", coachSeats)
	case p.ValueBytes < valueBytesMin:
		return fmt.Errorf("values must be at least %d bytes, to name a booking and its buyer", valueBytesMin)
	case p.Part < 0 || p.Part >= p.Parts:
		return fmt.Errorf("there is no part %d of %d: parts count from 0", p.Part, p.Parts)
	case float64(p.OnSales)*float64(p.Seats) > coachesMax*coachSeats/2:
		return fmt.Errorf("there may be at most %d seats in all", coachesMax*coachSeats/2)
	}
	return nil
}

// Third returns the time, from the start, of the end of the nth third of the run.
// Whatever disturbs a run does so at Third(1), and is undone at Third(2).
func (p *Plan) Third(n int) time.Duration { return p.Duration * time.Duration(n) / 3 }

func (p *Plan) preloadsHolds() bool { return !p.PreloadEnds.IsZero() }
