package repairs

import (
	"slices"
	"testing"

	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/ops/admin"
)

func TestTheNextZoneLeadsWhileTheFirstIsLost(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t, lab.Config{Nodes: 5, Groups: 12, Prepare: inThreeZones()})
	a, b := []*lab.Node{c.Nodes[0], c.Nodes[3]}, []*lab.Node{c.Nodes[1], c.Nodes[4]}
	ledEvenlyBy := func(nodes []*lab.Node) func(*admin.Status) bool {
		return func(s *admin.Status) bool {
			led := map[*lab.Node]int{}
			for _, g := range s.Groups[1:] {
				if g.Led() {
					led[named(c, s, g.Leader)]++
				}
			}
			return led[nodes[0]]+led[nodes[1]] == 12 && !slices.ContainsFunc(nodes, func(n *lab.Node) bool { return led[n] < 5 })
		}
	}
	config(t, c, c.Nodes[2], "leader-zone", "a,b")
	e2e.AwaitStatus(t, c.Nodes[2], ledEvenlyBy(a))
	for _, n := range a {
		n.Kill()
	}
	e2e.AwaitStatus(t, c.Nodes[2], ledEvenlyBy(b))
	for _, n := range a {
		e2e.NoError(t, n.Start())
	}
	e2e.AwaitStatus(t, c.Nodes[2], ledEvenlyBy(a))
}
