package kv

import (
	"encoding/binary"
	"math"
)

// A group keeps the records of package tally as it does retry records, under a token that is made of their keys. So they are in
// snapshots, and move with their slots. Each is replaced often, so they too are kept out of the segments. They need format level 13.

// tallyMark is where unconfirmedMark is. No UUIDv7 has it.
const tallyMark = "\x00tal"

// TallyToken returns the token of a tally's record.
func TallyToken(slot uint16, hash uint64) (t Token) {
	binary.BigEndian.PutUint16(t[2:], slot)
	binary.BigEndian.PutUint64(t[8:], hash)
	copy(t[4:], t[8:10])
	copy(t[unconfirmedMarkAt:], tallyMark)
	return t
}

// IsOfTally reports whether TallyToken has made the token, which then has no time in it.
func (t Token) IsOfTally() bool {
	return string(t[unconfirmedMarkAt:unconfirmedMarkAt+len(tallyMark)]) == tallyMark
}

// tallyRecords has no pointer for any record, since a busy group has seconds' worth of writes here, and replaces each record twice.
type tallyRecords struct {
	places map[uint64]tallyPlace // They go by tallyKey.
	// Each kind, which is a record's first byte, has one life. So its queue expires in order.
	queues [3]tallyQueue
	bytes  int64
}

// A tallyQueue has records in the order in which they were made. One that has been replaced stays until it is reached, with its mark wiped.
type tallyQueue struct {
	retryRecords
	passed   uint64 // So many bytes have been cut from its start.
	replaced int    // So many are those of such records.
}

// A tallyPlace has a kind in its lowest two bits, and above them an offset that includes the bytes which have been passed.
type tallyPlace uint64

// tallyIndexBytes is about what the map takes for a record.
const tallyIndexBytes = 32

// tallyKey is as unlikely to be shared by two tokens as their hashes are. If it is, the later record replaces the earlier.
func tallyKey(token []byte) uint64 {
	slot, high, low := binary.BigEndian.Uint16(token[2:]), binary.BigEndian.Uint16(token[4:]), binary.BigEndian.Uint64(token[8:])
	return low<<16 | uint64(slot^high)
}

func isReplaced(r record) bool { return !Token(r.key).IsOfTally() }

func (rs *tallyRecords) at(p tallyPlace) (q *tallyQueue, r record, size int) {
	q = &rs.queues[p&3]
	offset := uint32(uint64(p>>2) - q.passed)
	r, next := q.at(offset)
	return q, r, int(next - offset)
}

func (rs *tallyRecords) put(token Token, stored []byte, expiry int64) {
	if p, found := rs.places[tallyKey(token[:])]; found {
		q, r, size := rs.at(p)
		r.key[unconfirmedMarkAt] = math.MaxUint8
		q.replaced, rs.bytes = q.replaced+size, rs.bytes-int64(size+tallyIndexBytes)
	} else if rs.places == nil {
		rs.places = map[uint64]tallyPlace{}
	}
	kind := len(rs.queues) - 1
	if len(stored) > slotBytes {
		kind = min(kind, int(stored[slotBytes]))
	}
	rs.bytes += int64(rs.append(kind, token, stored, expiry) + tallyIndexBytes)
}

func (rs *tallyRecords) append(kind int, token Token, stored []byte, expiry int64) (size int) {
	q := &rs.queues[kind]
	offset := len(q.data)
	q.append(token, stored, expiry)
	rs.places[tallyKey(token[:])] = tallyPlace(q.passed+uint64(offset))<<2 | tallyPlace(kind)
	return len(q.data) - offset
}

func (rs *tallyRecords) get(token Token, now clock) (_ Value, found bool) {
	if p, found := rs.places[tallyKey(token[:])]; found {
		if _, r, _ := rs.at(p); Token(r.key) == token && !now.expired(r.expiry) {
			return r.value, true
		}
	}
	return Value{}, false
}

// sweep may leave for a while one that has come from another group, behind others that expire later.
func (rs *tallyRecords) sweep(now clock) {
	for kind := range rs.queues {
		q := &rs.queues[kind]
		for len(q.data) > 0 {
			r, size := q.at(0)
			if isReplaced(r) {
				q.replaced -= int(size)
			} else if now.expired(r.expiry) {
				delete(rs.places, tallyKey(r.key))
				rs.bytes -= int64(size + tallyIndexBytes)
			} else {
				break
			}
			q.data, q.passed = q.data[size:], q.passed+uint64(size)
		}
		if 2*q.replaced > len(q.data) { // One record that lasts must not keep all that lie behind it.
			old := q.retryRecords
			*q = tallyQueue{}
			for r := range (retryView{old}).all() {
				if !isReplaced(r) {
					rs.append(kind, Token(r.key), r.value.Small, r.expiry)
				}
			}
		}
	}
	if len(rs.places) == 0 {
		*rs = tallyRecords{} // Maps never shrink.
	}
}

func (rs *tallyRecords) view() (v retryRecords) {
	v.data = make([]byte, 0, rs.bytes-int64(tallyIndexBytes*len(rs.places)))
	for i := range rs.queues {
		for q, offset := &rs.queues[i], uint32(0); int(offset) < len(q.data); {
			r, next := q.at(offset)
			if !isReplaced(r) {
				v.data = append(v.data, q.data[offset:next]...)
			}
			offset = next
		}
	}
	return v
}
