package wal

import (
	"errors"
	"io/fs"
	"os"
	"slices"
	"testing"
)

// The witness is outside a node's directory, and so are the parents that a start syncs.
func TestPathsOutsideADirectoryAreWrittenSyncedAndDeleted(t *testing.T) {
	d, top, _ := openedStore(t)
	beside := top + "-beside"
	if err := errors.Join(d.MkdirAll(beside), writeEmpty(d, beside+"/a"), writeEmpty(d, beside+"/b"), d.Remove(beside+"/a")); err != nil {
		t.Fatal(err)
	}
	if names, err := d.List(beside); !slices.Equal(names, []string{"b"}) {
		t.Errorf("it holds %v (%v)", names, err)
	}
}

func TestADirectoryThatIsMissingOrClosedIsNotSynced(t *testing.T) {
	d, top, store := openedStore(t)
	if _, err := OpenDir(top + "/missing"); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("opening a missing one: %v", err)
	}
	if err := d.SyncDir(top + "/missing/below"); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("syncing a missing one: %v", err)
	}
	d.Close()
	if err := d.SyncDir(store); !errors.Is(err, fs.ErrClosed) {
		t.Errorf("syncing a closed one: %v", err)
	}
}

func TestADirectoryWhoseParentHasBecomeAFileHasMoved(t *testing.T) {
	d, _, store := openedStore(t)
	if !moved(d.held[store], store+"/file/store") {
		t.Error("it has not")
	}
}

func TestADeletedDirectoryIsNotHeldOpen(t *testing.T) {
	d, _, store := openedStore(t)
	held := d.held[store]
	if err := errors.Join(d.Remove(store+"/file"), d.Remove(store)); err != nil {
		t.Fatal(err)
	}
	if _, err := held.Stat("."); !errors.Is(err, os.ErrClosed) {
		t.Errorf("got %v", err)
	}
}
