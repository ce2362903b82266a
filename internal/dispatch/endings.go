package dispatch

import "sync"

// endings are those of calls that could not be started. One call's end may start another, without
// limit, so none ends on the stack that starts it. They wait here, for one goroutine at most.
type endings struct {
	mu      sync.Mutex
	waiting []func()
	running bool
}

func (e *endings) add(end func()) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.waiting = append(e.waiting, end)
	if !e.running {
		e.running = true
		go e.run()
	}
}

func (e *endings) run() {
	for batch := e.take(); len(batch) > 0; batch = e.take() {
		for _, end := range batch {
			end()
		}
	}
}

func (e *endings) take() (batch []func()) {
	e.mu.Lock()
	defer e.mu.Unlock()
	batch, e.waiting, e.running = e.waiting, nil, len(e.waiting) > 0
	return batch
}
