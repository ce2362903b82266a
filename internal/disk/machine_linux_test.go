package disk

import (
	"errors"
	"os"
	"os/exec"
	"strings"
	"testing"
)

// statSays asks the system's own stat, so that these tests do not go by the code that they test.
func statSays(t *testing.T, args ...string) string {
	out, err := exec.Command("stat", args...).Output()
	if err != nil {
		t.Skip(err)
	}
	return strings.TrimSpace(string(out))
}

func TestOnlyAWitnessInMemoryAndApartFromTheDataIsTrusted(t *testing.T) {
	const memory, elsewhere = "/dev/shm", "/proc"
	if statSays(t, "-f", "-c", "%T", memory) != "tmpfs" {
		t.Skip(memory, "is not in memory")
	}
	for _, tc := range []struct {
		witness, data string
		mayRollBack   bool
	}{{memory, elsewhere, false}, {memory, memory, true}, {elsewhere, memory, true}} {
		if WitnessMayRollBack(tc.witness, tc.data) != tc.mayRollBack {
			t.Errorf("it does not find %+v", tc)
		}
	}
}

func TestADirectoryHasAHomeIfItHasATimeOfBirth(t *testing.T) {
	for _, dir := range []string{t.TempDir(), os.TempDir(), "/dev/shm", "/proc"} {
		birth, home := statSays(t, "-c", "%W", dir), HomeOf(dir, "witness")
		if kind := statSays(t, "-f", "-c", "%T", dir); birth == "0" && kind != "ext2/ext3" && kind != "xfs" && home != (Home{}) {
			t.Errorf("%s has no time of birth and is on %s, but has the home %+v", dir, kind, home)
		}
		if birth == "0" && home.Directory != inodeID(dir) || birth != "0" && !strings.HasPrefix(home.Directory, birth+".") {
			t.Errorf("%s was born at %s, and has the home %+v", dir, birth, home)
		}
	}
}

func TestAnInodeStandsInForATimeOfBirth(t *testing.T) {
	dir := t.TempDir()
	if kind := statSays(t, "-f", "-c", "%T", dir); kind != "ext2/ext3" && kind != "xfs" {
		if id := inodeID(dir); id != "" {
			t.Errorf("%s may renumber its files, and gives %q", kind, id)
		}
		return
	}
	original := inodeID(dir)
	if original == "" {
		t.Skip("this system gives out no file handles")
	}
	if err := errors.Join(os.Rename(dir, dir+"-moved"), os.Mkdir(dir, 0o700)); err != nil {
		t.Fatal(err)
	}
	for id, same := range map[string]bool{inodeID(dir + "-moved"): true, inodeID(dir): false, "1700000000.000000000": true} {
		if (Home{Directory: original}).same(Home{Directory: id}) != same {
			t.Errorf("%q is misjudged beside %q", id, original)
		}
	}
}

func TestAPlaceIsOnTheStoresOwnVolume(t *testing.T) {
	if statSays(t, "-c", "%m", "/dev/shm") != "/dev/shm" {
		t.Skip("/dev/shm is no mount point")
	}
	if lastingParent("/dev/shm") != "/dev/shm" || lastingParent("/proc/sys") != "/proc" {
		t.Error("a copy on another volume would count, if it were mounted there")
	}
}
