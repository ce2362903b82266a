package plain

import (
	"testing"

	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/resp"
)

// With one group, the routes name only the node that the client was given.
func TestAClientThatIsGivenOnlyTheLeaderFailsOver(t *testing.T) {
	t.Parallel()
	c := e2e.StartSteadyCluster(t, lab.Config{Nodes: 3, Groups: 1})
	leader, proxy := e2e.LeaderOf(t, c, "n"), startProxy(t, c)
	connect(t, resp.Dialer{}, proxy.Addr).expect("PING", "PONG")
	store, err := client.Dial(t.Context(), client.Options{Addrs: []string{leader.Addr}})
	e2e.NoError(t, err)
	defer store.Close()

	leader.Kill()
	if n, err := store.Incr(t.Context(), "n"); n != 1 {
		t.Fatalf("the counter became %d: %v", n, err)
	}
	e2e.Eventually(t, func() error { return e2e.Attempt(t.Context(), resp.Dialer{}, proxy.Addr, "GET", "n") })
}
