package check

import (
	"encoding/binary"
	"slices"
	"strings"
	"time"
	"unsafe"

	"github.com/zeebo/xxh3"

	"github.com/harrowgate/tappet/history"
)

// A record is an operation in about 30 bytes: numbers for its keys, and digests for long values.

// verbatimBytesMax keeps every integer as it is. A longer value becomes its first 5 bytes and a
// 128-bit digest, which is one byte longer than this and so equals no value that was kept.
const verbatimBytesMax = 20

const (
	flagKeepTTL = 1 << iota
	flagTTL
	flagApart
)

// An encoder makes records.
type encoder struct {
	// verbatim keeps long values whole, as appending needs.
	verbatim bool
}

func appends(op *history.Op) bool {
	return op.Kind == history.Append || slices.ContainsFunc(op.Steps, func(s history.Step) bool { return s.Kind == history.Append })
}

func hasValue(kind history.Kind) bool { return kind == history.Set || kind == history.Append }

func (e encoder) appendRecord(b []byte, op *history.Op, part int, keys []uint32) []byte {
	var flags byte
	if op.KeepTTL {
		flags |= flagKeepTTL
	}
	if op.TTL > 0 {
		flags |= flagTTL
	}
	if op.Apart {
		flags |= flagApart
	}
	b = append(b, byte(op.Outcome)|flags<<4)
	b = binary.AppendUvarint(binary.AppendUvarint(b, uint64(part)), uint64(op.Line))
	b = binary.AppendUvarint(b, uint64(op.Client))
	b = binary.AppendUvarint(binary.AppendUvarint(b, uint64(op.Call)), uint64(op.Return-op.Call))
	if op.TTL > 0 {
		b = binary.AppendUvarint(b, uint64(op.TTL))
	}
	b = binary.AppendUvarint(append(b, byte(op.Kind)), uint64(len(keys)))
	for i, key := range keys {
		step := op.Step(i)
		if i == 0 || op.Kind == history.Txn { // the steps of any other are alike
			b = e.appendRequest(b, step)
		}
		b = binary.AppendUvarint(b, uint64(key))
		if hasValue(step.Kind) {
			b = e.appendValue(b, history.Some(step.Value))
		}
		if step.Shown {
			b = e.appendValue(b, step.Saw)
		}
	}
	return b
}

func (e encoder) appendRequest(b []byte, step history.Step) []byte {
	head := byte(step.Kind) | byte(step.If)<<4
	if step.Shown {
		head |= 1 << 7
	}
	b = append(b, head)
	if step.Kind == history.Incr {
		b = binary.AppendUvarint(b, uint64(step.By))
	}
	if step.If.Compares() {
		b = e.appendValue(b, history.Some(step.Expect))
	}
	return b
}

func (e encoder) appendValue(b []byte, v history.Value) []byte {
	switch {
	case !v.Present:
		return append(b, 0)
	case len(v.Text) <= verbatimBytesMax || e.verbatim:
		return append(binary.AppendUvarint(b, uint64(len(v.Text)+1)), v.Text...)
	}
	digest := xxh3.HashString128(v.Text).Bytes()
	return append(append(append(b, 1+verbatimBytesMax+1), v.Text[:5]...), digest[:]...)
}

// recorded returns v as a record holds it.
func (e encoder) recorded(v history.Value) history.Value {
	d := decoder{data: e.appendValue(nil, v)}
	return d.value()
}

// records are the operations of one group, in the order of the input.
type records struct {
	data   []byte // never changed once loaded, so that decoded strings can point into it
	starts []int
	names  []string // of all keys, by number
	op     history.Op
	part   int      // of op
	keys   []uint32 // of op
}

func (r *records) Len() int { return len(r.starts) }

func (r *records) add(record []byte) {
	r.starts, r.data = append(r.starts, len(r.data)), append(r.data, record...)
}

// Op decodes operation i over the one before.
func (r *records) Op(i int) *history.Op { return r.decode(r.data[r.starts[i]:]) }

// content returns record i without its outcome, its flags and its place in the input.
func (r *records) content(i int) string {
	d := decoder{data: r.data, at: r.starts[i] + 1}
	if i+1 < r.Len() {
		d.data = r.data[:r.starts[i+1]]
	}
	d.number()
	d.number()
	return unsafe.String(unsafe.SliceData(d.rest()), len(d.rest()))
}

func (r *records) decode(record []byte) *history.Op {
	d := decoder{data: record}
	op, head := &r.op, d.take(1)[0]
	*op = history.Op{
		Outcome: history.Outcome(head & 15), KeepTTL: head>>4&flagKeepTTL != 0, Apart: head>>4&flagApart != 0,
		Keys: op.Keys[:0], Values: op.Values[:0], Saw: op.Saw[:0], Steps: op.Steps[:0],
	}
	r.part, op.Line, op.Client, op.Call = int(d.number()), int(d.number()), int(d.number()), d.number()
	op.Return = op.Call + d.number()
	if head>>4&flagTTL != 0 {
		op.TTL = time.Duration(d.number())
	}
	op.Kind, r.keys = history.Kind(d.take(1)[0]), r.keys[:0]
	var step history.Step
	for i := range d.number() {
		if i == 0 || op.Kind == history.Txn {
			step = d.request()
		}
		key := uint32(d.number())
		op.Keys, r.keys = append(op.Keys, r.names[key]), append(r.keys, key)
		if hasValue(step.Kind) {
			step.Value = d.value().Text
		}
		if step.Shown {
			step.Saw = d.value()
		}
		addStep(op, step)
	}
	return op
}

// addStep is the reverse of op.Step.
func addStep(op *history.Op, step history.Step) {
	if op.Kind == history.Txn {
		op.Steps = append(op.Steps, step)
		return
	}
	op.If, op.Expect, op.By, op.ByZero = step.If, step.Expect, step.By, step.Kind == history.Incr && step.By == 0
	if hasValue(step.Kind) {
		op.Values = append(op.Values, step.Value)
	}
	if step.Shown {
		op.Saw = append(op.Saw, step.Saw)
	}
}

// An arena makes many strings of few objects. The collector would spend more time on millions of small
// ones than a check does on all else.
type arena struct{ strings.Builder }

func (a *arena) add(text []byte) string {
	if size := a.Cap(); size-a.Len() < len(text) {
		a.Reset()
		a.Grow(max(len(text), min(2*size, 256<<10)))
	}
	a.Write(text)
	return a.String()[a.Len()-len(text):]
}

// pack moves the texts of up to count items to a new arena, so that the old ones can be freed. It
// returns where to go on.
func pack[T any](items []T, from, count int, text func(*T) *string) (next int) {
	if from >= len(items) {
		from = 0
	}
	var a arena
	for i := from; i < min(from+count, len(items)); i++ {
		*text(&items[i]) = a.add(bytesOf(*text(&items[i])))
	}
	return from + count
}

func bytesOf(text string) []byte { return unsafe.Slice(unsafe.StringData(text), len(text)) }

type decoder struct {
	data []byte
	at   int
}

func (d *decoder) rest() []byte { return d.data[d.at:] }

func (d *decoder) request() history.Step {
	head := d.take(1)[0]
	step := history.Step{Kind: history.Kind(head & 15), If: history.Condition(head >> 4 & 7), Shown: head>>7 != 0}
	if step.Kind == history.Incr {
		step.By = d.number()
	}
	if step.If.Compares() {
		step.Expect = d.value().Text
	}
	return step
}

func (d *decoder) number() int64 {
	n, size := binary.Uvarint(d.rest())
	d.at += size
	return int64(n)
}

func (d *decoder) take(n int) []byte {
	d.at += n
	return d.data[d.at-n : d.at]
}

func (d *decoder) value() history.Value {
	size := int(d.number())
	if size == 0 {
		return history.Value{}
	}
	text := d.take(size - 1)
	return history.Some(unsafe.String(unsafe.SliceData(text), len(text)))
}
