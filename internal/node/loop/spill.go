package loop

import (
	"errors"
	"path/filepath"
	"sync"

	"github.com/harrowgate/tappet/internal/base/arena"
	"github.com/harrowgate/tappet/internal/disk/wal"
)

// A spill leaves this much of the disk to the log and the checkpoints, or this part of a small one.
const unspilledBytes, unspilledParts = 1 << 30, 16

var errNoRoomToSpill = errors.New("the node's disk is nearly full")

// OpenSpill returns a file with no name in the node's directory. It is for one goroutine at a time.
func (l *Loop) OpenSpill() (arena.File, error) {
	name := filepath.Join(l.config.Dir, "spill.tmp")
	file, err := l.config.FS.Open(name, true)
	if err != nil {
		return nil, err
	}
	if err := l.config.FS.Remove(name); err != nil { // The next to be opened would be the same file.
		return nil, errors.Join(err, file.Close())
	}
	return &spillFile{file: file, loop: l}, nil
}

type spillFile struct {
	mutex sync.Mutex
	file  wal.File
	loop  *Loop
}

func (f *spillFile) WriteAt(p []byte, offset int64) (int, error) {
	if space := f.loop.config.Gauge(f.loop.config.Dir); space.FreeBytes < min(unspilledBytes, space.SizeBytes/unspilledParts) {
		return 0, errNoRoomToSpill
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.file.WriteAt(p, offset)
}

func (f *spillFile) ReadAt(p []byte, offset int64) (int, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.file.ReadAt(p, offset)
}

// Close does not wait, since freeing gigabytes takes seconds.
func (f *spillFile) Close() { go f.file.Close() }
