package fault

import (
	"sync"
	"time"

	"github.com/harrowgate/tappet/internal/core/engine"
	"github.com/harrowgate/tappet/internal/node/loop"
)

// Clock returns a clock that steps and drifts. What drift has gained, it keeps.
func (in *Injector) Clock(real loop.Clock) loop.Clock {
	var mu sync.Mutex
	var gained time.Duration
	last := real().Monotonic
	return func() engine.Time {
		mu.Lock()
		defer mu.Unlock()
		s, now := in.current.Load(), real()
		if s.ClockDrift != 0 || s.WallStep != 0 {
			in.feel(s, ClockWrong)
		}
		gained += time.Duration(s.ClockDrift * float64(now.Monotonic-last))
		last = now.Monotonic
		return engine.Time{Monotonic: now.Monotonic + gained, Wall: now.Wall + (gained + s.WallStep).Milliseconds()}
	}
}
