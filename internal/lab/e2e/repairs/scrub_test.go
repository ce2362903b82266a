package repairs

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/ops/admin"
)

func filesOf(n *lab.Node, pattern string) []string {
	paths, _ := filepath.Glob(filepath.Join(n.Dir, pattern))
	return paths
}

func overwriteStart(path string) error {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = file.WriteAt([]byte("rot!"), 4)
	return errors.Join(err, file.Close())
}

func requireSaid(t *testing.T, c *lab.Cluster, n *lab.Node, inStatus, inMetrics string) {
	t.Helper()
	e2e.Eventually(t, func() error {
		status, _ := c.Tappet(t.Context(), "status", n.Addr)
		metrics, _ := n.Fetch(t.Context(), "/metrics")
		if !strings.Contains(string(status), inStatus) || !strings.Contains(string(metrics), inMetrics) {
			return errors.New("the status lacks " + inStatus + ", or the metrics " + inMetrics + ":\n" + string(status))
		}
		return nil
	})
}

// Every copy of every file is harmed, so that only memory has the data.
func TestDamagedFilesAreReplacedBeforeThePowerFails(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t, lab.Config{Nodes: 3, Groups: 4, Flags: []string{"--log-bytes", "1MiB"}})
	for _, n := range c.Nodes {
		for len(filesOf(n, "store/*.snapshot")) == 0 {
			e2e.SetEverywhere(t, c, time.Minute, strings.Repeat("x", 10_000))
		}
	}
	intact := e2e.PlantKeys(t, c)
	for i, harm := range []func(path string) error{overwriteStart, os.Remove, func(path string) error { return os.Truncate(path, 9) }} {
		for _, path := range append(filesOf(c.Nodes[i], "store/*[^p]"), filesOf(c.Nodes[i], "member")...) {
			if err := harm(path); !errors.Is(err, os.ErrNotExist) {
				e2e.NoError(t, err)
			}
		}
	}
	config(t, c, c.Nodes[0], "scrub-every", "1s")
	e2e.AwaitStatus(t, c.Nodes[0], func(s *admin.Status) bool {
		return !slices.ContainsFunc(s.Nodes, func(n admin.NodeStatus) bool { return n.Scrub.Passes < 2 || len(n.Scrub.Damaged) > 0 })
	})
	for _, n := range c.Nodes {
		e2e.AwaitLog(t, &n.Process, "has replaced a damaged file")
		requireSaid(t, c, n, n.Name+" has replaced", "tappet_files_awaiting_repair 0")
	}
	c.Each((*lab.Node).Kill)
	for _, n := range c.Nodes {
		e2e.NoError(t, errors.Join(n.Reboot(), n.Start()))
	}
	e2e.NoError(t, c.WaitServing(t.Context()))
	intact()
}

func TestANodeThatAppliesAWriteWronglyIsNamed(t *testing.T) {
	t.Parallel()
	faulty := e2e.BuildAltered(t, e2e.Alteration{
		File: "internal/core/kv/apply.go", Old: "func (s *State) put(e *Effect) {",
		New: `func (s *State) put(e *Effect) { if string(e.Value) == "sold" { e.Value = []byte("free") }`,
	})
	c := e2e.StartCluster(t, lab.Config{Nodes: 3, Groups: 2})
	config(t, c, c.Nodes[0], "scrub-every", "1s")
	odd := c.Nodes[2]
	odd.Stop()
	odd.Argv[0] = faulty
	e2e.NoError(t, errors.Join(odd.Start(), c.WaitServing(t.Context())))
	e2e.SetEverywhere(t, c, time.Minute, "sold")
	e2e.AwaitStatus(t, c.Nodes[0], func(s *admin.Status) bool {
		return !slices.ContainsFunc(s.Groups[1:], func(g admin.GroupStatus) bool {
			return len(g.Odd) != 1 || named(c, s, g.Odd[0]) != odd || len(g.Disputed) > 0
		})
	})
	e2e.AwaitLog(t, &odd.Process, "differs from what most of its replicas hold")
	requireSaid(t, c, odd, odd.Name+" holds other data than most replicas of groups [1 2]", "tappet_replicas_diverged 2")
}
