package backup

import (
	"bufio"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"

	"github.com/harrowgate/tappet/internal/disk/wal"
)

// A backup owns its directory. Of two that are given the same one, only one can make the file claimName. And
// as someone may delete that, with all else, and start another backup there, none ever writes over a file.
const claimName = "UNFINISHED"

var (
	// This is how scp, rsync, rclone, URLs and Windows name a place that is not on this machine.
	remotePlace = regexp.MustCompile(`^([^/]*:|\\\\)`)
	// But backups are often named by the time, which has a colon too.
	timeOfDay = regexp.MustCompile(`^[^/:]*\d:\d\d(\D|$)`)
)

// checkLocal refuses a name that other tools take for something else than a local directory. Its user would trust a backup that is not where they think.
func checkLocal(dir string) error {
	switch {
	case dir == "-":
		return errors.New("a backup is a directory, and cannot go to standard output; name a directory, and pass that to tar")
	case remotePlace.MatchString(dir) && !timeOfDay.MatchString(dir):
		return fmt.Errorf("%s looks like a place on another machine, but a backup is written to a local directory; "+
			"name one, and copy it afterwards. If you do mean a directory of this name, write ./%[1]s", dir)
	}
	return nil
}

// claim takes a directory that is new or empty.
func claim(dir string) error {
	if err := checkLocal(dir); err != nil {
		return err
	}
	if err := makeDir(filepath.Clean(dir)); err != nil {
		return err
	}
	taken, path := fmt.Errorf("%s is not empty; give each backup a new directory", dir), filepath.Join(dir, claimName)
	if err := createEmpty(path); errors.Is(err, fs.ErrExist) {
		return taken
	} else if err != nil {
		return err
	}
	entries, err := os.ReadDir(dir)
	if err == nil && len(entries) != 1 {
		err = taken
	}
	if err != nil {
		return errors.Join(err, os.Remove(path))
	}
	return nil
}

// release ends the claim, if the path still leads to every file that has been sealed.
func release(dir string) error {
	sealed, err := open(dir)
	if err != nil {
		return err
	}
	for name := range sealed.sums {
		if err := sealed.read(name, func(*bufio.Reader) error { return nil }); err != nil {
			return err
		}
	}
	return errors.Join(os.Remove(filepath.Join(dir, claimName)), wal.OS{}.SyncDir(dir))
}

// makeDir is a MkdirAll that outlasts a power cut.
func makeDir(dir string) error {
	parent := filepath.Dir(dir)
	if _, err := os.Stat(parent); errors.Is(err, fs.ErrNotExist) && parent != dir {
		if err := makeDir(parent); err != nil {
			return err
		}
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	return wal.OS{}.SyncDir(parent)
}

// writeFile makes a new file durable, and returns the checksum of what fill wrote.
func writeFile(dir, name string, fill func(io.Writer) error) (sum string, _ error) {
	path, hash := filepath.Join(dir, name), sha256.New()
	err := wal.WriteFile(wal.OS{}, path, "."+rand.Text(), func(w io.Writer) error {
		if err := fill(io.MultiWriter(w, hash)); err != nil {
			return err
		}
		return createEmpty(path) // so the renaming replaces nothing else; not every file system has links
	})
	return hex.EncodeToString(hash.Sum(nil)), err
}

// createEmpty fails if the name is taken.
func createEmpty(path string) error {
	f, err := os.OpenFile(path, os.O_CREATE|os.O_EXCL|os.O_WRONLY, 0o600)
	if err != nil {
		return err
	}
	return f.Close()
}
