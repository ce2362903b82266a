package check

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"runtime"
	"strings"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/harrowgate/tappet/history"
)

// Format is how a file spells a history.
type Format string

const (
	Detect Format = ""
	JSONL  Format = "jsonl"
	Jepsen Format = "jepsen"
)

// An input is a history in one or more parts. It is read again to quote a counterexample.
type input interface {
	parts() int
	name(part int) string
	size() int64
	// read emits the chunks of a part in order, and counts its bytes.
	read(ctx context.Context, part int, bytes *atomic.Int64, emit func(chunk)) error
	canReread() bool
	untimed() bool // its times are only places in an order
}

// A chunk is some thousands of operations, yet to be parsed.
type chunk struct {
	part, index int
	ops         iter.Seq2[*history.Op, error]
	mayHold     func(line int) bool
}

// forEachChunk calls use from all cores. Of several errors in a file it returns the first.
func forEachChunk(ctx context.Context, in input, bytes *atomic.Int64, use func(chunk) error) error {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	var readers, users errgroup.Group
	readers.SetLimit(max(runtime.GOMAXPROCS(0)/4, 1))
	users.SetLimit(runtime.GOMAXPROCS(0))
	var first atomic.Pointer[error]
	fail := func(err error) error {
		for err != nil && !errors.Is(err, context.Canceled) {
			old := first.Load()
			if old != nil && !precedes(err, *old) || first.CompareAndSwap(old, &err) {
				stop()
				break
			}
		}
		return err
	}
	for part := range in.parts() {
		readers.Go(func() error {
			return fail(in.read(ctx, part, bytes, func(c chunk) {
				users.Go(func() error { return fail(use(c)) })
			}))
		})
	}
	err := errors.Join(readers.Wait(), users.Wait())
	if earliest := first.Load(); earliest != nil {
		return *earliest
	}
	return err
}

func precedes(a, b error) bool {
	var x, y *history.Error
	return errors.As(a, &x) && errors.As(b, &y) && x.File == y.File && x.Line < y.Line
}

type opsInput []history.Op

func (opsInput) parts() int      { return 1 }
func (opsInput) name(int) string { return "history" }
func (opsInput) size() int64     { return 0 }
func (opsInput) canReread() bool { return true }
func (opsInput) untimed() bool   { return false }

func (in opsInput) read(ctx context.Context, part int, _ *atomic.Int64, emit func(chunk)) error {
	const chunkOps = 8192
	for first := 0; first < len(in) && ctx.Err() == nil; first += chunkOps {
		emit(chunk{part, first, func(yield func(*history.Op, error) bool) {
			var op history.Op
			for i := first; i < min(first+chunkOps, len(in)); i++ {
				if op = in[i]; op.Line == 0 {
					op.Line = i + 1
				}
				if err := op.Validate(); err != nil {
					yield(nil, &history.Error{File: in.name(part), Line: op.Line, Err: err})
					return
				}
				if !yield(&op, nil) {
					return
				}
			}
		}, func(int) bool { return true }})
	}
	return ctx.Err()
}

type filesInput struct {
	paths  []string
	format Format
	jepsen atomic.Bool
}

func (in *filesInput) parts() int           { return len(in.paths) }
func (in *filesInput) name(part int) string { return in.paths[part] }
func (in *filesInput) untimed() bool        { return in.jepsen.Load() }

func (in *filesInput) size() (bytes int64) {
	for _, path := range in.paths {
		if info, err := os.Stat(path); err == nil {
			bytes += info.Size()
		}
	}
	return bytes
}

func (in *filesInput) canReread() bool {
	for _, path := range in.paths {
		if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() {
			return false
		}
	}
	return true
}

func (in *filesInput) read(ctx context.Context, part int, bytes *atomic.Int64, emit func(chunk)) error {
	path := in.paths[part]
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	defer context.AfterFunc(ctx, func() { file.Close() })() // a pipe may never end
	reader, err := history.NewReader(path, countingReader{file, bytes})
	if err != nil {
		return err
	}
	defer reader.Close()

	block, err := reader.Next()
	switch {
	case err == io.EOF:
		return &history.Error{File: path, Line: 1, Err: errors.New("the file is empty")}
	case err == nil && (in.format == Jepsen || in.format == Detect && history.LooksLikeJepsen(block.Text)):
		return in.readJepsen(ctx, reader, block, part, emit)
	}
	for index := 0; err == nil && ctx.Err() == nil; index++ {
		first, text := block.FirstLine, block.Text
		emit(chunk{part, index, block.Ops(), func(line int) bool {
			return line >= first && line <= first+strings.Count(text, "\n")
		}})
		block, err = reader.Next()
	}
	if err == io.EOF || ctx.Err() != nil {
		return ctx.Err()
	}
	return err
}

func (in *filesInput) readJepsen(ctx context.Context, reader *history.Reader, block history.Block, part int, emit func(chunk)) error {
	if len(in.paths) > 1 {
		return fmt.Errorf("%s: a Jepsen history has no times to merge by; check one file at a time", in.paths[part])
	}
	in.jepsen.Store(true)
	var text strings.Builder
	var err error
	for ; err == nil; block, err = reader.Next() {
		text.WriteString(block.Text)
	}
	if err != io.EOF {
		return err
	}
	ops, err := history.ParseJepsen(in.paths[part], text.String())
	if err != nil {
		return err
	}
	return opsInput(ops).read(ctx, part, nil, emit)
}

type countingReader struct {
	io.Reader
	bytes *atomic.Int64
}

func (r countingReader) Read(p []byte) (int, error) {
	n, err := r.Reader.Read(p)
	r.bytes.Add(int64(n))
	return n, err
}
