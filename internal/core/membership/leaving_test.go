package membership

import (
	"testing"

	"github.com/harrowgate/tappet/internal/core/placement"
)

// B1623.
func TestAVoterThatLostItsStoreIsReplacedWhileItsMoveWaits(t *testing.T) {
	const newReplicaOnNode2 ID = 1<<16 | 2
	c := Config{Voters: []ID{1, 2, 3}}
	if _, ok := c.Admit(newReplicaOnNode2, Target{Nodes: []placement.NodeID{4, 5, 6}}); !ok {
		t.Errorf("the new replica on node %d is not let in", newReplicaOnNode2.Node())
	}
}
