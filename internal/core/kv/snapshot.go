package kv

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/harrowgate/tappet/internal/wire"
)

// A snapshot is its version, the log time, the restoration, the spans, the keys and the retry records. Each of the
// last two is a series of (size, expiry, large, key length, key, small value) in table order, closed by a size of
// zero. Large values are numbered from 1 as they first appear, when their length and bytes follow the number.
// It leaves out what has expired and says nothing of pages, so equal states have equal snapshots.
//
// Backups outlive programs, so earlier versions are still read. Their retry records name no slot, and a restore carries
// none, so those tokens are only marked as spent. Version 4 has three more clocks, and version 3 also has a watermark in place
// of the spans. Version 2 also has every value in its record, and version 1 lacks the restoration and one clock.
const snapshotVersion = 5

// A Frozen is a state as it was at one instant. It is safe for concurrent use.
type Frozen struct {
	clock
	restoration   Restoration
	ran           tokenTimes
	keys, retries []contents
	larges        larges
}

// Freeze returns the state as it is now. It copies no data: a page is copied when it next changes.
func (s *State) Freeze() *Frozen {
	return &Frozen{s.clock, s.restoration, s.ran.clone(), s.keys.view(true), s.retries.view(true), slices.Clone(s.shelf.values)}
}

// Digest hashes all that could affect a reply. Replicas that applied the same entries have the
// same digest. It reads the whole state, so it is for tests and audits.
func (s *State) Digest() uint64 {
	hash := xxhash.New()
	_, _ = (&Frozen{s.clock, s.restoration, s.ran, s.keys.view(false), s.retries.view(false), s.shelf.values}).WriteTo(hash) // a hash never fails
	return hash.Sum64()
}

// WriteTo writes a snapshot, with no checksum.
func (f *Frozen) WriteTo(w io.Writer) (written int64, err error) {
	buffer := []byte{snapshotVersion}
	flush := func() {
		if err == nil {
			var n int
			n, err = w.Write(buffer)
			written += int64(n)
		}
		buffer = buffer[:0]
	}
	numbers, count := make([]uint64, 1+len(f.larges)), uint64(0) // by place on the shelf
	writeLarge := func(place uint32) {
		if place == 0 || numbers[place] > 0 {
			buffer = binary.AppendUvarint(buffer, numbers[place])
			return
		}
		count++
		numbers[place] = count
		buffer = wire.AppendBytes(binary.AppendUvarint(buffer, count), f.larges.at(place).bytes)
	}
	writeTable := func(pages []contents) {
		for _, page := range pages {
			for _, e := range page.entries {
				if !f.expired(e.expiry) {
					buffer = binary.AppendUvarint(buffer, uint64(e.size))
					buffer = binary.AppendUvarint(buffer, uint64(e.expiry+1)&math.MaxInt64) // never is 0
					writeLarge(e.large)
					buffer = append(buffer, page.data[e.offset:e.offset+e.size]...)
				}
				if len(buffer) >= 64<<10 {
					flush()
				}
			}
		}
		buffer = append(buffer, 0)
	}
	buffer = wire.AppendUints(buffer, uint64(f.now))
	buffer = f.ran.closed.append(f.ran.open.append(f.restoration.append(buffer)))
	writeTable(f.keys)
	writeTable(f.retries)
	flush()
	return written, err
}

func (spans Spans) append(b []byte) []byte {
	b = wire.AppendUints(b, uint64(len(spans)))
	for _, s := range spans {
		b = wire.AppendUints(b, uint64(s.From), uint64(s.To), uint64(s.closesAt))
	}
	return b
}

// Load reads a snapshot, to the end of r.
func Load(r io.Reader) (*State, error) {
	s := New()
	in := snapshotReader{in: bufio.NewReader(r)}
	version := in.number()
	if version > snapshotVersion {
		return nil, fmt.Errorf("snapshot has format %d, and this program reads formats up to %d", version, snapshotVersion)
	}
	in.require(version > 0)
	in.version = version
	s.now = time.Duration(in.number())
	in.require(s.now >= 0 && s.now < math.MaxInt64-time.Minute)
	in.skipBefore(5, 2)
	if version < 4 {
		watermark, _ := in.number(), in.number()
		s.spend(0, int64(watermark)-1)
	}
	if version > 1 {
		in.skipBefore(5, 1)
		s.restoration = restorationOf(in.number)
	}
	if version > 3 {
		s.ran = tokenTimes{open: in.spans(), closed: in.spans()}
	}
	for key, v, expiry := in.record(); key != nil; key, v, expiry = in.record() {
		if v.Large == nil {
			v = ValueOf(v.Small)
		}
		if in.require(v.Large == nil || len(v.Small) == 0) {
			s.keys.put(rankOf(key), key, v, expiry)
		}
	}
	for key, v, expiry := in.record(); key != nil && in.require(len(key) == len(Token{})); key, v, expiry = in.record() {
		if token := Token(key); version < 5 {
			s.ran.note(token.UnixMilli(), s.now.Milliseconds())
		} else if in.require(slotBytes <= len(v.Small) && len(v.Small) <= slotBytes+RecordBytesMax) {
			s.retries.put(token.rank(), key, v, expiry)
		}
	}
	s.ran.closeDue(s.now.Milliseconds())
	if in.err != nil {
		return nil, fmt.Errorf("reading snapshot: %w", in.err)
	}
	// The caller's reader may only report a bad checksum at its end.
	if _, err := in.in.ReadByte(); err != io.EOF {
		return nil, fmt.Errorf("reading the end of snapshot: %w", errors.Join(errDamaged, err))
	}
	s.keys.splits, s.retries.splits = 0, 0
	return s, nil
}

var errDamaged = errors.New("damaged")

// A snapshotReader yields zeros after its first error.
type snapshotReader struct {
	in      *bufio.Reader
	version uint64
	larges  larges // in order of appearance
	long    bytes.Buffer
	err     error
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

// record returns the next record, valid until the next call, or a nil key at the end of a series.
func (r *snapshotReader) record() (key []byte, v Value, expiry int64) {
	size := r.number()
	if size == 0 {
		return nil, v, 0
	}
	expiry = int64((r.number() - 1) & math.MaxInt64)
	if r.version > 2 {
		v.Large = r.large()
	}
	d := wire.NewDecoder(r.take(size))
	key, v.Small = d.Bytes(), d.Rest()
	if !r.require(d.Err() == nil && len(key) <= KeyBytesMax) {
		return nil, v, 0
	}
	return key, v, expiry
}

func (r *snapshotReader) large() *Large {
	number := r.number()
	if number == uint64(len(r.larges))+1 {
		r.larges = append(r.larges, &Large{bytes: bytes.Clone(r.take(r.number()))})
	}
	if !r.require(number <= uint64(len(r.larges))) {
		return nil
	}
	return r.larges.at(uint32(number))
}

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
