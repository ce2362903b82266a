package check

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"runtime"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/harrowgate/tappet/history"
)

// Format is the file format of a history. Detect finds it from the content.
type Format string

const (
	Detect Format = ""
	JSONL  Format = "jsonl"
	Jepsen Format = "jepsen"
)

// A lineError says where a history is unusable, and why.
type lineError struct {
	file string
	line int
	error
}

func (e *lineError) Error() string { return fmt.Sprintf("%s:%d: %v", e.file, e.line, e.error) }
func (e *lineError) Unwrap() error { return e.error }

var errEmpty = errors.New("the history is empty")

// An input is a history in one or more parts. It is read again to quote a counterexample.
type input struct {
	mayBeCut bool     // It comes from files, which can lose their last lines.
	names    []string // of the parts
	size     int64
	// read emits the chunks of a part in order, and counts its bytes.
	read func(ctx context.Context, part int, bytes *atomic.Int64, emit func(chunk)) error
	// prepare, if not nil, comes before any read.
	prepare func(context.Context) error
	epochs  map[int]int64   // of the parts that begin with one
	initial Initial         // what its keys start with, unless the caller says
	faults  []history.Fault // besides those among its entries
	untimed bool            // its times are only places in an order
}

// A chunk is some thousands of operations, yet to be parsed.
type chunk struct {
	part, index int
	entries     iter.Seq2[history.Entry, error]
	first, last int // its lines, if last is not 0
}

// forEachChunk calls use from all cores. Of several errors in a file it returns the first.
func forEachChunk(ctx context.Context, in *input, bytes *atomic.Int64, use func(chunk) error) error {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	var readers, users errgroup.Group
	readers.SetLimit(max(runtime.GOMAXPROCS(0)/4, 1))
	users.SetLimit(runtime.GOMAXPROCS(0))
	var mu sync.Mutex
	var first error
	fail := func(err error) error {
		mu.Lock()
		defer mu.Unlock()
		if err != nil && !errors.Is(err, context.Canceled) && (first == nil || precedes(err, first)) {
			first = err
			stop()
		}
		return err
	}
	for part := range in.names {
		readers.Go(func() error {
			return fail(in.read(ctx, part, bytes, func(c chunk) {
				users.Go(func() error { return fail(use(c)) })
			}))
		})
	}
	err := errors.Join(readers.Wait(), users.Wait())
	return cmp.Or(first, err)
}

func precedes(a, b error) bool {
	var x, y *lineError
	return errors.As(a, &x) && errors.As(b, &y) && x.file == y.file && x.line < y.line
}

// emitOps emits a history that is in memory.
func emitOps(ctx context.Context, name string, ops []history.Op, emit func(chunk)) error {
	const chunkOps = 8192
	for first := 0; first < len(ops) && ctx.Err() == nil; first += chunkOps {
		emit(chunk{index: first, entries: func(yield func(history.Entry, error) bool) {
			var op history.Op
			for i := first; i < min(first+chunkOps, len(ops)); i++ {
				if op = ops[i]; op.Line == 0 {
					op.Line = i + 1
				}
				if err := op.Validate(); err != nil {
					yield(history.Entry{}, &lineError{name, op.Line, err})
					return
				}
				if !yield(history.Entry{Op: &op, Line: op.Line}, nil) {
					return
				}
			}
		}})
	}
	return ctx.Err()
}
