package check

import (
	"encoding/binary"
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
	flagSaw
)

func appendRecord(b []byte, op *history.Op, part int, keys []uint32) []byte {
	var flags byte
	if op.KeepTTL {
		flags |= flagKeepTTL
	}
	if op.TTL > 0 {
		flags |= flagTTL
	}
	if op.Answered() && len(op.Saw) > 0 {
		flags |= flagSaw
	}
	b = append(b, byte(op.Kind)|byte(op.If)<<4, byte(op.Outcome)|flags<<4)
	b = binary.AppendUvarint(binary.AppendUvarint(b, uint64(part)), uint64(op.Line))
	b = binary.AppendUvarint(binary.AppendUvarint(b, uint64(op.Call)), uint64(op.Return-op.Call))
	if op.TTL > 0 {
		b = binary.AppendUvarint(b, uint64(op.TTL))
	}
	if op.Kind == history.Incr {
		b = binary.AppendUvarint(b, uint64(op.Step(0).By))
	}
	if op.If.Compares() {
		b = appendValue(b, history.Some(op.Expect))
	}
	b = binary.AppendUvarint(b, uint64(len(keys)))
	for i, key := range keys {
		b = binary.AppendUvarint(b, uint64(key))
		if op.Kind == history.Set {
			b = appendValue(b, history.Some(op.Values[i]))
		}
		if flags&flagSaw != 0 {
			b = appendValue(b, op.Saw[i])
		}
	}
	return b
}

func appendValue(b []byte, v history.Value) []byte {
	switch {
	case !v.Present:
		return append(b, 0)
	case len(v.Text) <= verbatimBytesMax:
		return append(append(b, byte(len(v.Text)+1)), v.Text...)
	}
	digest := xxh3.HashString128(v.Text).Bytes()
	return append(append(append(b, 1+verbatimBytesMax+1), v.Text[:5]...), digest[:]...)
}

// recorded returns v as a record holds it.
func recorded(v history.Value) history.Value {
	d := decoder(appendValue(nil, v))
	return d.value()
}

// records are the operations of one group, in the order of the input.
type records struct {
	data   []byte // never changed once loaded, so that decoded strings can point into it
	starts []int
	names  []string // of all keys, by number
	op     history.Op
	part   int // of op
}

func (r *records) Len() int { return len(r.starts) }

// Op decodes operation i over the one before.
func (r *records) Op(i int) *history.Op {
	d, op := decoder(r.data[r.starts[i]:]), &r.op
	flags := d[1] >> 4
	*op = history.Op{
		Kind: history.Kind(d[0] & 15), If: history.Condition(d[0] >> 4), Outcome: history.Outcome(d[1] & 15),
		KeepTTL: flags&flagKeepTTL != 0, Keys: op.Keys[:0], Values: op.Values[:0], Saw: op.Saw[:0],
	}
	d = d[2:]
	r.part, op.Line, op.Call = int(d.number()), int(d.number()), d.number()
	op.Return = op.Call + d.number()
	if flags&flagTTL != 0 {
		op.TTL = time.Duration(d.number())
	}
	if op.Kind == history.Incr {
		op.By = d.number()
		op.ByZero = op.By == 0
	}
	if op.If.Compares() {
		op.Expect = d.value().Text
	}
	for range d.number() {
		op.Keys = append(op.Keys, r.names[d.number()])
		if op.Kind == history.Set {
			op.Values = append(op.Values, d.value().Text)
		}
		if flags&flagSaw != 0 {
			op.Saw = append(op.Saw, d.value())
		}
	}
	return op
}

type decoder []byte

func (d *decoder) number() int64 {
	n, size := binary.Uvarint(*d)
	*d = (*d)[size:]
	return int64(n)
}

func (d *decoder) take(n int) []byte {
	taken := (*d)[:n]
	*d = (*d)[n:]
	return taken
}

func (d *decoder) value() history.Value {
	size := int(d.take(1)[0])
	if size == 0 {
		return history.Value{}
	}
	text := d.take(size - 1)
	return history.Some(unsafe.String(unsafe.SliceData(text), len(text)))
}
