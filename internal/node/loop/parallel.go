package loop

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/harrowgate/tappet/internal/net/poll"
)

const (
	// A thread takes about 0.1 ms to wake, so less work than this would be done by then.
	parallelWorkMin = 256 * time.Microsecond
	// A thread would take as long to wake again, so none sleeps until it has waited this long for another.
	spinTimeMax = 300 * time.Microsecond
)

// A shift is one call of Parallel.
type shift struct {
	task    func(int)
	taken   []atomic.Bool
	ended   atomic.Int32
	running sync.WaitGroup
}

// crew is the loop's record of its helpers. Like a loop, a busy helper sleeps in the kernel and keeps its thread.
// It is then quick to wake, even while Go collects garbage, and its groups are still in its core's cache.
type crew struct {
	helpers  poll.Bells
	running  sync.WaitGroup
	ended    atomic.Bool
	shift    atomic.Pointer[shift] // This is the latest.
	expected atomic.Bool           // Another is likely to come at once.
	worked   bool                  // They had one in the last turn.
}

// spinUntil reports whether the wait was short enough.
func spinUntil(done func() bool) bool {
	for began := time.Now(); !done(); {
		if time.Since(began) >= spinTimeMax {
			return false
		}
	}
	return true
}

// work has the nth of so many threads take its own tasks, and then any that are left, the smallest first.
func (s *shift) work(nth, threads int) {
	for i := nth; i < len(s.taken); i += threads {
		s.try(i)
	}
	for i := len(s.taken) - 1; i >= 0; i-- {
		s.try(i)
	}
}

func (s *shift) try(i int) {
	if !s.taken[i].Load() && !s.taken[i].Swap(true) {
		s.task(i)
		s.running.Done()
		s.ended.Add(1)
	}
}

// startCrew gives even a node that shares out no turns one helper, for the work aside.
func (l *Loop) startCrew() error {
	l.aside.jobEnded.L = &l.aside.mu
	for range max(1, l.config.Helpers) {
		bell, err := poll.NewBell()
		if err != nil {
			l.endCrew()
			return err
		}
		bell.TakeSeat(l.config.Seats)
		l.crew.helpers = append(l.crew.helpers, bell)
	}
	if l.config.Helpers > 0 {
		l.crew.helpers.SendFor(l.config.ClientLoops)
	}
	for i, bell := range l.crew.helpers {
		l.crew.running.Go(func() { l.help(i+1, bell) })
	}
	return nil
}

// endCrew is for when the engine has closed.
func (l *Loop) endCrew() {
	l.crew.ended.Store(true)
	l.crew.ring()
	l.crew.running.Wait()
	l.crew.helpers.Close()
}

// help puts a turn's tasks first, since requests wait for those. Jobs are short, so it is never long in coming to them.
func (l *Loop) help(nth int, bell *poll.Bell) {
	c := &l.crew
	var joined *shift
	var busyAt time.Time
	hasOpened := func() bool { return c.shift.Load() != joined }
	for !c.ended.Load() {
		switch {
		case hasOpened():
			joined = c.shift.Load()
			joined.work(nth, 1+l.config.Helpers)
			busyAt = time.Now()
		case l.aside.runOne():
		case c.expected.Load() && spinUntil(hasOpened):
		default:
			bell.Wait(busyAt)
		}
	}
}

func (c *crew) ring() {
	for _, helper := range c.helpers {
		helper.Ring()
	}
}

// expect has the helpers wake while the loop hears its peers, if this turn is likely to need them.
func (l *Loop) expect(worthSharing bool) {
	c := &l.crew
	likely := c.worked && worthSharing
	c.worked = false
	if c.expected.Store(likely); likely {
		c.ring()
	}
}

// Parallel has the loop take tasks too. So a helper that is slow to wake holds up nothing, and only finds none left.
func (w world) Parallel(n int, task func(int)) {
	c, s := &w.crew, &shift{task: task, taken: make([]atomic.Bool, n)}
	s.running.Add(n)
	c.worked, w.stopwatch.shared = true, true
	c.shift.Store(s)
	c.expected.Store(false)
	c.ring() // Even one that has been told to expect it may have stopped waiting (B2120).
	s.work(0, 1+w.config.Helpers)
	ranOut := time.Now()
	spinUntil(func() bool { return int(s.ended.Load()) == n })
	s.running.Wait()
	w.stopwatch.shared = false
	w.stopwatch.begin(w.stopwatch.beginAt(awaiting, ranOut))
}

// Lock spins for longer than Go does. The lock is held for microseconds, and a thread that slept for it would hold up the turn.
func (w world) Lock() {
	if !w.shared.TryLock() && !spinUntil(w.shared.TryLock) {
		w.shared.Lock()
	}
}

func (w world) Unlock() { w.shared.Unlock() }
