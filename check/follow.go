package check

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harrowgate/tappet/check/internal/explain"
	"github.com/harrowgate/tappet/history"
)

// Following a stream is checking it a window at a time:
//
//	stream.go   lines become batches of pending operations, each up to a watermark
//	tail.go     a file is read as it grows, and must not change otherwise
//	follow.go   when to check, and when to give up
//	windows.go  pending operations that share keys form a window
//	window.go   order a window from what its keys hold, or find a core
//	commit.go   commit as much of the order as is not in doubt
//	memo.go     what is kept of a key after that
//
// The committed orders join into one order of the whole stream, so valid is as sure as for a file.
// But each is a guess, and to be stuck after one proves nothing. Invalid still needs a core.

// Follow checks a stream of JSON Lines as it comes, and returns at its end or at the first fault.
// It gets as far as the latest watermark, and the last should be history.End. If in is a file that
// grows, it waits for that. An error means that the stream is unusable, and refers to it by name.
// If Follow returns before the end, it discards the rest, so that no writer has to wait.
func Follow(ctx context.Context, name string, in io.Reader, options Options) (Result, error) {
	return follow(ctx, name, in, options, pace{every: 200 * time.Millisecond, hindsight: time.Second, shortOps: 100_000})
}

// FollowFile is Follow for a file or a FIFO; "-" is standard input.
func FollowFile(ctx context.Context, path string, options Options) (Result, error) {
	if path == standardInput {
		return Follow(ctx, path, os.Stdin, options)
	}
	in, err := open(path)
	if err != nil {
		return Result{}, err
	}
	defer in.Close()
	return Follow(ctx, path, in, options)
}

// A pace says how eagerly a stream is checked and committed. No verdict is wrong at any pace.
type pace struct {
	every time.Duration
	// hindsight is how long it takes to learn which unanswered writes took effect.
	hindsight time.Duration
	// shortOps is how long a stream gets before anything is committed, unless its values are large. Till then it is as good as a file.
	shortOps int
	appends  bool // are expected, however late
}

type follower struct {
	*checker
	pace
	stream *stream
	result Result

	provenance provenance // of the lines that have been absorbed
	end        error      // what ended them, if anything has
	long       bool       // see batch

	live    []liveKey // by key
	names   []string
	pending []pendingOp
	links   links
	groups  forest // of the keys that any operation has ever linked
	// No operation that can take effect before unread is still to come. Those that must take effect
	// before checked have an order, unless they were given up.
	unread, checked       int64
	keysBytes             int64
	memoBytes             atomic.Int64
	packedKeys, packedOps int
	crowded               bool // so many operations are pending that doubts must give way

	mu       sync.Mutex
	progress Progress
	waiting  time.Time // since when there has been something to check, if there is
}

func follow(ctx context.Context, name string, in io.Reader, options Options, pace pace) (Result, error) {
	if err := options.validate(); err != nil {
		return Result{}, err
	}
	c := &checker{Options: options, encoder: encoder{verbatim: true}}
	c.MemoryBytesMax = cmp.Or(c.MemoryBytesMax, DefaultFollowMemoryBytesMax)
	ctx, cancel := c.limit(ctx)
	defer cancel()
	f := &follower{checker: c, pace: pace, unread: math.MinInt64, checked: math.MinInt64, progress: Progress{Stage: "following"}}
	f.stream = startStream(ctx, name, in, &c.Options, pace)
	defer c.reportProgress(f.progressNow)()

	err := f.run(ctx)
	if c.refutation != nil {
		err = f.reconsider(ctx)
	}
	if t := f.stream.tail; t != nil && (err == nil || c.refutation != nil) {
		if changed := t.verify(ctx); changed != nil {
			c.refutation, err = nil, &lineError{name, 1, changed}
		}
	}
	var unusable *lineError
	switch {
	case c.refutation != nil:
		f.result.Verdict, f.result.Unfinished = Invalid, nil
		c.report(ctx, &f.stream.input, f.widen(ctx, c.refutation), &f.result)
	case ctx.Err() != nil:
		f.result.Unfinished = append(f.result.Unfinished, Unfinished{Reason: whyEnded(ctx)})
	case errors.As(err, &unusable) && !errors.Is(err, errStalled):
		return Result{}, err
	case err != nil:
		f.result.Unfinished = append(f.result.Unfinished, Unfinished{Reason: err.Error()})
	case len(f.result.Unfinished) == 0:
		c.conclude(&f.result, f.provenance)
	}
	return f.result, nil
}

// reconsider withdraws the refutation, and says why, if another recorder's operations could explain it.
// Where files were joined, those come after the lines that seemed to be at fault.
func (f *follower) reconsider(ctx context.Context) error {
	if f.end == nil {
		f.end = f.stream.skim(ctx, &f.provenance)
	}
	if errors.Is(f.end, errJoined) {
		f.refutation = nil
		return f.end
	}
	if why := f.doubt(f.refutation, f.provenance); why != "" {
		f.refutation = nil
		return errors.New(why)
	}
	return nil
}

const (
	// batchOpsMax bounds what one check takes on when a stream comes faster than it was recorded.
	batchOpsMax = 100_000
	// keyBytes estimates what a key takes besides its name and its memo.
	keyBytes = 150
)

func (f *follower) run(ctx context.Context) error {
	var due <-chan time.Time // while there is something to check
	var last time.Time
	for checkedOps := 0; f.refutation == nil; {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case b := <-f.stream.batches:
			if f.absorb(b); b.err != nil {
				return f.finish(ctx, b.err)
			}
			if held := f.keysBytes + f.memoBytes.Load() + f.stream.pendingBytes.Load(); held > f.MemoryBytesMax/8*7 {
				return fmt.Errorf("%s and %s would pass the memory limit; raise it, or write watermarks more often",
					explain.Plural(len(f.live), "key"), explain.Plural(len(f.pending), "undecided operation"))
			}
			if f.unread == f.checked {
				continue
			}
			if wait := f.every - time.Since(last); f.every > 0 && (wait > 0 || len(f.stream.batches) > 0) && f.result.Ops-checkedOps < batchOpsMax {
				due = time.After(max(wait, time.Millisecond))
				continue
			}
		case <-due:
		}
		due, last, checkedOps = nil, time.Now(), f.result.Ops
		if err := f.advance(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (f *follower) absorb(b batch) {
	f.stream.room.Release(b.bytes)
	f.provenance, f.end, f.long = b.provenance, b.err, b.long
	f.result.Ops, f.result.Answered = f.result.Ops+b.ops, f.result.Answered+b.answered
	if f.verbatim && !b.verbatim {
		f.digest()
	}
	f.names, f.result.Keys = b.names, len(b.names)
	for len(f.live) < len(f.names) {
		f.keysBytes += keyBytes + int64(len(f.names[len(f.live)]))
		f.live = append(f.live, f.newKey())
	}
	f.pending = append(f.pending, b.pending...)
	f.groups.grow(len(f.live))
	for _, o := range b.pending {
		o.record(func(key uint32) { f.groups.join(o.key, key) })
	}
	if f.unread = b.watermark; f.unread != history.End {
		f.unread = earlier(f.unread, f.ClockError)
	}
	if f.waiting.IsZero() && (f.unread != f.checked || b.err != nil) {
		f.mu.Lock()
		f.waiting = b.ready
		f.mu.Unlock()
	}
}

// digest gives up long values for their digests. Nothing has been committed yet.
func (f *follower) digest() {
	f.verbatim = false
	for i := range f.live {
		k := &f.live[i]
		k.memo = string(f.appendValue(nil, k.value()))
	}
	reader := records{names: f.names}
	for i := range f.pending {
		o := &f.pending[i]
		op, before := reader.decode(o.record(nil)), o.bytes()
		o.text = string(f.appendPending(nil, op, reader.keys))
		f.stream.pendingBytes.Add(o.bytes() - before)
	}
}

// finish checks what is left. Lines that prove a fault count even if a later one is unusable.
func (f *follower) finish(ctx context.Context, err error) error {
	if late := f.advance(ctx); err != io.EOF {
		return err
	} else if f.result.Ops == 0 {
		return &lineError{f.stream.names[0], 1, errEmpty}
	} else if late != nil || f.unread == history.End || f.refutation != nil {
		return late
	}
	// What is left may have an order, but if not, the explanation may have been in flight.
	f.cut, f.unread = new(f.unread), history.End
	return f.advance(ctx)
}

func (f *follower) progressNow() Progress {
	f.mu.Lock()
	defer f.mu.Unlock()
	p := f.progress
	if p.Done, f.progress.GaveUp = f.stream.ops.Load(), nil; !f.waiting.IsZero() {
		p.Lag = time.Since(f.waiting)
	}
	return p
}

// advance checks all that has come since it was last called, unless that leaves it too far behind.
func (f *follower) advance(ctx context.Context) error {
	if f.LagMax > 0 {
		var cancel func()
		ctx, cancel = context.WithDeadlineCause(ctx, cmp.Or(f.waiting, time.Now()).Add(f.LagMax),
			fmt.Errorf("the check fell %s behind the stream; give it more cores, or check a file", f.LagMax))
		defer cancel()
	}
	fresh := func(o *pendingOp) bool { return f.isDue(o) && o.standing == unchecked }
	overdue := func(o *pendingOp) bool { return f.crowded && o.to < f.checked }
	windows := f.windows(func(o *pendingOp) bool { return o.standing <= active }, func(o *pendingOp) bool { return fresh(o) || overdue(o) }, nil)
	if stuck := f.settleWindows(ctx, windows, false); len(stuck) > 0 {
		// An old unanswered write may be the explanation, and a core has to reckon with all of them.
		near := make([]bool, len(f.live))
		for key := range stuck {
			near[f.groups.root(key)] = true
		}
		f.giveUp(f.settleWindows(ctx, f.windows(func(o *pendingOp) bool { return near[f.groups.root(o.key)] }, func(o *pendingOp) bool { return stuck[o.key] != nil }, windows), true))
	}
	if ctx.Err() != nil || f.refutation != nil {
		return context.Cause(ctx)
	}
	f.tidy()
	f.packedKeys = pack(f.live, f.packedKeys, 1<<15, func(k *liveKey) *string { return &k.memo })
	f.packedOps = pack(f.pending, f.packedOps, 1<<17, func(o *pendingOp) *string { return &o.text })
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.checked, f.waiting = f.unread, (time.Time{}); f.checked != math.MinInt64 && f.checked != history.End {
		if f.progress.UpTo = new(earlier(f.checked, f.ClockError)); len(f.result.Unfinished) == 0 {
			f.result.ValidUpTo = f.progress.UpTo
		}
	}
	return nil
}

// isDue reports whether o was answered, and all that could explain the answer has been read.
func (f *follower) isDue(o *pendingOp) bool {
	return o.answered && (o.to < f.unread || f.unread == history.End)
}
