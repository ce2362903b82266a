package history

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"slices"
	"strings"

	"github.com/klauspost/compress/zstd"
)

// lineBytesMax bounds the memory that a file without newlines can take.
const lineBytesMax = 256 << 20

const byteOrderMark = "\ufeff"

// An Error says where a history is unusable, and why.
type Error struct {
	File string
	Line int
	Err  error
}

func (e *Error) Error() string { return fmt.Sprintf("%s:%d: %v", e.File, e.Line, e.Err) }
func (e *Error) Unwrap() error { return e.Err }

// A Reader cuts a history into blocks, which can be parsed in parallel.
type Reader struct {
	name   string
	in     io.Reader
	zstd   *zstd.Decoder
	buffer []byte // read, but not yet part of a block
	line   int    // of the start of buffer
}

// NewReader reads a history from in, compressed or not. Errors call it name.
func NewReader(name string, in io.Reader) (*Reader, error) {
	buffered := bufio.NewReaderSize(in, 64<<10)
	r := &Reader{name: name, in: buffered, line: 1}
	if magic, _ := buffered.Peek(4); string(magic) == "\x28\xb5\x2f\xfd" {
		var err error
		if r.zstd, err = zstd.NewReader(buffered, zstd.WithDecoderLowmem(false)); err != nil {
			return nil, err
		}
		r.in = r.zstd
	}
	return r, nil
}

// Close releases the decompressor. It does not close the underlying reader.
func (r *Reader) Close() {
	if r.zstd != nil {
		r.zstd.Close()
	}
}

// A Block is a run of whole lines.
type Block struct {
	File      string
	FirstLine int
	Text      string
}

// Next returns the next block, of about a megabyte, or io.EOF.
func (r *Reader) Next() (Block, error) { return r.next(blockBytes) }

// NextReady is like Next, but returns as soon as there is a whole line.
func (r *Reader) NextReady() (Block, error) { return r.next(1) }

func (r *Reader) next(bytesMin int) (Block, error) {
	for {
		had := len(r.buffer)
		room := max(bytesMin, 64<<10)
		r.buffer = slices.Grow(r.buffer, room)
		var err error
		for len(r.buffer) < had+bytesMin && err == nil {
			var n int
			n, err = r.in.Read(r.buffer[len(r.buffer) : had+room])
			r.buffer = r.buffer[:len(r.buffer)+n]
		}
		end := bytes.LastIndexByte(r.buffer[had:], '\n') + 1 // what was left over has no newline
		if end > 0 {
			end += had
		}
		switch {
		case err == io.EOF && len(r.buffer) == 0:
			return Block{}, io.EOF
		case err == io.EOF:
			end = len(r.buffer)
		case errors.Is(err, io.ErrUnexpectedEOF):
			return Block{}, r.errorAtEnd(errors.New("the file is cut off"))
		case err != nil:
			return Block{}, r.errorAtEnd(err)
		case end == 0 && len(r.buffer) > lineBytesMax:
			return Block{}, r.errorAtEnd(fmt.Errorf("the line is longer than %d MiB", lineBytesMax>>20))
		case end == 0:
			continue
		}
		block := Block{File: r.name, FirstLine: r.line, Text: string(r.buffer[:end])}
		if r.line == 1 {
			block.Text = strings.TrimPrefix(block.Text, byteOrderMark)
		}
		r.line += strings.Count(block.Text, "\n")
		r.buffer = r.buffer[:copy(r.buffer, r.buffer[end:])]
		return block, nil
	}
}

func (r *Reader) errorAtEnd(err error) error {
	return &Error{r.name, r.line + bytes.Count(r.buffer, []byte{'\n'}), err}
}

// An Entry is one line of a history: an operation, a fault, or else a watermark.
type Entry struct {
	Op    *Op
	Fault *Fault
	// Watermark says that every operation called before this time is on an earlier line.
	Watermark int64
}

// Entries yields the block's lines, and stops after the first error. Each step overwrites the
// same Op: see Clone.
func (b Block) Entries() iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		var op Op
		number := b.FirstLine - 1
		for line := range strings.Lines(b.Text) {
			number++
			if line = strings.TrimSpace(line); line == "" {
				continue
			}
			entry, err := parse(line, &op)
			if err != nil {
				yield(Entry{}, &Error{b.File, number, err})
				return
			}
			op.Line = number
			if !yield(entry, nil) {
				return
			}
		}
	}
}

// Clone returns a copy of op that shares no slice with it.
func (op *Op) Clone() Op {
	clone := *op
	clone.Keys = append([]string(nil), op.Keys...)
	clone.Values = append([]string(nil), op.Values...)
	clone.Steps = append([]Step(nil), op.Steps...)
	clone.Saw = append([]Value(nil), op.Saw...)
	return clone
}

// ReadAll returns all the operations that are left.
func (r *Reader) ReadAll() ([]Op, error) {
	var ops []Op
	for {
		block, err := r.Next()
		if err == io.EOF {
			return ops, nil
		} else if err != nil {
			return nil, err
		}
		for entry, err := range block.Entries() {
			if err != nil {
				return nil, err
			} else if entry.Op != nil {
				ops = append(ops, entry.Op.Clone())
			}
		}
	}
}

// ReadFile returns a whole history that fits in memory.
func ReadFile(path string) ([]Op, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	r, err := NewReader(path, file)
	if err != nil {
		return nil, err
	}
	defer r.Close()
	return r.ReadAll()
}
