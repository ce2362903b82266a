package disk

import (
	"os"
	"path/filepath"
	"testing"
	"time"
)

// B160. A new boot stands for another machine of the same image and name.
func TestNewFilesInTheOldPlaceCountOnlyUnderTheirWitness(t *testing.T) {
	born, plain := Home{Directory: "first", Place: "here", Lock: fileStamp{1, 1}}, Home{Lock: fileStamp{1, 1}}
	for name, tc := range map[string]struct {
		was, is    Home
		boot, want string
	}{
		"put back":                     {born, Home{Directory: "second", Place: "here"}, "", "sound"},
		"copied to a like machine":     {born, Home{Directory: "second", Place: "here"}, "new", "amnesiac"},
		"given a new lock":             {born, Home{Directory: "first", Lock: fileStamp{2, 2}}, "new", "suspect"},
		"copied with no birth times":   {plain, Home{Lock: fileStamp{2, 2}}, "new", "amnesiac"},
		"copied to such a system":      {born, Home{Lock: fileStamp{2, 2}}, "new", "amnesiac"},
		"copied from one":              {Home{Lock: fileStamp{2, 2}}, born, "new", "amnesiac"},
		"put back on one":              {plain, Home{Lock: fileStamp{2, 2}}, "", "sound"},
		"renumbered":                   {plain, Home{Lock: fileStamp{2, 1}}, "new", "suspect"},
		"given another owner":          {plain, Home{Lock: fileStamp{1, 2}}, "new", "suspect"},
		"on a kernel that shows birth": {plain, born, "new", "suspect"},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRigAt(t, tc.was)
			r.Home, r.Boot = tc.is, tc.boot
			for range 2 {
				r.wantStandings("1:" + tc.want + " 2:" + tc.want)
			}
		})
	}
}

func TestACopyThatComesByWayOfAnotherPlaceDoesNotCount(t *testing.T) {
	r := newRigAt(t, Home{Directory: "first", Place: "here"})
	r.Home = Home{Directory: "second", Place: "there"}
	r.start()
	r.Home, r.Boot = Home{Directory: "third", Place: "here"}, "new"
	r.wantStandings("1:amnesiac 2:amnesiac")
}

func TestFilesThatStayUnderOneWitnessMayBeMovedBack(t *testing.T) {
	r := newRigAt(t, Home{Directory: "first", Place: "here"})
	r.Home = Home{Directory: "second", Place: "there"}
	r.start()
	r.Home = Home{Directory: "third", Place: "here"}
	r.wantStandings("1:sound 2:sound")
}

func TestAStartThatFailsDoesNotHideACopy(t *testing.T) {
	for failing, failed := 1, true; failed; failing++ {
		r := newRigAt(t, Home{Directory: "first", Place: "here"})
		r.Home.Directory, r.Boot, r.calls, r.failing = "second", "new", nil, failing
		if d, _, err := Open(r.Config); err == nil {
			d.Close()
		}
		failed, r.failing = len(r.calls) >= failing, 0
		r.wantStandings("1:amnesiac 2:amnesiac")
	}
}

func TestTheLockTellsACopyFromItsOriginal(t *testing.T) {
	r := newRig(t)
	lockIn := func(dir string) fileStamp { return HomeOf(filepath.Join(dir, "store"), "").Lock }
	r.must(os.WriteFile(filepath.Join(r.root, LockFile), nil, 0o600))
	original, other := lockIn(r.root), t.TempDir()
	time.Sleep(20 * time.Millisecond) // changes are timed by a coarse clock
	r.must(os.CopyFS(other, os.DirFS(r.root)))
	r.must(os.Chmod(filepath.Join(r.root, LockFile), 0o400))
	if original.differs(lockIn(r.root)) || !original.differs(lockIn(other)) {
		t.Errorf("it was %v, and is %v; the copy's is %v", original, lockIn(r.root), lockIn(other))
	}
}

// B1461. Salvage goes by the log alone.
func TestAPossibleCopyIsNotCondemnedInItsLog(t *testing.T) {
	r := newRigAt(t, Home{Directory: "first", Place: "here"})
	r.Home.Directory, r.Boot = "second", "new"
	d, _ := r.start()
	r.must(store(d, 2, 3)) // Group 2 has caught up.
	r.wantStandings("1:amnesiac 2:sound")
	r.Home = Home{}
	r.wantStandings("1:suspect 2:sound")
}

// B1490. The witness has seen only the copy's own run.
func TestACopyThatIsRenamedIntoItsOriginalsPlaceDoesNotCount(t *testing.T) {
	r := newRigAt(t, Home{Directory: "first", Place: "here"})
	r.Home, r.Boot = Home{Directory: "second", Place: "there"}, "new"
	r.start()
	r.Home.Place = "here"
	r.wantStandings("1:amnesiac 2:amnesiac")
	d, _ := r.start()
	r.must(store(d, 2, 3))
	r.wantStandings("1:amnesiac 2:sound")
}
