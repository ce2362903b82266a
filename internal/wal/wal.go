// Package wal is a node's write-ahead log: numbered batches of bytes, in
// checksummed frames, in a series of segment files.
//
// A frame is written only after the one before it has been synced. So only the
// last can be torn by a crash, and a bad frame with a good one anywhere after
// it is damage, which is reported and never cut away.
package wal

import (
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"

	"github.com/harrowgate/tappet/internal/wire"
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
	// Skip, if set, is told of frames that are damaged or missing, and the replay goes on after them.
	Skip func(damage error)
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
	buffer    []byte
	tail      tail
}

type segment struct {
	number    uint64
	lastBatch uint64
}

// Open replays the log in the directory, which must exist, and readies it for
// appending. The data is valid only during each call of replay. If the log is
// damaged, the error is a wire.ErrDamaged and nothing has been changed.
func Open(config Config, replay func(Mark, []byte) error) (*Log, error) {
	l := &Log{Config: config}
	names, err := l.FS.List(l.Dir)
	if err != nil {
		return nil, err
	}
	var contents []byte
	for _, name := range names {
		var s segment
		if _, err := fmt.Sscanf(name, segmentName, &s.number); err != nil || name != fmt.Sprintf(segmentName, s.number) {
			continue
		}
		err := ReadFile(l.FS, l.path(s.number), func(r *io.SectionReader) error {
			contents = slices.Grow(contents[:0], int(r.Size()))[:r.Size()]
			_, err := io.ReadFull(r, contents)
			return err
		})
		if err == nil {
			err = l.scan(s, contents, replay)
		}
		if err != nil {
			return nil, fmt.Errorf("%s: %w", l.path(s.number), err)
		}
	}
	if err := l.resume(); err != nil {
		return nil, err
	}
	return l, nil
}

// scan replays one segment. It leaves the last good frame in l.buffer.
func (l *Log) scan(s segment, contents []byte, replay func(Mark, []byte) error) error {
	salt, end := salt(l.ID, s.number), 0
	var newest []byte
	for at := 0; at < len(contents); {
		f, ok := decodeFrame(contents[at:], salt)
		if !ok {
			at += sectorBytes
			continue
		}
		if f.Batch <= l.last.Batch {
			return fmt.Errorf("%w: batch %d is out of order", wire.ErrDamaged, f.Batch)
		}
		if chained := l.last.Batch == 0 || f.previous == l.last.Sum; at != end || !chained {
			damage := fmt.Errorf("%w: synced data is missing before offset %d", wire.ErrDamaged, at)
			if l.Skip == nil {
				return damage
			}
			l.Skip(fmt.Errorf("%s: %w", l.path(s.number), damage))
		}
		if err := replay(f.Mark, f.data); err != nil {
			return err
		}
		end = at + frameBytes(len(f.data))
		l.last, newest, at = f.Mark, contents[at:min(end, len(contents))], end
	}
	s.lastBatch = l.last.Batch
	l.segments, l.offset, l.fileBytes = append(l.segments, s), int64(end), int64(len(contents))
	if newest != nil {
		l.buffer = append(l.buffer[:0], newest...)
		l.tail = tail{s.number, int64(end - frameBytes(len(newest)-headerBytes))}
	}
	return nil
}

// tail is where the newest frame was found.
type tail struct {
	segment uint64
	offset  int64
}

// resume makes sure that what was replayed is on the disk. The last frame may
// be only in the page cache, even marked clean there after a failed sync, so it
// is written again.
func (l *Log) resume() error {
	if len(l.segments) == 0 {
		return nil
	}
	if len(l.buffer) > 0 {
		f, err := l.FS.Open(l.path(l.tail.segment), false)
		if err != nil {
			return err
		}
		if _, err = f.WriteAt(l.buffer, l.tail.offset); err == nil {
			err = f.Sync()
		}
		if err = errors.Join(err, f.Close()); err != nil {
			return err
		}
	}
	err := l.FS.SyncDir(l.Dir)
	if err == nil {
		l.file, err = l.FS.Open(l.path(l.segments[len(l.segments)-1].number), false)
	}
	return err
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
	f := frame{Mark{Batch: batch}, l.last.Sum, data}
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
	l.last, current.lastBatch = f.Mark, batch
	l.offset, l.fileBytes = end, max(l.fileBytes, l.offset+int64(len(l.buffer)))
	return nil
}

// Release says that batches before this one will never be replayed again.
func (l *Log) Release(batch uint64) { l.released = max(l.released, batch) }

// nextSegment reuses a released file if it can: writing over blocks that are
// already allocated spares each sync a commit of the file system's journal.
func (l *Log) nextSegment() error {
	next := segment{1, l.last.Batch}
	if n := len(l.segments); n > 0 {
		next.number = l.segments[n-1].number + 1
	}
	// Oldest first and one at a time, so that a crash leaves no gap. One spare is kept.
	for l.spare(2) {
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

// spare reports whether the i'th oldest segment is no longer needed.
func (l *Log) spare(i int) bool {
	return i < len(l.segments)-1 && l.segments[i].lastBatch < min(l.released, l.last.Batch)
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
