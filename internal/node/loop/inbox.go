package loop

import (
	"sync"

	"github.com/harrowgate/tappet/internal/core/engine"
	"github.com/harrowgate/tappet/internal/core/group"
)

// inputs are what other goroutines have for the loop. Each waits for its
// requests' answers, and each event ends some work that is itself bounded.
type inputs struct {
	requests []*group.Request
	events   []func(*engine.Engine)
}

// The inbox gathers the next turn's inputs while the loop works on the last.
type inbox struct {
	wake func()

	mu sync.Mutex
	inputs
	closed bool
}

// addRequests reports whether a turn will take them.
func (in *inbox) addRequests(requests []*group.Request) bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	if !in.closed {
		in.requests = append(in.requests, requests...)
		in.wake()
	}
	return !in.closed
}

func (in *inbox) addEvent(event func(*engine.Engine)) {
	in.mu.Lock()
	in.events = append(in.events, event)
	in.mu.Unlock()
	in.wake()
}

// moveTo adds to the turn's requests, and takes the memory of its events, which must have run.
func (in *inbox) moveTo(turn *inputs) {
	in.mu.Lock()
	defer in.mu.Unlock()
	turn.requests, in.requests = append(turn.requests, in.requests...), nil
	turn.events, in.events = in.events, turn.events
}

// close returns the requests that no turn will take.
func (in *inbox) close() []*group.Request {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.closed = true
	return in.requests
}
