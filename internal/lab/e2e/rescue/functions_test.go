package rescue

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
)

func TestARecoveredGroupRunsNoOldFunction(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t, lab.Config{Nodes: 10, Groups: groups})
	lost, others := cellOf(t, c, false)
	url, backup := c.URL(others[0].Addr), filepath.Join(t.TempDir(), "backup")
	load := func(version int) {
		e2e.AskLeader(t, c, "FUNCTION", "LOAD", "REPLACE", fmt.Sprintf("#!lua name=l\nredis.register_function('version', function() return %d end)", version))
	}
	load(1)
	run(t, c, "backup", url, backup)
	load(2)
	destroy(t, others[0], lost...)
	run(t, c, "recover", url, "--accept-loss", "--backup", backup)
	for g, key := range e2e.KeysOfGroups(groups) {
		if got := e2e.AskLeader(t, c, "FCALL", "version", "1", key).Int; got != 2 {
			t.Errorf("group %d runs version %d", g, got)
		}
	}
}
