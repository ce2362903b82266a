package forward

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/net/security"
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

// B3621. go-redis resends all of a pipeline unless each of its commands has a reply.
func TestAPipelineThatHasWrittenGetsAllItsRepliesIfItsUserChanges(t *testing.T) {
	t.Parallel()
	for role, want := range map[security.Role][]string{security.ReadOnly: {"NOTDONE", "NOTDONE"}, security.Nobody: {"NOAUTH", "NOTDONE"}} {
		var users atomic.Pointer[security.Users]
		waiting := make(chan struct{}, 100)
		set := func(role security.Role) {
			users.Store(new(security.Users).With(security.NewLogin("app", "secret"), security.Rights{Role: role}))
		}
		set(security.ReadWrite)
		u := newRigFor(t, users.Load, waitsForEver(waiting)).send("AUTH app secret", "INCR sales", "BLPOP q 3600", "INCR jobs", "GET price")
		<-waiting
		set(role)
		u.expect("OK", "done", "NOTDONE", want[0], want[1], "EOF")
	}
}
