package backup

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
	levels "github.com/harrowgate/tappet/internal/format"
	"github.com/harrowgate/tappet/internal/front"
	"github.com/harrowgate/tappet/internal/ops/admin"
)

// Release 1.0 would say format 3 in its manifest, and misread the files later.
func TestRelease10CannotTakeABackup(t *testing.T) {
	view, store := &placement.View{Map: &placement.Map{Cluster: "c", Level: levels.Second}}, frozenStore{frozen: kv.New().Freeze()}
	agent := &Agent{Store: func() front.Store { return store }, View: func() *placement.View { return view }, ShortOfMemory: func() bool { return false }}
	earlier, _ := json.Marshal(chunkRequest{Cluster: "c", Group: 1, Begin: "first"})
	if answer, err := agent.Backup(t.Context(), earlier); err != nil || answer.(chunk).Refusal != command.Malformed {
		t.Errorf("it gets %+v: %v", answer, err)
	}
}

func TestAClusterAtLevel10IsLeftToItsOwnRelease(t *testing.T) {
	n := newBusyNode(t, 0)
	n.level = levels.First
	if _, err := Take(t.Context(), admin.Admin{}, n.addr, t.TempDir()); err == nil || !strings.Contains(err.Error(), "the release that its nodes run") {
		t.Errorf("got %v", err)
	}
}
