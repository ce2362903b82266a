// Package backend is the load that a real booking backend puts on a store. It has thousands of pooled connections, each with
// one request at a time. It holds, confirms and releases seats by script, and makes small reads. It needs only the
// commands of any Redis, and checks every answer. See journal/backend-load.md.
package backend

import (
	"errors"
	"time"
)

// A Plan is the shape of the load. Its rate is given for each run.
type Plan struct {
	Connections int           `json:"connections"` // They are shared out evenly among the nodes that lead.
	Trains      int           `json:"trains"`
	Skew        float64       `json:"skew"`       // This is the Zipf exponent of the trains' popularity.
	MoveEvery   time.Duration `json:"move_every"` // Other trains become the popular ones this often.
	Scripts     float64       `json:"scripts"`    // This share of the requests are scripts, and the rest are reads.
	Timeout     time.Duration `json:"timeout"`
	Seed        uint64        `json:"seed"`
}

// Default returns the plan of the published figures, which has two million seats.
func Default() Plan {
	return Plan{Connections: 10_000, Trains: 4_000, Skew: 1.1, MoveEvery: 10 * time.Second, Scripts: 0.2, Timeout: 2 * time.Second, Seed: 1}
}

const (
	seatsPerTrain = 512
	legsPerTrain  = 6
	journeyLegs   = 3 // A booking is for at most so many legs,
	partyMax      = 4 // and so many seats side by side.

	// A train has about so many bookings. Old ones are refunded to make room, so a run of any length has the same mix.
	bookingsPerTrain = 64
	// Every request of a run stays in memory until it is checked, at 48 bytes each.
	requestsMax = 200_000_000
)

// Validate returns what is wrong with the plan, if anything.
func (p *Plan) Validate() error {
	switch {
	case p.Connections < 1 || p.Connections > 1e6:
		return errors.New("there must be from one connection to a million")
	case p.Trains < 1 || p.Trains > 60_000:
		return errors.New("there must be from one train to 60,000")
	case !(p.Skew > 1 && p.Skew <= 10):
		return errors.New("the skew must be above 1, and at most 10")
	case !(p.Scripts >= 0 && p.Scripts <= 1):
		return errors.New("the share of scripts must be from 0 to 1")
	case p.MoveEvery <= 0 || p.Timeout <= 0:
		return errors.New("the timeout, and the time for which the same trains are popular, must be above 0")
	}
	return nil
}

// A Stretch is one run at one rate.
type Stretch struct {
	Rate             float64
	Warmup, Duration time.Duration
}

// Validate returns what is wrong with the stretch, if anything.
func (s Stretch) Validate() error {
	switch {
	case !(s.Rate >= 1) || s.Duration <= 0 || s.Warmup < 0:
		return errors.New("the rate must be at least 1, the duration above 0, and the warm-up not below 0")
	case s.Rate*(s.Warmup+s.Duration).Seconds() > requestsMax:
		return errors.New("a run may have at most 200 million requests, since all are kept for checking: lower the rate or the duration")
	}
	return nil
}
