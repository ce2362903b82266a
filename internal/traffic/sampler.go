// Package traffic finds what keeps a node busy: its hottest tags, its busiest clients and its slowest commands.
//
// It looks at about a thousand requests a second, however many there are. The chance of a request grows with its cost, so a
// rare slow one is hardly ever missed, and each sample stands for as many requests as makes the estimates unbiased.
package traffic

import (
	"math"
	"math/rand/v2"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"github.com/harrowgate/tappet/internal/core/placement"
)

const (
	// SlowMin is the least time for which a request counts among the slow ones.
	SlowMin = 100 * time.Microsecond

	samplesPerWindow = 1000
	windowsKept      = 5
	keyBytesMax      = 100
)

// A Sample is one request, which may have several commands.
type Sample struct {
	Client   Client
	Addr     string // This is the HOST:PORT of the client's connection.
	Commands int
	Spans    bool  // It used keys of several slots.
	Keys     []Key // Some of the commands each have one here. It is zero for one that names no key.

	Took time.Duration // This is how long it ran, if that is known.
	Name string        // It is needed only from SlowMin on.
	Runs int           // The time was for so many of what Name names.

	cost   time.Duration
	chance float64 // This is the probability with which it was picked.
}

// A Client is the connections from one host that have one user and one name.
type Client struct {
	User string `json:"user"`
	Name string `json:"name,omitempty"`
	Host string `json:"host"`          // The Sampler fills this in.
	Via  string `json:"via,omitempty"` // This is the host of the proxy or the plain address that it goes through.
}

// Host returns the host of a HOST:PORT.
func Host(addr string) string {
	host, _, _ := net.SplitHostPort(addr)
	return host
}

// A Key is the first key of a command, and the part of it that decides its slot. Long ones are cut short.
type Key struct {
	Database  int
	Tag, Name string
	HasTag    bool // Otherwise the whole key decides.
}

// NewKey copies what it keeps of a key.
func NewKey(database int, key []byte) Key {
	tag := placement.Tag(key)
	return Key{database, shorten(tag), shorten(key), len(tag) < len(key)}
}

func shorten(text []byte) string {
	if len(text) > keyBytesMax {
		return string(text[:keyBytesMax]) + "…"
	}
	return string(text)
}

// A Sampler is for one goroutine, but for Recent. Its zero value is ready.
type Sampler struct {
	OneOf int // If it is set, so many samplers share the work, and each picks fewer.

	untilNext time.Duration // So much cost may pass before the next pick.
	gap       time.Duration // This is the mean of that. At 0, every request is picked.
	open      window
	closed    atomic.Pointer[Recent]
}

type window struct {
	began, ended time.Duration
	samples      []Sample
}

// Picks reports whether a request of this cost is to be a sample. If so, Add may follow.
func (s *Sampler) Picks(cost time.Duration) bool {
	if s.untilNext -= cost; s.untilNext > 0 {
		return false
	}
	s.draw()
	return true
}

// draw makes the picks a Poisson process, so that no pattern in the requests can dodge them.
func (s *Sampler) draw() { s.untilNext = time.Duration(rand.ExpFloat64() * float64(s.gap)) }

// Add keeps a request that was just picked.
func (s *Sampler) Add(cost time.Duration, sample Sample) {
	sample.cost, sample.chance, sample.Client.Host = cost, 1, Host(sample.Addr)
	if s.gap > 0 {
		sample.chance = -math.Expm1(-float64(cost) / float64(s.gap))
	}
	s.open.samples = append(s.open.samples, sample)
	if extra := len(s.open.samples) - 3*s.aim()/2; extra >= 0 && extra%(s.aim()/10) == 0 { // The load has risen suddenly.
		s.gap = max(2*s.gap, time.Microsecond)
		s.draw()
	}
}

func (s *Sampler) aim() int { return samplesPerWindow / max(1, s.OneOf) }

// EndWindow is to be called about once a second, with the time since the sampler was made.
func (s *Sampler) EndWindow(now time.Duration) {
	var cost float64
	for _, sample := range s.open.samples {
		cost += float64(sample.cost) / sample.chance
	}
	s.gap = time.Duration(cost / float64(s.aim()))
	s.draw()

	kept := s.Recent()
	s.open.ended = now
	s.closed.Store(new(slices.Concat(kept[len(kept)/windowsKept:], Recent{s.open})))
	s.open = window{began: now, samples: make([]Sample, 0, len(s.open.samples))}
}

// Recent returns the windows that have ended.
func (s *Sampler) Recent() Recent {
	if closed := s.closed.Load(); closed != nil {
		return *closed
	}
	return nil
}
