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

// B1810. Release 1.1 reads and writes format 4.
func TestNoFormOfALaterLevelReachesAnEarlierRelease(t *testing.T) {
	for level, later := range map[levels.Level]bool{levels.Second: false, levels.Third: true} {
		m := &Manifest{Cluster: "c", Level: level, Groups: 1}
		if err := Write(t.Context(), At(t.TempDir()), m, func(*Writer) error { return nil }); err != nil || m.Format > 4 != later {
			t.Errorf("a backup at level %d has format %d: %v", level, m.Format, err)
		}

		view, store := &placement.View{Map: &placement.Map{Cluster: "c", Level: level}}, frozenStore{frozen: kv.New().Freeze()}
		agent := &Agent{Store: func() front.Store { return store }, View: func() *placement.View { return view }, ShortOfMemory: func() bool { return false }}
		earlier, _ := json.Marshal(chunkRequest{Cluster: "c", Group: 1, Begin: "first", Format: 4})
		if answer, err := agent.Backup(t.Context(), earlier); err != nil || answer.(chunk).Refusal == command.Malformed != later {
			t.Errorf("at level %d, an earlier release's backup gets %+v: %v", level, answer, err)
		}

		sent := (&target{level: level}).fillFeeds(kv.Declarations{Feeds: []kv.Feed{{Stream: []byte("{t}log"), Prefix: []byte("{t}seat"), Loose: true}}})
		if d := kv.DecodeDeclarations(sent.Args[0]); d.Feeds[0].Loose != later {
			t.Errorf("a cluster at level %d is sent %+v", level, d)
		}
	}
}

// Release 1.2 reads the formats up to 6.
func TestABackupAtLevel13IsRefusedByRelease12(t *testing.T) {
	for level, later := range map[levels.Level]bool{levels.Third: false, levels.Fourth: true} {
		if plain, sealed := formatFor(level), sealedFormatFor(level); plain > 6 != later || sealed > 6 != later || plain == sealed {
			t.Errorf("backups at level %d have the formats %d and %d", level, plain, sealed)
		}
	}
}

// B1321. A leader may have yet to hear of the level at which its predecessor has written.
func TestABackupSaysThatAnUpgradeWasFinishedMeanwhile(t *testing.T) {
	for _, heard := range []levels.Level{levels.Second, levels.Third} {
		n := newBusyNode(t, 0)
		n.level, n.levelOnceBegun = levels.Second, levels.Third
		n.agent.View = func() *placement.View { return &placement.View{Map: &placement.Map{Cluster: "ours", Level: heard}} }
		if _, err := Take(t.Context(), admin.Admin{}, n.addr, At(t.TempDir())); err == nil || !strings.Contains(err.Error(), "upgrade was finished") {
			t.Errorf("with a leader at level %d: %v", heard, err)
		}
	}
}

func TestAClusterAtLevel10IsLeftToItsOwnRelease(t *testing.T) {
	n := newBusyNode(t, 0)
	n.level = levels.First
	if _, err := Take(t.Context(), admin.Admin{}, n.addr, At(t.TempDir())); err == nil || !strings.Contains(err.Error(), "the release that its nodes run") {
		t.Errorf("got %v", err)
	}
}
