package backup

import (
	"testing"

	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// saveEra makes a backup in which group 1 has a key in slot 7, under a tenure.
func saveEra(t *testing.T, era uint64, tenure kv.Tenure, key string) string {
	dir := t.TempDir()
	if err := Write(t.Context(), At(dir), &Manifest{Cluster: "ours", Groups: 2}, func(w *Writer) error {
		for g := placement.GroupID(1); g <= 2; g++ {
			state := kv.New()
			state.Apply(kv.Directive(nil).Appoint(kv.Duty{Era: era}))
			overlay := kv.NewOverlay(state)
			draft := overlay.Draft(1)
			if g == 1 {
				draft.Tx(7).SetTenure(tenure)
				has(key, 7)(draft)
			}
			draft.Admit()
			state.Apply(overlay.Seal())
			if err := w.Add(g, state.Freeze(), 5); err != nil {
				return err
			}
		}
		return nil
	}); err != nil {
		t.Fatal(err)
	}
	return dir
}

// B3227. A promotion has given up the split that made the higher tenure.
func TestALaterEraOutranksAHigherTenure(t *testing.T) {
	high, low := kv.Tenure{Stage: kv.Taken, Version: 9}, kv.Tenure{Stage: kv.Taken, Version: 3}
	givenUp, later := saveEra(t, 0, high, "lost"), saveEra(t, 1001, low, "kept")
	for _, c := range []struct {
		name, dir string
		log       Copy
		newer     bool
	}{
		{"a backup that was given up", givenUp, Copy{"ours", 7, 1, low, Moment{Term: 9, Era: 1001}}, false},
		{"a log that was given up", later, Copy{"ours", 7, 1, high, Moment{Term: 4}}, true},
		{"the log of a group that was founded since", later, Copy{"ours", 7, 3, high, Moment{Term: 1}}, false},
	} {
		if r, err := OpenRefill(t.Context(), nil, At(c.dir)); err != nil || r.HasNewer(c.log) != c.newer {
			t.Errorf("%s is misjudged: %v", c.name, err)
		}
	}
	if got, err := refilled(t, 2, givenUp, later); got != "7:kept" || err != nil {
		t.Errorf("two backups give %q, %v", got, err)
	}
}
