package wal

import (
	"errors"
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
