package poll

import (
	"runtime"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestEachCoreBelongsToOneSeat(t *testing.T) {
	for _, cores := range [][]int{{3}, {0, 1, 2, 3}, {1, 2, 5, 6, 7, 8, 9, 20, 21}} {
		seats := NewSeats(4)
		var all []int
		for number := range 4 {
			its := seats.share(number, cores)
			if all = append(all, its...); len(its) == 0 && number < len(cores) {
				t.Errorf("seat %d has none of %v", number, cores)
			}
		}
		if slices.Sort(all); !slices.Equal(all, cores) {
			t.Errorf("of %v, the seats have %v", cores, all)
		}
	}
}

func TestALoopKeepsToItsSeatOnlyWhileThatHelps(t *testing.T) {
	runtime.LockOSThread()
	time.Sleep(time.Millisecond) // The kernel has now counted some of the thread's time.
	all := len(allowedCores())
	if _, known := timeWithoutCore(); !known || all < 2 {
		t.Skip("this needs two cores, and a kernel that counts waits for them")
	}
	s, now := seat{of: NewSeats(all)}, time.Now()
	expect := func(when string, later, idle time.Duration, seated bool) {
		t.Helper()
		now = now.Add(later)
		var set unix.CPUSet
		kept := s.keep(now, now.Add(-idle))
		if err := unix.SchedGetaffinity(0, &set); err != nil || kept != seated || (set.Count() == 1) != seated {
			t.Fatalf("%s: seated is %v, on %d cores (%v)", when, kept, set.Count(), err)
		}
	}
	expect("idle", 0, time.Second, false)
	expect("busy", 0, 0, true)
	expect("still busy", time.Hour, 0, true)
	expect("idle again", time.Hour, time.Second, false)
	expect("busy again", 0, 0, true)
	s.waited -= time.Second
	expect("crowded", 2*seatReviewTime, 0, false)
	expect("soon after", 2*seatReviewTime, 0, false)
	expect("after a rest", seatRestTime, 0, true)
	expect("at the end", time.Hour, time.Second, false)
}

// B2330.
func TestOnlyALoopThatHasItsSeatToItselfHasALongSlice(t *testing.T) {
	runtime.LockOSThread()
	time.Sleep(time.Millisecond)
	slice := func() time.Duration {
		attr, err := unix.SchedGetAttr(0, 0)
		if err != nil || attr.Policy != unix.SCHED_NORMAL || attr.Runtime == 0 {
			t.Skip("this needs a kernel that lets a thread choose its slice")
		}
		return time.Duration(attr.Runtime)
	}
	if _, known := timeWithoutCore(); !known {
		t.Skip("this needs a kernel that counts waits for a core")
	}
	s, now, usual := seat{of: NewSeats(1)}, time.Now(), slice()
	expect := func(when string, later, idle, want time.Duration) {
		t.Helper()
		now = now.Add(later)
		if s.keep(now, now.Add(-idle)); slice() != want {
			t.Fatalf("%s: the slice is %v", when, slice())
		}
	}
	expect("just seated", 0, 0, usual)
	expect("after a review", time.Hour, 0, seatSlice)
	expect("idle", time.Hour, time.Second, usual)
	expect("seated again", 0, 0, usual)
	expect("after another review", time.Hour, 0, seatSlice)
	s.waited -= time.Second
	expect("crowded", 2*seatReviewTime, 0, usual)
	expect("after a rest", seatRestTime, 0, usual)
	expect("at the end", time.Hour, time.Second, usual)
}
