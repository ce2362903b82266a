package group

import (
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
)

// stuckAfter lets time pass, and requires the leader of C to say whether it has keys stuck.
func (w *trio) stuckAfter(d time.Duration, want bool) {
	w.Helper()
	w.C.Measure()
	w.pass(d)
	if c := new(w.C.Status()).Condition(); c.KeysStuck != want {
		w.Fatalf("after %v more, its condition is %+v", d, c)
	}
}

func TestALeaderSaysWhenALoanIsStuck(t *testing.T) {
	w := newTrio(t)
	w.keep(command.Return)
	w.play("mset b 1 c 1", "OK")
	w.stuckAfter(3*time.Second, false)
	w.stuckAfter(1100*time.Millisecond, true)
	w.release()
	w.stuckAfter(100*time.Millisecond, false)
}

func TestALeaderSaysWhenAHandoffIsStuck(t *testing.T) {
	w := newTrio(t)
	w.step(w.D, command.Begin, "c", 3)
	w.stuckAfter(5*time.Second, false)
	w.step(w.C, command.Pause, "c", 3)
	w.stuckAfter(3*time.Second, false)
	w.stuckAfter(1100*time.Millisecond, true)
	w.step(w.C, command.Give, "c", 3)
	w.stuckAfter(100*time.Millisecond, true)
	w.step(w.D, command.Take, "c", 3)
	w.step(w.C, command.Drop, "c", 3)
	w.step(w.C, command.Pause, "g", 3) // The next handoff counts afresh.
	w.stuckAfter(100*time.Millisecond, false)
}
