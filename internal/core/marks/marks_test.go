package marks

import (
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// The simulator tests that cuts are whole. These tests are about input that is not.

func fails(t *testing.T, err error, want string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), want) {
		t.Errorf("got %v, want %q", err, want)
	}
}

// logOf returns an entry for each mark.
func logOf(marks ...placement.Mark) (entries [][]byte) {
	overlay := kv.NewOverlay(kv.New())
	for i, m := range marks {
		overlay.Hear(m)
		overlay.Stamp(time.Duration(1 + i))
		entries = append(entries, slices.Clone(overlay.Seal()))
	}
	return entries
}

func TestACutsRecord(t *testing.T) {
	cut := Cut{Mark: 300, MapVersion: 7, Groups: []placement.GroupID{0, 1, 200}, Dates: Dates{1e12, 298, 1e12 - 9, true}, Page: 4, Earlier: []Dates{{5, 6, 7, false}}}
	record := cut.Encode()
	if got, err := Decode(record); err != nil || !reflect.DeepEqual(got, cut) {
		t.Errorf("got %+v, %v", got, err)
	}
	for _, damaged := range [][]byte{nil, record[:3], record[:len(record)-1]} {
		_, err := Decode(damaged)
		fails(t, err, "damaged")
	}
}

func TestReplayStopsAtTheFirstMarkThatIsHighEnough(t *testing.T) {
	log, state := slices.Values(logOf(1, 2, 5, 6)), kv.New()
	if err := (Cut{Mark: 4}).Replay(state, log); err != nil || state.Mark() != 2 {
		t.Errorf("the state has mark %d: %v", state.Mark(), err)
	}
	fails(t, Cut{Mark: 2}.Replay(state, log), "too late for cut 2")
	fails(t, Cut{Mark: 7}.Replay(kv.New(), log), "the log ends at mark 6")
}

func TestAReaderRefusesPartOfACut(t *testing.T) {
	giver := kv.New()
	overlay := kv.NewOverlay(giver)
	draft := overlay.Draft(1)
	draft.Vacate(9, kv.Tenure{Stage: kv.Dropped, Version: 3, Partner: 7})
	draft.Admit()
	giver.Apply(overlay.Seal())

	r := Reader{Cut: Cut{Mark: 1, Groups: []placement.GroupID{0, 1, 2}}}
	fails(t, r.Note(3, kv.New()), "no data group 3")
	if err := r.Note(1, kv.New()); err != nil {
		t.Fatal(err)
	}
	fails(t, r.Check(), "lacks group 2")
	if err := r.Note(2, giver); err != nil {
		t.Fatal(err)
	}
	fails(t, r.Check(), "handed to groups [7]")
}
