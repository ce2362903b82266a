package disk

import (
	"errors"
	"os"
	"strings"
	"testing"

	"github.com/harrowgate/tappet/internal/core/recovery"
	"github.com/harrowgate/tappet/internal/wire"
)

// newStoppedRig has one replica, and a witness from this boot that is on the data's own file system.
func newStoppedRig(t *testing.T) (*rig, *Disk) {
	r := newRig(t)
	r.Boot = BootID()
	d, _ := r.start()
	r.must(store(d, 1, 2))
	return r, d
}

func TestAStoppedDirectoryIsJudgedByItsWitness(t *testing.T) {
	r, d := newStoppedRig(t)
	old, emptied := r.root+"/old", t.TempDir()
	r.must(os.CopyFS(old, os.DirFS(r.Dir)))
	r.must(store(d, 1, 3))
	r.must(os.WriteFile(emptied+"/"+d.who.ID, nil, 0o600))
	for name, tc := range map[string]struct {
		dir       string
		witnesses []string
		want      recovery.Standing
	}{
		"no witness":                   {old, nil, recovery.Suspect},
		"a witness that may roll back": {r.Dir, []string{r.WitnessDir}, recovery.Suspect},
		"a witness that saw more":      {old, []string{r.WitnessDir, emptied}, recovery.Amnesiac},
	} {
		stopped, err := Read(tc.dir, tc.witnesses)
		r.must(err)
		if got := stopped.Replicas[0].Standing(); got != tc.want {
			t.Errorf("with %s, its standing is %d, want %d", name, got, tc.want)
		}
	}
}

func TestAStoppedDirectoryIsReadOnlyInAKnownFormat(t *testing.T) {
	r, d := newStoppedRig(t)
	for format, known := range map[int]bool{oldestFormat - 1: false, oldestFormat: true, formatVersion: true, formatVersion + 1: false} {
		d.who.Format = format
		r.must(d.writeJSON(identityFile, d.who))
		if _, err := Read(r.Dir, nil); (err == nil) != known {
			t.Errorf("in format %d, reading ends with %v", format, err)
		}
	}
	if _, err := Read(t.TempDir(), nil); err == nil || !strings.Contains(err.Error(), "missing or empty") {
		t.Errorf("reading an empty directory ends with %v", err)
	}
}

func TestDamageToAStoppedDirectoryIsReported(t *testing.T) {
	r, _ := newStoppedRig(t)
	stopped, err := Read(r.Dir, nil)
	r.must(err)
	if state, err := stopped.StateAtEnd(stopped.Replicas[0]); state == nil {
		t.Fatal("a whole snapshot gives no state:", err)
	}
	for _, name := range strings.Fields(r.files()) {
		r.damage(name)
	}
	if _, err := stopped.StateAtEnd(stopped.Replicas[0]); !errors.Is(err, wire.ErrDamaged) {
		t.Errorf("a damaged snapshot gives %v", err)
	}
	if _, err := Read(r.Dir, nil); !errors.Is(err, wire.ErrDamaged) {
		t.Errorf("a damaged identity gives %v", err)
	}
}
