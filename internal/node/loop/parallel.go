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
	open    atomic.Bool // The rest has been set.
	task    func(int)
	taken   []atomic.Bool
	ended   atomic.Int32
	running sync.WaitGroup
}

// crew is the loop's record of its helpers. Like a loop, a busy helper sleeps in the kernel and keeps its thread.
// It is then quick to wake, even while Go collects garbage, and its groups are still in its core's cache.
type crew struct {
	helpers []*poll.Bell
	running sync.WaitGroup
	ended   atomic.Bool
	shift   atomic.Pointer[shift] // This is the latest.
	called  bool                  // Helpers are on their way to it, and it has yet to open.
	worked  bool                  // They had one in the last turn.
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

func (l *Loop) startCrew() error {
	l.aside.jobs = make(chan []func(), asideBatchesMax)
	l.crew.running.Go(l.aside.run)
	for nth := 1; nth <= l.config.Helpers; nth++ {
		bell, err := poll.NewBell()
		if err != nil {
			l.endCrew()
			return err
		}
		l.crew.helpers = append(l.crew.helpers, bell)
		l.crew.running.Go(func() { l.help(nth, bell) })
	}
	return nil
}

// endCrew is for when the engine has closed.
func (l *Loop) endCrew() {
	close(l.aside.jobs)
	l.crew.ended.Store(true)
	l.crew.call()
	l.crew.running.Wait()
	for _, bell := range l.crew.helpers {
		bell.Close()
	}
}

func (l *Loop) help(nth int, bell *poll.Bell) {
	var busyAt time.Time
	for joined := (*shift)(nil); !l.crew.ended.Load(); {
		if s := l.crew.shift.Load(); s != joined {
			if joined = s; spinUntil(s.open.Load) {
				s.work(nth, 1+l.config.Helpers)
				busyAt = time.Now()
			}
		}
		bell.Wait(busyAt)
	}
}

func (c *crew) call() {
	c.called = true
	c.shift.Store(new(shift))
	for _, helper := range c.helpers {
		helper.Ring()
	}
}

// expect has the helpers wake while the loop hears its peers, if this turn is likely to need them.
func (l *Loop) expect(worthSharing bool) {
	c := &l.crew
	likely := c.worked && worthSharing
	if c.called, c.worked = false, false; likely {
		c.call()
	}
}

// Parallel has the loop take tasks too. So a helper that is slow to wake holds up nothing, and only finds none left.
func (w world) Parallel(n int, task func(int)) {
	c := &w.crew
	if !c.called {
		c.call()
	}
	c.called, c.worked = false, true
	s := c.shift.Load()
	s.task, s.taken = task, make([]atomic.Bool, n)
	s.running.Add(n)
	s.open.Store(true)
	s.work(0, 1+w.config.Helpers)
	spinUntil(func() bool { return int(s.ended.Load()) == n })
	s.running.Wait()
}

// Lock spins for longer than Go does. The lock is held for microseconds, and a thread that slept for it would hold up the turn.
func (w world) Lock() {
	if !w.shared.TryLock() && !spinUntil(w.shared.TryLock) {
		w.shared.Lock()
	}
}

func (w world) Unlock() { w.shared.Unlock() }
