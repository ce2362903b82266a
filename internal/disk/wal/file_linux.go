package wal

import (
	"errors"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// An osFile writes Blocks straight to the device, if its file system can, and all else through the page cache.
type osFile struct {
	*os.File
	direct, neverDirect bool
	readsDirect         bool
	due                 time.Time // for the next write, until the file is synced
}

// Direct writes take turns with the log's frames, which on a saturated disk grow until a snapshot gets next to
// nothing, and no log is ever released. So a file that falls behind this pace goes to the device all at once.
const (
	directBytesPerSecond = 50e6
	directSlack          = 200 * time.Millisecond
)

func newFile(f *os.File) *osFile { return &osFile{File: f} }

func (f *osFile) WriteAt(p []byte, offset int64) (int, error) {
	now := time.Now()
	if f.due.IsZero() {
		f.due = now.Add(directSlack)
	}
	inTime := now.Before(f.due)
	f.due = f.due.Add(time.Duration(len(p)) * (time.Second / directBytesPerSecond))
	return f.transfer(f.File.WriteAt, p, offset, inTime)
}

func (f *osFile) ReadAt(p []byte, offset int64) (int, error) {
	return f.transfer(f.File.ReadAt, p, offset, f.readsDirect)
}

// SkipCache also makes a bad sector cost one block. The page cache fails a whole folio, of up to 2 MiB.
func (f *osFile) SkipCache() {
	f.readsDirect = true
	f.dropCache() // for reads that cannot be direct
}

func (f *osFile) dropCache() { _ = unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED) }

func (f *osFile) transfer(move func([]byte, int64) (int, error), p []byte, offset int64, direct bool) (int, error) {
	f.setDirect(direct && (uintptr(len(p))|uintptr(offset)|address(p))%BlockBytes == 0)
	n, err := move(p, offset)
	if f.direct && errors.Is(err, unix.EINVAL) { // it wants larger blocks
		f.setDirect(false)
		f.neverDirect = true
		return move(p, offset)
	}
	return n, err
}

func (f *osFile) setDirect(direct bool) {
	if direct == f.direct || f.neverDirect {
		return
	}
	flags := 0
	if direct {
		flags = unix.O_DIRECT
		f.dropCache() // a Queue cannot write over a page that is cached
	}
	_, err := unix.FcntlInt(f.Fd(), unix.F_SETFL, flags)
	f.direct, f.neverDirect = direct && err == nil, err != nil
}

// Sync leaves out the file's times, which would cost a write to the file system's journal.
func (f *osFile) Sync() error {
	f.due = time.Time{}
	for {
		if err := unix.Fdatasync(int(f.Fd())); err != unix.EINTR {
			return os.NewSyscallError("fdatasync", err)
		}
	}
}
