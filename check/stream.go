package check

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/harrowgate/tappet/history"
)

// A pendingOp is an operation of a stream that is not committed, or that is still needed.
type pendingOp struct {
	text     string // the numbers of its other keys, after how many there are, and then its record
	from, to int64  // when it can take effect, with room for the clock's error
	key      uint32 // its first
	answered bool
	standing standing
}

// pendingOpBytes is what a pendingOp takes besides its text, with the slack of the slices it is in.
const pendingOpBytes = 64

func (o *pendingOp) bytes() int64 { return int64(len(o.text) + pendingOpBytes) }

// record passes each key but the first to visit, if that is not nil.
func (o *pendingOp) record(visit func(key uint32)) []byte {
	d := decoder{data: bytesOf(o.text)}
	for range d.number() {
		if key := uint32(d.number()); visit != nil {
			visit(key)
		}
	}
	return d.rest()
}

func (e encoder) appendPending(b []byte, op *history.Op, keys []uint32) []byte {
	b = binary.AppendUvarint(b, uint64(len(keys)-1))
	for _, key := range keys[1:] {
		b = binary.AppendUvarint(b, uint64(key))
	}
	return e.appendRecord(b, op, 0, keys)
}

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
	provenance    provenance // of all lines so far
	names         []string   // of all keys so far
	verbatim      bool
	long          bool // The stream is no longer short enough to be kept whole.
	bytes         int64
	ready         time.Time // when it could have been read, had the check never been busy
	err           error
}

const (
	queuedBytesMax = 16 << 20
	// recentBytesMax keeps about a second of the peak's lines, to quote long values from.
	recentBytesMax = 24 << 20
)

// A stream parses its lines in the background. As an input, it is the most recent of them.
type stream struct {
	input
	batches chan batch
	room    *semaphore.Weighted
	keys    keyTable
	tail    *tail // if it is a file

	ended             atomic.Bool // the last watermark of all has been read
	starved           atomic.Bool // the parser is waiting for lines
	ops, pendingBytes atomic.Int64

	mu           sync.Mutex
	recent       []block
	recentBytes  int
	recentFaults []history.Fault
}

func startStream(ctx context.Context, name string, in io.Reader, options *Options, pace pace) *stream {
	s := &stream{batches: make(chan batch, 1024), room: semaphore.NewWeighted(queuedBytesMax), tail: tailOf(in)}
	s.names, s.read = []string{name}, s.readRecent
	p := &streamParser{stream: s, Options: options, pace: pace, encoder: encoder{verbatim: true}, batch: batch{watermark: math.MinInt64}, latest: math.MinInt64}
	if s.tail != nil {
		in = s.tail.reader(ctx, s.ended.Load, options.LagMax)
	}
	go func() {
		p.batch.err = p.parse(ctx, in)
		if p.send(ctx); s.tail == nil {
			_, _ = io.Copy(io.Discard, in) // or its writer would wait for ever
		}
	}()
	return s
}

// skim discards the lines that have already been written, and returns the error that ends them, if any. It takes
// the parser to have caught up once that has mostly been waiting for a while, and gives up on a writer that is always ahead.
// It brings the provenance up to date with them.
func (s *stream) skim(ctx context.Context, all *provenance) error {
	const sampleEvery, starvedSamples, skimTimeMax = 10 * time.Millisecond, 10, 10 * time.Second
	ctx, cancel := context.WithTimeout(ctx, skimTimeMax)
	defer cancel()
	for starved, sample := 0, time.Tick(sampleEvery); starved < starvedSamples; {
		select {
		case <-ctx.Done():
			return nil
		case b := <-s.batches:
			s.room.Release(b.bytes)
			if *all = b.provenance; b.err != nil {
				return b.err
			}
		case <-sample:
			if s.starved.Load() {
				starved++
			} else {
				starved = max(starved-1, 0)
			}
		}
	}
	return nil
}

type streamParser struct {
	*stream
	*Options
	pace
	encoder
	batch   batch
	numbers []uint32
	scratch []byte
	texts   arena
	bytes   int64 // of all its operations

	latest  int64         // time on a line
	epoch   time.Time     // when the recorder's clock showed 0, at the latest
	sent    time.Time     // when the last batch was
	waited  time.Duration // by that, because the check was busy
	reading atomic.Int64  // time spent waiting for lines since then
}

func (p *streamParser) parse(ctx context.Context, in io.Reader) error {
	timed := readerFunc(func(b []byte) (int, error) {
		defer func(start time.Time) { p.reading.Add(int64(time.Since(start))) }(time.Now())
		p.starved.Store(true)
		defer p.starved.Store(false)
		return in.Read(b)
	})
	for b, err := range blocks(p.names[0], timed, 1) {
		if err = cmp.Or(ctx.Err(), err); err != nil {
			return err
		}
		p.remember(b)
		for entry, err := range b.entries {
			if err == nil {
				err = p.batch.provenance.add(p.names[0], provenanceOf(entry))
			}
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
	return io.EOF
}

var errLateAppend = errors.New("the first append came late, when only digests of values were being kept; check a file, or begin the stream with an append")

func (p *streamParser) add(ctx context.Context, op *history.Op) error {
	if p.ended.Load() {
		return &lineError{p.names[0], op.Line, errBelied}
	}
	p.appends = p.appends || appends(op)
	if p.appends && !p.verbatim {
		return errLateAppend
	}
	// A stream that is no longer short, and has had no append, is taken to have none.
	if isLong := p.ops.Add(1) > int64(p.shortOps) || p.bytes > p.MemoryBytesMax/16; isLong && !p.batch.long {
		p.send(ctx)
		p.batch.long, p.verbatim = true, p.appends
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
	p.scratch = p.appendPending(p.scratch[:0], op, p.numbers)
	o := pendingOp{text: p.texts.add(p.scratch), key: p.numbers[0], answered: op.Answered()}
	o.from, o.to = p.span(op)
	p.bytes += o.bytes()
	p.batch.pending, p.batch.bytes = append(p.batch.pending, o), p.batch.bytes+o.bytes()
	return nil
}

func (p *streamParser) send(ctx context.Context) {
	b := p.batch
	p.batch, b.pending = batch{long: b.long, watermark: b.watermark, provenance: b.provenance, pending: b.pending[:0]}, slices.Clone(b.pending)
	p.pendingBytes.Add(b.bytes)
	b.names, b.verbatim, b.bytes = p.keys.names, p.verbatim, min(b.bytes, queuedBytesMax)

	// Lines wait longer while the parser is busy or blocked, and less while it is idle. But none has
	// waited longer than since it was recorded.
	now, idle := time.Now(), time.Duration(p.reading.Swap(0))
	if p.latest != math.MinInt64 {
		epoch := now.Add(-time.Duration(p.latest))
		if p.epoch.IsZero() || epoch.Before(p.epoch) {
			p.epoch, p.sent = epoch, now
		}
		p.waited = max(min(p.waited+now.Sub(p.sent)-2*idle, epoch.Sub(p.epoch)), 0)
	}
	p.sent, b.ready = now, now.Add(-p.waited)
	if p.room.Acquire(ctx, b.bytes) != nil {
		return
	}
	select {
	case p.batches <- b:
	case <-ctx.Done():
	}
}

func (s *stream) remember(b block) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.recent, s.recentBytes = append(s.recent, b), s.recentBytes+len(b.text)
	for s.recentBytes > recentBytesMax {
		s.recentBytes -= len(s.recent[0].text)
		s.recent[0], s.recent = block{}, s.recent[1:]
	}
}

func (s *stream) noteFault(fault history.Fault) {
	const faultsMax = 1000
	s.mu.Lock()
	defer s.mu.Unlock()
	s.recentFaults = append(s.recentFaults[max(len(s.recentFaults)-faultsMax, 0):], fault)
}

func (s *stream) readRecent(_ context.Context, part int, _ *atomic.Int64, emit func(chunk)) error {
	s.mu.Lock()
	recent := slices.Clone(s.recent)
	s.faults = slices.Clone(s.recentFaults)
	s.mu.Unlock()
	for _, b := range recent {
		emit(b.chunk(part))
	}
	return nil
}
