package kv

import (
	"bytes"
	"encoding/binary"
	"math/bits"

	"github.com/harrowgate/tappet/internal/wire"
)

// A record is a key with what it holds. One that comes from a table is valid until the state changes.
type record struct {
	rank   uint32
	key    []byte
	value  Value
	expiry int64
}

// clone returns a copy that stays valid.
func (r record) clone() record {
	r.key, r.value.Small = bytes.Clone(r.key), bytes.Clone(r.value.Small)
	return r
}

// In a page, a record is stored as:
//
//	its expiry, if its cell says that it has one
//	a head of one byte: its type, the bit onShelf, and the length of its padding
//	the lengths of its key and of its small value, as varints of one or two bytes
//	its key, and its small value or else the place of its large one on the table's shelf
//	padding, which lets it take the room of a record that was a little longer, and hand all of that on
const (
	expiryBytes = 8
	placeBytes  = 4

	typeMask     = 0x07
	onShelf      = 0x08
	paddingShift = 4
	paddingMax   = 15
)

// indexBytes is what a record is charged for its cell, and for its share of the vacant ones.
const indexBytes = 8

func varintSize(n uint64) int { return (bits.Len64(n|1) + 6) / 7 }

func recordSize(keyBytes, valueBytes int) int {
	return 1 + varintSize(uint64(keyBytes)) + varintSize(uint64(valueBytes)) + keyBytes + valueBytes
}

// chargeFor is about what a key adds to the Size of a state.
func chargeFor(key, value []byte) int { return indexBytes + recordSize(len(key), len(value)) }

// storedSize leaves out the padding.
func (r *record) storedSize() int {
	valueBytes := len(r.value.Small)
	if r.value.Large != nil {
		valueBytes = placeBytes
	}
	return recordSize(len(r.key), valueBytes) + expiryBytes*int(wire.Bit(r.expiry != Never))
}

// encode fills some room that is at most paddingMax longer than the record, and puts a large value on the shelf.
func (r *record) encode(room []byte, s *shelf) {
	if r.expiry != Never {
		setExpiry(room, r.expiry)
		room = room[expiryBytes:]
	}
	head, value := byte(r.value.Type), r.value.Small
	if r.value.Large != nil {
		head, value = head|onShelf, binary.LittleEndian.AppendUint32(make([]byte, 0, placeBytes), s.hold(r.value.Large))
	}
	at := putLength(room, putLength(room, 1, len(r.key)), len(value))
	at += copy(room[at:], r.key)
	at += copy(room[at:], value)
	room[0] = head | byte(len(room)-at)<<paddingShift
}

func setExpiry(room []byte, expiry int64) { binary.LittleEndian.PutUint64(room, uint64(expiry)) }

// putLength returns the offset after the length. None in a record needs a third byte.
func putLength(b []byte, at, length int) int {
	if length < 0x80 {
		b[at] = byte(length)
		return at + 1
	}
	b[at], b[at+1] = byte(length)|0x80, byte(length>>7)
	return at + 2
}

func lengthAt(b []byte, at int) (length, next int) {
	if b[at] < 0x80 {
		return int(b[at]), at + 1
	}
	return int(b[at]&0x7f) | int(b[at+1])<<7, at + 2
}

// A layout is the offsets of a stored record's parts in its page's data.
type layout struct{ head, key, value, end int }

func layoutOf(data []byte, c cell) (l layout) {
	l.head = c.offset() + expiryBytes*c.expiring()
	keyBytes, at := lengthAt(data, l.head+1)
	valueBytes, at := lengthAt(data, at)
	return layout{l.head, at, at + keyBytes, at + keyBytes + valueBytes}
}

func (l layout) keyIn(data []byte) []byte { return data[l.key:l.value:l.value] }

func (l layout) padding(data []byte) int { return int(data[l.head] >> paddingShift) }

// place returns the place of the record's large value, or 0 if it has none.
func (l layout) place(data []byte) uint32 {
	if data[l.head]&onShelf == 0 {
		return 0
	}
	return binary.LittleEndian.Uint32(data[l.value:])
}

func (l layout) valueIn(data []byte, s *shelf) Value {
	t := Type(data[l.head] & typeMask)
	if place := l.place(data); place != 0 {
		return Value{Large: s.at(place), Type: t}
	}
	return Value{Small: data[l.value:l.end:l.end], Type: t}
}

func expiryOf(data []byte, c cell) int64 {
	if c.expiring() == 0 {
		return Never
	}
	return int64(binary.LittleEndian.Uint64(data[c.offset():]))
}
