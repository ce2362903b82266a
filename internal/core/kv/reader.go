package kv

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"math"
)

var errDamaged = errors.New("damaged")

// A snapshotReader yields zeros after its first error.
type snapshotReader struct {
	in               *bufio.Reader
	version          uint64
	larges           []*Large // They are in order of appearance.
	key, name, small []byte   // These hold one field while the next is read.
	long             bytes.Buffer
	builder          builder
	err              error
}

func (r *snapshotReader) fail(err error) {
	if err == io.EOF {
		err = io.ErrUnexpectedEOF
	}
	if r.err == nil {
		r.err = err
	}
}

func (r *snapshotReader) require(ok bool) bool {
	if !ok {
		r.fail(errDamaged)
	}
	return r.err == nil
}

func (r *snapshotReader) number() uint64 {
	n, err := binary.ReadUvarint(r.in)
	if r.fail(err); r.err != nil {
		return 0
	}
	return n
}

// skipBefore passes over numbers that a version dropped.
func (r *snapshotReader) skipBefore(version uint64, numbers int) {
	for ; r.version < version && numbers > 0; numbers-- {
		r.number()
	}
}

func (r *snapshotReader) spans() (spans Spans) {
	for n, last := r.number(), int64(-1); n > 0 && r.err == nil; n-- {
		s := Span{int64(r.number()), int64(r.number()), int64(r.number())}
		r.require(last < s.From && s.From <= s.To)
		spans, last = append(spans, s), s.To
	}
	return spans
}

func (r *snapshotReader) large() *Large {
	number := r.number()
	if number == uint64(len(r.larges))+1 {
		r.larges = append(r.larges, &Large{bytes: bytes.Clone(r.bytes())})
	}
	if number == 0 || !r.require(number <= uint64(len(r.larges))) {
		return nil
	}
	return r.larges[number-1]
}

func (r *snapshotReader) expiry() int64 { return int64((r.number() - 1) & math.MaxInt64) }

// bytes reads a length and so many bytes, which are valid until the next read.
func (r *snapshotReader) bytes() []byte { return r.take(r.number()) }

func (r *snapshotReader) take(size uint64) []byte {
	if !r.require(size <= math.MaxInt32) {
		return nil
	}
	n := int(size)
	if n <= r.in.Size() {
		b, err := r.in.Peek(n)
		r.fail(err)
		_, _ = r.in.Discard(len(b)) // already buffered
		return b
	}
	// Grows with what arrives, so that a damaged size cannot claim memory.
	r.long.Reset()
	_, err := io.CopyN(&r.long, r.in, int64(n))
	r.fail(err)
	return r.long.Bytes()
}
