package backup

import (
	"sync"
	"time"
)

const (
	halvingsMax = 5
	// quickCommit is short enough that twice as much would still be committed well within a request's deadline.
	quickCommit = 500 * time.Millisecond
)

// A window is how much of a batch a restore sends at once. What a group cannot commit by a request's deadline
// counts as failed, although it is still on its way. To send as much again would only lengthen that queue.
type window struct {
	mu       sync.Mutex
	halvings int
}

// fit returns as many of the first ops as may be sent now, and at least one.
func (w *window) fit(ops []op) []op {
	w.mu.Lock()
	room := batchBytesMax >> w.halvings
	w.mu.Unlock()
	for i, o := range ops {
		for _, arg := range o.Args {
			room -= len(arg)
		}
		if room <= 0 {
			return ops[:i+1]
		}
	}
	return ops
}

// adapt is told how each request went.
func (w *window) adapt(took time.Duration, err error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if err != nil {
		w.halvings = min(w.halvings+1, halvingsMax)
	} else if took < quickCommit {
		w.halvings = max(w.halvings-1, 0)
	}
}
