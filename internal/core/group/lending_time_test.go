package group

import (
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/reply/replytest"
	"github.com/harrowgate/tappet/internal/lab/known"
)

// addsTime is a script that makes its TIME a member of the set c.
type addsTime struct{ tellsTime }

func (addsTime) Run(e *command.Eval, _ time.Duration) (time.Duration, error) {
	now, err := e.Call(argsOf([]string{"time"}))
	if err != nil {
		return 0, err
	}
	added, err := e.Call(argsOf([]string{"sadd", "c", replytest.Show(&now)}))
	if err != nil {
		return 0, err
	}
	return 0, e.Return(added.Next())
}

func TestScriptsThatWriteOneKeyGetDifferentTimesAtAnyHome(t *testing.T) {
	w := newTrio(t)
	for _, home := range []string{"c", "c", "b", "d", "c", "c", "d", "b", "c"} {
		b := batchOf("evalsha sha 2 " + home + " c")
		_ = b.Attach(addsTime{})
		w.replied(w.sendBatch(b), "1")
	}
}

func TestANewLeaderDoesNotRepeatATimeThatCameFromAnotherGroup(t *testing.T) {
	w := newTrio(t)
	addTime := func(home string) int64 {
		b := batchOf("evalsha sha 2 " + home + " c")
		_ = b.Attach(addsTime{})
		return w.sendBatch(b).Reply.First().Int
	}
	for node := range w.B.walls {
		w.B.walls[node] += 20
	}
	for _, home := range []string{"b", "c", "c", "c"} {
		w.B.expect(addTime(home) == 1, "a script failed under the first leader")
	}
	w.C.elect()
	w.C.acknowledge()
	w.C.walls, w.C.now = w.B.walls, w.C.now+20*time.Millisecond
	for range 4 {
		w.C.expect(addTime("c") == 1, "its TIME was given before")
	}
}

// The clocks stand still here, so each new leader would begin at the same time.
func TestNoChangeOfLeadersRepeatsATimeForOneKey(t *testing.T) {
	for _, first := range []string{"b", "c"} {
		for _, second := range []string{"b", "c"} {
			w := newTrio(t)
			for _, home := range []string{first, second} {
				for _, r := range []*rig{w.B, w.C} {
					r.elect()
					r.acknowledge()
				}
				b := batchOf("evalsha sha 2 " + home + " c")
				_ = b.Attach(addsTime{})
				w.C.expect(w.sendBatch(b).Reply.First().Int == 1, "home %s gave the TIME that %s had given", second, first)
			}
		}
	}
}

func TestScriptsThatWriteOneKeyGetDifferentTimesWhateverTheClocksSay(t *testing.T) {
	w := newTrio(t)
	for node := range w.B.walls {
		w.B.walls[node] += 2000
	}
	for _, home := range []string{"b", "c"} {
		b := batchOf("evalsha sha 2 " + home + " c")
		_ = b.Attach(addsTime{})
		for range 3 {
			w.C.expect(w.sendBatch(b).Reply.First().Int == 1, "a TIME at home %s was given before", home)
		}
		w.pass(2 * time.Second)
	}
}

func TestClocksThatAreSetBackRepeatNoTime(t *testing.T) {
	r, given := newRig(t, false), map[int64]bool{}
	for range 2 {
		for ahead := int64(0); ahead < 5000; ahead += 50 {
			for range 3 {
				micros := r.micros(ahead, ahead, ahead)
				r.expect(!given[micros], "%d was given before", micros)
				r.expect(micros/1000 == rightWall+ahead, "%d is not the clocks' millisecond", micros)
				given[micros] = true
			}
		}
	}
}

func TestScriptsThatWriteOneKeyGetLaterTimesWhateverTheClocksSay(t *testing.T) {
	known.Bug(t, 1362, "it went back")
	r := newRig(t, false)
	first, second := r.micros(2000, 2000, 2000), r.micros(0, 0, 0)
	r.expect(second > first, "it went back by %d µs", first-second)
}
