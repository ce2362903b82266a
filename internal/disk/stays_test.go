package disk

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// hideLog takes the log's files out of the directory.
func (r *rig) hideLog() (putBack func()) {
	paths, _ := filepath.Glob(r.path("*.log"))
	elsewhere := r.t.TempDir()
	for _, path := range paths {
		r.must(os.Rename(path, filepath.Join(elsewhere, filepath.Base(path))))
	}
	return func() {
		for _, path := range paths {
			r.must(os.Rename(filepath.Join(elsewhere, filepath.Base(path)), path))
		}
	}
}

func (r *rig) startsAsCopy() bool {
	r.logs.Reset()
	r.start()
	return strings.Contains(r.logs.String(), "this directory is a copy")
}

func TestACopyThatFirstStartedWithoutItsLogIsStillACopy(t *testing.T) {
	r := newRigAt(t, Home{Directory: "first"})
	r.Home = Home{Directory: "second"}
	putBack := r.hideLog()
	r.start()
	if putBack(); !r.startsAsCopy() {
		t.Error("the files that were put back pass for ones that were written here")
	}
}

func TestAMovedDirectoryThatLosesItsLogIsNoCopy(t *testing.T) {
	r := newRigAt(t, Home{Directory: "first"})
	r.Home = Home{Directory: "second"}
	r.start()
	r.hideLog()
	d, _ := r.start()
	if r.must(store(d, 1, 3)); r.startsAsCopy() {
		t.Error("a replica that was written here passes for one from the first home")
	}
}

func TestADirectoryThatWasMovedBackMayBeRenamed(t *testing.T) {
	r := newRigAt(t, Home{Directory: "first", Place: "here"})
	for _, home := range []Home{{Directory: "second", Place: "there"}, {Directory: "third", Place: "here"}} {
		r.Home = home
		r.start()
	}
	if r.Home.Place = "renamed"; r.startsAsCopy() {
		t.Error("renaming it has made it a copy")
	}
}
