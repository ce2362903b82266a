package forward

import (
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/net/security"
)

// The stall ends once redis-rb 5 has had its error. An older library, which sent first, must then still be waiting.
func TestRedisRb5IsKnownWhateverItsProgramAsksFirst(t *testing.T) {
	t.Parallel()
	users := new(security.Users)
	login, withUsers := " app "+users.Add("app", security.Admin), func() *security.Users { return users }
	for name, c := range map[string]struct {
		users       func() *security.Users
		older, ruby string
	}{
		"no password":      {nil, "select 1", "info server"},
		"a cluster's name": {nil, "auth default x", "AUTH default x"},
		"a user":           {withUsers, "auth" + login, "AUTH" + login},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			arrived, over := make(chan struct{}, 100), make(chan struct{})
			r := newRigFor(t, c.users, func(attempt) string {
				arrived <- struct{}{}
				<-over
				return "+done\r\n"
			})
			older := r.send(c.older, "client id", "incr n")
			<-arrived
			time.Sleep(30 * time.Millisecond)
			r.send(c.ruby, "info server", "incr n").expect("", "", "UNCERTAIN")
			close(over)
			older.expect("OK", "", "done")
		})
	}
}
