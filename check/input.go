package check

import (
	"context"
	"errors"
	"iter"
	"runtime"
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
	initial() Initial // what its keys start with, unless the caller says
	untimed() bool    // its times are only places in an order
}

// A chunk is some thousands of operations, yet to be parsed.
type chunk struct {
	part, index int
	entries     iter.Seq2[history.Entry, error]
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

func (opsInput) parts() int       { return 1 }
func (opsInput) name(int) string  { return "history" }
func (opsInput) size() int64      { return 0 }
func (opsInput) initial() Initial { return Initial{} }
func (opsInput) untimed() bool    { return false }

func (in opsInput) read(ctx context.Context, part int, _ *atomic.Int64, emit func(chunk)) error {
	const chunkOps = 8192
	for first := 0; first < len(in) && ctx.Err() == nil; first += chunkOps {
		emit(chunk{part, first, func(yield func(history.Entry, error) bool) {
			var op history.Op
			for i := first; i < min(first+chunkOps, len(in)); i++ {
				if op = in[i]; op.Line == 0 {
					op.Line = i + 1
				}
				if err := op.Validate(); err != nil {
					yield(history.Entry{}, &history.Error{File: in.name(part), Line: op.Line, Err: err})
					return
				}
				if !yield(history.Entry{Op: &op}, nil) {
					return
				}
			}
		}, func(int) bool { return true }})
	}
	return ctx.Err()
}
