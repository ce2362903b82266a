package disk

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/harrowgate/tappet/internal/disk/wal"
)

// Whoever can change the witness directory can have the node write through a link, or trust an old disk.
// Its default is in a place where every user may make it first. So no other user may have a say in any step of its path.

const (
	othersWrite = 0o022
	othersEnter = 0o011
	linksMax    = 40
)

// MakeWitnessDir makes the directory if it is missing, and returns its absolute path.
// It fails unless that is safely this user's own. "" is a folder on the memory file system.
func MakeWitnessDir(dir string) (string, error) {
	if dir == "" {
		dir = defaultWitnessDir()
	}
	path, err := wal.Abs(dir)
	if err == nil {
		err = makePrivate(path)
	}
	if err != nil {
		return "", fmt.Errorf("cannot keep the witness in %s: %w; give --witness-dir a directory "+
			"on a memory file system that belongs to user %d, and that no other can write to or replace", dir, err, os.Geteuid())
	}
	return path, nil
}

func defaultWitnessDir() string {
	dir := "/dev/shm"
	if _, err := os.Stat(dir); err != nil {
		dir = os.TempDir()
	}
	return filepath.Join(dir, "tappet-"+strconv.Itoa(os.Getuid()))
}

func makePrivate(path string) error {
	dir, err := makeWay(path, 0)
	switch {
	case err != nil:
		return err
	case int(statOf(dir).Uid) != os.Geteuid():
		return fmt.Errorf("it belongs to user %d", statOf(dir).Uid)
	case dir.Mode()&othersWrite != 0:
		return errors.New("other users can write to it")
	case dir.Mode()&0o700 != 0o700 || unix.Access(path, unix.W_OK) != nil:
		return errors.New("its owner cannot write to it")
	}
	entries, err := os.ReadDir(path)
	for _, e := range entries { // it may once have been open to others
		note, err := e.Info()
		if err == nil && witnessName.MatchString(e.Name()) && (!note.Mode().IsRegular() || statOf(note).Nlink > 1 || statOf(note).Uid != statOf(dir).Uid) {
			return fmt.Errorf("%s is a link, or another user's", filepath.Join(path, e.Name()))
		}
	}
	return err
}

// A step is a directory on a path.
type step struct {
	fs.FileInfo
	sheltered bool // other users cannot get this far
}

// makeWay follows a path from the top, and makes what is missing. It takes no step that another user could change.
func makeWay(path string, links int) (s step, err error) {
	top, err := os.Stat("/")
	parent := filepath.Dir(path)
	if err != nil || parent == path {
		return step{FileInfo: top}, err
	}
	above, err := makeWay(parent, links)
	if err != nil {
		return s, err
	}
	shared := above.Mode()&othersWrite != 0 && !above.sheltered
	if shared && above.Mode()&fs.ModeSticky == 0 {
		return s, fmt.Errorf("other users can write to %s", parent)
	}
	made := os.Mkdir(path, 0o700)
	if s.FileInfo, err = os.Lstat(path); err != nil {
		return s, errors.Join(made, err)
	}
	s.sheltered = above.sheltered || above.Mode()&othersEnter == 0
	owner := statOf(s).Uid
	// In a user namespace root has another number, but so has every other user. It is believed only where they can make nothing.
	roots := owner == 0 || owner == statOf(top).Uid && !shared
	switch {
	case !roots && int(owner) != os.Geteuid():
		return s, fmt.Errorf("%s belongs to user %d", path, owner)
	case s.IsDir():
		return s, nil
	case s.Mode()&fs.ModeSymlink == 0 || links == linksMax:
		return s, fmt.Errorf("%s is not a directory", path)
	}
	target, err := os.Readlink(path)
	if err == nil && !filepath.IsAbs(target) {
		parent, err = filepath.EvalSymlinks(parent)
		target = filepath.Join(parent, target)
	}
	if err != nil {
		return s, err
	}
	return makeWay(filepath.Clean(target), links+1)
}

func statOf(info fs.FileInfo) *syscall.Stat_t { return info.Sys().(*syscall.Stat_t) }

func sameFileSystem(a, b string) bool {
	first, errA := os.Stat(a)
	second, errB := os.Stat(b)
	return errA == nil && errB == nil && statOf(first).Dev == statOf(second).Dev
}
