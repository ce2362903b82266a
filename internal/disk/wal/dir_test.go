package wal

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// openedStore returns a directory that has had a file written in its store.
func openedStore(t *testing.T) (d *Dir, top, store string) {
	top = t.TempDir()
	store = filepath.Join(top, "store")
	d, err := OpenDir(top)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(d.Close)
	if err := errors.Join(d.MkdirAll(store), writeEmpty(d, store+"/file"), d.Check()); err != nil {
		t.Fatal(err)
	}
	return d, top, store
}

func writeEmpty(fs FS, name string) error {
	return WriteFile(fs, name, "", func(io.Writer) error { return nil })
}

func TestWhatComesToBeAtAPathIsNotTouched(t *testing.T) {
	for _, covered := range []string{".", "store"} {
		d, top, store := openedStore(t)
		path, file := filepath.Join(top, covered), store+"/file"
		if err := os.Rename(path, path+".covered"); err != nil || !errors.Is(d.Check(), ErrMoved) {
			t.Errorf("without %s: %v, and %v", covered, err, d.Check())
		}
		if err := errors.Join(os.MkdirAll(store, 0o700), os.WriteFile(file, []byte("the only copy"), 0o600)); err != nil {
			t.Fatal(err)
		}
		_, open := d.Open(file, true)
		_, list := d.List(store)
		for i, err := range []error{
			d.Check(), open, list, writeEmpty(d, file), writeEmpty(d, top+"/member"), d.MkdirAll(store + "/new"),
			d.Rename(file, file+"2"), d.Rename(store, store+"2"), d.Remove(file), SyncDir(d, store),
		} {
			if !errors.Is(err, ErrMoved) || !errors.Is(err, ErrFatal) || errors.Is(err, os.ErrNotExist) || errors.Is(err, ErrSync) {
				t.Errorf("with another %s, call %d gave %v", covered, i, err)
			}
		}
		names, _ := OS{}.List(store)
		if text, _ := os.ReadFile(file); string(text) != "the only copy" || len(names) != 1 {
			t.Errorf("the other %s has %v, and its file reads %q", covered, names, text)
		}
	}
}

func TestADirectoryThatTheProcessMovesIsNotMissed(t *testing.T) {
	d, top, store := openedStore(t)
	aside := store + ".aside"
	err := errors.Join(d.Rename(store, aside), d.MkdirAll(store), writeEmpty(d, store+"/new"), d.Remove(aside+"/file"), d.Remove(aside), d.Check())
	if names, _ := d.List(top); err != nil || !slices.Equal(names, []string{"store"}) {
		t.Errorf("it has %v: %v", names, err)
	}
	if _, err := d.Open(aside+"/file", false); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("a missing file gave %v", err)
	}
}

func TestNoLinkLeadsOutOfADirectory(t *testing.T) {
	d, top, store := openedStore(t)
	outside := t.TempDir()
	if err := errors.Join(os.Symlink(outside, top+"/dir"), os.Symlink(outside+"/file", store+"/link")); err != nil {
		t.Fatal(err)
	}
	for _, name := range []string{top + "/dir/file", store + "/link"} {
		if _, err := d.Open(name, true); err == nil {
			t.Errorf("it opened %s", name)
		}
	}
}

// A start script has gone to its release by a link, which the next release will take over.
func TestARelativePathGoesThroughNoLinkThatLedHere(t *testing.T) {
	top, err := filepath.EvalSymlinks(t.TempDir())
	if err = errors.Join(err, os.MkdirAll(top+"/releases/5", 0o700), os.Symlink("releases/5", top+"/current")); err != nil {
		t.Fatal(err)
	}
	t.Chdir(top + "/current")
	for path, want := range map[string]string{"data": "/releases/5/data", "../data": "/releases/data", top + "/current/": "/current"} {
		if got, err := Abs(path); got != top+want || err != nil {
			t.Errorf("%s is %s (%v), not %s", path, got, err, top+want)
		}
	}
}

// One whose target is missing must not pass for a directory that has yet to be made.
func TestALinkInPlaceOfADirectoryIsRefusedInPlainWords(t *testing.T) {
	for _, target := range []string{t.TempDir(), "missing"} {
		top := t.TempDir()
		d, err := OpenDir(top)
		if err = errors.Join(err, os.Symlink(target, top+"/store")); err != nil {
			t.Fatal(err)
		}
		defer d.Close()
		if _, err := d.List(top + "/store"); err == nil || errors.Is(err, os.ErrNotExist) || !strings.Contains(err.Error(), "is a link to "+target) {
			t.Errorf("a link to %s gave %v", target, err)
		}
	}
}
