package disk

import (
	"errors"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/kv"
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

func TestAStoppedDirectoryIsNotJudgedWithoutAFileThatCannotBeRead(t *testing.T) {
	for name, spoil := range map[string]func(string) error{
		"cannot be opened": func(path string) error { return os.Symlink(path, path) },
		"cannot be read":   func(path string) error { return os.MkdirAll(path+"/x", 0o700) },
	} {
		for file := range 2 {
			r, d := newStoppedRig(t)
			path := []string{r.WitnessDir + "/" + d.who.ID, r.segment(1)}[file]
			r.must(errors.Join(os.Remove(path), spoil(path)))
			if _, err := Read(r.Dir, []string{r.WitnessDir}); err == nil {
				t.Errorf("no error, though %s %s", path, name)
			}
		}
	}
}

// The last entry may have been acknowledged, though no disk knows that it is committed.
func TestAStoppedReplicaEndsWithAllOfItsLog(t *testing.T) {
	r, d := newStoppedRig(t)
	overlay := kv.NewOverlay(kv.New())
	overlay.Stamp(time.Hour)
	const recordEntries, group, term, commit = 2, 1, 1, 2
	record := wire.AppendBytes(wire.AppendUints(nil, recordEntries, group, term, 0, commit, 0, commit+1, 1, term, 0), overlay.Seal())
	r.must(d.Append(d.LastBatch()+1, wire.AppendBytes(nil, record)))
	stopped, err := Read(r.Dir, nil)
	r.must(err)
	state, err := stopped.StateAtEnd(stopped.Replicas[0])
	if r.must(err); state.Now() != time.Hour {
		t.Errorf("its time is %v", state.Now())
	}
}
