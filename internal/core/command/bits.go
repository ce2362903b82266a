package command

import (
	"encoding/binary"
	"math"
	"math/bits"
	"strings"

	"github.com/harrowgate/tappet/internal/core/kv"
)

// These commands treat a string as bits. Bit 0 is the highest of the first byte.
func init() {
	register(
		Row{Name: "getbit", Arity: 3, Flags: Read, Keys: oneKey, Run: getbit},
		Row{Name: "bitcount", Arity: -2, Flags: Read, Keys: oneKey, Run: bitcount},
		Row{Name: "bitpos", Arity: -3, Flags: Read, Keys: oneKey, Run: bitpos},
		Row{Name: "bitfield_ro", Arity: -2, Flags: Read, Keys: oneKey, Run: bitfield(Read)},
		Row{Name: "setbit", Arity: 4, Flags: Write, Keys: oneKey, Run: setbit},
		Row{Name: "bitfield", Arity: -2, Flags: Write, Keys: oneKey, Run: bitfield(Write)},
		Row{Name: "bitop", Arity: -4, Flags: Write, Keys: KeyRange{2, -1, 1}, Run: bitop},
	)
}

const (
	errBitOffset Failure = "ERR bit offset is not an integer or out of range"
	errNotBit    Failure = "ERR bit is not an integer or out of range"
)

// bitOffset parses an offset that counts runs of so many bits. It takes any that Redis does, though few of those can be written.
func (c *Call) bitOffset(arg []byte, unit int) int {
	const end = 1 << 32
	offset := min(c.atLeast(0, arg, errBitOffset), end) * unit
	c.require(offset < end, errBitOffset)
	return offset
}

// bitAt takes a string to go on with zeros.
func bitAt(text []byte, offset int) int {
	if offset/8 >= len(text) {
		return 0
	}
	return int(text[offset/8] >> (7 - offset%8) & 1)
}

func setBitAt(text []byte, offset, bit int) {
	shift := 7 - offset%8
	text[offset/8] = text[offset/8]&^(1<<shift) | byte(bit)<<shift
}

func getbit(c *Call, args [][]byte) error {
	offset := c.bitOffset(args[2], 1)
	c.Reply.Count(bitAt(c.text(args[1]), offset))
	return nil
}

func setbit(c *Call, args [][]byte) error {
	offset, bit := c.bitOffset(args[2], 1), c.atLeast(0, args[3], errNotBit)
	c.require(bit <= 1, errNotBit)
	c.edit(args[1], span{offset / 8, offset/8 + 1}, func(text []byte) {
		c.Reply.Count(bitAt(text, offset))
		setBitAt(text, offset, bit)
	})
	return nil
}

// A bitRange is the part of a string that BITCOUNT or BITPOS looks at.
type bitRange struct {
	first, last int
	unit        int // The indexes count runs of so many bits.
}

func (c *Call) parseBitRange(args [][]byte) bitRange {
	r := bitRange{0, -1, 8}
	c.require(len(args) <= 3, ErrSyntax)
	if len(args) > 0 {
		r.first = c.integer(args[0])
	}
	if len(args) > 2 && c.either(args[2], "bit", "byte") {
		r.unit = 1
	}
	if len(args) > 1 {
		r.last = c.integer(args[1])
	}
	return r
}

// bitsOf returns the span of a string's bits that lie in a range, and counts the work of reading them.
func (c *Call) bitsOf(text []byte, r bitRange) span {
	s := indexedInString(r.first, r.last, len(text)*8/r.unit)
	if !c.spend(0, s.len()*r.unit/8) {
		return span{}
	}
	return span{s.from * r.unit, s.to * r.unit}
}

// cutBits takes the next few bits off a span: 64 if they begin at a byte, or else one. The first is the highest of the result.
func cutBits(text []byte, s *span) (word uint64, n int) {
	word, n = uint64(bitAt(text, s.from))<<63, 1
	if s.from%8 == 0 && s.len() >= 64 {
		word, n = binary.BigEndian.Uint64(text[s.from/8:]), 64
	}
	s.from += n
	return word, n
}

func bitcount(c *Call, args [][]byte) error {
	r := c.parseBitRange(args[2:])
	text, ones := c.text(args[1]), 0
	for s := c.bitsOf(text, r); s.len() > 0 && !backwards(r.first, r.last); {
		if whole := s.len() &^ 255; s.from%8 == 0 && whole > 0 {
			ones, s.from = ones+onesIn(text[s.from/8:][:whole/8]), s.from+whole
		} else {
			word, _ := cutBits(text, &s)
			ones += bits.OnesCount64(word)
		}
	}
	c.Reply.Count(ones)
	return nil
}

// onesIn takes 32 bytes at a time, and passes over any that are left.
func onesIn(text []byte) (ones int) {
	for count := func(b []byte) int { return bits.OnesCount64(binary.LittleEndian.Uint64(b)) }; len(text) >= 32; text = text[32:] {
		ones += count(text) + count(text[8:]) + count(text[16:]) + count(text[24:])
	}
	return ones
}

func bitpos(c *Call, args [][]byte) error {
	bit := c.integer(args[2])
	c.require(bit == 0 || bit == 1, "ERR The bit argument must be 1 or 0.")
	r := c.parseBitRange(args[3:])
	v, _, present, err := c.GetString(args[1])
	s := c.bitsOf(v.Bytes(), r)
	found := findBit(v.Bytes(), s, bit)
	// Unless the range has a last index, the string is taken to go on with zeros.
	if found < 0 && bit == 0 && (!present || len(args) < 5 && s.len() > 0) {
		found = s.to
	}
	c.Reply.Count(found)
	return err
}

// findBit returns the first offset in the span that has the bit, or -1.
func findBit(text []byte, s span, bit int) int {
	for s.len() > 0 {
		start := s.from
		word, n := cutBits(text, &s)
		if bit == 0 {
			word = ^word
		}
		if before := bits.LeadingZeros64(word); before < n {
			return start + before
		}
	}
	return -1
}

// A bitTally sums up 64 bits of each of BITOP's strings but the first. It has those that are set in some of them, and so on.
type bitTally struct{ some, several, odd, all uint64 }

// A bitOperation makes 64 bits of BITOP's result.
type bitOperation struct {
	sourcesMin int
	apply      func(first uint64, others bitTally) uint64
}

var bitOperations = map[string]bitOperation{
	"not":   {1, func(first uint64, _ bitTally) uint64 { return ^first }},
	"and":   {1, func(first uint64, others bitTally) uint64 { return first & others.all }},
	"or":    {1, func(first uint64, others bitTally) uint64 { return first | others.some }},
	"xor":   {1, func(first uint64, others bitTally) uint64 { return first ^ others.odd }},
	"one":   {1, func(first uint64, others bitTally) uint64 { return (first ^ others.some) &^ others.several }},
	"diff":  {2, func(first uint64, others bitTally) uint64 { return first &^ others.some }},
	"diff1": {2, func(first uint64, others bitTally) uint64 { return others.some &^ first }},
	"andor": {2, func(first uint64, others bitTally) uint64 { return first & others.some }},
}

func bitop(c *Call, args [][]byte) error {
	name, target, keys := lower(args[1]), args[2], args[3:]
	op, known := bitOperations[name]
	switch {
	case !known:
		return ErrSyntax
	case name == "not" && len(keys) > 1:
		return Failure("ERR BITOP NOT must be called with a single source key.")
	case len(keys) < op.sourcesMin:
		return Failure("ERR BITOP " + strings.ToUpper(name) + " must be called with at least two source keys.")
	}
	sources, length := make([][]byte, len(keys)), 0
	for i, key := range keys {
		sources[i] = c.text(key)
		length = max(length, len(sources[i]))
	}
	if length == 0 {
		c.Delete(target)
	} else if c.spend(0, length*len(sources)) {
		c.Put(target, op.combine(sources, length), kv.Never)
	}
	c.Reply.Count(length)
	return nil
}

func (op bitOperation) combine(sources [][]byte, length int) []byte {
	result := make([]byte, 0, length+8)
	for at := 0; at < length; at += 8 {
		t := bitTally{all: math.MaxUint64}
		for _, source := range sources[1:] {
			word := wordAt(source, at)
			t = bitTally{t.some | word, t.several | t.some&word, t.odd ^ word, t.all & word}
		}
		result = binary.LittleEndian.AppendUint64(result, op.apply(wordAt(sources[0], at), t))
	}
	return result[:length]
}

// wordAt returns eight bytes of a string that goes on with zeros.
func wordAt(text []byte, at int) uint64 {
	if at+8 <= len(text) {
		return binary.LittleEndian.Uint64(text[at:])
	}
	var word [8]byte
	copy(word[:], text[min(at, len(text)):])
	return binary.LittleEndian.Uint64(word[:])
}
