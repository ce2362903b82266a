package node

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/harrowgate/tappet/internal/core/engine"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/front/resp"
)

// A burst is taken in whole, since it will pass. But a node whose turns stay
// full is overloaded, and queueing more would only make every answer late. It
// then takes one turn's worth at a time, and refuses the rest at once.
const (
	burstRequestsMax = 1 << 16
	turnRequestsFull = resp.PipelineDepthMax
	burstTimeMax     = 200 * time.Millisecond
)

// inputs are what other goroutines have for one turn.
type inputs struct {
	requests []*group.Request
	// events each end some work that is itself bounded.
	events []func(*engine.Engine)
}

// The inbox gathers the next turn's inputs while the loop works on the last.
type inbox struct {
	wake  func()
	turns atomic.Uint64

	mu sync.Mutex
	inputs
	closed     bool
	calmAt     time.Time // when a turn was last far from full
	overloaded bool
}

// addRequests returns those for which there is no room.
func (in *inbox) addRequests(requests []*group.Request) (refused []*group.Request) {
	in.mu.Lock()
	limit := burstRequestsMax
	if in.closed {
		limit = 0
	} else if in.overloaded {
		limit = turnRequestsFull
	}
	n := max(0, min(len(requests), limit-len(in.requests)))
	in.requests = append(in.requests, requests[:n]...)
	in.mu.Unlock()
	in.wake()
	return requests[n:]
}

func (in *inbox) addEvent(event func(*engine.Engine)) {
	in.mu.Lock()
	in.events = append(in.events, event)
	in.mu.Unlock()
	in.wake()
}

// swap takes the gathered inputs, in exchange for the memory of the last turn's.
func (in *inbox) swap(turn *inputs, now time.Time) {
	clear(turn.requests)
	clear(turn.events)
	in.mu.Lock()
	defer in.mu.Unlock()
	*turn, in.inputs = in.inputs, inputs{turn.requests[:0], turn.events[:0]}
	in.turns.Add(1)
	if len(turn.requests) < turnRequestsFull/4 {
		in.calmAt = now
	}
	in.overloaded = now.Sub(in.calmAt) > burstTimeMax
}

// close returns the requests that no turn will take.
func (in *inbox) close() []*group.Request {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.closed = true
	return in.requests
}
