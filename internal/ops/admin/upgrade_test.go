package admin

import (
	"sync/atomic"
	"testing"

	"github.com/harrowgate/tappet/internal/cluster"
	"github.com/harrowgate/tappet/internal/format"
)

func TestANodeHasALevelOnlyOnceItHasSavedIt(t *testing.T) {
	answers := []*cluster.Overview{
		nil,
		{Cluster: "another", Level: format.Second},
		{Cluster: "c", Level: format.First},
		{Cluster: "c", Level: format.Second, Unsaved: true},
		{Cluster: "c", Level: format.Second},
	}
	var asked atomic.Int64
	var n NodeStatus
	n.Client = nodeThatAsks(t, func() *cluster.Overview { return answers[asked.Add(1)-1] })
	if err := (Admin{}).awaitSaved(t.Context(), "c", n, format.Second); err != nil || int(asked.Load()) != len(answers) {
		t.Errorf("it ended after %d answers: %v", asked.Load(), err)
	}
}
