package load

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/harrowgate/tappet/check"
	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/history"
)

// B1194.
func TestARunHasAProblemUnlessAllThatItAsksForHasWorked(t *testing.T) {
	var r Report
	r.Reads.add(time.Millisecond, true)
	r.Coverage.add(&request{action: hold, scripted: true, outcome: history.Refused})
	plan := Plan{Rate: 1, Reads: 1}
	if got := r.Problems(&plan); got != nil {
		t.Errorf("a plan that only reads has the problems %q", got)
	}
	plan = Plan{Rate: 1, Reads: 0.7, CoachReads: 0.1, HotRate: 1, Journeys: 0.1, Scripts: 0.1}
	want := []string{"no write took effect", "no coach was read", "no request for the hot seat was answered", "no journey was held", "no script took effect"}
	if got := r.Problems(&plan); !slices.Equal(got, want) {
		t.Errorf("the problems are %q", got)
	}
}

// B1195. The store refuses a write because its hold has gone, and then shows that very hold.
func TestTheHistoryHasTheDesksReadAfterARefusal(t *testing.T) {
	for _, stale := range []bool{false, true} {
		plan := smallPlan()
		plan.Impatient, plan.Journeys, plan.LostReplies = true, 0.3, 0.1
		store := &memory{values: map[string]string{}, expires: map[string]time.Time{}}
		run, err := Prepare(t.Context(), plan, store)
		if err != nil {
			t.Fatal(err)
		}
		refused := map[*client.Call]string{}
		deadlines := map[*client.Call]time.Time{} // They tell a call's requests apart.
		store.flaw = func(call *client.Call) {
			hold, finished := refused[call], call.Finished
			if delete(refused, call); call.Kind == client.Set && call.If == client.IfEquals && store.values[call.Keys[0]] != call.Expect {
				refused[call], deadlines[call] = call.Expect, call.Deadline
			}
			if stale && hold != "" && call.Kind == client.Get && call.Deadline.Equal(deadlines[call]) {
				call.Finished = func(*client.Call) {
					call.Finished, call.Saw[0] = finished, client.Value{Data: hold, Found: true}
					finished(call)
				}
			}
		}
		var lines bytes.Buffer
		w := history.NewWriter(&lines)
		run.Record(w)
		run.Drive(t.Context(), time.Now())
		w.Watermark(history.End)
		w.Close()
		result, err := check.Follow(t.Context(), "stream", &lines, check.Options{ClockRateError: plan.ClockRateError})
		if want := map[bool]check.Verdict{false: check.Valid, true: check.Invalid}[stale]; result.Verdict != want {
			t.Errorf("want %v, got %v, %v", want, result, err)
		}
	}
}
