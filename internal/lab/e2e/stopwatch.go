package e2e

import (
	"sync"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/pause"
)

const (
	stopwatchTick = 20 * time.Millisecond
	freezeMin     = 500 * time.Millisecond // A busy machine keeps a sleeper waiting for much less.
)

// A Stopwatch tells apart the time for which the whole machine was frozen, as a virtual one can be.
// No node runs then, so none can be held to a promise. A node that stalls by itself gets no such excuse.
type Stopwatch struct {
	mu               sync.Mutex
	readAt, thawedAt time.Time
	elapsed          time.Duration
}

// StartStopwatch returns one that runs until the test ends.
func StartStopwatch(t testing.TB) *Stopwatch {
	s, ctx := &Stopwatch{readAt: time.Now()}, t.Context()
	go func() {
		for pause.For(ctx, stopwatchTick) {
			s.Elapsed()
		}
	}()
	return s
}

// Elapsed leaves out the freezes.
func (s *Stopwatch) Elapsed() time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now()
	if gap := now.Sub(s.readAt); gap < freezeMin {
		s.elapsed += gap
	} else {
		s.thawedAt = now
	}
	s.readAt = now
	return s.elapsed
}

// FrozeSince reports whether the machine has been frozen at any time after that one.
func (s *Stopwatch) FrozeSince(then time.Time) bool {
	s.Elapsed()
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.thawedAt.After(then)
}
