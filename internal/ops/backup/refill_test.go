package backup

import (
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/kv"
)

func TestALaterTermOutranksTheLastStampsOfALeaderThatWasCutOff(t *testing.T) {
	for _, tc := range []struct {
		saved uint64
		log   Moment
		newer bool
	}{
		{5, Moment{4, time.Hour}, true},
		{5, Moment{5, time.Hour}, false},
		{5, Moment{5, -1}, true},
		{5, Moment{6, -1}, false},
		{0, Moment{4, time.Hour}, false},
		{0, Moment{4, -1}, true},
	} {
		dir := t.TempDir()
		if err := Write(dir, &Manifest{Cluster: "ours", Groups: 1}, func(w *Writer) error { return w.Add(1, kv.New().Freeze(), tc.saved) }); err != nil {
			t.Fatal(err)
		}
		if r, err := OpenRefill(t.Context(), dir, nil); err != nil || r.IsNewer(0, 1, kv.Tenure{}, tc.log) != tc.newer {
			t.Errorf("%+v is misjudged: %v", tc, err)
		}
	}
}

func TestABackupOfAGivenSlotIsAsNewAsAnyLogOfIt(t *testing.T) {
	given, later := kv.Tenure{Stage: kv.Given, Version: 3}, kv.Tenure{Stage: kv.Given, Version: 5}
	r := &Refill{archive: &archive{latest: &latestCopies{given.Recency()}}}
	if at := (Moment{1, time.Hour}); !r.IsAsNew(0, 1, given, at) || r.IsAsNew(0, 1, later, at) {
		t.Error("it is misjudged")
	}
}
