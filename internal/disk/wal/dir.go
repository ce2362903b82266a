package wal

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
)

// ErrMoved means that a path no longer leads to the directory that was opened by it.
var ErrMoved = fmt.Errorf("%w: a directory has been moved, deleted or mounted over", ErrFatal)

// A Dir is the real file system, but keeps to one directory, and to each one in that, as it first found them.
// What is mounted or moved to their paths later may be the only copy of something else, and is never touched:
// calls fail with ErrMoved instead. No link leads out of a directory. Paths that are outside it are left to OS.
type Dir struct {
	OS
	path string

	mu   sync.Mutex
	held map[string]*os.Root // by path
}

// Abs starts from where the process is, as the system does. filepath.Abs starts from $PWD, which may go through links.
func Abs(path string) (string, error) {
	if filepath.IsAbs(path) {
		return filepath.Clean(path), nil
	}
	here, err := syscall.Getwd()
	return filepath.Join(here, path), os.NewSyscallError("getwd", err)
}

// OpenDir opens a directory by a path that Abs has returned.
func OpenDir(path string) (*Dir, error) {
	top, err := os.OpenRoot(path)
	if err != nil {
		return nil, err
	}
	return &Dir{path: path, held: map[string]*os.Root{path: top}}, nil
}

// Check returns ErrMoved, or nil. Files that are open go on working, so whoever has some must ask now and then.
func (d *Dir) Check() error {
	d.mu.Lock()
	defer d.mu.Unlock()
	for path, held := range d.held {
		if moved(held, path) {
			return fmt.Errorf("%w: %s is not the one that this process opened. Nothing that is there now was changed; if it is the right one, start the node again", ErrMoved, path)
		}
	}
	return nil
}

// moved asks about both afresh, as some file systems renumber their files. A disk that cannot answer is for others to report.
func moved(held *os.Root, path string) bool {
	ours, heldErr := held.Stat(".")
	there, pathErr := os.Stat(path)
	if err := errors.Join(heldErr, pathErr); err != nil {
		return errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR)
	}
	return !os.SameFile(ours, there)
}

// has reports whether the path is that of the directory, or of anything in it.
func (d *Dir) has(path string) bool {
	return path == d.path || strings.HasPrefix(path, strings.TrimSuffix(d.path, string(filepath.Separator))+string(filepath.Separator))
}

// in makes a call in a directory that d has.
func (d *Dir) in(dir string, call func(*os.Root) error) error {
	if err := d.Check(); err != nil {
		return err
	}
	d.mu.Lock()
	held, err := d.find(dir)
	d.mu.Unlock()
	if err == nil {
		err = call(held)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", dir, err)
	}
	return nil
}

func (d *Dir) find(dir string) (*os.Root, error) {
	if held, ok := d.held[dir]; ok {
		return held, nil
	}
	parent, err := d.find(filepath.Dir(dir))
	if err != nil {
		return nil, err
	}
	held, err := parent.OpenRoot(filepath.Base(dir))
	if err == nil {
		d.held[dir] = held
	} else if target, notLink := parent.Readlink(filepath.Base(dir)); notLink == nil {
		return nil, fmt.Errorf("it is a link to %s, which is not followed (%v): put the directory itself there, or mount it", target, err)
	}
	return held, err
}

// letGo is for a path that this process is about to change. It need not be a directory's.
func (d *Dir) letGo(path string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if held, ok := d.held[path]; ok {
		_ = held.Close() // nothing is written to it
		delete(d.held, path)
	}
}

func (d *Dir) Open(name string, create bool) (file File, err error) {
	if !d.has(filepath.Dir(name)) {
		return d.OS.Open(name, create)
	}
	err = d.in(filepath.Dir(name), func(root *os.Root) (err error) {
		file, err = openWith(root.OpenFile, filepath.Base(name), create)
		return err
	})
	return file, err
}

func (d *Dir) List(dir string) (names []string, err error) {
	if !d.has(dir) {
		return d.OS.List(dir)
	}
	err = d.in(dir, func(root *os.Root) (err error) {
		names, err = namesOf(fs.ReadDir(root.FS(), "."))
		return err
	})
	return names, err
}

func (d *Dir) MkdirAll(dir string) error {
	if !d.has(dir) {
		return d.OS.MkdirAll(dir)
	}
	return d.in(d.path, func(root *os.Root) error { return root.MkdirAll(filepath.Join(".", dir[len(d.path):]), 0o700) })
}

// Rename works within one directory, which is all that a node needs.
func (d *Dir) Rename(from, to string) error {
	if !d.has(filepath.Dir(from)) {
		return d.OS.Rename(from, to)
	}
	return d.in(filepath.Dir(from), func(root *os.Root) error {
		d.letGo(from)
		return root.Rename(filepath.Base(from), filepath.Base(to))
	})
}

func (d *Dir) Remove(name string) error {
	if !d.has(filepath.Dir(name)) {
		return d.OS.Remove(name)
	}
	return d.in(filepath.Dir(name), func(root *os.Root) error {
		d.letGo(name)
		return root.Remove(filepath.Base(name))
	})
}

func (d *Dir) SyncDir(dir string) error {
	if !d.has(dir) {
		return d.OS.SyncDir(dir)
	}
	return d.in(dir, func(root *os.Root) error { return syncAndClose(root.Open(".")) })
}

// Close lets go of the directories. Calls fail from then on.
func (d *Dir) Close() {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, held := range d.held {
		_ = held.Close() // nothing is written to it
	}
}
