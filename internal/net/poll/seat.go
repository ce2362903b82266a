package poll

import (
	"math/rand/v2"
	"runtime"
	"time"
)

// This file keeps a process's busy loops on different cores. In a virtual machine the kernel takes an idle core for one that the host has taken away.
// So it would often wake a loop on the core of another, to wait there for milliseconds beside cores with nothing to do. See journal/engine-on-every-core.md.

const (
	// A loop leaves its seat once it has had little to do for so long.
	seatIdleMax = 100 * time.Millisecond
	// A seat is reviewed so often. A loop that has spent over a part of that time waiting for its cores shares them with something else.
	// It is then better off wherever the kernel puts it, and does without a seat for a while.
	seatReviewTime, seatWaitParts, seatRestTime = 500 * time.Millisecond, 6, 5 * time.Second
	// The kernel finishes a sync on a thread of its own, which must run on the core that takes the disk's interrupts. It waits there until a busy
	// thread has had its time slice, unless that slice is longer than its own. So a loop that has had its seat to itself asks for a long one.
	// Loops that share cores must not, as they would hold each other up for that long. See journal/the-slowest-writes.md.
	seatSlice = 20 * time.Millisecond
)

// Seats divide the cores that a process may use among its loops. If those are too few, the last loops get none.
type Seats struct {
	count, given int
	offset       int           // Processes that share cores should not all have their busiest loop on the same one.
	waitParts    time.Duration // See seatWaitParts.
}

// NewSeats returns so many.
func NewSeats(count int) *Seats {
	return &Seats{count: count, offset: rand.N(count), waitParts: seatWaitParts}
}

// NewFullSeats is for loops that fill all the cores, so that the process's other threads must use the seats too.
// Such a loop keeps its seat until it waits nearly as much as it would beside another busy one.
func NewFullSeats(count int) *Seats {
	s := NewSeats(count)
	s.waitParts = 3
	return s
}

// Give has each of the loops, which have yet to begin, keep to the next seat while it is busy. Nil Seats give nothing.
func (s *Seats) Give(loops ...*Poller) {
	for _, p := range loops {
		if s != nil {
			p.seat = seat{of: s, number: s.given}
			s.given++
		}
	}
}

// share returns one seat's part of the cores.
func (s *Seats) share(number int, cores []int) (its []int) {
	seats := min(s.count, len(cores))
	for i, core := range cores {
		if (i+s.offset)%seats == number {
			its = append(its, core)
		}
	}
	return its
}

// A seat is one loop's.
type seat struct {
	of     *Seats
	number int

	taken    bool
	alone    bool          // The last review found that nothing else wanted its cores.
	reviewAt time.Time     // If it is not taken, it is not tried before this.
	takenAt  time.Time     // Then its thread
	waited   time.Duration // had waited so long for a core.
}

// keep takes or leaves the seat, and reports whether the loop has it. It is then tied to its thread.
func (s *seat) keep(now, busyAt time.Time) bool {
	if s.of == nil {
		return false
	}
	wanted := now.Sub(busyAt) < seatIdleMax
	if s.taken && (!wanted || now.After(s.reviewAt)) {
		s.alone = s.leave(now) && wanted
	}
	if !s.taken && wanted && !now.Before(s.reviewAt) {
		s.take(now)
	}
	return s.taken
}

func (s *seat) take(now time.Time) {
	keepThread(true)
	var known bool
	s.waited, known = timeWithoutCore()
	cores := s.of.share(s.number, allowedCores())
	s.taken, s.takenAt, s.reviewAt = known && len(cores) > 0 && keepTo(cores), now, now.Add(seatReviewTime)
	if !s.taken {
		runtime.UnlockOSThread()
	} else if s.alone {
		setSlice(seatSlice)
	}
}

// leave reports whether the loop has seldom had to wait for its cores.
func (s *seat) leave(now time.Time) (alone bool) {
	waited, _ := timeWithoutCore()
	if alone = waited-s.waited <= max(now.Sub(s.takenAt), seatReviewTime)/s.of.waitParts; !alone {
		s.reviewAt = now.Add(seatRestTime)
	}
	setSlice(0)
	if s.taken = !keepTo(allowedCores()); !s.taken { // No other goroutine may get a thread that is still confined.
		runtime.UnlockOSThread()
	}
	return alone
}
