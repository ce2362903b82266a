package growth

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/ops/admin"
)

// operate runs a command on the cluster.
func operate(t *testing.T, c *lab.Cluster, verb string, args ...string) string {
	t.Helper()
	out, err := c.Tappet(t.Context(), slices.Concat([]string{verb, c.URL(c.Nodes[0].Addr)}, args)...)
	e2e.NoError(t, err)
	return string(out)
}

func mergeInto(t *testing.T, c *lab.Cluster, groups int) {
	t.Helper()
	operate(t, c, "config", "min-groups", fmt.Sprint(groups))
	operate(t, c, "config", "merge-after", "1s")
}

func TestIdleGroupsMergeAndTheClusterStaysWhole(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t, lab.Config{Nodes: 3, Groups: 30, MustBeNamed: true})
	empty := e2e.StartCluster(t, lab.Config{Nodes: 1, Groups: 24})
	mergeInto(t, empty, 20)
	intact := e2e.PlantKeys(t, c)
	e2e.WhileSelling(t, c, func() {
		mergeInto(t, c, 21)
		e2e.AwaitStatus(t, c.Nodes[0], func(s *admin.Status) bool {
			return len(s.Groups) < 31 || slices.ContainsFunc(s.Groups, func(g admin.GroupStatus) bool { return g.State != "" })
		})
		c.Nodes[2].Kill() // It comes back with replicas of groups that are gone.
		e2e.AwaitStatus(t, c.Nodes[0], func(s *admin.Status) bool { return len(s.Groups) == 22 })
		e2e.NoError(t, errors.Join(c.Nodes[2].Start(), c.WaitServing(t.Context())))
		operate(t, c, "split", "--groups", "22")
	})
	e2e.AwaitStatus(t, c.Nodes[2], quietOn(3, 22))
	e2e.Eventually(t, func() error {
		var replicas []group.Status
		if err := (admin.Admin{}).Call(t.Context(), c.Nodes[2].Addr, "replicas", nil, &replicas); len(replicas) != 23 {
			return fmt.Errorf("the node that was down has %d replicas: %v", len(replicas), err)
		}
		return nil
	})
	c.Each((*lab.Node).Kill)
	e2e.Restart(t, c)
	intact()

	taken, salvaged := filepath.Join(t.TempDir(), "taken"), filepath.Join(t.TempDir(), "salvaged")
	store := e2e.DialStore(t, c, c.ClientOptions())
	for _, key := range e2e.KeysOfGroups(30) {
		e2e.NoError(t, store.Set(t.Context(), key, "sold", 0))
	}
	operate(t, c, "backup", taken)
	e2e.AwaitStatus(t, empty.Nodes[0], quietOn(1, 20))
	operate(t, empty, "restore", taken)
	restored := e2e.DialStore(t, empty, empty.ClientOptions())
	for _, key := range e2e.KeysOfGroups(30) {
		if got, _, err := restored.Get(t.Context(), key); got != "sold" {
			t.Errorf("%s was restored as %q: %v", key, got, err)
		}
	}
	c.Each((*lab.Node).Stop)
	args := []string{"salvage"}
	for _, n := range c.Nodes {
		args = append(args, "--witness-dir", n.WitnessDir, n.Dir)
	}
	if out, err := c.Tappet(t.Context(), append(args, salvaged)...); err != nil || strings.Contains(string(out), "unproven") {
		t.Errorf("salvage said %s: %v", out, err)
	}
}
