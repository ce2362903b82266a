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

func TestTheLastSeatHasTheCoreOfTheDisk(t *testing.T) {
	const text = `           CPU0       CPU2       CPU3       CPU5
  26:          9          0          0          0  IO-APIC   4-edge      ttyS0
  36:          0      74746          0          7  PCI-MSIX-0000:00:02.0   1-edge      virtio1-req.0
 LOC:          1          1     999999          1   Local timer interrupts
 ERR:          0
`
	for count := 1; count <= 6; count++ {
		for offset := range count {
			seats := Seats{count: count, offset: offset, interrupts: parseInterrupts(text)}
			if last := seats.share(min(count, 4)-1, []int{0, 2, 3, 5}); !slices.Contains(last, 2) {
				t.Errorf("the last of %d seats has the cores %v", count, last)
			}
		}
	}
}

func TestAChoreIsDoneOnTheLastSeatAndLeavesItsThreadFree(t *testing.T) {
	runtime.LockOSThread()
	cores := allowedCores()
	seats := NewSeats(len(cores))
	var during, after unix.CPUSet
	seats.OnLast(func() { _ = unix.SchedGetaffinity(0, &during) })
	_ = unix.SchedGetaffinity(0, &after)
	if last := seats.share(len(cores)-1, cores); during.Count() != 1 || !during.IsSet(last[0]) || after.Count() != len(cores) {
		t.Errorf("it had %d of %d cores, and then %d", during.Count(), len(cores), after.Count())
	}
}

func TestALoopKeepsToItsSeatOnlyWhileThatHelps(t *testing.T) {
	runtime.LockOSThread()
	time.Sleep(time.Millisecond) // The kernel has now counted some of the thread's time.
	all := len(allowedCores())
	if _, known := timeWithoutCore(); !known || all < 2 {
		t.Skip("this needs two cores, and a kernel that counts waits for them")
	}
	s, now, others := seat{of: NewSeats(all)}, time.Now(), time.Duration(0)
	s.of.others = func() time.Duration { return others }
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
	for range 4 {
		s.waited -= time.Second
		expect("held up by its own process, or by the host", 2*seatReviewTime, 0, true)
	}
	s.waited, others = s.waited-time.Second, others+time.Second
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
	s, now, usual, others := seat{of: NewSeats(1)}, time.Now(), slice(), time.Duration(0)
	s.of.others = func() time.Duration { return others }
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
	expect("in doubt", 2*seatReviewTime, 0, usual)
	s.waited -= time.Second
	expect("held up by no other program", 2*seatReviewTime, 0, seatSlice)
	s.waited, others = s.waited-time.Second, others+time.Second
	expect("crowded", 2*seatReviewTime, 0, usual)
	expect("after a rest", seatRestTime, 0, usual)
	expect("at the end", time.Hour, time.Second, usual)
}
