package check

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"
	"strings"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/harrowgate/tappet/history"
)

// lineBytesMax bounds the memory that a file without newlines can take.
const lineBytesMax = 256 << 20

// A block is a run of whole lines, which can be parsed apart from the others.
type block struct {
	file        string
	first, last int // lines
	text        string
}

// blocks cuts a history, compressed or not, at the last newline once it has bytesMin more. Errors call it name.
func blocks(name string, in io.Reader, bytesMin int) iter.Seq2[block, error] {
	return func(yield func(block, error) bool) {
		buffered := bufio.NewReaderSize(in, 64<<10)
		in, err := io.Reader(buffered), error(nil)
		if magic, _ := buffered.Peek(4); string(magic) == "\x28\xb5\x2f\xfd" {
			decoder, _ := zstd.NewReader(buffered, zstd.WithDecoderLowmem(false)) // only a bad option fails
			defer decoder.Close()
			in = decoder
		} else if bytes.HasPrefix(magic, []byte("\xff\xfe")) || bytes.HasPrefix(magic, []byte("\xfe\xff")) { // PowerShell's ">" writes UTF-16.
			in = transform.NewReader(buffered, unicode.BOMOverride(transform.Nop))
		} else if bytes.HasPrefix(magic, []byte("\x1f\x8b")) {
			yield(block{}, &lineError{name, 1, errors.New("the file is compressed with gzip; unpack it, or compress it with zstd")})
			return
		}
		var buffer []byte
		for line := 1; err == nil; {
			had, room := len(buffer), max(bytesMin, 64<<10)
			for buffer = slices.Grow(buffer, room); len(buffer) < had+bytesMin && err == nil; {
				var n int
				n, err = in.Read(buffer[len(buffer) : had+room])
				buffer = buffer[:len(buffer)+n]
			}
			end := 0
			if i := bytes.LastIndexByte(buffer[had:], '\n'); i >= 0 { // what was left over has no newline
				end = had + i + 1
			}
			switch {
			case err == io.EOF:
				end = len(buffer)
			case errors.Is(err, io.ErrUnexpectedEOF):
				err = errors.New("the file is cut off")
			case end == 0 && len(buffer) > lineBytesMax:
				err = fmt.Errorf("the line is longer than %d MiB", lineBytesMax>>20)
			}
			b := block{name, line, line + bytes.Count(buffer[:end], []byte{'\n'}), string(buffer[:end])}
			if line == 1 {
				b.text = strings.TrimPrefix(b.text, "\ufeff")
			}
			line, buffer = b.last, buffer[:copy(buffer, buffer[end:])]
			if end > 0 && !yield(b, nil) {
				return
			} else if err != nil && err != io.EOF {
				yield(block{}, &lineError{name, line, err})
			}
		}
	}
}

// entries yields the block's lines, and stops after the first error. Each step overwrites the same Op.
func (b block) entries(yield func(history.Entry, error) bool) {
	var op history.Op
	number := b.first - 1
	for line := range strings.Lines(b.text) {
		number++
		if line = strings.TrimSpace(line); line == "" {
			continue
		}
		entry, err := history.Parse(line, &op)
		if op.Line, entry.Line = number, number; err != nil {
			err = &lineError{b.file, number, err}
		}
		if !yield(entry, err) || err != nil {
			return
		}
	}
}

func (b block) chunk(part int) chunk { return chunk{part, b.first, b.entries, b.first, b.last} }
