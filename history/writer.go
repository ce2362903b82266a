package history

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/klauspost/compress/zstd"
)

const (
	blockBytes = 1 << 20
	// queuedBlocksMax lets the disk stall for about a second at 300,000 operations a second.
	queuedBlocksMax = 64
)

// A Writer records operations from any number of goroutines. It compresses and writes in the
// background, and makes callers wait, rather than lose anything, when that falls behind.
type Writer struct {
	mu    sync.Mutex
	block []byte // nil once closed
	ops   int64

	recorder string // names this Writer on each of its watermarks
	toFile   bool   // what it writes can outlast this process

	full    chan block
	spare   chan []byte
	done    chan struct{}
	err     error // of the background goroutine; read after done
	closers []io.Closer
}

// A block is some lines on their way out.
type block struct {
	lines   []byte
	urgent  bool          // a follower is waiting for them
	written chan struct{} // if not nil, is closed once they are out
}

// CheckNew returns an error if path is a file with anything in it. No run can be repeated, so a history never replaces another.
func CheckNew(path string) error {
	if info, err := os.Stat(path); err == nil && info.Mode().IsRegular() && info.Size() > 0 {
		return fmt.Errorf("%s: %w; remove it, or give the history another name", path, fs.ErrExist)
	}
	return nil
}

// Create starts a history in a new or empty file, compressed if path ends in ".zst".
func Create(path string) (*Writer, error) {
	if err := CheckNew(path); err != nil {
		return nil, err
	}
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	if !strings.HasSuffix(path, ".zst") {
		return newWriter(file, file), nil
	}
	compressor, err := zstd.NewWriter(file, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(2))
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return newWriter(compressor, compressor, file), nil
}

// NewWriter starts an uncompressed history on out. Close does not close out.
// If out has a Flush method, that is called at each watermark but the last.
func NewWriter(out io.Writer) *Writer { return newWriter(out) }

func newWriter(out io.Writer, closers ...io.Closer) *Writer {
	_, isFile := out.(*os.File)
	w := &Writer{
		block:   []byte{},
		full:    make(chan block, queuedBlocksMax),
		spare:   make(chan []byte, queuedBlocksMax+2),
		done:    make(chan struct{}),
		closers: closers,

		recorder: rand.Text(),
		toFile:   isFile || len(closers) > 0,
	}
	go func() {
		defer close(w.done)
		buffer, isBuffer := out.(interface{ Flush() error })
		for b := range w.full {
			if w.err == nil {
				_, w.err = out.Write(b.lines)
			}
			if w.err == nil && isBuffer && b.urgent {
				w.err = buffer.Flush()
			}
			if b.written != nil {
				close(b.written)
			}
			w.spare <- b.lines[:0]
		}
	}()
	return w
}

// Start writes the first line of a history, which names its recorder and says when its clock showed 0. That lets
// the history be checked together with others. Call it before any operation is sent: if this process then dies,
// its file still shows that operations may be missing.
func (w *Writer) Start(epoch time.Time) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.add(fmt.Appendf(nil, `{"recorder":%q,"epoch":%d,"watermark":%d}`, w.recorder, epoch.UnixNano(), int64(math.MinInt64)))
	written := make(chan struct{})
	// Only a file is waited for, since a reader in this process may not have begun yet.
	if w.send(block{urgent: true, written: written}); w.toFile {
		<-written
	}
}

// Write records op, and keeps no reference to it. Errors are reported by Close.
// It panics after Close: a history with an operation missing can give a wrong verdict.
func (w *Writer) Write(op *Op) {
	var scratch [1024]byte
	line := op.appendJSON(scratch[:0])
	w.mu.Lock()
	defer w.mu.Unlock()
	w.ops++
	w.add(line)
}

// End is the watermark that says that a history is complete.
const End = math.MaxInt64

// Watermark says that every operation called before t has been written, and sends on all that
// has. A check that follows the history blames the store only for what is before the latest.
func (w *Writer) Watermark(t int64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	line := fmt.Appendf(nil, `{"recorder":%q,"watermark":%d`, w.recorder, t)
	if t == End { // If the history is cut into several files, this shows that none is left out.
		line = fmt.Appendf(line, `,"ops":%d`, w.ops)
	}
	w.add(append(line, '}'))
	// A follower stops at the last, so that must come with the end of a compressed file, which Close writes.
	w.send(block{urgent: t != End})
}

// Fault records what was done to the store. To record its end, write it again with the same Start.
func (w *Writer) Fault(f Fault) {
	line := appendString([]byte(`{"fault":`), f.What)
	line = fmt.Appendf(line, `,"call":%d,"return":%d}`, f.Start, f.End)
	w.mu.Lock()
	defer w.mu.Unlock()
	w.add(line)
}

func (w *Writer) add(line []byte) {
	if w.block == nil {
		panic("history: Write after Close")
	}
	if len(w.block)+len(line) >= blockBytes {
		w.send(block{})
	}
	w.block = append(append(w.block, line...), '\n')
}

func (w *Writer) send(b block) {
	b.lines = w.block
	w.full <- b
	select {
	case w.block = <-w.spare:
	default:
		w.block = slices.Grow([]byte{}, blockBytes)
	}
}

// Close writes what is left and returns the first error. It may be called again.
func (w *Writer) Close() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.block == nil {
		return w.err
	}
	w.full <- block{lines: w.block}
	w.block = nil
	close(w.full)
	<-w.done
	for _, closer := range w.closers {
		if err := closer.Close(); w.err == nil {
			w.err = err
		}
	}
	return w.err
}
