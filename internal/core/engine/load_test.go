package engine

import (
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/command/commandtest"
)

func TestLateTicksCountInTheWaitUnlessWorkExplainsThem(t *testing.T) {
	const late = 5 * time.Millisecond
	for worked, counts := range map[time.Duration]bool{0: true, late / 5: true, late: false, 2 * late: false} {
		e := newShelf(t).engine
		e.Probed(time.Millisecond)
		for range 20 {
			e.Begin(Time{Monotonic: e.NextTick() + late})
			e.Worked(worked)
			e.Synced(e.synced, time.Millisecond)
			e.Flush()
		}
		if wait := e.Status().Wait; (wait > late) != counts || wait < time.Millisecond {
			t.Errorf("after %v of work in each turn, a write would wait %v", worked, wait)
		}
	}
}

func TestStatesAreMeasuredWhenNothingIsBeingAppliedOrElseSoon(t *testing.T) {
	for _, staysBusy := range []bool{false, true} {
		s := newShelf(t)
		e := s.engine
		commandtest.Run(e.Group(1).State(), commandtest.Batch("incrby", "k", 0), 0, new(command.Reply))
		s.busyAside, e.measureDue = true, true
		for range untendedTicksMax - 1 {
			e.tickStorage()
			e.Flush()
		}
		if e.stateBytes != 0 {
			t.Error("the loop waited for what was being applied")
		}
		s.busyAside = staysBusy
		if staysBusy {
			e.tickStorage()
		}
		e.Flush()
		if e.stateBytes == 0 {
			t.Errorf("it was not measured; the other thread stays busy: %v", staysBusy)
		}
	}
}

func TestTimeForStrangersIsExcusedOnlyWhileTheyTakeIt(t *testing.T) {
	e := newShelf(t).engine
	excusedAfter := func(ticks int, greeted time.Duration) time.Duration {
		for range ticks {
			e.Begin(Time{Monotonic: e.NextTick()})
			e.Greeted(greeted)
			e.Flush()
		}
		return e.policy.Occupied
	}
	if excused := excusedAfter(100, 5*time.Millisecond); excused < 70*time.Millisecond || excused > 90*time.Millisecond {
		t.Errorf("while strangers take a quarter of a core, %v of a wait is excused", excused)
	}
	if excused := excusedAfter(100, 0); excused > time.Millisecond {
		t.Errorf("2 s after they have left, %v is still excused", excused)
	}
}

// A real node with nine busy loops on its core had ticks this late under a flood, and a wait of 133 ms. With no flood that was 50 ms.
func TestStrangersExcuseTheLatenessThatTheyCauseOnAStarvedNode(t *testing.T) {
	e := newShelf(t).engine
	excused := func(greeted time.Duration) time.Duration {
		for range 200 {
			e.Begin(Time{Monotonic: e.NextTick() + 12*time.Millisecond})
			e.Greeted(greeted)
			e.Flush()
		}
		return e.policy.Occupied
	}
	if flood := excused(2500 * time.Microsecond); flood < 133*time.Millisecond {
		t.Errorf("a flood excuses only %v", flood)
	}
	if logins := excused(20 * time.Microsecond); logins > 2*time.Millisecond {
		t.Errorf("a few logins excuse %v", logins)
	}
}
