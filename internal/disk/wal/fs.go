package wal

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"syscall"

	"github.com/harrowgate/tappet/internal/wire"
)

// FS is the file system, as far as a node uses it. The simulator's loses and
// tears what was not synced. Missing files are reported as fs.ErrNotExist.
type FS interface {
	// Open opens a file for reading and writing; with create, it makes one that is missing.
	Open(name string, create bool) (File, error)
	// List returns the names in a directory, sorted.
	List(dir string) ([]string, error)
	MkdirAll(dir string) error
	Rename(from, to string) error
	Remove(name string) error
	// SyncDir makes the directory's creations, renamings and removals durable.
	SyncDir(dir string) error
	// NewQueue fails on a system that has none.
	NewQueue() (Queue, error)
}

// A File is an open file, for one goroutine at a time. What is written is durable only after Sync.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	Size() (int64, error)
	Truncate(size int64) error
	Sync() error
	// SkipCache keeps later reads from seeing what a failed sync has left in memory, where it counts as written.
	SkipCache()
}

// OS is the real file system.
type OS struct{}

func (OS) Open(name string, create bool) (File, error) { return openWith(os.OpenFile, name, create) }

func openWith(open func(string, int, os.FileMode) (*os.File, error), name string, create bool) (File, error) {
	flags := os.O_RDWR
	if create {
		flags |= os.O_CREATE
	}
	f, err := open(name, flags, 0o600)
	if err != nil {
		return nil, err
	}
	return newFile(f), nil
}

func (OS) List(dir string) ([]string, error) { return namesOf(os.ReadDir(dir)) }

func namesOf(entries []os.DirEntry, err error) (names []string, _ error) {
	for _, e := range entries {
		names = append(names, e.Name())
	}
	return names, err
}

func (OS) MkdirAll(dir string) error    { return os.MkdirAll(dir, 0o700) }
func (OS) Rename(from, to string) error { return os.Rename(from, to) }
func (OS) Remove(name string) error     { return os.Remove(name) }

func (OS) SyncDir(dir string) error { return syncAndClose(os.Open(dir)) }

func syncAndClose(f *os.File, err error) error {
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}

func (f *osFile) Size() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

// WriteFile makes a durable file of what write produces. A crash leaves all of
// it or none, but for a leftover whose name ends in .tmp. Concurrent writers
// need different tags.
func WriteFile(fs FS, name, tag string, write func(io.Writer) error) error {
	temporary := name + tag + ".tmp"
	_ = fs.Remove(temporary) // there is seldom one
	return WriteOver(fs, temporary, name, write)
}

// WriteOver is WriteFile by way of the given temporary file, whose blocks it reuses if it exists.
func WriteOver(fs FS, temporary, name string, write func(io.Writer) error) error {
	f, err := fs.Open(temporary, true)
	if err != nil {
		return err
	}
	if err = writeInPieces(f, write); err == nil {
		err = Sync(f)
	}
	if err = errors.Join(err, f.Close()); err == nil {
		err = fs.Rename(temporary, name)
	}
	if err != nil {
		_ = fs.Remove(temporary)
		return err
	}
	return SyncDir(fs, filepath.Dir(name))
}

// Sync is for work that is begun afresh after an error. It fails with ErrSync, unless by a shortage.
func Sync(f File) error { return unlessShort(f.Sync()) }

// SyncDir is the same for a directory.
func SyncDir(fs FS, dir string) error { return unlessShort(fs.SyncDir(dir)) }

// unlessShort spares what passes: some file systems allocate only at a sync, and a directory must be opened for one.
func unlessShort(err error) error {
	if IsShortage(err) {
		return err
	}
	return syncError(err)
}

// IsShortage reports whether an error is for want of something that may become free, so that it is worth waiting.
func IsShortage(err error) bool {
	errno, _ := errors.AsType[syscall.Errno](err)
	return errno == syscall.ENOSPC || errno == syscall.EDQUOT || errno == syscall.EMFILE || errno == syscall.ENFILE
}

func syncError(err error) error {
	if err == nil || errors.Is(err, ErrMoved) {
		return err
	}
	return fmt.Errorf("%w: %w", ErrSync, err)
}

// ReadFile passes a file's contents to read. What the drive cannot read is a wire.ErrDamaged.
func ReadFile(fs FS, name string, read func(*io.SectionReader) error) error {
	f, err := fs.Open(name, false)
	if err != nil {
		return err
	}
	defer f.Close()
	contents, err := Contents(f)
	if err != nil {
		return err
	}
	return read(contents)
}

// Contents is the same for a file that is open.
func Contents(f File) (*io.SectionReader, error) {
	size, err := f.Size()
	return io.NewSectionReader(medium{f}, 0, size), err
}

// A medium tells a bad sector from a passing error, as well as one more try can.
type medium struct{ File }

func (m medium) ReadAt(p []byte, at int64) (n int, err error) {
	for range 2 {
		if n, err = m.File.ReadAt(p, at); !errors.Is(err, syscall.EIO) {
			return n, err
		}
	}
	return n, fmt.Errorf("%w: %w", wire.ErrDamaged, err)
}
