package founding

import (
	"net"
	"testing"

	"github.com/harrowgate/tappet/internal/cluster/gossip"
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
)

// Only an earlier release could grow a single node, so the test answers in the place of its cluster.
func TestASingleNodeWhoseClusterHasGrownSaysSoAndExits(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t, lab.Config{Nodes: 1, Groups: 1})
	c.Nodes[0].Stop()
	seed, err := net.Listen("tcp", "127.0.0.1:0")
	e2e.NoError(t, err)
	defer seed.Close()
	go func() {
		for conn, err := seed.Accept(); err == nil; conn, err = seed.Accept() {
			if gossip.ReadFrame(conn, new(struct{}), 1<<20) == nil {
				_ = gossip.WriteFrame(conn, map[string]any{"tip": map[string]any{"node": 3, "nonce": "third"}})
			}
			conn.Close()
		}
	}()
	e2e.SetFlag(c.Nodes[0], "--join", seed.Addr().String())
	e2e.RunRefused(t, "its cluster has grown since", c.Nodes[0].Argv[1:]...)
}
