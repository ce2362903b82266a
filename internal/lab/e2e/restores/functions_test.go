package restores

import (
	"testing"

	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
)

func TestARestoreFromTheArchiveHasTheLibraries(t *testing.T) {
	t.Parallel()
	old := startArchived(t, lab.Config{Nodes: 1, Groups: 2}, t.TempDir(), "")
	e2e.AskLeader(t, old.Cluster, "FUNCTION", "LOAD", "#!lua name=seats\nredis.register_function('price', function() return 7 end)")
	old.awaitArchived()
	fresh := e2e.StartCluster(t, lab.Config{Nodes: 1, Groups: 3})
	_, err := fresh.Tappet(t.Context(), "restore", "--at", "latest", fresh.URL(fresh.Nodes[0].Addr), old.place)
	e2e.NoError(t, e2e.ExceptLoose(err))
	for group, key := range e2e.KeysOfGroups(3) {
		if price, err := e2e.AskNode(t, fresh.Nodes[0].Addr, "FCALL", "price", "1", key); price.Int != 7 {
			t.Errorf("group %d answers %v, %v", group, price, err)
		}
	}
}
