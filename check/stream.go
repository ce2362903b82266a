package check

import (
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"io"
	"math"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/harrowgate/tappet/history"
)

// A pendingOp is an operation of a stream that is not committed, or that is still needed.
type pendingOp struct {
	record   []byte
	from, to int64  // when it can take effect, with room for the clock's error
	key      uint32 // its first
	several  bool   // it has more
	answered bool
	standing standing
}

// pendingOpBytes is what a pendingOp takes besides its record, with the slack of the slice it is in.
const pendingOpBytes = 72

func (o *pendingOp) bytes() int64 { return int64(len(o.record) + pendingOpBytes) }

type standing uint8

const (
	unchecked standing = iota
	ordered            // it is in its window's latest order
	dormant            // an unanswered write that no order has needed for a while
	spent              // an unanswered write that is committed; a core must still allow for it
	gone

	active = ordered // the last of the standings that every window takes
)

// A batch is some lines of a stream. Only the last has an error, which may be io.EOF.
type batch struct {
	pending       []pendingOp
	ops, answered int
	watermark     int64
	names         []string // of all keys so far
	verbatim      bool
	bytes         int64
	err           error
}

const (
	queuedBytesMax = 32 << 20
	// recentBytesMax keeps about a second of the peak's lines, to quote long values from.
	recentBytesMax = 32 << 20
)

// A stream parses its lines in the background. As an input, it is the most recent of them.
type stream struct {
	path    string
	batches chan batch
	room    *semaphore.Weighted
	started time.Time
	keys    keyTable

	ended             atomic.Bool // the last watermark of all has been read
	ops, pendingBytes atomic.Int64
	// offset is the least difference yet between our clock and a time on a line just read. The
	// difference on the latest line, less this, is how long that line had to wait.
	offset, waited atomic.Int64

	mu          sync.Mutex
	recent      []history.Block
	recentBytes int
	faults      []history.Fault
}

func startStream(ctx context.Context, path string, in io.Reader, options *Options, pace pace) *stream {
	s := &stream{path: path, batches: make(chan batch, 1024), room: semaphore.NewWeighted(queuedBytesMax), started: time.Now()}
	s.keys.seed = maphash.MakeSeed()
	s.offset.Store(math.MaxInt64)
	p := &streamParser{stream: s, Options: options, pace: pace, encoder: encoder{verbatim: true}, batch: batch{watermark: math.MinInt64}}
	go func() {
		p.batch.err = p.parse(ctx, in)
		p.send(ctx)
	}()
	return s
}

func (s *stream) release(b batch) { s.room.Release(b.bytes) }

// age returns how long ago the recorder's clock showed t.
func (s *stream) age(t int64) time.Duration {
	return max(time.Since(s.started)-time.Duration(t)-time.Duration(s.offset.Load()), 0)
}

// backlog returns how long lines are waiting to be read because the check is busy.
func (s *stream) backlog() time.Duration { return time.Duration(s.waited.Load()) }

type streamParser struct {
	*stream
	*Options
	pace
	encoder
	batch   batch
	latest  int64 // time on a line
	numbers []uint32
	scratch []byte
}

func (p *streamParser) parse(ctx context.Context, in io.Reader) error {
	reader, err := history.NewReader(p.path, p.tail(ctx, in))
	if err != nil {
		return err
	}
	defer reader.Close()
	p.latest = math.MinInt64
	for ctx.Err() == nil {
		block, err := reader.NextReady()
		if err != nil {
			return err
		}
		p.remember(block)
		for entry, err := range block.Entries() {
			switch {
			case err != nil:
				return err
			case entry.Op != nil:
				if err := p.add(ctx, entry.Op); err != nil {
					return err
				}
			case entry.Fault != nil:
				p.noteFault(*entry.Fault)
			case entry.Watermark > p.batch.watermark:
				p.batch.watermark = entry.Watermark
				p.ended.Store(entry.Watermark == history.End)
				p.send(ctx)
			}
		}
		p.send(ctx)
	}
	return ctx.Err()
}

// settleTime is how long after its last change a file that has not been seen to grow counts as finished.
const settleTime = 10 * time.Second

// tail makes a read at the end of a file wait for more, until the history says that it is complete.
func (p *streamParser) tail(ctx context.Context, in io.Reader) io.Reader {
	file, isFile := in.(*os.File)
	if !isFile {
		return in
	}
	opened, err := file.Stat()
	if err != nil || !opened.Mode().IsRegular() {
		return in
	}
	finished := time.Now().Add(settleTime - max(time.Since(opened.ModTime()), 0))
	var read int64
	return readerFunc(func(b []byte) (int, error) {
		for waiting := time.Now(); ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
			over := p.ended.Load() || read <= opened.Size() && time.Now().After(finished)
			n, err := file.Read(b)
			if read += int64(n); err != io.EOF || over {
				return n, err
			}
			if read > opened.Size() && p.LagMax > 0 && time.Since(waiting) > p.LagMax {
				return 0, errStalled
			}
		}
		return 0, ctx.Err()
	})
}

type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(b []byte) (int, error) { return f(b) }

var errStalled = errors.New("the file stopped growing, and does not say that it is complete")

var errLateAppend = errors.New("the first append came late, when only digests of values were being kept; check a file, or begin the stream with an append")

func (p *streamParser) add(ctx context.Context, op *history.Op) error {
	if op.Call < p.batch.watermark || p.ended.Load() {
		return &history.Error{File: p.path, Line: op.Line, Err: fmt.Errorf(`"call" %d is before the watermark %d above it`, op.Call, p.batch.watermark)}
	}
	p.appends = p.appends || appends(op)
	if p.appends && !p.verbatim {
		return errLateAppend
	}
	// A stream that is no longer short, and has had no append, is taken to have none.
	if p.ops.Add(1) == int64(p.shortOps)+1 && !p.appends {
		p.send(ctx)
		p.verbatim = false
	}
	p.batch.ops++
	if op.Answered() {
		p.batch.answered++
		p.latest = max(p.latest, op.Return)
	} else if !op.Writes() {
		return nil
	}
	p.numbers = p.numbers[:0]
	for _, name := range op.Keys {
		p.numbers = append(p.numbers, p.keys.number(name))
	}
	p.scratch = p.appendRecord(p.scratch[:0], op, 0, p.numbers)
	o := pendingOp{
		record: slices.Clone(p.scratch), from: earlier(op.Call, p.ClockError), to: later(p.deadline(op), p.ClockError),
		key: p.numbers[0], several: len(p.numbers) > 1, answered: op.Answered(),
	}
	p.batch.pending, p.batch.bytes = append(p.batch.pending, o), p.batch.bytes+o.bytes()
	return nil
}

func (p *streamParser) send(ctx context.Context) {
	b := p.batch
	p.batch = batch{watermark: b.watermark}
	p.pendingBytes.Add(b.bytes)
	b.names, b.verbatim, b.bytes = p.keys.names, p.verbatim, min(b.bytes, queuedBytesMax)

	var waited int64
	busy := !p.room.TryAcquire(b.bytes)
	if p.latest != math.MinInt64 {
		offset := int64(time.Since(p.started)) - p.latest
		p.offset.Store(min(p.offset.Load(), offset))
		waited = offset - p.offset.Load()
	}
	if !busy && len(p.batches) < cap(p.batches) {
		waited = 0 // it is the recorder that is slow
	}
	p.waited.Store(waited)
	if busy && p.room.Acquire(ctx, b.bytes) != nil {
		return
	}
	select {
	case p.batches <- b:
	case <-ctx.Done():
	}
}

func (s *stream) remember(block history.Block) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.recent, s.recentBytes = append(s.recent, block), s.recentBytes+len(block.Text)
	for s.recentBytes > recentBytesMax {
		s.recentBytes -= len(s.recent[0].Text)
		s.recent[0], s.recent = history.Block{}, s.recent[1:]
	}
}

func (s *stream) noteFault(fault history.Fault) {
	const faultsMax = 1000
	s.mu.Lock()
	defer s.mu.Unlock()
	s.faults = append(s.faults[max(len(s.faults)-faultsMax, 0):], fault)
}

func (s *stream) recentFaults() []history.Fault {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clone(s.faults)
}

func (s *stream) parts() int       { return 1 }
func (s *stream) name(int) string  { return s.path }
func (s *stream) size() int64      { return 0 }
func (s *stream) initial() Initial { return Initial{} }
func (s *stream) untimed() bool    { return false }

func (s *stream) read(ctx context.Context, part int, _ *atomic.Int64, emit func(chunk)) error {
	s.mu.Lock()
	recent := slices.Clone(s.recent)
	s.mu.Unlock()
	for index, block := range recent {
		emit(chunkOf(block, part, index))
	}
	return ctx.Err()
}
