package splits

import (
	"testing"

	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
)

// Each node still reaches three others, so no leader has a reason to give way.
func TestSlotsMoveBetweenLeadersThatCannotReachEachOther(t *testing.T) {
	t.Parallel()
	c := e2e.StartSteadyCluster(t, lab.Config{Nodes: 5, Groups: 5, Prepare: e2e.WithFaults})
	plantTrains(t, c)
	for i := range 4 {
		e2e.Cut(t, c.Nodes[i:i+1], []*lab.Node{c.Nodes[i^1]})
	}
	split(t, c, 16)
	wantTrains(t, c)
}
