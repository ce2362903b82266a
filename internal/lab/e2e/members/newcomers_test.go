package members

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/lab/fault"
	"github.com/harrowgate/tappet/internal/ops/admin"
)

// A second cell joins, but a firewall lets nothing be copied to it, and its machines are given up. No group has lost a voter.
func TestNewcomersThatDiedCanBeRemoved(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t, lab.Config{Groups: 6, Prepare: e2e.WithFaults})
	for _, n := range c.Nodes {
		e2e.NoError(t, n.Suffer(fault.Conditions{}))
	}
	old := slices.Clone(c.Nodes)
	for range 5 {
		_, err := c.Add(t.Context())
		e2e.NoError(t, err)
	}
	newcomers := c.Nodes[5:]
	for _, n := range old {
		conditions := fault.Conditions{}
		for _, to := range newcomers {
			conditions.Cut = append(conditions.Cut, to.Peer)
		}
		e2e.NoError(t, n.Suffer(conditions))
	}
	e2e.AwaitStatus(t, old[0], func(s *admin.Status) bool { return len(s.Nodes) == 10 && s.Nodes[9].Replicas > 0 })
	for _, n := range newcomers {
		n.Kill()
	}
	s := e2e.AwaitStatus(t, old[0], func(s *admin.Status) bool {
		return s.Serves() && !slices.ContainsFunc(s.Nodes[5:], func(n admin.NodeStatus) bool { return n.Up })
	})
	for _, g := range s.Groups {
		if g.Live != 5 {
			t.Skipf("group %d had begun to move", g.ID)
		}
	}
	var removals sync.WaitGroup
	for _, n := range newcomers {
		removals.Go(func() {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			if _, err := c.Tappet(ctx, "node", "remove", old[0].Addr, n.Name); err != nil {
				t.Errorf("every group has five live voters, but %s: %v", n.Name, err)
			}
		})
	}
	removals.Wait()
}
