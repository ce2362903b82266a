package kv

import (
	"encoding/binary"
	"math/bits"

	"github.com/harrowgate/tappet/internal/wire"
)

// A record is a key with what it holds. One that comes from a table is valid until the table changes.
type record struct {
	rank   uint32
	key    []byte
	value  Value
	expiry int64
}

// In a page, a record is stored as its type, its key's length as a varint, its key, and its small value.
// If the type has the bit onShelf, the record ends with the place of its large value on the table's shelf.
const (
	onShelf    = 0x80
	placeBytes = 4
)

// indexBytes is what a record is charged for its cell, and for its share of the vacant ones.
const indexBytes = 24

func varintSize(n uint64) int { return (bits.Len64(n|1) + 6) / 7 }

func recordSize(key, value []byte) int {
	return 1 + varintSize(uint64(len(key))) + len(key) + len(value)
}

// chargeFor is about what a key adds to the Size of a state.
func chargeFor(key, value []byte) int { return indexBytes + recordSize(key, value) }

func storedSize(key []byte, v Value) int {
	if v.Large != nil {
		return recordSize(key, nil) + placeBytes
	}
	return recordSize(key, v.Small)
}

// encodeRecord fills stored, which has storedSize bytes, and puts a large value on the shelf.
func encodeRecord(stored, key []byte, v Value, s *shelf) {
	stored[0] = byte(v.Type)
	value := stored[len(wire.AppendBytes(stored[:1], key)):]
	if v.Large == nil {
		copy(value, v.Small)
		return
	}
	stored[0] |= onShelf
	binary.LittleEndian.PutUint32(value, s.hold(v.Large))
}

func splitRecord(stored []byte) (key, value []byte) {
	start, keyBytes := 2, int(stored[1])
	if keyBytes >= 0x80 { // No key's length needs a third byte.
		start, keyBytes = 3, keyBytes&0x7f|int(stored[2])<<7
	}
	return stored[start : start+keyBytes], stored[start+keyBytes:]
}

// placeOf returns the place of a record's large value, or 0 if it has none.
func placeOf(stored []byte) uint32 {
	if stored[0]&onShelf == 0 {
		return 0
	}
	return binary.LittleEndian.Uint32(stored[len(stored)-placeBytes:])
}

func decodeValue(stored []byte, s *shelf) Value {
	if place := placeOf(stored); place != 0 {
		return Value{Large: s.at(place), Type: Type(stored[0] &^ onShelf)}
	}
	_, small := splitRecord(stored)
	return Value{Small: small, Type: Type(stored[0])}
}
