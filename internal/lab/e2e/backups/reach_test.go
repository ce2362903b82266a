package backups

import (
	"fmt"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/cluster"
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/ops/admin"
)

// startWithOneOutOfReach returns a cluster whose last node hangs up on backups and restores, and how often it has done so.
func startWithOneOutOfReach(t *testing.T) (*lab.Cluster, *atomic.Int64) {
	refused := new(atomic.Int64)
	c := e2e.StartSteadyCluster(t, lab.Config{Nodes: 3, Groups: 6, Prepare: func(n *lab.Node) {
		e2e.SetFlag(n, "--advertise-client", e2e.FilterTo(t, n.Addr, func(args []string) bool {
			if n.Name != "n3" || args[0] != "TAPPET" || args[1] != "backup" && args[1] != "restore" {
				return true
			}
			refused.Add(1)
			return false
		}))
	}})
	return c, refused
}

func TestABackupAndARestoreGoRoundALeaderThatIsOutOfReach(t *testing.T) {
	t.Parallel()
	dir := filepath.Join(t.TempDir(), "backup")
	for _, tool := range []string{"backup", "restore"} {
		c, refused := startWithOneOutOfReach(t)
		if tool == "backup" {
			e2e.SetEverywhere(t, c, time.Minute, "sold")
		}
		_, err := c.Tappet(t.Context(), tool, c.URL(c.Nodes[0].Addr), dir)
		e2e.NoError(t, err)
		if refused.Load() == 0 {
			t.Errorf("the %s never needed the last node", tool)
		}
		if e2e.ReadEverywhere(t, c, time.Minute, "sold") > 0 {
			t.Errorf("after the %s, some reads were not served", tool)
		}
	}
}

func TestAPartialBackupDoesNotBelieveANodeThatIsCutOff(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t, lab.Config{Nodes: 3, Groups: 6, Prepare: e2e.WithFaults})
	e2e.NoError(t, c.Isolate(c.Nodes[0]))
	e2e.Eventually(t, func() error {
		o, err := admin.Admin{}.Overview(t.Context(), c.Nodes[0].Addr)
		if err == nil && slices.ContainsFunc(o.Groups, func(g cluster.GroupOverview) bool { return g.Commits }) {
			err = fmt.Errorf("%s has yet to notice the cut", c.Nodes[0].Name)
		}
		return err
	})
	e2e.AwaitStatus(t, c.Nodes[1], (*admin.Status).Serves)
	_, err := c.Tappet(t.Context(), "backup", "--partial", c.URL(c.Nodes[0].Addr), filepath.Join(t.TempDir(), "backup"))
	e2e.NoError(t, err) // It exits with status 3 if it has left any group out.
}
