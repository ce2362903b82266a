package wal

import (
	"errors"
	"os"
	"syscall"
	"testing"
)

// A shortFS has no room at one kind of sync.
type shortFS struct {
	OS
	dirs bool
}

type shortFile struct{ File }

func (shortFile) Sync() error { return syscall.ENOSPC }

func (s shortFS) Open(name string, create bool) (File, error) {
	f, err := s.OS.Open(name, create)
	if err != nil || s.dirs {
		return f, err
	}
	return shortFile{f}, nil
}

func (s shortFS) SyncDir(string) error {
	if s.dirs {
		return syscall.ENOSPC
	}
	return nil
}

// Other files are begun afresh after a shortage. The log goes on in the same one, whose pages may have been dropped.
func TestNoShortageExcusesTheLogsSync(t *testing.T) {
	for _, dirs := range []bool{false, true} {
		l := &Log{Config: Config{FS: shortFS{dirs: dirs}, Dir: t.TempDir(), SegmentBytes: 1 << 20, BlockBytes: BlockBytes, Begin: func(uint64) error { return nil }}}
		if err := l.Append(1, []byte("a hold")); !errors.Is(err, ErrFatal) {
			t.Errorf("with no room to sync (a directory: %v), the error was: %v", dirs, err)
		}
		l.Close()
	}
}

// A crowdedFS cannot open a directory while the process has no file to spare.
type crowdedFS struct {
	OS
	crowded *bool
}

func (c crowdedFS) SyncDir(dir string) error {
	if *c.crowded {
		return &os.PathError{Op: "open", Path: dir, Err: syscall.EMFILE}
	}
	return nil
}

func TestTheLogWaitsForAFileWithWhichToSyncItsDirectory(t *testing.T) {
	crowded := true
	l := &Log{Config: Config{FS: crowdedFS{crowded: &crowded}, Dir: t.TempDir(), SegmentBytes: 1 << 20, BlockBytes: BlockBytes, Begin: func(uint64) error { return nil }}}
	defer l.Close()
	for range 2 {
		if err := l.Append(1, []byte("a hold")); !IsShortage(err) || errors.Is(err, ErrFatal) {
			t.Fatalf("while its segment's name is not durable, the error is: %v", err)
		}
	}
	crowded = false
	if err := l.Append(1, []byte("a hold")); err != nil {
		t.Error(err)
	}
}
