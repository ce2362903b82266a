package command

import (
	"math"
	"slices"

	"github.com/harrowgate/tappet/internal/wire"
)

// These commands read and change part of a string. A stored string never changes, so a change makes a new one.
func init() {
	register(
		Row{Name: "getrange", Arity: 4, Flags: Read, Keys: oneKey, Run: getrange},
		Row{Name: "substr", Arity: 4, Flags: Read, Keys: oneKey, Run: getrange},
		Row{Name: "lcs", Arity: -3, Flags: Read, Keys: twoKeys, Run: lcs},
		Row{Name: "append", Arity: 3, Flags: Write, Keys: oneKey, Run: appendString},
		Row{Name: "setrange", Arity: 4, Flags: Write, Keys: oneKey, Run: setrange},
	)
}

// CONFIG GET shows ValueBytesMax under the name that this error of Redis's gives.
const errStringSize Failure = "ERR string exceeds maximum allowed size (proto-max-bulk-len)"

// text returns the string at a key, which is empty if the key is absent. It fails the command if that holds another type.
func (c *Call) text(key []byte) []byte {
	v, _, _, err := c.GetString(key)
	c.fail(err)
	return v.Bytes()
}

// edit has change work on a copy of a string, padded with zeros to the end of the span in which it may write. It stores that, and returns its length.
func (c *Call) edit(key []byte, part span, change func(text []byte)) int {
	v, expiry, _, err := c.GetString(key)
	c.fail(err)
	c.require(part.to <= ValueBytesMax, errStringSize)
	length := max(part.to, len(v.Bytes()))
	if !c.spend(0, length) {
		return length
	}
	c.buffer = append(append(c.buffer[:0], v.Bytes()...), make([]byte, length-len(v.Bytes()))...)
	if change(c.buffer); v.Large == nil || !c.level.SplicesStrings() {
		c.Put(key, c.buffer, expiry)
	} else if c.mayWriteKey() {
		c.at(key).Splice(key, c.buffer, part.from, part.to)
		c.shrunk--
	}
	return length
}

func getrange(c *Call, args [][]byte) error {
	first, last := c.integer(args[2]), c.integer(args[3])
	text := c.text(args[1])
	var s span
	if !backwards(first, last) {
		s = indexedInString(first, last, len(text))
	}
	c.Reply.Bulk(text[s.from:s.to])
	return nil
}

func appendString(c *Call, args [][]byte) error {
	c.overwrite(args[1], len(c.text(args[1])), args[2])
	return nil
}

func setrange(c *Call, args [][]byte) error {
	offset := c.integer(args[2])
	c.require(offset >= 0, "ERR offset is out of range")
	if len(args[3]) == 0 {
		return strlen(c, args)
	}
	c.overwrite(args[1], min(offset, ValueBytesMax), args[3])
	return nil
}

// overwrite puts a part into a string, and replies with the string's length.
func (c *Call) overwrite(key []byte, offset int, part []byte) {
	c.Reply.Count(c.edit(key, span{offset, offset + len(part)}, func(text []byte) { copy(text[offset:], part) }))
}

type lcsOptions struct {
	length, indexes, withLengths bool
	shortest                     int
}

func (c *Call) parseLCS(o options) (parsed lcsOptions) {
	for len(o) > 0 && !c.failed() {
		switch {
		case o.take("len", 0):
			parsed.length = true
		case o.take("idx", 0):
			parsed.indexes = true
		case o.take("withmatchlen", 0):
			parsed.withLengths = true
		case o.take("minmatchlen", 1):
			parsed.shortest = c.integer(o.next())
		default:
			c.fail(ErrSyntax)
		}
	}
	c.require(!parsed.length || !parsed.indexes, "ERR If you want both the length and indexes, please just use IDX.")
	return parsed
}

func lcs(c *Call, args [][]byte) error {
	first, _, _, firstErr := c.GetString(args[1])
	second, _, _, secondErr := c.GetString(args[2])
	c.require(firstErr == nil && secondErr == nil, "ERR The specified keys must contain string values")
	a, b, o := first.Bytes(), second.Bytes(), c.parseLCS(args[3:])
	if !c.spend((len(a)+1)*(len(b)+1)/2, 0) {
		return nil
	}
	matches := commonSubsequence(a, b)
	var common []byte
	for _, m := range slices.Backward(matches) {
		common = append(common, a[m.inA:m.inA+m.length]...)
	}
	switch {
	case o.indexes:
		c.showMatches(matches, len(common), o)
	case o.length:
		c.Reply.Count(len(common))
	default:
		c.Reply.Bulk(common)
	}
	return nil
}

// A match is a run of bytes that two strings share.
type match struct{ inA, inB, length int }

// The limit on work keeps the shorter string of an LCS so short that a uint16 can count its bytes.
const _ = uint(math.MaxUint16*math.MaxUint16 - 2*stepsMax)

// commonSubsequence returns the runs that make up a longest common subsequence, from the last to the first.
func commonSubsequence(a, b []byte) (matches []match) {
	width := len(b) + 1
	lengths := make([]uint16, (len(a)+1)*width) // At i*width+j is the answer for a[:i] and b[:j].
	for i := range a {
		above, row := lengths[i*width:], lengths[(i+1)*width:]
		for j := range b {
			row[j+1] = max(row[j], above[j+1])
			if a[i] == b[j] {
				row[j+1] = above[j] + 1
			}
		}
	}
	for i, j := len(a), len(b); i > 0 && j > 0; {
		run := 0
		for i > 0 && j > 0 && a[i-1] == b[j-1] {
			i, j, run = i-1, j-1, run+1
		}
		switch {
		case run > 0:
			matches = append(matches, match{i, j, run})
		case lengths[(i-1)*width+j] > lengths[i*width+j-1]:
			i--
		default:
			j--
		}
	}
	return matches
}

func (c *Call) showMatches(matches []match, length int, o lcsOptions) {
	matches = slices.DeleteFunc(matches, func(m match) bool { return m.length < o.shortest })
	c.Reply.Map(2)
	c.Reply.Bulk([]byte("matches"))
	c.Reply.Array(len(matches))
	for _, m := range matches {
		c.Reply.Array(2 + int(wire.Bit(o.withLengths)))
		for _, start := range [...]int{m.inA, m.inB} {
			c.Reply.Array(2)
			c.Reply.Count(start)
			c.Reply.Count(start + m.length - 1)
		}
		if o.withLengths {
			c.Reply.Count(m.length)
		}
	}
	c.Reply.Bulk([]byte("len"))
	c.Reply.Count(length)
}
