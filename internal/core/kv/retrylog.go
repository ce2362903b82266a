package kv

import (
	"encoding/binary"
	"hash/maphash"
	"iter"
	"maps"

	"github.com/harrowgate/tappet/internal/base/prefetch"
	"github.com/harrowgate/tappet/internal/core/retry"
	"github.com/harrowgate/tappet/internal/wire"
)

// A retryLog keeps retry records in the order in which they were made. They never change and all live about equally long,
// so they are appended to segments that never move, and a segment is dropped whole when its last record has expired.
type retryLog struct {
	segments []segment // The oldest is first.
	soonest  int64     // No segment expires before this.

	records int
	bytes   int64
	// Any number of records may refer to one large value, which then counts once, and only here.
	largeBytes int64
	// savedLarges means that some had one at the last checkpoint. Only such a record can have changed since.
	savedLarges bool

	// None of the above counts these.
	unconfirmed unconfirmedRecords
	awaited     awaitedRecords
	tallies     tallyRecords
}

// A segment takes a share of the log's size, so there are few segments and little is unused, whatever the rate of writes.
const (
	segmentShare     = 16
	segmentBytesMin  = 512
	segmentBytesMax  = 1 << offsetBits
	segmentMillisMax = 2000 // It takes records for no longer, or a trickle of them would keep it for ever.

	bytesPerIndexCell = 32 // A segment's index has a cell for so many bytes of its data.
	retryIndexBytes   = 6  // A record is charged so much for that.
)

// A cell of a segment's index is 0, or holds a record's offset in its low bits, and above them a tag from the token's hash.
const (
	offsetBits = 22
	offsetMask = 1<<offsetBits - 1
)

type segment struct {
	retryRecords
	index   []uint32 // This is a hash table with linear probing.
	records int
	saved   int // The last checkpoint has so many bytes of its data.

	from, to int64 // Its tokens were made between these times,
	before   int64 // and none in an older segment was made after this.
	closes   int64 // It takes no records from this log time on.
	expiry   int64 // This is the latest of its records'.
}

// retryRecords are a series of records, each stored as its token, its expiry and its small value.
type retryRecords struct {
	data   []byte
	larges map[uint32]*Large // They go by the offset of the record.
}

func (rs *retryRecords) append(token Token, small []byte, expiry int64) {
	rs.data = wire.AppendBytes(binary.AppendUvarint(append(rs.data, token[:]...), uint64(expiry)), small)
}

// at returns the record at an offset, and the offset of the next.
func (rs *retryRecords) at(offset uint32) (r record, next uint32) {
	d := wire.NewDecoder(rs.data[offset:])
	r.key, r.expiry, r.value.Small = d.Take(uint64(len(Token{}))), int64(d.Uint()), d.Bytes()
	r.value.Large = rs.larges[offset]
	return r, uint32(len(rs.data) - len(d.Rest()))
}

// tokenHash is secret, so that no client can pick tokens that crowd together. No answer depends on it.
func tokenHash(token []byte) uint64 { return maphash.Bytes(processSeed, token) }

func tagOf(hash uint64) uint32 { return uint32(hash)&^offsetMask | 1<<offsetBits }

func (s *segment) home(hash uint64) int { return int(hash >> 32 * uint64(len(s.index)) >> 32) }

func (s *segment) after(i int) int {
	if i+1 == len(s.index) {
		return 0
	}
	return i + 1
}

func (s *segment) takes(size int, now clock) bool {
	return size <= cap(s.data)-len(s.data) && 4*s.records < 3*len(s.index) && !now.expired(s.closes)
}

func (s *segment) bytes() int64 { return int64(len(s.data) + retryIndexBytes*s.records) }

// chargeForRetry is what a record adds to the Size of a state.
func chargeForRetry(small []byte, expiry int64) int {
	return retryIndexBytes + len(Token{}) + varintSize(uint64(expiry)) + varintSize(uint64(len(small))) + len(small)
}

// open returns the segment for a new record of at most the given size.
func (l *retryLog) open(size int, now clock) *segment {
	if len(l.segments) == 0 || !l.segments[len(l.segments)-1].takes(size, now) {
		capacity := max(min(int(l.bytes/segmentShare), segmentBytesMax), segmentBytesMin, size)
		s := segment{index: make([]uint32, capacity/bytesPerIndexCell), from: Never, closes: now.expiryAfter(segmentMillisMax)}
		s.data = make([]byte, 0, capacity)
		for i := range l.segments {
			s.before = max(s.before, l.segments[i].to)
		}
		l.segments = append(l.segments, s)
	}
	return &l.segments[len(l.segments)-1]
}

// prefetch names a token that is about to be added.
func (l *retryLog) prefetch(token []byte) {
	if len(l.segments) > 0 {
		s := &l.segments[len(l.segments)-1]
		prefetch.Value(&s.index[s.home(tokenHash(token))])
	}
}

func (l *retryLog) add(token Token, small []byte, expiry int64, now clock) {
	if token.IsOfTally() {
		l.tallies.put(token, small, expiry)
		return
	}
	if token.isUnconfirmed() {
		l.unconfirmed.put(token, Value{Small: small}, expiry)
		return
	}
	if retry.IsAwaited(token) {
		l.awaited.keep(token, Value{Small: small}, expiry)
	}
	s := l.open(len(token)+2*binary.MaxVarintLen64+len(small), now)
	hash, made, bytesBefore := tokenHash(token[:]), token.UnixMilli(), s.bytes()
	i := s.home(hash)
	for s.index[i] != 0 {
		i = s.after(i)
	}
	s.index[i] = tagOf(hash) | uint32(len(s.data))
	s.append(token, small, expiry)
	s.from, s.to, s.expiry = min(s.from, made), max(s.to, made), max(s.expiry, expiry)
	s.records++
	l.records, l.bytes, l.soonest = l.records+1, l.bytes+s.bytes()-bytesBefore, min(l.soonest, s.expiry)
}

// find returns where a token's latest record is, among those that have not expired. The segment is nil if there is none.
// While clients' clocks agree, a new token is looked for in one segment, and at worst it takes one probe of each.
func (l *retryLog) find(token Token, now clock) (in *segment, offset uint32) {
	hash, made := tokenHash(token[:]), token.UnixMilli()
	for i := len(l.segments) - 1; i >= 0; i-- {
		s := &l.segments[i]
		if s.from <= made && made <= s.to {
			if offset, found := s.find(token, hash, now); found {
				return s, offset
			}
		}
		if made > s.before {
			break
		}
	}
	return nil, 0
}

func (s *segment) find(token Token, hash uint64, now clock) (offset uint32, found bool) {
	for i := s.home(hash); s.index[i] != 0; i = s.after(i) {
		if s.index[i]&^offsetMask != tagOf(hash) {
			continue
		}
		if r, _ := s.at(s.index[i] & offsetMask); Token(r.key) == token && !now.expired(r.expiry) {
			offset, found = s.index[i]&offsetMask, true
		}
	}
	return offset, found
}

func (l *retryLog) get(token Token, now clock) (_ Value, found bool) {
	if token.IsOfTally() {
		return l.tallies.get(token, now)
	}
	if r := l.unconfirmed.find(token, now); r != nil {
		return r.value, true
	}
	s, offset := l.find(token, now)
	if s == nil {
		return Value{}, false
	}
	r, _ := s.at(offset)
	return r.value, true
}

// attach gives a token's record a large value, unless it has one.
func (l *retryLog) attach(token Token, large *Large, now clock) {
	if r := l.unconfirmed.find(token, now); r != nil && r.value.Large == nil {
		l.unconfirmed.put(token, Value{Small: r.value.Small, Large: large}, r.expiry)
	}
	l.awaited.attach(token, large)
	s, offset := l.find(token, now)
	if s == nil || s.larges[offset] != nil {
		return
	}
	if s.larges == nil {
		s.larges = map[uint32]*Large{}
	}
	s.larges[offset] = large
	if large.records == 0 {
		l.largeBytes += large.size()
	}
	large.records++
}

// detach takes a large value from a token's record, if it has one. It drops an unconfirmed or awaited record.
func (l *retryLog) detach(token Token, now clock) {
	l.unconfirmed.drop(token)
	l.awaited.confirm(token)
	if s, offset := l.find(token, now); s != nil && s.larges[offset] != nil {
		l.letGo(s.larges[offset])
		delete(s.larges, offset)
	}
}

func (l *retryLog) letGo(large *Large) {
	if large.records--; large.records == 0 {
		l.largeBytes -= large.size()
	}
}

// sweep drops the segments that have expired.
func (l *retryLog) sweep(now clock) {
	l.unconfirmed.sweep(now)
	l.awaited.sweep(now)
	l.tallies.sweep(now)
	if !now.expired(l.soonest) {
		return
	}
	var kept []segment
	l.soonest = Never
	for _, s := range l.segments {
		if now.expired(s.expiry) {
			l.discount(&s)
		} else {
			kept, l.soonest = append(kept, s), min(l.soonest, s.expiry)
		}
	}
	l.segments = kept
}

func (l *retryLog) discount(s *segment) {
	l.records, l.bytes = l.records-s.records, l.bytes-s.bytes()
	for _, large := range s.larges {
		l.letGo(large)
	}
}

// keptBytes returns what the records take that are in no segment.
func (l *retryLog) keptBytes() int64 {
	return l.unconfirmed.bytes + l.awaited.bytes() + l.tallies.bytes
}

// A retryView is a log's records at one instant. It never changes.
type retryView []retryRecords

func (l *retryLog) view() retryView {
	v := make(retryView, len(l.segments))
	for i, s := range l.segments {
		v[i] = retryRecords{s.data, maps.Clone(s.larges)}
	}
	return l.appendReplaceable(v)
}

// unsaved is view for the records that the last checkpoint lacks, and all that are in no segment. It is nil if large values are involved.
func (l *retryLog) unsaved() (v retryView) {
	if l.savedLarges || l.largeBytes > 0 {
		return nil
	}
	for _, s := range l.segments {
		v = append(v, retryRecords{data: s.data[s.saved:]})
	}
	return l.appendReplaceable(v)
}

// appendReplaceable appends the records that are in no segment.
func (l *retryLog) appendReplaceable(v retryView) retryView {
	return append(v, l.unconfirmed.view(), l.tallies.view())
}

// dropReplaceable is for a patch, which has all of those.
func (l *retryLog) dropReplaceable() {
	l.unconfirmed, l.tallies = unconfirmedRecords{}, tallyRecords{}
}

func (l *retryLog) markSaved() {
	l.savedLarges = l.largeBytes > 0
	for i := range l.segments {
		l.segments[i].saved = len(l.segments[i].data)
	}
}

// all yields the records in the order in which they were made, which is the same on every replica.
func (v retryView) all() iter.Seq[record] {
	return func(yield func(record) bool) {
		for _, records := range v {
			for offset := uint32(0); int(offset) < len(records.data); {
				var r record
				r, offset = records.at(offset)
				if !yield(r) {
					return
				}
			}
		}
	}
}
