package front

import (
	"testing"

	"github.com/harrowgate/tappet/internal/core/group"
)

func TestEverySlotOfTheWatchesThatWereTurnedAwayAbortsATransaction(t *testing.T) {
	r := newRig(t, Config{})
	u := r.dial()
	for _, watches := range []string{"WATCH foo bar -> MOVED…", "WATCH foo -> MOVED…\nWATCH bar -> MOVED…"} {
		for _, key := range []string{"foo", "bar"} {
			r.answerAll(group.Moved)
			u.play(watches)
			r.setIntercept(nil)
			u.play("MULTI -> OK\nINCR " + key + " -> QUEUED\nEXEC -> nil")
		}
	}
}
