package loop

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A thread takes about 0.1 ms to wake, and this many requests take a little longer.
	parallelRequestsMin = 128
	// A thread would take as long to wake again, so none sleeps until it has waited this long for another.
	spinTimeMax = 300 * time.Microsecond
)

// A shift is one call of Parallel.
type shift struct {
	tasks        atomic.Int32 // It is 0 until the rest has been set.
	task         func(int)
	begun, ended atomic.Int32
	running      sync.WaitGroup
}

// crew is the loop's record of its helpers.
type crew struct {
	called *shift // Helpers are on their way to it.
	worked bool   // They had some in the last turn.
}

func spinUntil(done func() bool) {
	for began := time.Now(); !done() && time.Since(began) < spinTimeMax; {
	}
}

func (s *shift) work() {
	for n := s.tasks.Load(); n > 0; {
		i := s.begun.Add(1)
		if i > n {
			return
		}
		s.task(int(i - 1))
		s.running.Done()
		s.ended.Add(1)
	}
}

func (l *Loop) callHelpers() *shift {
	s := new(shift)
	for range l.config.Helpers {
		go func() {
			spinUntil(func() bool { return s.tasks.Load() > 0 })
			s.work()
		}()
	}
	return s
}

// expect has the helpers wake while the loop hears its peers, if this turn is likely to need them.
func (l *Loop) expect(requests int) {
	likely := l.crew.worked && requests >= parallelRequestsMin
	if l.crew = (crew{}); likely {
		l.crew.called = l.callHelpers()
	}
}

// Parallel has the loop take tasks too. So a helper that is slow to wake holds up nothing, and only finds none left.
func (w world) Parallel(n int, task func(int)) {
	s := w.crew.called
	if s == nil {
		s = w.callHelpers()
	}
	w.crew = crew{worked: true}
	s.task = task
	s.running.Add(n)
	s.tasks.Store(int32(n))
	s.work()
	spinUntil(func() bool { return int(s.ended.Load()) == n })
	s.running.Wait()
}

func (w world) Lock()   { w.shared.Lock() }
func (w world) Unlock() { w.shared.Unlock() }
