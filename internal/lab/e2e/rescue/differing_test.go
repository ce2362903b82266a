package rescue

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/ops/admin"
)

// A differing cell has one node that has applied every sale wrongly, and does so again at each start.
type differing struct {
	*lab.Cluster
	odd, sound *lab.Node
	lost       []*lab.Node
	outsider   *lab.Node // It is in the other cell, with group 0.
}

func startDiffering(t *testing.T, faulty, scrubEvery string) differing {
	c := e2e.StartCluster(t, lab.Config{Nodes: 10, Groups: groups})
	cell, others := cellOf(t, c, false)
	d := differing{c, cell[0], cell[1], cell[2:], others[0]}
	run(t, c, "config", d.url(), "scrub-every", scrubEvery)
	d.odd.Stop()
	d.odd.Argv[0] = faulty
	e2e.NoError(t, errors.Join(d.odd.Start(), c.WaitServing(t.Context())))
	e2e.SetEverywhere(t, c, patience, "sold")
	return d
}

func (d differing) url() string { return d.URL(d.outsider.Addr) }

// awaitNamed waits until every group of the odd node has named it, and has a leader that can log that.
func (d differing) awaitNamed(t *testing.T) {
	e2e.AwaitStatus(t, d.outsider, func(s *admin.Status) bool {
		id := s.Nodes[slices.Index(d.Nodes, d.odd)].ID
		return !slices.ContainsFunc(s.Groups, func(g admin.GroupStatus) bool {
			return slices.Contains(g.Members, id) && !(g.Commits && slices.Contains(g.Odd, id) && g.Leader != id)
		})
	})
	awaitCopied(t, d.Cluster, d.sound)
}

func (d differing) awaitRefusal(t *testing.T, why string) {
	e2e.Eventually(t, func() error {
		if plan, err := d.Tappet(t.Context(), "recover", d.url()); err == nil || !strings.Contains(err.Error(), why) {
			return fmt.Errorf("%v:\n%s", err, plan)
		}
		return nil
	})
}

// recoverWithout stops one of the survivors, as the refusal asks, and recovers from the other.
func (d differing) recoverWithout(t *testing.T, n *lab.Node, plan ...string) {
	destroy(t, d.outsider, append(slices.Clone(d.lost), n)...)
	awaitPlan(t, d.Cluster, d.url(), plan...)
	run(t, d.Cluster, "recover", d.url(), "--accept-loss")
}

func (d differing) wantSold(t *testing.T) {
	if e2e.ReadEverywhere(t, d.Cluster, patience, "sold") > 0 {
		t.Error("some reads were not served")
	}
}

// B1564.
func TestSurvivorsThatDiffer(t *testing.T) {
	t.Parallel()
	faulty := e2e.BuildAltered(t, e2e.Alteration{
		File: "internal/core/kv/apply.go", Old: "func (s *State) put(e *Effect) {",
		New: `func (s *State) put(e *Effect) { if string(e.Value) == "sold" { e.Value = []byte("free") }`,
	})
	// loseMajority leaves the odd node with the longest logs, and nothing of what any node had in memory.
	loseMajority := func(t *testing.T) differing {
		d := startDiffering(t, faulty, "1s")
		d.awaitNamed(t)
		d.sound.Stop()
		e2e.SetEverywhere(t, d.Cluster, patience, "sold")
		awaitCopied(t, d.Cluster, d.odd)
		for _, n := range append(slices.Clone(d.lost), d.odd) {
			n.Kill()
		}
		e2e.NoError(t, errors.Join(d.odd.Start(), d.sound.Start()))
		destroy(t, d.outsider, d.lost...)
		d.awaitRefusal(t, d.odd.Name+", whose data is known to differ")
		return d
	}
	t.Run("the one that was named is refused after both have restarted", func(t *testing.T) {
		t.Parallel()
		d := loseMajority(t)
		d.recoverWithout(t, d.odd, "the log of "+d.sound.Name)
		d.wantSold(t)
	})
	t.Run("the one that was named serves if it is the last", func(t *testing.T) {
		t.Parallel()
		d := loseMajority(t)
		d.recoverWithout(t, d.sound, "That node's data is known to differ")
		e2e.SetEverywhere(t, d.Cluster, patience, "again")
	})
	t.Run("a tie is refused", func(t *testing.T) {
		t.Parallel()
		d := startDiffering(t, faulty, "off")
		awaitCopied(t, d.Cluster, d.odd)
		awaitCopied(t, d.Cluster, d.sound)
		destroy(t, d.outsider, d.lost...)
		d.awaitRefusal(t, "nothing shows which is right")
		d.recoverWithout(t, d.odd, "the log of "+d.sound.Name)
		d.wantSold(t)
	})
}
