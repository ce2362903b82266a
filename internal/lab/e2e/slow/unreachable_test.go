package slow

import (
	"net"
	"testing"
	"time"

	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
)

// Its peers reach n1, but the address that it gives to clients leads nowhere. The other four could serve every group.
func TestANodeThatNoClientReachesKeepsNoGroup(t *testing.T) {
	c := e2e.StartSteadyCluster(t, lab.Config{Groups: 5})
	nowhere, err := net.Listen("tcp", "127.0.0.1:0") // it accepts nobody
	e2e.NoError(t, err)
	defer nowhere.Close()
	n := c.Nodes[0]
	n.Stop()
	e2e.SetFlag(n, "--advertise-client", nowhere.Addr().String())
	e2e.NoError(t, n.Start())
	e2e.NoError(t, n.Await(t.Context(), n.Ready))
	time.Sleep(15 * time.Second) // for it to be handed its groups

	store, err := client.Dial(t.Context(), client.Options{Addrs: c.Addrs()[1:], Timeout: 5 * time.Second})
	e2e.NoError(t, err)
	defer store.Close()
	stopped := 0
	for _, key := range e2e.KeysOfGroups(5) {
		if store.Set(t.Context(), key, "sold", 0) != nil {
			stopped++
		}
	}
	if stopped > 0 {
		t.Errorf("%d groups took no write in 5 s, and the error of /readyz is %v", stopped, c.Nodes[1].Ready(t.Context()))
	}
}
