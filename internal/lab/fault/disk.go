package fault

import (
	"bytes"
	"errors"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/harrowgate/tappet/internal/core/engine"
	"github.com/harrowgate/tappet/internal/disk/wal"
	"github.com/harrowgate/tappet/internal/node/loop"
)

// Disk returns a file system on which the files under dir are slow, hang, fill
// up and fail. Their unsynced writes stay in this process, so that killing it
// loses them, as a power cut would.
func (in *Injector) Disk(real wal.FS, dir string) wal.FS {
	return disk{real, in, filepath.Clean(dir) + string(filepath.Separator)}
}

// Gauge returns a gauge that finds no room while the disk is full.
func (in *Injector) Gauge(real loop.Gauge) loop.Gauge {
	return func(dir string) engine.Space {
		space := real(dir)
		switch s := in.current.Load(); {
		case s.DiskFull:
			space.FreeBytes = 0
		case s.DiskEmpty:
			space.FreeBytes = space.SizeBytes
		}
		return space
	}
}

type disk struct {
	wal.FS
	in  *Injector
	dir string
}

func (d disk) Open(name string, create bool) (wal.File, error) {
	f, err := d.FS.Open(name, create)
	if err != nil || !strings.HasPrefix(filepath.Clean(name), d.dir) {
		return f, err
	}
	return &file{File: f, in: d.in}, nil
}

type file struct {
	wal.File
	in       *Injector
	unsynced []write
}

type write struct {
	data   []byte
	offset int64
}

func (f *file) WriteAt(p []byte, offset int64) (int, error) {
	var err error
	if s := f.in.current.Load(); s.DiskFull {
		f.in.feel(s, DiskFailed)
		p, err = p[:len(p)/2], syscall.ENOSPC
	}
	f.unsynced = append(f.unsynced, write{clone(p), offset})
	return len(p), err
}

// clone keeps a write direct, if it was.
func clone(p []byte) []byte { return append(wal.Blocks(len(p))[:0], p...) }

// awaitDisk returns the conditions once the disk does not hang.
func (in *Injector) awaitDisk() *spell {
	s := in.current.Load()
	for ; s.DiskHung; s = in.current.Load() {
		in.feel(s, DiskSlowed)
		<-s.over
	}
	return s
}

func (f *file) Sync() error {
	s := f.in.awaitDisk()
	if s.SyncDelay > 0 {
		f.in.feel(s, DiskSlowed)
		time.Sleep(s.SyncDelay)
	}
	if s.SyncFails {
		// As on Linux, the data is dropped and a second try would not bring it back.
		for i, w := range f.unsynced {
			f.unsynced[i].data = w.data[:len(w.data)/2]
		}
		f.in.feel(s, DiskFailed)
		return errors.Join(syscall.EIO, f.flush())
	}
	if err := f.flush(); err != nil {
		return err
	}
	return f.File.Sync()
}

func (f *file) flush() error {
	for ; len(f.unsynced) > 0; f.unsynced = f.unsynced[1:] {
		if _, err := f.File.WriteAt(f.unsynced[0].data, f.unsynced[0].offset); err != nil {
			return err
		}
	}
	f.unsynced = nil
	return nil
}

// A process must see its own writes, so looking at a file or leaving it lets them through.

func (f *file) ReadAt(p []byte, offset int64) (int, error) {
	if err := f.flush(); err != nil {
		return 0, err
	}
	return f.File.ReadAt(p, offset)
}

func (f *file) Size() (int64, error) {
	if err := f.flush(); err != nil {
		return 0, err
	}
	return f.File.Size()
}

func (f *file) Close() error { return errors.Join(f.flush(), f.File.Close()) }

// A queue's writes meet the same faults. A hung disk does its worst, and holds up Submit itself.
type queue struct {
	wal.Queue
	in      *Injector
	delayed sync.WaitGroup
	failure error
}

func (d disk) NewQueue() (wal.Queue, error) {
	q, err := d.FS.NewQueue()
	if err != nil {
		return nil, err
	}
	return &queue{Queue: q, in: d.in}, nil
}

func (q *queue) Submit(f wal.File, blocks []byte, offset int64) {
	s, real := q.in.awaitDisk(), f.(*file).File
	switch q.failure = nil; {
	case s.DiskFull:
		q.failure = syscall.ENOSPC
	case s.SyncFails:
		q.failure = errors.Join(wal.ErrSync, syscall.EIO)
	}
	if q.failure != nil {
		q.in.feel(s, DiskFailed)
		blocks = clone(blocks)
		clear(blocks[len(bytes.TrimRight(blocks, "\x00"))/2:])
	}
	if s.SyncDelay == 0 {
		q.Queue.Submit(real, blocks, offset)
		return
	}
	q.in.feel(s, DiskSlowed)
	q.delayed.Go(func() {
		time.Sleep(s.SyncDelay)
		q.Queue.Submit(real, blocks, offset)
	})
}

func (q *queue) Reap() (done bool, err error) {
	if done, err = q.Queue.Reap(); done {
		q.delayed.Wait()
		err = errors.Join(err, q.failure)
	}
	return done, err
}

func (q *queue) Close() {
	q.delayed.Wait()
	q.Queue.Close()
}
