package node

import (
	"sync"

	"github.com/harrowgate/tappet/internal/engine"
	"github.com/harrowgate/tappet/internal/replica"
)

const inboxRequestsMax = 1 << 16

// inputs are what other goroutines have for one turn.
type inputs struct {
	requests []*replica.Request
	// events each end some work that is itself bounded.
	events []func(*engine.Engine)
}

// The inbox gathers the next turn's inputs while the loop works on the last.
type inbox struct {
	wake func()

	mu sync.Mutex
	inputs
	closed bool
}

func (in *inbox) addRequests(requests []*replica.Request) bool {
	in.mu.Lock()
	fits := !in.closed && len(in.requests) < inboxRequestsMax
	if fits {
		in.requests = append(in.requests, requests...)
	}
	in.mu.Unlock()
	in.wake()
	return fits
}

func (in *inbox) addEvent(event func(*engine.Engine)) {
	in.mu.Lock()
	in.events = append(in.events, event)
	in.mu.Unlock()
	in.wake()
}

// swap takes the gathered inputs, in exchange for the memory of the last turn's.
func (in *inbox) swap(turn *inputs) {
	clear(turn.requests)
	clear(turn.events)
	in.mu.Lock()
	defer in.mu.Unlock()
	*turn, in.inputs = in.inputs, inputs{turn.requests[:0], turn.events[:0]}
}

// close returns the requests that no turn will take.
func (in *inbox) close() []*replica.Request {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.closed = true
	return in.requests
}
