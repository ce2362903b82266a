package wal

import (
	"io"
	"sync"
	"unsafe"
)

// BlockBytes is what a real disk writes, tears and loses as one.
const BlockBytes = 4096

// Blocks returns zeros that begin on a block of memory, as a write must that is to bypass the page cache.
func Blocks(bytes int) []byte {
	b := make([]byte, bytes+BlockBytes)
	return b[-address(b)%BlockBytes:][:bytes:bytes]
}

func address(b []byte) uintptr { return uintptr(unsafe.Pointer(unsafe.SliceData(b))) }

// pieceBytes is the most of a large file that a sync of the log may find ahead of it. Through the page cache,
// the device would get the whole file at once.
const pieceBytes = 64 << 10

var pieces = sync.Pool{New: func() any { return (*[pieceBytes]byte)(Blocks(pieceBytes)) }}

// A pieceWriter passes on whole pieces, and at last what is left.
type pieceWriter struct {
	file   File
	offset int64
	piece  []byte
}

// writeInPieces replaces a file's contents.
func writeInPieces(f File, write func(io.Writer) error) error {
	piece := pieces.Get().(*[pieceBytes]byte)
	defer pieces.Put(piece)
	w := &pieceWriter{f, 0, piece[:0]}
	if err := write(w); err != nil {
		return err
	}
	if err := w.flush(); err != nil {
		return err
	}
	return f.Truncate(w.offset)
}

func (w *pieceWriter) Write(p []byte) (n int, err error) {
	for n < len(p) && err == nil {
		part := p[n:min(len(p), n+pieceBytes-len(w.piece))]
		if w.piece, n = append(w.piece, part...), n+len(part); len(w.piece) == pieceBytes {
			err = w.flush()
		}
	}
	return n, err
}

func (w *pieceWriter) flush() (err error) {
	if len(w.piece) > 0 {
		_, err = w.file.WriteAt(w.piece, w.offset)
	}
	w.offset, w.piece = w.offset+int64(len(w.piece)), w.piece[:0]
	return err
}
