package group

import (
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/reply"
	"github.com/harrowgate/tappet/internal/core/reply/replytest"
)

// addsTime is a script that makes its TIME a member of the set c.
type addsTime struct{ tellsTime }

func (addsTime) Run(e *command.Eval, _ time.Duration) (time.Duration, error) {
	now, err := e.Call(argsOf([]string{"time"}))
	if err != nil {
		return 0, err
	}
	added, err := e.Call(argsOf([]string{"sadd", "c", replytest.Show(now)}))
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

func (w *trio) addTimeAt(home string) reply.Item {
	b := batchOf("evalsha sha 2 " + home + " c")
	_ = b.Attach(addsTime{})
	return w.sendBatch(b).Reply.First()
}

func refusesTime(item reply.Item) bool {
	return strings.Contains(string(item.Bytes), "tappet time reset")
}

// B1362. One home's clocks are 2 s ahead of those of the lender and of a third group.
func TestScriptsThatWriteOneKeyGetLaterTimesOrNoneAtAnyHome(t *testing.T) {
	for _, behind := range []string{"c", "d"} {
		w := newTrio(t)
		shift := func(r *rig, millis int64) {
			for node := range r.walls {
				r.walls[node] += millis
			}
		}
		shift(w.B, 2000)
		w.C.expect(w.addTimeAt(behind).Int == 1 && w.addTimeAt("b").Int == 1 && w.addTimeAt("b").Int == 1, "a TIME was refused, or given before")
		w.C.expect(refusesTime(w.addTimeAt(behind)), "home %s gave an earlier TIME", behind)
		w.replied(w.sendBatch(batchOf("scard c")), "3")
		shift(w.C, 1500)
		shift(w.D, 1500)
		w.pass(consensus.TickInterval)
		w.C.expect(w.addTimeAt(behind).Int == 1, "home %s did not go on once its clocks were near enough", behind)
	}
}

func TestALendersClockAloneRefusesNoTime(t *testing.T) {
	w := newTrio(t)
	for node := range w.C.walls {
		w.C.walls[node] += 2000
	}
	for range 3 {
		w.C.expect(w.addTimeAt("b").Int == 1, "a TIME was refused, or given before")
	}
}

// resetTime sets all the clocks, and returns the number of slots that have been reset.
func (r *rig) resetTime(ahead int64) int64 {
	r.walls = [5]int64{0, rightWall + ahead, rightWall + ahead, rightWall + ahead}
	r.now++ // The agreed time is worked out once a turn.
	req := r.submit(command.New[string](command.ResetTime))
	r.settle()
	r.ended(Done, req)
	return req.Reply.First().Int
}

func TestClocksThatAreSetBackRepeatNoTime(t *testing.T) {
	r, given := newRig(t, false), map[int64]bool{}
	for range 2 {
		r.resetTime(0)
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

// B1362.
func TestScriptsThatWriteOneKeyGetLaterTimesWhateverTheClocksSay(t *testing.T) {
	r := newRig(t, false)
	refused := func() bool {
		r.walls = [5]int64{0, rightWall, rightWall, rightWall}
		r.now++
		req := r.submit(batchOf("incr k; time"))
		r.settle()
		return refusesTime(req.Reply.First())
	}
	first := r.micros(2000, 2000, 2000)
	r.expect(r.resetTime(2000) == 0, "a reset has forgotten a time that is right")
	r.expect(refused(), "it went back")
	r.elect()
	r.acknowledge()
	r.expect(refused(), "it went back under a new leader")
	count := r.submit(batchOf("incr k"))
	r.settle()
	r.expect(count.Reply.First().Int == 2, "a refused request has written, or one that needs no time was refused")

	second := r.micros(1000, 1000, 1000)
	r.expect(second > first, "it went back by %d µs", first-second)
	r.expect(refused() && r.resetTime(0) == 1 && r.micros(0, 0, 0)/1000 == rightWall, "a reset has not brought the right time back")
}
