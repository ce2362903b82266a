package group

import (
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/command/commandtest"
)

// tellsTime is a script that takes so long, and returns the seconds of TIME.
type tellsTime struct {
	command.Script
	takes time.Duration
}

func (tellsTime) SHA() string    { return "sha" }
func (tellsTime) Source() string { return "" }

func (s tellsTime) Run(e *command.Eval, _ time.Duration) (time.Duration, error) {
	items, _ := e.Call([][]byte{[]byte("time")})
	items.Next()
	return s.takes, e.Return(items.Next())
}

func (r *rig) eval(takes time.Duration) *Request {
	b := commandtest.Batch("evalsha", "sha", 1, "k")
	r.expect(b.Attach(tellsTime{takes: takes}) == nil, "the script was refused")
	return r.submit(b)
}

func TestAScriptGoesByTheLeadersClockUnlessTheOthersOutvoteIt(t *testing.T) {
	for own, want := range map[int64]string{10_005: "10", 10_100: "9", 3_600_000: "9", 1000: "9"} {
		r := newRig(t, false)
		r.walls, r.now = [5]int64{0, own, 9990, 9990}, r.now+1
		got := r.eval(0).Reply.First().Bytes
		r.expect(string(got) == want, "with the leader's clock at %d ms, a script saw %s s", own, got)
	}
}

func TestANewLeaderDoesNotRunAllTheSlowScriptsThatHaveGathered(t *testing.T) {
	r := newRig(t, false)
	r.elect()
	quick, slow, next := r.eval(0), r.eval(time.Second), r.eval(time.Second)
	r.acknowledge()
	r.confirm()
	r.expect(quick.Outcome == Done && slow.Outcome == Done && next.Outcome == Busy, "got %v, %v and %v", quick.Outcome, slow.Outcome, next.Outcome)
}
