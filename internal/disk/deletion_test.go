package disk

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/harrowgate/tappet/internal/disk/wal"
)

func TestASnapshotIsDiscardedOnceAndNothingElseIs(t *testing.T) {
	r := newRig(t)
	r.start()
	r.damage("1-1.snapshot.copy")
	d, _ := r.start()
	r.must(errors.Join(store(d, 1, 2), store(d, 1, 2), store(d, 1, 3)))
	r.calls = nil
	r.must(errors.Join(d.DiscardSnapshots(1, 3), d.DiscardSnapshots(1, 3)))
	if !slices.Equal(r.calls, []string{"Rename /parent/store/1-2.snapshot"}) {
		t.Errorf("the calls were %q", r.calls)
	}
}

func TestAStartDeletesEveryLeftover(t *testing.T) {
	r := newRig(t)
	r.start()
	r.damage("1-2.snapshot.1.tmp")
	r.damage(spareName)
	r.start()
	if got := r.files(); got != identityFile {
		t.Errorf("it has %s", got)
	}
}

// A log that had no identity beside it would be taken for damage, and an only node would never start again.
func TestAFirstStartMayFailAtAnyCall(t *testing.T) {
	for failing := 1; ; failing++ {
		r := newRig(t)
		r.Sole, r.failing = true, failing
		if d, _, err := Open(r.Config); err == nil {
			d.Close()
		}
		if failing > len(r.calls) {
			return
		}
		r.start()
	}
}

// An earlier version would take the new records for damage, and set them aside.
func TestNoStartSucceedsUnlessItHasMarkedTheFormat(t *testing.T) {
	for failing := 1; ; failing++ {
		r := newRig(t)
		old, _ := r.start()
		old.who.Format = oldestFormat
		r.must(old.writeJSON(identityFile, old.who))
		r.calls, r.failing = nil, failing
		d, _, err := Open(r.Config)
		if errors.Is(err, errInjected) {
			continue
		}
		r.must(err)
		d.Close()
		calls := len(r.calls)
		r.failing = 0
		var who identity
		r.must(d.readJSON(identityFile, &who))
		if who.Format != formatVersion {
			t.Errorf("call %d failed, and it started in format %d", failing, who.Format)
		}
		if failing > calls {
			return
		}
	}
}

func TestWhatWasSetAsideIsDeletedWithItsLeftoversAndWithoutItsNeighbours(t *testing.T) {
	r := newRig(t)
	t.Chdir(t.TempDir())
	r.Dir = "store"
	r.start()
	r.damage(identityFile)
	r.damage(spareName)
	r.must(os.Mkdir("0123abcd", 0o700)) // as the name of one that is set aside ends
	d, _ := r.start()
	_, err := d.DeleteSetAside()
	if left, _ := filepath.Glob("*"); err != nil || !slices.Equal(left, []string{"0123abcd", "store"}) {
		t.Errorf("it left %v (%v)", left, err)
	}
}

func TestALookTellsAWrongChecksumFromAFailedRead(t *testing.T) {
	r := newRig(t)
	r.start()
	r.damage("notes")
	r.calls, r.failing = nil, 2 // the first lists the directory
	if _, err := Look(r.FS, r.Dir); !errors.Is(err, errInjected) {
		t.Errorf("after a failed read: %v", err)
	}
	r.must(os.Remove(r.path("notes")))
	r.damage(identityFile)
	if contents, err := Look(r.FS, r.Dir); err != nil || !contents.Used {
		t.Errorf("with a wrong checksum: %+v, %v", contents, err)
	}
}

// A brokenLister returns some of the names, and an error.
type brokenLister struct{ wal.FS }

func (b brokenLister) List(dir string) ([]string, error) {
	names, _ := b.FS.List(dir)
	return names[1:], errInjected
}

func TestHalfAListingIsNotBelieved(t *testing.T) {
	r := newRig(t)
	r.start()
	if _, err := Look(brokenLister{r.FS}, r.Dir); !errors.Is(err, errInjected) {
		t.Errorf("got %v", err)
	}
}

// A staleLister lists a file that someone has just deleted.
type staleLister struct{ wal.FS }

func (s staleLister) List(dir string) ([]string, error) {
	names, err := s.FS.List(dir)
	return append(names, "9-9.snapshot"), err
}

func TestAFileThatIsAlreadyGoneStopsNoDeletion(t *testing.T) {
	r := newRig(t)
	r.start()
	r.damage(identityFile)
	d, _ := r.start()
	d.FS = staleLister{d.FS}
	if deleted, err := d.DeleteSetAside(); err != nil || len(deleted) != 1 {
		t.Errorf("it deleted %v (%v)", deleted, err)
	}
}
