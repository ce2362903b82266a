package loop

import (
	"sync"
	"sync/atomic"

	"github.com/harrowgate/tappet/internal/base/inturn"
	"github.com/harrowgate/tappet/internal/core/group"
)

const asideBatchesMax = 32

// aside is the engine's computing that nobody waits for. When it falls behind, the loop waits.
type aside struct {
	jobs    chan []func()
	pending sync.WaitGroup
	batches atomic.Int32 // that are pending
}

// run must have a goroutine of its own. A task may wait for these jobs, and hold up every helper meanwhile (B370).
func (a *aside) run() {
	for jobs := range a.jobs {
		for _, job := range jobs {
			job()
		}
		a.pending.Done()
		a.batches.Add(-1)
	}
}

func (w world) Aside(jobs []func()) {
	w.aside.pending.Add(1)
	w.aside.batches.Add(1)
	w.aside.jobs <- jobs
}

func (w world) AwaitAside()     { w.aside.pending.Wait() }
func (w world) BusyAside() bool { return w.aside.batches.Load() > 0 }

func (world) NewTask(run group.Pausing) group.Task { return inturn.New(run) }
