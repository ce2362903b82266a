package node

import (
	"sync"

	"github.com/harrowgate/tappet/internal/engine"
	"github.com/harrowgate/tappet/internal/placement"
	"github.com/harrowgate/tappet/internal/replica"
)

const (
	inboxRequestsMax   = 1 << 16
	inboxFrameBytesMax = 16 << 20
)

// inputs are what one turn takes in.
type inputs struct {
	requests   []*replica.Request
	frames     []frameEnd
	frameBytes []byte
	// events each end some work that is itself bounded.
	events []func(*engine.Engine)
}

type frameEnd struct {
	from placement.NodeID
	end  int
}

// The inbox gathers the next turn's inputs while the loop works on the last.
type inbox struct {
	wake chan struct{}

	mu sync.Mutex
	inputs
	room   sync.Cond
	closed bool
}

func (in *inbox) init() { in.wake, in.room.L = make(chan struct{}, 1), &in.mu }

func signal(wake chan struct{}) {
	select {
	case wake <- struct{}{}:
	default:
	}
}

func (in *inbox) addRequests(requests []*replica.Request) bool {
	in.mu.Lock()
	fits := !in.closed && len(in.requests) < inboxRequestsMax
	if fits {
		in.requests = append(in.requests, requests...)
	}
	in.mu.Unlock()
	signal(in.wake)
	return fits
}

func (in *inbox) addFrame(from placement.NodeID, frame []byte) {
	in.mu.Lock()
	for len(in.frameBytes) >= inboxFrameBytesMax && !in.closed {
		in.room.Wait()
	}
	in.frameBytes = append(in.frameBytes, frame...)
	in.frames = append(in.frames, frameEnd{from, len(in.frameBytes)})
	in.mu.Unlock()
	signal(in.wake)
}

func (in *inbox) addEvent(event func(*engine.Engine)) {
	in.mu.Lock()
	in.events = append(in.events, event)
	in.mu.Unlock()
	signal(in.wake)
}

// swap takes the gathered inputs, in exchange for the memory of the last turn's.
func (in *inbox) swap(turn *inputs) {
	clear(turn.requests)
	clear(turn.events)
	empty := inputs{turn.requests[:0], turn.frames[:0], turn.frameBytes[:0], turn.events[:0]}
	in.mu.Lock()
	*turn, in.inputs = in.inputs, empty
	in.mu.Unlock()
	in.room.Broadcast()
}

// close returns the requests that no turn will take.
func (in *inbox) close() []*replica.Request {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.closed = true
	in.room.Broadcast()
	return in.requests
}
