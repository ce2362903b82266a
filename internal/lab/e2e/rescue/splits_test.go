package rescue

import (
	"path/filepath"
	"slices"
	"testing"

	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/ops/admin"
)

// No replica of the new group survives, so the old log has the only copy of that group's keys.
func TestASurvivorThatMissedASplitKeepsAllItsKeys(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t, lab.Config{Nodes: 15, Groups: 1})
	s := e2e.AwaitStatus(t, c.Nodes[0], e2e.SettledOn(15))
	survivor, peer := c.Nodes[s.Groups[1].Members[0]-1], c.Nodes[s.Groups[1].Members[1]-1]
	e2e.SetEverywhere(t, c, patience, "sold")
	awaitCopied(t, c, survivor)
	survivor.Stop()
	run(t, c, "split", c.URL(peer.Addr), "--groups", "2")

	s = e2e.AwaitStatus(t, peer, func(s *admin.Status) bool { return len(s.Groups) == 3 })
	var lost, others []*lab.Node
	for i, n := range c.Nodes {
		switch {
		case n == survivor:
		case slices.Contains(slices.Concat(s.Groups[1].Members, s.Groups[2].Members), placement.NodeID(i+1)):
			lost = append(lost, n)
		default:
			others = append(others, n)
		}
	}
	e2e.AwaitStatus(t, others[0], func(seen *admin.Status) bool { return seen.Version >= s.Version })
	for _, n := range lost {
		n.Kill()
	}
	e2e.NoError(t, survivor.Start())
	destroy(t, others[0], lost...)
	url := c.URL(others[0].Addr)
	awaitPlan(t, c, url, "the log of "+survivor.Name, "will hand them to group 2 again")
	run(t, c, "recover", url, "--accept-loss")
	e2e.AwaitStatus(t, others[0], func(s *admin.Status) bool { return s.Splitting.Slots == 0 && len(s.Groups[2].Slots) > 0 })
	run(t, c, "backup", url, filepath.Join(t.TempDir(), "backup"))
	if e2e.ReadEverywhere(t, c, patience, "sold") > 0 {
		t.Fatal("some reads were not served")
	}
}

// A follower learns of a commit only with later entries, so after a restart it has yet to apply its last.
func TestAPlanCountsTheKeysThatALogHasYetToApply(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t, lab.Config{Nodes: 3, Groups: 1})
	survivor, lost := c.Nodes[0], slices.Clone(c.Nodes[1:])
	e2e.AskLeader(t, c, "MSET", "{train}1", "sold", "{train}2", "sold")
	awaitCopied(t, c, survivor)
	c.Each((*lab.Node).Kill)
	e2e.NoError(t, survivor.Start())
	destroy(t, survivor, lost...)
	for range lost {
		_, err := c.AddAs(t.Context(), "")
		e2e.NoError(t, err)
	}
	awaitPlan(t, c, c.URL(survivor.Addr), "which has 2 keys")
}
