package placement

import (
	"bytes"
	"regexp"
)

// Slots is the number of hash slots, fixed by the Redis Cluster protocol.
const Slots = 16384

// Slot returns the key's slot. If the key has a non-empty {tag}, only the tag
// is hashed, which is how a party's seats come to share a group.
func Slot(key []byte) uint16 {
	var crc uint16
	tag := Tag(key)
	for ; len(tag) >= 4; tag = tag[4:] { // These four look-ups do not wait for each other.
		crc = crcTables[3][byte(crc>>8)^tag[0]] ^ crcTables[2][byte(crc)^tag[1]] ^ crcTables[1][tag[2]] ^ crcTables[0][tag[3]]
	}
	for _, b := range tag {
		crc = crc<<8 ^ crcTables[0][byte(crc>>8)^b]
	}
	return crc % Slots
}

// BySlot parts keys by their slots, which come in the order of their first keys.
func BySlot(keys []string) (parts [][]string) {
	places := map[uint16]int{}
	for _, key := range keys {
		slot := Slot([]byte(key))
		if _, met := places[slot]; !met {
			places[slot], parts = len(parts), append(parts, nil)
		}
		parts[places[slot]] = append(parts[places[slot]], key)
	}
	return parts
}

// Tag returns the part of a key that is hashed: its tag, or else all of it.
func Tag(key []byte) []byte {
	if open := bytes.IndexByte(key, '{'); open >= 0 {
		if n := bytes.IndexByte(key[open+1:], '}'); n > 0 {
			return key[open+1 : open+1+n]
		}
	}
	return key
}

// HasTag reports whether only part of the key is hashed.
func HasTag(key []byte) bool { return len(Tag(key)) < len(key) }

// Every key that matches a pattern with this beginning has the same tag.
var literalTag = regexp.MustCompile(`^[^{*?[\\]*\{[^}*?[\\]+\}`)

// PatternSlots returns the range of slots in which keys can match a Redis pattern: either one slot, or all.
func PatternSlots(pattern []byte) (first, last uint16) {
	prefix := literalTag.Find(pattern)
	if prefix == nil {
		return 0, Slots - 1
	}
	return Slot(prefix), Slot(prefix)
}

// crcTables is for CRC-16/XMODEM. It has the sum of each byte when none to three zeros follow it.
var crcTables = func() (tables [4][256]uint16) {
	const polynomial = 0x1021
	for i := range 256 {
		crc := uint16(i) << 8
		for zeros := range tables {
			for range 8 {
				crc = crc<<1 ^ polynomial*(crc>>15)
			}
			tables[zeros][i] = crc
		}
	}
	return tables
}()
