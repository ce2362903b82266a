package wal

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"github.com/harrowgate/tappet/internal/wire"
)

// A Pace is called before so many bytes are reread or written. It may wait, and its error ends that.
type Pace func(bytes int) error

// AtOnce is the Pace that never waits.
func AtOnce(int) error { return nil }

// Writer returns one that keeps to the pace.
func (pace Pace) Writer(w io.Writer) io.Writer { return pacedWriter{w, pace} }

type pacedWriter struct {
	w    io.Writer
	pace Pace
}

func (p pacedWriter) Write(b []byte) (written int, err error) {
	for written < len(b) && err == nil {
		piece := b[written:min(len(b), written+pieceBytes)]
		if err = p.pace(len(piece)); err == nil {
			var n int
			n, err = p.w.Write(piece)
			written += n
		}
	}
	return written, err
}

// Reread is ReadFile for a file that should be there, as the drive has it and not the cache. If it is missing, that is a wire.ErrDamaged.
func Reread(files FS, name string, pace Pace, read func(io.Reader) error) error {
	piece := pieces.Get().(*[pieceBytes]byte)
	defer pieces.Put(piece)
	err := ReadFile(uncached{files}, name, func(file *io.SectionReader) error {
		return read(&pieceReader{file: file, pace: pace, piece: piece[:]})
	})
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: it is missing", wire.ErrDamaged)
	}
	return err
}

// A pieceReader reads a file only in whole pieces, which can bypass the page cache.
type pieceReader struct {
	file        io.Reader
	pace        Pace
	piece, left []byte
}

func (r *pieceReader) Read(p []byte) (int, error) {
	if len(r.left) == 0 {
		if err := r.pace(len(r.piece)); err != nil {
			return 0, err
		}
		n, err := r.file.Read(r.piece)
		if n == 0 || err != nil && err != io.EOF {
			return 0, err
		}
		r.left = r.piece[:n]
	}
	n := copy(p, r.left)
	r.left = r.left[n:]
	return n, nil
}

// A Segment is one of a log's files, as far as it had been written at some moment.
type Segment struct {
	Path string
	log  *Log
	segment
}

// Segments lists those that the next start needs.
func (l *Log) Segments() (needed []Segment) {
	for i, s := range l.segments {
		if !l.spare(i) {
			needed = append(needed, Segment{l.path(s.number), l, s})
		}
	}
	return needed
}

// Reread checks the segment's frames. Any goroutine may call it. A file that the log has reused meanwhile will seem damaged.
func (s Segment) Reread(pace Pace) error {
	return Reread(s.log.FS, s.Path, pace, func(r io.Reader) error {
		le, salt, block := binary.LittleEndian, salt(s.log.ID, s.number), make([]byte, s.log.BlockBytes)
		var dataLeft int
		var sum, wanted, previous uint32
		for at := int64(0); at < s.end; at += int64(len(block)) {
			n, err := io.ReadFull(r, block)
			if err != nil && err != io.EOF && err != io.ErrUnexpectedEOF {
				return err
			}
			data := block[:n]
			if dataLeft == 0 {
				size, ok := extent(data, salt)
				if !ok || at > 0 && le.Uint32(block[8:]) != previous {
					return fmt.Errorf("%w: the frame at offset %d is gone", wire.ErrDamaged, at)
				}
				data, dataLeft = data[headerBytes:], size-headerBytes
				sum, wanted, previous = 0, le.Uint32(block[4:]), le.Uint32(block)
			}
			data = data[:min(len(data), dataLeft)]
			if sum, dataLeft = wire.Checksum(sum, data), dataLeft-len(data); dataLeft == 0 && sum != wanted {
				return fmt.Errorf("%w: wrong checksum before offset %d", wire.ErrDamaged, at+int64(len(block)))
			}
			if n < len(block) && dataLeft > 0 { // A start does without the last frame's padding.
				return fmt.Errorf("%w: it ends at offset %d", wire.ErrDamaged, at+int64(n))
			}
		}
		return nil
	})
}

// Condemn has the segment's file written no more, and deleted once it is released. It reports whether the log still has it.
// Like Append, it needs the log to itself, but a frame may have been submitted.
func (s Segment) Condemn() (kept bool) {
	i := slices.IndexFunc(s.log.segments, func(other segment) bool { return other.number == s.number })
	if i >= 0 {
		s.log.segments[i].flawed = true
	}
	return i >= 0
}
