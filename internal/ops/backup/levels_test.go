package backup

import (
	"encoding/json"
	"testing"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
	levels "github.com/harrowgate/tappet/internal/format"
	"github.com/harrowgate/tappet/internal/front"
)

// The release before level 11 reads and writes format 3.
func TestNoFormOfALaterLevelReachesAnEarlierRelease(t *testing.T) {
	for level, later := range map[levels.Level]bool{levels.First: false, levels.Second: true} {
		m := &Manifest{Cluster: "c", Level: level, Groups: 1}
		if err := Write(t.TempDir(), m, func(*Writer) error { return nil }); err != nil || m.Format > 3 != later {
			t.Errorf("a backup at level %d has format %d: %v", level, m.Format, err)
		}

		view, store := &placement.View{Map: &placement.Map{Cluster: "c", Level: level}}, frozenStore{frozen: kv.New().Freeze()}
		agent := &Agent{Store: func() front.Store { return store }, View: func() *placement.View { return view }, ShortOfMemory: func() bool { return false }}
		earlier, _ := json.Marshal(chunkRequest{Cluster: "c", Group: 1, Begin: "first"})
		if answer, err := agent.Backup(t.Context(), earlier); err != nil || answer.(chunk).Refusal == command.Malformed != later {
			t.Errorf("at level %d, an earlier release's backup gets %+v: %v", level, answer, err)
		}

		sent := (&target{level: level}).fillFeeds(kv.Declarations{Era: 1, EraSum: 1})
		if d := kv.DecodeDeclarations(sent.Args[0]); d.EraSum > 0 != later {
			t.Errorf("a cluster at level %d is sent %+v", level, d)
		}
	}
}

func TestANodeOfAnEarlierReleaseIsAskedForEachGroupApart(t *testing.T) {
	for level, want := range map[levels.Level]int{levels.First: 3, levels.Second: 1} {
		c := &copier{writer: &Writer{manifest: &Manifest{Level: level}}, cut: new(cut)}
		if requests := c.requestsFor(hushStep, numbers{1: 1, 2: 1, 3: 1}); len(requests) != want || len(requests[0].Others) != 3-want {
			t.Errorf("at level %d, it sends %+v", level, requests)
		}
	}
}
