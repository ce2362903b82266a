// Package wal is a node's write-ahead log: numbered batches of bytes, in
// checksummed frames, in a series of segment files.
//
// A frame is written only after the one before it has been synced. So only the
// last can be torn by a crash, and a bad frame with a good one anywhere after
// it is damage, which is reported and never cut away. Each frame says where the
// log begins, and the owner keeps the number of its newest segment, so a missing file is noticed at either end.
package wal

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
)

// ErrSync means that the system may have dropped data which it had accepted.
// Trying again would prove nothing: the process must end.
var ErrSync = errors.New("the disk failed to sync")

const (
	segmentName     = "%016x.log"
	stepsPerSegment = 64 // in which a new one grows
)

// Config says where a log lives.
type Config struct {
	FS           FS
	Dir          string
	ID           string // unique to this log
	SegmentBytes int64
	// Begin durably notes a segment's number, before that has a frame. Newest is the last that it noted.
	Begin  func(segment uint64) error
	Newest uint64
}

// A Log is for one goroutine at a time.
type Log struct {
	Config
	segments  []segment // oldest first; the last is being written
	file      File
	offset    int64
	fileBytes int64
	last      Mark
	released  uint64 // batches before this are no longer needed
	oldest    uint64 // the first segment that is needed, as the newest frame says
	buffer    []byte
}

type segment struct {
	number    uint64
	lastBatch uint64
	flawed    bool // it has a bad sector, so it is never written again
}

// Last identifies the newest durable frame.
func (l *Log) Last() Mark { return l.last }

// Append makes the data durable as the given batch, which must be higher than
// the last. After any error but ErrSync, such as a full disk, it may be called
// again, with the same data and perhaps more.
func (l *Log) Append(batch uint64, data []byte) error {
	if l.file == nil || l.offset >= l.SegmentBytes {
		if err := l.nextSegment(); err != nil {
			return err
		}
	}
	current := &l.segments[len(l.segments)-1]
	if l.Newest != current.number {
		if err := l.Begin(current.number); err != nil {
			return err
		}
		l.Newest = current.number
	}
	oldest := cmp.Or(l.oldest, current.number)
	for i := 1; i < len(l.segments) && l.segments[i-1].lastBatch < l.released; i++ {
		oldest = max(oldest, l.segments[i].number)
	}
	f := frame{Mark{Batch: batch}, l.last.Sum, uint32(current.number - oldest), data}
	l.buffer = f.encode(l.buffer[:0], salt(l.ID, current.number))
	end := l.offset + int64(len(l.buffer))
	if step := l.SegmentBytes / stepsPerSegment; end > l.fileBytes && int64(len(l.buffer)) < step/4 {
		// Zeros written ahead spare the next few syncs the growing of the file.
		l.buffer = append(l.buffer, make([]byte, step)...)
	}
	if _, err := l.file.WriteAt(l.buffer, l.offset); err != nil {
		return err
	}
	if err := l.file.Sync(); err != nil {
		return fmt.Errorf("%w: %w", ErrSync, err)
	}
	l.last, l.oldest, current.lastBatch = f.Mark, oldest, batch
	l.offset, l.fileBytes = end, max(l.fileBytes, l.offset+int64(len(l.buffer)))
	return nil
}

// Release says that batches before this one will never be replayed again.
func (l *Log) Release(batch uint64) { l.released = max(l.released, batch) }

// Fork has the next frame begin a segment, so that it is not written over frames that may only be out of sight.
func (l *Log) Fork() {
	_ = l.Close() // all of it was synced
	l.file = nil
}

// nextSegment reuses a released file if it can: writing over blocks that are
// already allocated spares each sync a commit of the file system's journal.
func (l *Log) nextSegment() error {
	// The name of one that is missing stays free, for it to be put back.
	next := segment{number: l.Newest + 1, lastBatch: l.last.Batch}
	if n := len(l.segments); n > 0 {
		next.number = max(next.number, l.segments[n-1].number+1)
	}
	// Oldest first and one at a time, so that a crash leaves no gap. One spare is kept.
	for l.spare(2) || l.spare(0) && l.segments[0].flawed {
		if err := l.FS.Remove(l.path(l.segments[0].number)); err != nil {
			return err
		}
		l.segments = l.segments[1:]
		if err := l.syncDir(); err != nil {
			return err
		}
	}
	if l.spare(0) {
		if err := l.FS.Rename(l.path(l.segments[0].number), l.path(next.number)); err != nil {
			return err
		}
		l.segments = l.segments[1:]
	}
	file, err := l.FS.Open(l.path(next.number), true)
	if err != nil {
		return err
	}
	l.fileBytes, _ = file.Size() // a wrong one costs only time
	_ = l.Close()                // all of it was synced
	l.file, l.offset, l.segments = file, 0, append(l.segments, next)
	return l.syncDir()
}

// spare reports whether the i'th oldest segment is no longer needed. A durable frame must say so first.
func (l *Log) spare(i int) bool {
	return i < len(l.segments) && l.segments[i].number < l.oldest
}

func (l *Log) syncDir() error {
	if err := l.FS.SyncDir(l.Dir); err != nil {
		return fmt.Errorf("%w: %w", ErrSync, err)
	}
	return nil
}

func (l *Log) path(number uint64) string {
	return filepath.Join(l.Dir, fmt.Sprintf(segmentName, number))
}

// Close releases the open segment.
func (l *Log) Close() error {
	if l.file == nil {
		return nil
	}
	return l.file.Close()
}
