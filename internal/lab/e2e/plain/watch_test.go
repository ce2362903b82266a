package plain

import (
	"testing"

	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/resp"
)

// A transaction that has a script is encoded afresh for the leader, and must keep its watches then too.
func TestAWatchPassesThroughTheForwarder(t *testing.T) {
	t.Parallel()
	atBoth(t, lab.Config{}, func(t *testing.T, c *lab.Cluster, addr string) {
		e2e.AwaitPreferredLeaders(t, c) // A change of leader would end a watch.
		s, other := connect(t, resp.Dialer{}, addr), connect(t, resp.Dialer{}, addr)
		for _, increment := range []string{"INCR k", `EVAL "return redis.call('INCR', KEYS[1])" 1 k`} {
			s.pipeline("SET k 0", "WATCH k", "MULTI", increment, "EXEC", "WATCH k")
			other.expect("INCRBY k 10", "11")
			s.pipeline("MULTI", increment, "EXEC")
			other.expect("INCRBY k 10", "21")
		}
	})
}
