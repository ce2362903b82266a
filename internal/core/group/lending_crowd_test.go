package group

import (
	"fmt"
	"testing"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/consensus"
)

// Each loan takes a tick, so there is time for fewer than 90.
func TestACrowdThatOneKeyCannotServeInTimeIsTurnedAwayEarly(t *testing.T) {
	w := newTrio(t)
	w.keep(command.Return)
	var crowd []*Request
	for i := range 300 {
		crowd = append(crowd, w.send(fmt.Sprintf("mset {b}%d 1 c 1", i)))
	}
	for tick := range 80 {
		w.pass(consensus.TickInterval)
		returns := w.kept
		w.kept = nil
		w.deliver(returns...)
		if w.settle(); tick == 10 {
			w.B.ended(Contended, crowd[80:]...)
		}
	}
	w.B.ended(Done, crowd[:64]...)
	w.endsClean()
}

func TestALongWaitForALoanDoesNotMakeAGroupLookStopped(t *testing.T) {
	w := newTrio(t)
	w.keep(command.Granted)
	borrower, held := w.send("mset b 1 c 1"), w.send("incr c")
	w.pass(lateAfter + consensus.TickInterval)
	for _, r := range []*rig{w.B, w.C} {
		w.stalled = r
		w.release()
		r.expect(r.decided.head != nil && !r.keepsWaiting(), "it looks stopped while it commits one entry")
	}
	w.endsClean()
	w.B.ended(Done, borrower, held)
}
