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
	"io/fs"
	"path/filepath"
	"slices"
	"syscall"
)

var (
	// ErrFatal marks an error after which the process must end.
	ErrFatal = errors.New("cannot go on")
	// ErrSync means that the system may have dropped data which it had accepted. Trying again would prove nothing.
	ErrSync = fmt.Errorf("%w: the disk failed to sync", ErrFatal)
)

const (
	segmentName        = "%016x.log"
	stepsPerSegment    = 64 // in which a new one grows
	growingBlocks      = 4  // about what the file system writes when a file grows
	segmentsPerSpare   = 4
	idleBufferBytesMax = 4 << 20
)

// Config says where a log lives.
type Config struct {
	FS           FS
	Dir          string
	ID           string // unique to this log
	SegmentBytes int64
	BlockBytes   int // of the disk; it is part of the format
	// Begin durably notes a segment's number, before that has a frame. Newest is the last that it noted.
	Begin  func(segment uint64) error
	Newest uint64
	// Passed lists segments that the log has gone on without; see LostEnd. If one is back with a single frame, that is not read.
	Passed []uint64
}

// A Log is for one goroutine at a time.
type Log struct {
	Config
	segments  []segment // oldest first; the last is being written
	file      File
	offset    int64
	fileBytes int64
	readBytes int64
	last      Mark
	replayed  uint64 // the segment of the newest frame that Open found
	released  uint64 // batches before this are no longer needed
	oldest    uint64 // the first segment that is needed, as the newest frame says
	kept      uint64 // the segments up to this one outlast Hollow; 0 if all do
	hollowed  uint64 // after those, batches before this are no longer needed
	hoards    bool   // see KeepSpares
	dirOwed   bool   // a change to the directory has yet to be synced
	buffer    []byte // Blocks
	pending   pending
}

// pending is the frame that is being written.
type pending struct {
	Mark
	oldest uint64
	end    int64
}

type segment struct {
	number    uint64
	lastBatch uint64
	end       int64 // of its frames
	flawed    bool  // it has a bad sector, so it is never written again
}

// ReadBytes is the size of the frames that Open has read.
func (l *Log) ReadBytes() int64 { return l.readBytes }

// Last identifies the newest durable frame.
func (l *Log) Last() Mark { return l.last }

// Append makes the data durable as the given batch, which must be higher than
// the last. After any error but ErrSync, such as a full disk, it may be called
// again, with the same data and perhaps more.
func (l *Log) Append(batch uint64, data []byte) error {
	if l.dirOwed {
		if err := l.syncDir(); err != nil {
			return err
		}
	}
	if err := l.removeWhile(l.surplus); err != nil {
		return err
	}
	if l.needsSegment() {
		if err := l.nextSegment(); err != nil {
			return err
		}
	}
	if current := l.current().number; l.Newest != current {
		if err := l.Begin(current); err != nil {
			return err
		}
		l.Newest = current
	}
	zeros := l.zerosAfter(len(data))
	if _, err := l.file.WriteAt(l.encode(batch, data, zeros), l.offset); err != nil {
		return err
	}
	if err := l.file.Sync(); err != nil {
		return syncError(err)
	}
	l.fileBytes = max(l.fileBytes, l.pending.end+int64(zeros))
	l.advance()
	return nil
}

// zerosAfter says how far to write ahead of a frame, to spare the next few syncs the growing of the
// file. That writes each block twice, so it pays only while frames are smaller than the growing costs.
func (l *Log) zerosAfter(dataBytes int) int {
	step := int(l.SegmentBytes/stepsPerSegment) / l.BlockBytes * l.BlockBytes
	if frameBytes := l.frameBytes(dataBytes); l.Overwrites(dataBytes) || frameBytes >= step/4 || frameBytes > growingBlocks*l.BlockBytes {
		return 0
	}
	return step
}

// Overwrites reports whether a frame of that much data would go over blocks that are there, and so change nothing else.
func (l *Log) Overwrites(dataBytes int) bool {
	begun := !l.dirOwed && !l.needsSegment() && l.Newest == l.current().number
	_, surplus := l.surplus()
	return begun && !surplus && l.offset+int64(l.frameBytes(dataBytes)) <= l.fileBytes
}

// Submit begins what Append does, for a frame that Overwrites. No other may be begun until Reap is done.
func (l *Log) Submit(q Queue, batch uint64, data []byte) {
	q.Submit(l.file, l.encode(batch, data, 0), l.offset)
}

// Reap reports whether the submitted frame has come to an end. An error is as from Append.
func (l *Log) Reap(q Queue) (done bool, err error) {
	if done, err = q.Reap(); done && err == nil {
		l.advance()
	}
	return done, err
}

// encode returns the blocks of the next frame, and some more of zeros.
func (l *Log) encode(batch uint64, data []byte, zeros int) []byte {
	current := l.current().number
	oldest := cmp.Or(l.oldest, 1) // a log that has no frame may have files out of sight
	for i := 1; i < len(l.segments) && l.segments[i-1].lastBatch < l.released; i++ {
		oldest = max(oldest, l.segments[i].number)
	}
	f, frameBytes := frame{Mark{Batch: batch}, l.last.Sum, uint32(current - oldest), data}, l.frameBytes(len(data))
	if frameBytes+zeros > len(l.buffer) {
		l.buffer = Blocks(frameBytes + frameBytes/4 + zeros)
	}
	blocks := l.buffer[:frameBytes+zeros]
	clear(blocks)
	f.encode(blocks[:0], salt(l.ID, current))
	l.pending = pending{f.Mark, oldest, l.offset + int64(frameBytes)}
	return blocks
}

// advance takes note that the pending frame is durable.
func (l *Log) advance() {
	l.last, l.oldest, l.offset = l.pending.Mark, l.pending.oldest, l.pending.end
	l.current().lastBatch, l.current().end = l.last.Batch, l.offset
	if len(l.buffer) > idleBufferBytesMax {
		l.buffer = nil
	}
}

func (l *Log) current() *segment { return &l.segments[len(l.segments)-1] }

func (l *Log) needsSegment() bool {
	return l.file == nil || l.offset >= l.SegmentBytes || l.current().flawed
}

// Release says that batches before this one will never be replayed again.
func (l *Log) Release(batch uint64) {
	if batch > l.released {
		l.released, l.kept = batch, 0
	}
}

// KeepSpares says whether to keep every released file for reuse. The log then takes no more room than it once needed.
func (l *Log) KeepSpares(keep bool) { l.hoards = keep }

// Keep allows Hollow until the next Release, and has it spare the segments that there are now.
func (l *Log) Keep() { l.kept = l.current().number }

// Kept reports whether Keep holds, and if so whether the newest frame is in one of its segments.
func (l *Log) Kept() (holds, newest bool) { return l.kept != 0, l.current().number <= l.kept }

// Hollow is Release for the segments after those that are kept. Open will find them missing, so the owner must be able to read across them.
func (l *Log) Hollow(batch uint64) { l.hollowed = batch }

// LostEnd returns the number of the newest segment if Open has not found it, and otherwise 0. If it had
// only a frame that was never acknowledged, the owner may Fork, append a frame, and then list it as Passed.
func (l *Log) LostEnd() uint64 {
	if len(l.segments) > 0 && l.current().number >= l.Newest {
		return 0
	}
	return l.Newest
}

// Fork has the next frame begin a segment, so that it is not written over frames that may only be out of sight.
func (l *Log) Fork() {
	_ = l.Close() // all of it was synced
	l.file = nil
}

// NextSegment returns the number of the next one to be begun. Unlike a batch's, it never goes back: the name of one that is missing stays free, for it to be put back.
func (l *Log) NextSegment() uint64 {
	if len(l.segments) == 0 {
		return l.Newest + 1
	}
	return max(l.Newest, l.current().number) + 1
}

// AppendFrom keeps the frames to come out of the segments before the given one, which is at most NextSegment.
func (l *Log) AppendFrom(segment uint64) {
	if l.file != nil && l.current().number < segment {
		l.Fork()
	}
}

// nextSegment reuses a released file if it can: writing over blocks that are
// already allocated spares each sync a commit of the file system's journal.
func (l *Log) nextSegment() error {
	next := segment{number: l.NextSegment(), lastBatch: l.last.Batch}
	if l.spare(0) {
		if err := l.FS.Rename(l.path(l.segments[0].number), l.path(next.number)); err != nil && !errors.Is(err, fs.ErrNotExist) {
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

// removeWhile goes oldest first and one at a time, so that a crash leaves no gap but the hollow.
func (l *Log) removeWhile(unwanted func() (i int, ok bool)) error {
	for i, ok := unwanted(); ok; i, ok = unwanted() {
		if err := l.FS.Remove(l.path(l.segments[i].number)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		l.segments = slices.Delete(l.segments, i, i+1)
		if err := l.syncDir(); err != nil {
			return err
		}
	}
	return nil
}

// surplus finds a segment that is in the hollow, or a spare one if there are too many or any is flawed. A snapshot releases
// a share of the log at once, which is kept: to delete it and grow it again would hold up the frames.
func (l *Log) surplus() (i int, ok bool) {
	if l.kept != 0 {
		i := slices.IndexFunc(l.segments, func(s segment) bool { return s.number > l.kept })
		if i >= 0 && i < len(l.segments)-1 && l.segments[i].lastBatch < l.hollowed {
			return i, true
		}
	}
	for i := 0; l.spare(i); i++ {
		if l.segments[i].flawed {
			return 0, true
		}
	}
	return 0, !l.hoards && l.spare(max(2, len(l.segments)/segmentsPerSpare))
}

// spare reports whether the i'th oldest segment is no longer needed. A durable frame must say so first.
func (l *Log) spare(i int) bool {
	return i < len(l.segments) && l.segments[i].number < l.oldest
}

// syncDir may be tried again only if the directory could not be opened, since no sync has then failed.
func (l *Log) syncDir() error {
	err := l.FS.SyncDir(l.Dir)
	if l.dirOwed = errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE); l.dirOwed {
		return err
	}
	return syncError(err)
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
