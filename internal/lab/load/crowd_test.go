package load

import (
	"testing"

	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/history"
)

func TestTheCrowdMakesEveryKindOfWriteAndMostChangeSomething(t *testing.T) {
	plan := smallPlan()
	plan.Party, plan.Sample = 1, 0
	run, requests := driveAndKeep(t, plan, nil)
	done := map[action]bool{}
	for _, r := range requests {
		done[r.action] = done[r.action] || r.outcome == history.OK
	}
	for a := readSeat; a <= refund; a++ {
		if !done[a] {
			t.Errorf("action %d never succeeded", a)
		}
	}
	if report := run.Report(); report.Changed*10 < report.Writes.Count()*6 || report.Changed == report.Writes.Count() {
		t.Errorf("%d of %d writes changed something, want at least 60%% but not all", report.Changed, report.Writes.Count())
	}
}

func TestTheLeastSampleStillShowsASeatThatIsSoldTwice(t *testing.T) {
	plan := smallPlan()
	plan.Party, plan.Sample = 1, 1e-9
	for _, ignored := range []client.Condition{client.Always, client.IfAbsent} {
		run := drive(t, plan, func(call *client.Call) {
			if call.If == ignored {
				call.If = client.Always
			}
		})
		if err := run.Audit(); (err == nil) != (ignored == client.Always) {
			t.Errorf("of a store that ignores condition %d, the audit said %v", ignored, err)
		}
	}
}
