// Package backend is the load that a real booking backend puts on a store. It has thousands of pooled connections, each with
// one request at a time. It holds, confirms and releases seats by script, and makes small reads. It needs only the
// commands of any Redis, and checks every answer. See journal/backend-load.md.
package backend

import (
	"errors"
	"slices"
	"time"
)

// A Plan is the shape of the load. Its rate is given for each run.
type Plan struct {
	Connections int           `json:"connections"` // They are shared out evenly among the nodes that lead.
	Trains      int           `json:"trains"`
	Railways    int           `json:"railways"`   // The trains are divided among these. Each has equal traffic, and popular trains of its own.
	Skew        float64       `json:"skew"`       // This is the Zipf exponent of the trains' popularity.
	MoveEvery   time.Duration `json:"move_every"` // Other trains become the popular ones this often.
	Scripts     float64       `json:"scripts"`    // This share of the requests are scripts, and the rest are reads.
	Timeout     time.Duration `json:"timeout"`
	Seed        uint64        `json:"seed"`
	// ReadTimeout is how long a connection may owe a reply before it is closed, if that is to be less than Timeout.
	// No stock client notices a frozen node in any other way.
	ReadTimeout time.Duration `json:"read_timeout,omitempty"`
	// Journeys is the share of holds that take their seats on a second train too, in the same script.
	Journeys float64 `json:"journeys,omitempty"`
	// RushConnections, if above 0, adds a train that sells out. Its customers have so many connections of their own to each node.
	RushConnections int `json:"rush_connections,omitempty"`
	// Readers, if above 0, gives each train a change feed, which only Tappet has. So many more connections follow those.
	Readers int `json:"readers,omitempty"`
	// Threads, if above 0, is the most that the generator may use.
	Threads int    `json:"threads,omitempty"`
	Redial  Redial `json:"redial,omitempty"`
}

// A Redial is how a pool replaces the connections that it has lost. The zero value is Steady.
type Redial string

// The first two dial in the background. The others wait for requests, but for one connection that shows whether the node is back.
const (
	Steady   Redial = "steady" // It opens a few at a time.
	Eager    Redial = "eager"  // It opens all at once.
	OnDemand Redial = "demand" // A request that finds none idle opens one, and takes the first that is free, as in go-redis.
	Each     Redial = "each"   // Each is a process of its own, whose next request opens it and waits for that.
)

// Default returns the plan of the published figures, which has two million seats.
func Default() Plan {
	return Plan{Connections: 10_000, Trains: 4_000, Railways: 1, Skew: 1.1, MoveEvery: 10 * time.Second, Scripts: 0.2, Timeout: 2 * time.Second, Seed: 1, Redial: Steady}
}

const (
	seatsPerTrain = 512
	legsPerTrain  = 6
	journeyLegs   = 3 // A booking is for at most so many legs,
	partyMax      = 4 // and so many seats side by side.

	// A train has about so many bookings. Old ones are refunded to make room, so a run of any length has the same mix.
	bookingsPerTrain = 64
	// In a rush, one request in so many refunds a sale. So the train stays sold out, and yet never stops changing.
	rushRefundsEvery = 1000
	// Every request of a run stays in memory until it is checked, at 56 bytes each.
	requestsMax = 200_000_000
)

// Validate returns what is wrong with the plan, if anything.
func (p *Plan) Validate() error {
	switch {
	case p.Connections < 1 || p.Connections > 1e6:
		return errors.New("there must be from one connection to a million")
	case p.Trains < 1 || p.Trains > 60_000:
		return errors.New("there must be from one train to 60,000")
	case p.Railways < 1 || p.Railways > p.Trains:
		return errors.New("there must be at least one railway, and a train for each")
	case !(p.Skew > 1 && p.Skew <= 10):
		return errors.New("the skew must be above 1, and at most 10")
	case !(p.Scripts >= 0 && p.Scripts <= 1):
		return errors.New("the share of scripts must be from 0 to 1")
	case !(p.Journeys >= 0 && p.Journeys <= 1) || p.Journeys > 0 && p.Trains < 2:
		return errors.New("the share of journeys must be from 0 to 1, and they need at least two trains")
	case p.RushConnections < 0 || p.RushConnections > 1e5:
		return errors.New("a rush may have at most 100,000 connections to each node")
	case p.Readers < 0 || p.Readers > 1e6:
		return errors.New("there may be at most a million readers")
	case !slices.Contains([]Redial{"", Steady, Eager, OnDemand, Each}, p.Redial):
		return errors.New("the ways to redial are steady, eager, demand and each")
	case p.ReadTimeout < 0:
		return errors.New("the read timeout must not be below 0")
	case p.MoveEvery <= 0 || p.Timeout <= 0:
		return errors.New("the timeout, and the time for which the same trains are popular, must be above 0")
	}
	return nil
}

// A Stretch is one run at one rate.
type Stretch struct {
	Rate             float64
	Rush             float64 // So many more requests a second go to the train that sells out.
	Warmup, Duration time.Duration
}

// Validate returns what is wrong with the stretch, if anything.
func (s Stretch) Validate() error {
	switch {
	case !(s.Rate >= 1) || s.Duration <= 0 || s.Warmup < 0:
		return errors.New("the rate must be at least 1, the duration above 0, and the warm-up not below 0")
	case !(s.Rush == 0 || s.Rush >= 1):
		return errors.New("the rate of a rush must be 0, or at least 1")
	case (s.Rate+s.Rush)*(s.Warmup+s.Duration).Seconds() > requestsMax:
		return errors.New("a run may have at most 200 million requests, since all are kept for checking: lower the rate or the duration")
	}
	return nil
}
