package disk

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/harrowgate/tappet/internal/disk/wal"
	"github.com/harrowgate/tappet/internal/wire"
)

// The names that Tappet gives. It deletes no file by any other.
var (
	lastingName   = regexp.MustCompile(`^(identity|starts|[0-9a-f]{16}\.log|\d+-\d+\.snapshot)$`)
	temporaryName = regexp.MustCompile(`^(identity|starts|spare|spill|\d+-\d+\.snapshot\.\d+)\.tmp$`)
	witnessName   = regexp.MustCompile(`^[0-9a-f]{16}$`)
	setAsideEnd   = regexp.MustCompile(`^[0-9a-f]{8}$`)
)

func foreign(name string) bool {
	return !lastingName.MatchString(name) && !temporaryName.MatchString(name)
}

func used(names []string) bool {
	return slices.ContainsFunc(names, func(name string) bool { return !temporaryName.MatchString(name) })
}

// Contents is what can be said of a directory before it is opened.
type Contents struct {
	Used  bool  // it holds more than leftovers
	Owner Owner // zero if it does not say
}

// Look changes nothing. It fails for a directory that cannot be read, or that may be another program's.
func Look(files wal.FS, dir string) (Contents, error) {
	names, who, err := (&Disk{Config: Config{FS: files, Dir: dir}}).look()
	if errors.Is(err, wire.ErrDamaged) {
		return Contents{Used: true}, nil
	}
	return Contents{used(names), who.Owner}, err
}

// look returns the directory's names and, if it is used, its identity. Without that, only the names can show that it is a node's.
func (d *Disk) look() (names []string, who identity, err error) {
	if names, err = d.FS.List(d.Dir); errors.Is(err, fs.ErrNotExist) {
		return nil, who, nil
	} else if err != nil || !used(names) {
		return names, who, err
	}
	if err = d.readJSON(identityFile, &who); err == nil {
		return names, who, who.checkFormat(d.Dir)
	} else if errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf("%w: it is missing", wire.ErrDamaged)
	}
	if i := slices.IndexFunc(names, foreign); i >= 0 && errors.Is(err, wire.ErrDamaged) {
		return names, who, fmt.Errorf("%s holds %q, which is not Tappet's, and no identity of a node, so nothing was changed: "+
			"give this node its own --dir or, if this is its own, move out what is not Tappet's", d.Dir, names[i])
	}
	return names, who, fmt.Errorf("%s: %w", filepath.Join(d.Dir, identityFile), err)
}

const setAside = ".set-aside"

// setAsidePrefix stands for the cluster too: that this one has no need of some files says nothing of an earlier one.
func (c *Config) setAsidePrefix() string {
	return fmt.Sprintf("%s%s-%08x-", c.Dir, setAside, wire.Checksum(0, []byte(c.Cluster)))
}

// SetAside returns the paths of the directories that could not be read.
func (d *Disk) SetAside() (paths []string, err error) {
	parent := filepath.Dir(d.Dir)
	names, err := d.FS.List(parent)
	for _, name := range names {
		path := filepath.Join(parent, name)
		if end, ok := strings.CutPrefix(path, d.setAsidePrefix()); ok && setAsideEnd.MatchString(end) {
			paths = append(paths, path)
		}
	}
	return paths, err
}

// DeleteSetAside deletes them, and returns their paths. That is safe once no group
// can need a replica that was in them. What others have put there stays.
func (d *Disk) DeleteSetAside() (deleted []string, err error) {
	deleted, err = d.SetAside()
	for _, path := range deleted {
		err = errors.Join(err, d.removeOurs(path))
	}
	return deleted, err
}

func (d *Disk) removeOurs(dir string) error {
	names, _ := d.FS.List(dir) // if that fails, so does the removal
	for _, name := range slices.DeleteFunc(names, foreign) {
		if err := d.FS.Remove(filepath.Join(dir, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return d.FS.Remove(dir)
}
