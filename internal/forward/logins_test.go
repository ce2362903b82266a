package forward

import (
	"sync/atomic"
	"testing"
	"time"
)

func TestARemovedUserGetsTheRepliesThatAreOnTheirWay(t *testing.T) {
	t.Parallel()
	taken := make(chan struct{}, 100)
	r := newRig(t, func(attempt) string {
		taken <- struct{}{}
		time.Sleep(2 * recheckEvery)
		return bulk("job")
	})
	u := r.send("SELECT 1", "LPOP q")
	<-taken
	r.denies.Store(true)
	u.expect("OK", "job")
}

// A user who has been removed, or made read-only, cannot fetch it again.
func TestARecalledPopReadsTheReplyToItsOwnAttempt(t *testing.T) {
	t.Parallel()
	for _, waits := range []bool{false, true} {
		var recalled atomic.Bool
		taken := make(chan struct{})
		r := newRig(t, func(a attempt) string {
			switch {
			case recalled.Load():
				return "-NOPERM this user may not write\r\n"
			case a.waits != waits:
				return pending(time.Hour)
			}
			recalled.Store(true)
			close(taken)
			time.Sleep(300 * time.Millisecond)
			return bulk("job")
		})
		u := r.send("BLPOP q 3600")
		<-taken
		r.stop()
		u.expect("job")
	}
}
