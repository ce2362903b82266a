package members

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/lab/fault"
	"github.com/harrowgate/tappet/internal/ops/admin"
)

// Three zones, and a second cell joins. Copying is slow to all but zone a. That zone is then lost, and no other.
func TestAMovingGroupOutlivesAZone(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t, lab.Config{Groups: 12, Prepare: func(n *lab.Node) { inThreeZones(n); e2e.WithFaults(n) }})
	for range 5 {
		_, err := c.Add(t.Context())
		e2e.NoError(t, err)
	}
	inA := func(n *lab.Node) bool { return n.Argv[slices.Index(n.Argv, "--zone")+1] == "a" }
	e2e.Cut(t, c.Nodes, slices.DeleteFunc(slices.Clone(c.Nodes[5:]), inA))
	e2e.AwaitStatus(t, c.Nodes[0], func(s *admin.Status) bool {
		return slices.ContainsFunc(s.Groups, func(g admin.GroupStatus) bool { return g.Moving })
	})
	time.Sleep(3 * time.Second)
	before, _ := c.Tappet(t.Context(), "status", c.Nodes[0].Addr)
	for _, n := range c.Nodes {
		if inA(n) {
			n.Kill()
		}
		e2e.NoError(t, n.Suffer(fault.Conditions{}))
	}
	if unanswered := e2e.ReadEverywhere(t, c, 15*time.Second, ""); unanswered > 0 {
		t.Errorf("without n3, n6 and n9, %d of 600 reads got no answer in 15 s. Before:\n%s", unanswered, before)
	}
}

// Zones of 4, 3 and 3 become 3, 4 and 3, as a machine is replaced under its name. Then the largest is lost.
func TestAClusterOutlivesAZoneAfterAReplacement(t *testing.T) {
	t.Parallel()
	zones := map[string]string{"n1": "a", "n2": "a", "n3": "a", "n4": "a", "n5": "b", "n6": "b", "n7": "b", "n8": "c", "n9": "c", "n10": "c", "n11": "b"}
	zoneOf := func(n *lab.Node) string { return zones[filepath.Base(n.Dir)] }
	c := e2e.StartCluster(t, lab.Config{Nodes: 10, Groups: 6, Prepare: func(n *lab.Node) { e2e.SetFlag(n, "--zone", zoneOf(n)) }})
	c.Nodes[0].Kill()
	_, err := c.AddAs(t.Context(), "n1")
	e2e.NoError(t, err)
	for range 2 { // the second time, the controller has had a while to mix the zones again
		e2e.AwaitStatus(t, c.Nodes[1], func(s *admin.Status) bool {
			return e2e.SettledOn(10)(s) && slices.ContainsFunc(s.Nodes, func(n admin.NodeStatus) bool { return n.ID == 11 })
		})
		time.Sleep(5 * time.Second)
	}
	for _, n := range c.Nodes {
		if zoneOf(n) == "b" {
			n.Kill()
		}
	}
	time.Sleep(8 * time.Second)
	if out, err := c.Tappet(t.Context(), "status", c.Nodes[1].Addr); err != nil {
		_, last, _ := strings.Cut(string(out), "\nCluster")
		t.Errorf("without zone b: %s", last)
	}
}
