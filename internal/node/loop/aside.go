package loop

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/harrowgate/tappet/internal/base/inturn"
	"github.com/harrowgate/tappet/internal/core/engine"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// asideJobsMax is about 20 ms of work. The loop does any more itself.
const asideJobsMax = 512

// aside is the engine's computing that nobody waits for. Helpers do it between their tasks, and whoever
// does have to wait does it too. So no wait depends on a free helper, of which there may be none (B370).
type aside struct {
	pending atomic.Int32 // So many jobs have yet to end.

	mu       sync.Mutex
	backlogs []*backlog // The oldest is first. A group has one only while it has jobs.
	jobEnded sync.Cond
}

// A backlog is one group's jobs.
type backlog struct {
	group   placement.GroupID
	jobs    []func()
	running bool // The first of them has begun.
}

func (a *aside) add(jobs []engine.Job) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.pending.Add(int32(len(jobs)))
	for _, job := range jobs {
		b := a.backlogOf(job.Group)
		if b == nil {
			b = &backlog{group: job.Group}
			a.backlogs = append(a.backlogs, b)
		}
		b.jobs = append(b.jobs, job.Run)
	}
}

func (a *aside) backlogOf(id placement.GroupID) *backlog {
	return a.first(func(b *backlog) bool { return b.group == id })
}

func (a *aside) first(fits func(*backlog) bool) *backlog {
	if i := slices.IndexFunc(a.backlogs, fits); i >= 0 {
		return a.backlogs[i]
	}
	return nil
}

// runOne reports whether there was a job to run.
func (a *aside) runOne() bool {
	if a.pending.Load() == 0 {
		return false
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	b := a.first(func(b *backlog) bool { return !b.running })
	if b != nil {
		a.runNext(b)
	}
	return b != nil
}

// finish returns once a group has no job left.
func (a *aside) finish(id placement.GroupID) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for b := a.backlogOf(id); b != nil && len(b.jobs) > 0; {
		if b.running {
			a.jobEnded.Wait()
		} else {
			a.runNext(b)
		}
	}
}

// runNext lets go of the lock meanwhile.
func (a *aside) runNext(b *backlog) {
	job := b.jobs[0]
	b.running = true
	a.mu.Unlock()
	job()
	a.mu.Lock()
	if b.jobs[0], b.jobs, b.running = nil, b.jobs[1:], false; len(b.jobs) == 0 {
		a.backlogs = slices.DeleteFunc(a.backlogs, func(other *backlog) bool { return other == b })
	}
	a.pending.Add(-1)
	a.jobEnded.Broadcast()
}

func (w world) Aside(jobs []engine.Job) {
	w.aside.add(jobs)
	w.crew.ring()
	if w.aside.pending.Load() <= asideJobsMax {
		return
	}
	defer w.stopwatch.begin(w.stopwatch.begin(awaiting))
	for w.aside.pending.Load() > asideJobsMax {
		if !w.aside.runOne() { // Each group that has jobs has a helper.
			w.aside.finish(jobs[0].Group)
			return
		}
	}
}

func (w world) AwaitAside(id placement.GroupID) {
	defer w.stopwatch.begin(w.stopwatch.begin(awaiting))
	w.aside.finish(id)
}

func (w world) BusyAside() bool { return w.aside.pending.Load() > 0 }

func (world) NewTask(run group.Pausing) group.Task { return inturn.New(run) }
