package wal

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/harrowgate/tappet/internal/wire"
)

// A Reader is told what a log holds, in order.
type Reader interface {
	// Segment says which file the frames that follow are in.
	Segment(number uint64)
	// Frame's data is valid only during the call.
	Frame(Mark, []byte) error
	// Gap says that frames are damaged or missing here. After the last frame, it says that some may be.
	Gap(damage error)
	// Beheaded says, at the end, that a file is missing, which belongs after so many frames.
	Beheaded(damage error, after int)
}

// Open replays the log in the directory, which must exist, and readies it for appending. It changes nothing.
// What it has replayed may not be relied on before SyncReplayed, and a sync of the directory.
func Open(config Config, reader Reader) (*Log, error) {
	r := &replay{Log: &Log{Config: config}, reader: reader}
	names, err := r.FS.List(r.Dir)
	if err != nil {
		return nil, err
	}
	var missing uint64 // the latest such segment
	var missingAfter int
	for _, name := range names {
		var number uint64
		if _, err := fmt.Sscanf(name, segmentName, &number); err != nil || name != fmt.Sprintf(segmentName, number) {
			continue
		}
		if n := len(r.segments); n > 0 && r.segments[n-1].number != number-1 {
			missing, missingAfter = number-1, r.frames
		}
		err := ReadFile(uncached{r.FS}, r.path(number), r.load)
		if err == nil {
			err = r.scan(number)
		}
		if err != nil {
			return nil, fmt.Errorf("%s: %w", r.path(number), err)
		}
	}
	if r.first > r.oldest {
		reader.Beheaded(r.damage(r.oldest, "it is missing or empty"), 0)
	}
	missing = cmp.Or(r.LostEnd(), missing)
	if missing > r.replayed {
		reader.Gap(r.damage(missing, "it is missing"))
	} else if missing != 0 { // the frames after it show whether it held any
		reader.Beheaded(r.damage(missing, "it is missing"), missingAfter)
	}
	if r.hidden != nil {
		reader.Gap(r.hidden)
	}
	for i := len(r.segments) - 2; i >= 0; i-- { // one that was put back may have higher batches than the next
		r.segments[i].lastBatch = min(r.segments[i].lastBatch, r.segments[i+1].lastBatch)
	}
	if len(r.segments) > 0 && !r.current().flawed {
		if r.file, err = r.FS.Open(r.path(r.current().number), false); err != nil {
			return nil, err
		}
	}
	return r.Log, nil
}

// A replay is a log that is being opened.
type replay struct {
	*Log
	reader Reader

	contents   []byte // of one segment
	unreadable []int  // the offsets of its bad blocks, which read as zeros

	frames int    // so far
	first  uint64 // the segment of the oldest frame
	hidden error  // a bad sector is where the frame after the newest would be
}

// The log is read uncached, so that a frame whose sync failed is not taken for one that a sync would keep.
type uncached struct{ FS }

func (u uncached) Open(name string, create bool) (File, error) {
	f, err := u.FS.Open(name, create)
	if err == nil {
		f.SkipCache()
	}
	return f, err
}

func (r *replay) damage(segment uint64, what string) error {
	return fmt.Errorf("%s: %w: %s", r.path(segment), wire.ErrDamaged, what)
}

func (r *replay) load(file *io.SectionReader) error {
	if size := int(file.Size()); size > cap(r.contents) {
		r.contents = Blocks(size + size/8)
	}
	r.contents, r.unreadable = r.contents[:file.Size()], nil
	if _, err := io.ReadFull(file, r.contents); !errors.Is(err, wire.ErrDamaged) {
		return err
	}
	for at := 0; at < len(r.contents); at += r.BlockBytes {
		block := r.contents[at:min(at+r.BlockBytes, len(r.contents))]
		if _, err := file.ReadAt(block, int64(at)); errors.Is(err, wire.ErrDamaged) {
			clear(block)
			r.unreadable = append(r.unreadable, at)
		} else if err != nil {
			return err
		}
	}
	return nil
}

// scan replays the segment that has been loaded.
func (r *replay) scan(number uint64) error {
	r.reader.Segment(number)
	salt, end := salt(r.ID, number), 0
	if slices.Contains(r.Passed, number) && !r.hasLaterFrame(salt) {
		clear(r.contents)
	}
	for at := 0; at < len(r.contents); {
		f, ok := decodeFrame(r.contents[at:], salt)
		if !ok {
			at += r.BlockBytes
			continue
		}
		if chained := r.first == 0 || f.previous == r.last.Sum; at != end || !chained {
			r.reader.Gap(r.gapBefore(number, at))
		} else if f.Batch <= r.last.Batch {
			return fmt.Errorf("%w: batch %d is out of order", wire.ErrDamaged, f.Batch)
		}
		if err := r.reader.Frame(f.Mark, f.data); err != nil {
			return err
		}
		r.first, r.last, r.oldest, r.hidden = cmp.Or(r.first, number), f.Mark, number-uint64(f.reach), nil
		at += r.frameBytes(len(f.data))
		r.readBytes += int64(r.frameBytes(len(f.data)))
		r.replayed, end = number, at
		r.frames++
	}
	r.segments = append(r.segments, segment{number, r.last.Batch, int64(end), r.unreadable != nil})
	r.offset, r.fileBytes = int64(end), int64(len(r.contents))

	rest := r.contents[min(end, len(r.contents)):]
	if next, _ := extent(rest, salt); slices.ContainsFunc(r.unreadable, func(at int) bool { return end <= at && at < end+next }) {
		r.hidden = r.damage(number, fmt.Sprint("it cannot be read after offset ", end))
	}
	return nil
}

// hasLaterFrame reports whether the segment that has been loaded has any frame but a first.
func (r *replay) hasLaterFrame(salt uint32) bool {
	for at := r.BlockBytes; at < len(r.contents); at += r.BlockBytes {
		if _, ok := decodeFrame(r.contents[at:], salt); ok {
			return true
		}
	}
	return false
}

// gapBefore names the file that lacks what should come before a frame. If that frame is the first of its segment, it is an earlier one.
func (r *replay) gapBefore(number uint64, offset int) error {
	if offset == 0 && len(r.segments) > 0 && r.current().number == number-1 {
		return r.damage(number-1, fmt.Sprint("synced data is missing after offset ", r.current().end))
	}
	return r.damage(number, fmt.Sprint("synced data is missing before offset ", offset))
}

// SyncReplayed makes the newest frame durable: the process that wrote it may have died before it could.
// No frame is written again, for a loss of power could then tear one that has been acknowledged.
func (l *Log) SyncReplayed() error {
	if l.replayed == 0 {
		return nil
	}
	f, err := l.FS.Open(l.path(l.replayed), false)
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}
