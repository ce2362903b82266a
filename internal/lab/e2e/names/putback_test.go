package names

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/lab/fault"
	"github.com/harrowgate/tappet/internal/lab/known"
	"github.com/harrowgate/tappet/internal/ops/admin"
)

// within reports the last error of a try that has not succeeded in time.
func within(limit time.Duration, try func() error) (err error) {
	for start := time.Now(); time.Since(start) < limit; time.Sleep(100 * time.Millisecond) {
		if err = try(); err == nil {
			break
		}
	}
	return err
}

// Group 0 has lost its majority. A node of the other cell is wiped, and the other four of that cell are sound.
func TestAWipedNodeCatchesUpWithoutGroup0(t *testing.T) {
	known.Bug(t, 46, `waits for group 0`)
	c := e2e.StartSteadyCluster(t, lab.Config{Nodes: 10, Groups: 6})
	time.Sleep(2 * time.Second) // for a round of the controller, which ends the founding
	wiped := c.Nodes[9]
	for _, n := range c.Nodes[:3] {
		n.Kill()
	}
	e2e.NoError(t, errors.Join(wiped.Wipe(), wiped.Start()))
	e2e.NoError(t, within(30*time.Second, func() error { return wiped.Ready(t.Context()) }))
}

// replacedForAWhile starts a node without its volume, and stops it once that has replaced the real directory.
func replacedForAWhile(t *testing.T) (c *lab.Cluster, n *lab.Node, home []string) {
	c = e2e.StartCluster(t, lab.Config{Groups: 6, Prepare: e2e.WithFaults})
	n, home = c.Nodes[2], slices.Clone(c.Nodes[2].Argv)
	t.Cleanup(n.Forgive)
	n.Kill()
	e2e.SetFlag(n, "--dir", t.TempDir())
	e2e.NoError(t, n.Start())
	e2e.AwaitStatus(t, c.Nodes[0], func(s *admin.Status) bool { return e2e.SettledOn(5)(s) && s.Nodes[4].ID == 6 })
	n.Kill()
	e2e.AwaitStatus(t, c.Nodes[0], func(s *admin.Status) bool {
		return !slices.ContainsFunc(s.Groups, func(g admin.GroupStatus) bool { return g.Live != 4 })
	})
	e2e.SetFlag(n, "--dir", n.Dir)
	return c, n, home
}

func isWholeAgain(t *testing.T, c *lab.Cluster, n *lab.Node) {
	t.Helper()
	if err := within(20*time.Second, func() error {
		s, err := admin.Admin{}.Status(t.Context(), c.Nodes[0].Addr)
		if err == nil && slices.ContainsFunc(s.Groups, func(g admin.GroupStatus) bool { return g.Live < 5 }) {
			err = errors.New("groups have only four live voters")
		}
		return err
	}); err != nil {
		t.Errorf("%v; %s runs: %v; its last words: %s", err, n.Name, n.Running(), n.LogTail(1))
	}
}

// "Its addresses may change at any restart", as a container's do. The empty directory is gone for good.
func TestADirectoryIsPutBackAtANewAddress(t *testing.T) {
	c, n, _ := replacedForAWhile(t)
	moveAddresses(n)
	e2e.NoError(t, n.Start())
	isWholeAgain(t, c, n)
}

// It is then started where it was told to be, and its peers' calls take 4 s to arrive.
func TestADirectoryThatIsPutBackIsCalledLate(t *testing.T) {
	c, n, home := replacedForAWhile(t)
	moveAddresses(n)
	e2e.NoError(t, n.Start())
	select {
	case <-n.Ended():
	case <-time.After(10 * time.Second):
		n.Kill()
	}
	others := slices.Concat(c.Nodes[:2], c.Nodes[3:])
	e2e.Cut(t, others, []*lab.Node{n})
	time.Sleep(200 * time.Millisecond)
	n.Argv = home
	e2e.NoError(t, n.Start())
	time.Sleep(4 * time.Second)
	for _, other := range others {
		e2e.NoError(t, fault.Impose(other.Dir+".faults", fault.Conditions{Serial: 2}))
	}
	isWholeAgain(t, c, n)
}
