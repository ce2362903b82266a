package disk

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"
)

func (r *rig) wantStandings(want string) {
	r.t.Helper()
	if got := r.standings(); got != want {
		r.t.Fatalf("in %+v it has %q, want %q", r.Home, got, want)
	}
}

// wantRefusal requires that a start fails, and writes nothing to the directory.
func (r *rig) wantRefusal(why string) {
	r.t.Helper()
	r.calls = nil
	if _, _, err := Open(r.Config); err == nil || !strings.Contains(err.Error(), why) {
		r.t.Fatalf("the start ends with %v, want %q", err, why)
	}
	if slices.ContainsFunc(r.calls, regexp.MustCompile(`^(Write|Rename|Remove) `).MatchString) {
		r.t.Errorf("a start that was refused made these calls: %q", r.calls)
	}
}

// newRigAt has two replicas, which were written in the home.
func newRigAt(t *testing.T, home Home) *rig {
	r := newRig(t)
	r.Home = home
	d, _ := r.start()
	r.must(store(d, 1, 2))
	r.must(store(d, 2, 2))
	return r
}

func TestAReplicaCountsOnlyWhereItWasWritten(t *testing.T) {
	first, second := Home{Directory: "first"}, Home{Directory: "second"}
	r := newRigAt(t, first)
	r.Home = second
	r.wantStandings("1:amnesiac 2:amnesiac")
	r.wantStandings("1:amnesiac 2:amnesiac")

	d, _ := r.start()
	r.must(store(d, 2, 3)) // group 2 has caught up
	r.wantStandings("1:amnesiac 2:sound")
	r.Home = first
	r.wantStandings("1:sound 2:amnesiac")
}

func TestAHomeThatHasBeenForgottenIsNotThisOne(t *testing.T) {
	r := newRigAt(t, Home{Directory: "first"})
	for i := range 2 * staysMax {
		r.Home.Directory = fmt.Sprint(i % 2)
		r.wantStandings("1:amnesiac 2:amnesiac")
	}
	d, _ := r.start()
	if len(d.who.Stays) != staysMax || !strings.Contains(r.logs.String(), "this directory is a copy") {
		t.Errorf("it remembers %d stays, and has logged:\n%s", len(d.who.Stays), &r.logs)
	}
}

func TestADirectoryWithNoHomeIsAdoptedWhereItFirstStarts(t *testing.T) {
	r := newRigAt(t, Home{})
	r.Home = Home{Directory: "first"}
	r.wantStandings("1:sound 2:sound")
	r.Home = Home{} // a file system that cannot tell
	r.wantStandings("1:sound 2:sound")
	r.Home = Home{Directory: "second"}
	r.wantStandings("1:amnesiac 2:amnesiac")
}

func TestAHomeFollowsADirectoryThatIsPutBackAndThenRenamed(t *testing.T) {
	r := newRigAt(t, Home{Directory: "first", Place: "here"})
	for _, r.Home = range []Home{{Directory: "second", Place: "here"}, {Directory: "second", Place: "there"}} {
		r.wantStandings("1:sound 2:sound")
	}
}

func TestAStoreThatReplacesOneSetAsideHasItsOwnHome(t *testing.T) {
	r := newRig(t)
	r.FindHome = func() Home { return Home{Directory: directoryID(r.Dir)} }
	d, _ := r.start()
	r.must(store(d, 1, 2))
	r.damage(identityFile)
	time.Sleep(20 * time.Millisecond) // births are timed by a coarse clock
	d, _ = r.start()
	r.must(store(d, 1, 2))
	r.wantStandings("1:sound")
}

func TestACopyOfASingleNodeIsRefusedUntouched(t *testing.T) {
	r := newRigAt(t, Home{Directory: "first"})
	r.Sole, r.Home = true, Home{Directory: "second"}
	r.wantRefusal("tappet salvage")
}

func TestTheFileSystemTellsACopyFromItsOriginal(t *testing.T) {
	r := newRig(t)
	path := func(name string) string { return filepath.Join(r.root, name) }
	r.must(os.MkdirAll(path("node/store"), 0o700))
	home := HomeOf(path("node/store"), "witness")
	if home == (Home{}) {
		t.Skip("this file system gives directories no identity")
	}
	expect := func(what string, same bool, other Home) {
		if home.same(other) != same {
			t.Errorf("%s is at %+v, and the original was at %+v", what, other, home)
		}
	}
	time.Sleep(20 * time.Millisecond) // births are timed by a coarse clock
	r.must(os.CopyFS(path("copy"), os.DirFS(path("node"))))
	expect("a copy", false, HomeOf(path("copy/store"), "witness"))
	r.must(os.Rename(path("node"), path("renamed")))
	r.must(os.Symlink("copy", path("node")))
	expect("the renamed original", true, HomeOf(path("renamed/store"), "another witness"))
	expect("a link to a copy", false, HomeOf(path("node/store"), "witness"))
	r.must(os.Remove(path("node")))
	r.must(os.Rename(path("copy"), path("node")))
	expect("a copy that is put back", true, HomeOf(path("node/store"), "witness"))
	expect("such a copy under another witness", false, HomeOf(path("node/store"), "another witness"))
}
