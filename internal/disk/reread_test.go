package disk

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/wire"
)

type rewrites struct{ logs, snapshots int }

func (r *rewrites) RewriteLog()                               { r.logs++ }
func (r *rewrites) RewriteSnapshot(placement.GroupID, uint64) { r.snapshots++ }

func TestEveryFileThatAStartNeedsIsRereadAndCanBeReplaced(t *testing.T) {
	r := newRig(t)
	d, _ := r.start()
	r.must(store(d, 1, 2))
	r.must(os.RemoveAll(r.WitnessDir)) // Only then does a start read the file of starts.
	d, _ = r.start()
	replicas := make([]group.Status, 2) // The other has no snapshot.
	replicas[0].Group, replicas[0].Snapshot = 1, 2

	var asked rewrites
	unpaced, rewritten := func(int) error { return nil }, map[string]bool{}
	for _, f := range d.Files(&asked, replicas) {
		name := filepath.Base(f.Path)
		r.must(f.Reread(unpaced))
		r.damage(name)
		if err := f.Reread(unpaced); !errors.Is(err, wire.ErrDamaged) {
			t.Errorf("damage to %s gives %v", name, err)
		}
		if f.Rewrite != nil {
			r.must(errors.Join(f.Rewrite(), f.Reread(unpaced)))
			rewritten[name] = true
		} else if !f.Replace() {
			t.Errorf("%s is not in use", name)
		}
	}
	var who identity
	if r.must(d.readJSON(identityFile, &who)); !rewritten[identityFile] || !rewritten[startsFile] || who.ID != d.who.ID || asked.logs == 0 || asked.snapshots != 1 {
		t.Errorf("it rewrote %v, and asked for %+v", rewritten, asked)
	}
}

func TestTheBlocksOfADamagedSnapshotAreNotKeptForTheNext(t *testing.T) {
	r := newRig(t)
	d, _ := r.start()
	r.must(store(d, 1, 2))
	replicas := make([]group.Status, 1)
	replicas[0].Group, replicas[0].Snapshot = 1, 2
	files := d.Files(new(rewrites), replicas)
	files[len(files)-1].Replace()
	r.must(errors.Join(store(d, 1, 3), d.DiscardSnapshots(1, 3)))
	if _, err := os.Stat(r.path(spareName)); err == nil {
		t.Error("the next snapshot would be written over it")
	}
}

// B1850. A group has just been founded, and the disk is full as its first state arrives.
func TestAFoundingSnapshotThatWasNeverSavedIsNotMissed(t *testing.T) {
	d, _ := newRig(t).start()
	d.FS = &cramped{FS: d.FS, file: syscall.ENOSPC}
	if d.SaveSnapshot(1, 1, kv.New().Freeze()) == nil {
		t.Fatal("the script is stuck")
	}
	replicas := make([]group.Status, 1)
	replicas[0].Group, replicas[0].Snapshot = 1, 1
	for _, f := range d.Files(new(rewrites), replicas) {
		if err := f.Reread(func(int) error { return nil }); err != nil {
			t.Errorf("%s: %v", f.Path, err)
		}
	}
}
