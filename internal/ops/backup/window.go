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

// A window is how many batches a restore sends at once, and how much of each. What a group cannot commit by a request's deadline
// counts as failed, although it is still on its way. To send as much again would only lengthen that queue.
type window struct {
	mu       sync.Mutex
	halvings int
	underWay int // This counts batches.
	extra    int // So many may be under way, besides one for each of groupsAtOnce.
	changed  sync.Cond
}

func newWindow() *window {
	w := new(window)
	w.changed.L = &w.mu
	return w
}

// enter waits until one more batch may be sent. It needs no context, since the batches that it waits for have one.
// Each batch that is committed quickly lets another in, and one that is slow takes all of that back.
func (w *window) enter() (leave func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for w.underWay >= groupsAtOnce+w.extra {
		w.changed.Wait()
	}
	w.underWay++
	began := time.Now()
	return func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.underWay--
		if w.extra = min(w.extra+1, groupsAtOnce*(lanes-1)); time.Since(began) >= quickCommit {
			w.extra = 0
		}
		w.changed.Broadcast()
	}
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
