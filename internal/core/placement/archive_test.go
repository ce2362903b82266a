package placement

import (
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/format"
)

func TestTheArchivesSettings(t *testing.T) {
	m := &Map{Level: format.Third}
	for _, step := range []struct {
		setting        Setting
		value, refusal string
		histories      uint32
	}{
		{archivePlace, "s3://bucket/a", "needs the setting archive-key", 0},
		{archiveKey, "none", "", 0},
		{archivePlace, "s3://bucket/a", "", 1},
		{archivePlace, "s3://bucket/a", "", 1},
		{archiveKeep, "30d", "", 1},
		{archiveKey, "default", "needs the setting archive-key", 1},
		{archiveKey, "age1other", "", 2},
		{archivePlace, "", "needs a value", 2},
		{archivePlace, "off", "", 2},
		{archivePlace, "s3://bucket/a", "", 3},
	} {
		next := m.Next()
		err := step.setting.Set(next, step.value)
		if err == nil {
			m = next
		}
		if (err == nil) != (step.refusal == "") || err != nil && !strings.Contains(err.Error(), step.refusal) || m.Archive.Count != step.histories {
			t.Errorf("%s %q: got %v, and %+v", step.setting.Name, step.value, err, m.Archive)
		}
	}
	if got := m.Settings.ArchivePeriod(); got != 30*24*time.Hour {
		t.Errorf("it keeps %v", got)
	}
}

func TestAMapOfAnEarlierLevelGetsNothingOfTheArchive(t *testing.T) {
	m := &Map{Level: format.Third - 1}
	for _, err := range []error{archivePlace.Set(m.Next(), "/a"), archiveKey.Set(m.Next(), "none"), archiveKeep.Set(m.Next(), "1h"), m.SetSigner("00")} {
		if err != errArchiveLevel {
			t.Errorf("got %v", err)
		}
	}
	if m.leaveLostHistory(); m.Archive != (Archive{}) {
		t.Errorf("the map has %+v", m.Archive)
	}
}

func TestASealerGoesOnOnlyFromTheClustersOwn(t *testing.T) {
	a := Archive{History: "h"}
	a.TakeTurn(SealerTurn{History: "h", Sealer: 1})
	for id := range SealerID(100) { // None of these writes anything.
		a.TakeTurn(SealerTurn{History: "h", Sealer: 2 + id, After: 1})
	}
	for after, want := range map[SealerID]bool{1: true, 100: true, 101: true, 500: false} {
		turn, was := SealerTurn{History: "h", Sealer: 200, After: after}, a
		if a.TakeTurn(turn); a.Allows(turn) != want || (a == was) == want {
			t.Errorf("after %d, the map has %v", after, a.Sealers)
		}
		a = was
	}
}
