package poll

import (
	"math/rand/v2"
	"runtime"
	"slices"
	"time"
)

// This file keeps a process's busy loops on different cores. In a virtual machine the kernel takes an idle core for one that the host has taken away.
// So it would often wake a loop on the core of another, to wait there for milliseconds beside cores with nothing to do. See journal/engine-on-every-core.md.

const (
	// A loop leaves its seat once it has had little to do for so long.
	seatIdleMax = 100 * time.Millisecond
	// A seat is reviewed so often. A loop that shares it with another program is better off wherever the kernel puts it, and does without for a while.
	seatReviewTime, seatRestTime = 500 * time.Millisecond, 5 * time.Second
	// That is so if the loop has waited for its cores for over the first part of that time, and other programs have computed there for over the second.
	// Waiting alone does not show it. The host of a virtual machine causes that too, as do the process's own chores, and a loop
	// that left its seat for those would only land on another loop's. See journal/the-bad-seconds.md.
	seatWaitParts, seatOthersParts = 6, 2
	// The kernel finishes a sync on a thread of its own, which must run on the core that takes the disk's interrupts. It waits there until a busy
	// thread has had its time slice, unless that slice is longer than its own. So a loop that has had its seat to itself asks for a long one.
	// Loops that share cores must not, as they would hold each other up for that long. See journal/the-slowest-writes.md.
	seatSlice = 20 * time.Millisecond
)

// Seats divide the cores that a process may use among its loops. If those are too few, the last loops get none.
//
// The last seat is for the loop that others depend on least. It has the core that takes the most interrupts, since the kernel can spend a quarter of that on a busy disk.
type Seats struct {
	count, given int
	offset       int // Processes that share cores should not all have their busiest loop on the same one.
	interrupts   interrupts
	others       func() time.Duration // It rises by the time for which other programs compute on the process's cores.
}

// NewSeats returns so many.
func NewSeats(count int) *Seats {
	return &Seats{count: count, offset: rand.N(count), interrupts: readInterrupts(), others: timeOfOthers}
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

// OnLast does a chore that holds its core for milliseconds, on the last seat. Nil Seats have it done anywhere.
func (s *Seats) OnLast(chore func()) {
	if cores := allowedCores(); s != nil && len(cores) > 0 {
		runtime.LockOSThread()
		keepTo(s.share(min(s.count, len(cores))-1, cores))
		defer roam()
	}
	chore()
}

// roam lets the calling thread use all the cores again, and reports whether it does. No other goroutine may get a thread that is still confined.
func roam() bool {
	free := keepTo(allowedCores())
	if free {
		runtime.UnlockOSThread()
	}
	return free
}

// share returns one seat's part of the cores.
func (s *Seats) share(number int, cores []int) (its []int) {
	if len(cores) == 0 {
		return nil
	}
	seats, first := min(s.count, len(cores)), s.offset%len(cores)
	order := slices.Concat(cores[first:], cores[:first])
	busiest := s.interrupts.busiest(order)
	order[seats-1], order[busiest] = order[busiest], order[seats-1]
	for i := number; number < seats && i < len(order); i += seats {
		its = append(its, order[i])
	}
	return its
}

// A seat is one loop's.
type seat struct {
	of     *Seats
	number int

	taken    bool
	alone    bool          // The last review found that no other program wanted its cores.
	reviewAt time.Time     // If it is not taken, it is not tried before this.
	takenAt  time.Time     // Then its thread
	waited   time.Duration // had waited so long for a core.

	inDoubt  bool          // It had waited long before the last review,
	othersAt time.Duration // and this is what Seats.others said then.
}

// keep takes or leaves the seat, and reports whether the loop has it. It is then tied to its thread.
func (s *seat) keep(now, busyAt time.Time) bool {
	if s.of == nil {
		return false
	}
	wanted := now.Sub(busyAt) < seatIdleMax
	if s.taken && !wanted {
		s.alone, s.inDoubt = false, false
		s.leave()
	} else if s.taken && now.After(s.reviewAt) {
		s.review(now)
		s.leave() // The process may have been given other cores.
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

func (s *seat) leave() {
	setSlice(0)
	s.taken = !roam()
}

// review asks what other programs have used only once the loop has waited, since that is slow to find out on a large machine.
func (s *seat) review(now time.Time) {
	waited, _ := timeWithoutCore()
	length := now.Sub(s.takenAt)
	if waited-s.waited <= length/seatWaitParts {
		s.alone, s.inDoubt = true, false
		return
	}
	others := s.of.others()
	crowded := s.inDoubt && others-s.othersAt > length/seatOthersParts
	s.alone, s.inDoubt, s.othersAt = s.inDoubt && !crowded, !crowded, others
	if crowded {
		s.reviewAt = now.Add(seatRestTime)
	}
}
