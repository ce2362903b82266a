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
	f.setDirect(now.Before(f.due) && (uintptr(len(p))|uintptr(offset)|address(p))%BlockBytes == 0)
	f.due = f.due.Add(time.Duration(len(p)) * (time.Second / directBytesPerSecond))
	n, err := f.File.WriteAt(p, offset)
	if f.direct && errors.Is(err, unix.EINVAL) { // it wants larger blocks
		f.setDirect(false)
		f.neverDirect = true
		return f.File.WriteAt(p, offset)
	}
	return n, err
}

func (f *osFile) ReadAt(p []byte, offset int64) (int, error) {
	f.setDirect(false)
	return f.File.ReadAt(p, offset)
}

func (f *osFile) setDirect(direct bool) {
	if direct == f.direct || f.neverDirect {
		return
	}
	flags := 0
	if direct {
		flags = unix.O_DIRECT
		_ = unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED) // a Queue cannot write over a page that is cached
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
