package loop

import (
	"sync"
	"sync/atomic"
)

const asideBatchesMax = 32

// aside is the engine's computing that nobody waits for. When it falls behind, the loop waits.
//
// The last helper does it between shifts, if there is one. A thread of its own would
// be one too many for the cores, and would now and then take a core from a turn's task.
type aside struct {
	jobs    chan []func()
	begun   []func() // This is the rest of the present batch.
	pending sync.WaitGroup
	batches atomic.Int32 // that are pending
}

// run is for a node that has no helpers.
func (a *aside) run() {
	for a.begun = range a.jobs {
		for a.step() {
		}
	}
}

// step runs the next job, and reports whether there was one.
func (a *aside) step() bool {
	if len(a.begun) == 0 && len(a.jobs) > 0 {
		a.begun = <-a.jobs
	}
	if len(a.begun) == 0 {
		return false
	}
	a.begun[0]()
	if a.begun = a.begun[1:]; len(a.begun) == 0 {
		a.begun = nil
		a.pending.Done()
		a.batches.Add(-1)
	}
	return true
}

func (w world) Aside(jobs []func()) {
	w.aside.pending.Add(1)
	w.aside.batches.Add(1)
	w.aside.jobs <- jobs
	if helpers := w.crew.helpers; len(helpers) > 0 {
		helpers[len(helpers)-1].Ring()
	}
}

func (w world) AwaitAside()     { w.aside.pending.Wait() }
func (w world) BusyAside() bool { return w.aside.batches.Load() > 0 }
