package command

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/bits"
	"strconv"
)

// An entryID names an entry of a stream. No entry has the zero one.
type entryID struct{ millis, sequence uint64 }

var lastPossibleID = entryID{math.MaxUint64, math.MaxUint64}

const (
	idBytes = 16

	errEntryID Failure = "ERR Invalid stream ID specified as stream command argument"
)

func (id entryID) before(other entryID) bool {
	return id.millis < other.millis || id.millis == other.millis && id.sequence < other.sequence
}

func later(a, b entryID) entryID {
	if a.before(b) {
		return b
	}
	return a
}

// next and previous wrap round.
func (id entryID) next() entryID {
	sequence, carry := bits.Add64(id.sequence, 1, 0)
	return entryID{id.millis + carry, sequence}
}

func (id entryID) previous() entryID {
	sequence, borrow := bits.Sub64(id.sequence, 1, 0)
	return entryID{id.millis - borrow, sequence}
}

// encode appends bytes that sort as the ids do.
func (id entryID) encode(b []byte) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(b, id.millis), id.sequence)
}

// idAtEnd decodes the id with which an element's name or value ends.
func idAtEnd(b []byte) entryID {
	if len(b) < idBytes {
		return entryID{}
	}
	b = b[len(b)-idBytes:]
	return entryID{binary.BigEndian.Uint64(b), binary.BigEndian.Uint64(b[8:])}
}

func (id entryID) appendText(b []byte) []byte {
	return strconv.AppendUint(append(strconv.AppendUint(b, id.millis, 10), '-'), id.sequence, 10)
}

func (c *Call) showID(id entryID) {
	var text [41]byte
	c.Reply.Bulk(id.appendText(text[:0]))
}

// parseID takes "millis-sequence", or the milliseconds alone.
func parseID(arg []byte, defaultSequence uint64) (id entryID, ok bool) {
	first, second, hasSequence := bytes.Cut(arg, []byte("-"))
	millis, err := strconv.ParseUint(string(first), 10, 64)
	if err != nil || !hasSequence {
		return entryID{millis, defaultSequence}, err == nil
	}
	sequence, err := strconv.ParseUint(string(second), 10, 64)
	return entryID{millis, sequence}, err == nil
}

func (c *Call) entryID(arg []byte) entryID {
	id, ok := parseID(arg, 0)
	c.require(ok, errEntryID)
	return id
}

// idOrEnd also takes "-" and "+".
func (c *Call) idOrEnd(arg []byte, defaultSequence uint64) entryID {
	switch string(arg) {
	case "-":
		return entryID{}
	case "+":
		return lastPossibleID
	}
	id, ok := parseID(arg, defaultSequence)
	c.require(ok, errEntryID)
	return id
}

// idBound parses one end of a range, which a "(" leaves out.
func (c *Call) idBound(arg []byte, defaultSequence uint64) (id entryID, excluded bool) {
	rest, excluded := bytes.CutPrefix(arg, []byte("("))
	c.require(!excluded || string(rest) != "-" && string(rest) != "+", errEntryID)
	return c.idOrEnd(rest, defaultSequence), excluded
}

func (c *Call) firstOfRange(arg []byte) entryID {
	id, excluded := c.idBound(arg, 0)
	if !excluded {
		return id
	}
	c.require(id != lastPossibleID, "ERR invalid start ID for the interval")
	return id.next()
}

func (c *Call) lastOfRange(arg []byte) entryID {
	id, excluded := c.idBound(arg, math.MaxUint64)
	if !excluded {
		return id
	}
	c.require(id != entryID{}, "ERR invalid end ID for the interval")
	return id.previous()
}
