package command

import (
	"bytes"
	"encoding/binary"

	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/wire"
)

// A stream has six kinds of element, which the first byte of the name tells apart. Every count is a difference of two
// ranks, so none is stored, and to add an entry writes nothing else. Entries come last, where the map grows most cheaply.
const (
	headerTag   = iota // There is always one, so a stream outlasts its entries. The value is a streamHeader.
	groupTag           // The group's name follows. The value is its progress.
	consumerTag        // The group and the consumer's name follow. The value is its activity.
	pendingTag         // The group and an id follow. The value is a delivery.
	ownedTag           // The group, a consumer and an id follow, for each of the consumer's deliveries. There is no value.
	entryTag           // The id follows. The value has the number of the fields and values, and then each behind its length.
)

type stream struct{ collection }

func (c *Call) stream(key []byte) stream { return stream{c.collection(key, kv.Stream)} }

func (s stream) exists() bool { return !s.empty() }

// A streamHeader has what the entries that are left do not show.
type streamHeader struct {
	removed     int64   // So many entries have been trimmed or deleted.
	lastDeleted entryID // This is the highest that was deleted. Trimming does not count.
	floor       entryID // New ids are above this, as well as above those of the entries.
}

var headerName = []byte{headerTag}

func (s stream) header() streamHeader {
	b, present := s.get(headerName)
	if !present {
		return streamHeader{}
	}
	return streamHeader{int64At(b, 0), idAtEnd(b[:8+idBytes]), idAtEnd(b)}
}

// setHeader makes the stream if there is none.
func (s stream) setHeader(h streamHeader) {
	s.update(headerName, h.floor.encode(h.lastDeleted.encode(s.c.encodeInts(h.removed))))
}

// encodeInts returns eight bytes for each number, which are valid until the call's buffer is next used.
func (c *Call) encodeInts(numbers ...int64) []byte {
	c.buffer = c.buffer[:0]
	for _, n := range numbers {
		c.buffer = binary.BigEndian.AppendUint64(c.buffer, uint64(n))
	}
	return c.buffer
}

func int64At(b []byte, index int) int64 { return int64(binary.BigEndian.Uint64(b[8*index:])) }

// update is put for an element whose size is fixed. If it is there already, even a full node allows that.
func (s stream) update(name, value []byte) {
	old, present := s.get(name)
	if !present {
		s.put(name, value)
	} else if !bytes.Equal(old, value) {
		s.c.WithoutGrowth(func() { s.put(name, value) })
	}
}

// A section is the elements whose names begin with the same bytes.
type section []byte

var allGroups, allEntries = section{groupTag}, section{entryTag}

// nameOf returns the name of an id in a section, which is valid until the next name is made.
func (s stream) nameOf(in section, id entryID) []byte { return id.encode(append(s.c.name[:0], in...)) }

// whole returns the ranks of a section.
func (s stream) whole(in section) span {
	beyond := append(s.c.name[:0], in...)
	for beyond[len(beyond)-1] == 0xff { // No tag is.
		beyond = beyond[:len(beyond)-1]
	}
	beyond[len(beyond)-1]++
	from := s.rank(in)
	return span{from, max(from, s.rank(beyond))}
}

// between returns the ranks of the ids in a section from first to last, both included.
func (s stream) between(in section, first, last entryID) span {
	from := s.rank(s.nameOf(in, first))
	return span{from, max(from, s.rank(append(s.nameOf(in, last), 0)))}
}

// after returns the ranks of the ids in a section that are above the given one.
func (s stream) after(in section, id entryID) span {
	if id == lastPossibleID {
		return span{}
	}
	return s.between(in, id.next(), lastPossibleID)
}

func (s stream) entries() span {
	from := s.rank(allEntries)
	return span{from, max(from, s.elements())}
}

// edge returns the id at one end of a span, or zero if that is empty.
func (s stream) edge(of span, end kv.Direction) entryID {
	if of.len() == 0 {
		return entryID{}
	}
	name, _ := s.at(of.part(0, 1, end).from)
	return idAtEnd(name)
}

// lastID returns the highest id that the stream has given out.
func (s stream) lastID() entryID {
	floor := s.header().floor
	for name := range s.walk(span{0, s.elements()}.part(0, 1, kv.Descending), kv.Descending) {
		if bytes.HasPrefix(name, allEntries) {
			return later(floor, idAtEnd(name))
		}
	}
	return floor
}

func (s stream) entry(id entryID) (fields []byte, present bool) {
	return s.get(s.nameOf(allEntries, id))
}

// entryBytesMax leaves room for the longest value, and as much again for the rest.
const entryBytesMax = 2 * ValueBytesMax

// add appends an entry, whose id must be above lastID. Its fields and their values alternate.
func (s stream) add(id entryID, fields [][]byte) {
	if !s.exists() {
		s.setHeader(streamHeader{})
	}
	c := s.c
	c.encodeFields(fields)
	c.require(len(c.buffer) <= entryBytesMax, "ERR an entry may be at most 2 MiB")
	s.put(s.nameOf(allEntries, id), c.buffer)
}

// encodeFields fills the call's buffer with the value of an entry.
func (c *Call) encodeFields(fields [][]byte) {
	c.buffer = binary.AppendUvarint(c.buffer[:0], uint64(len(fields)))
	for _, field := range fields {
		c.buffer = wire.AppendBytes(c.buffer, field)
	}
}

// removing runs a function that drops entries, and then brings the header up to date. It returns how many went.
func (s stream) removing(drop func(*streamHeader)) int {
	h, last, before := s.header(), s.lastID(), s.entries().len()
	drop(&h)
	removed := before - s.entries().len()
	if removed > 0 {
		h.floor, h.removed = last, h.removed+int64(removed)
		s.setHeader(h)
	}
	return removed
}

// showEntry replies with an entry. No fields stand for one that has been deleted.
func (c *Call) showEntry(id entryID, fields []byte) {
	c.Reply.Array(2)
	c.showID(id)
	if len(fields) == 0 {
		c.Reply.NullArray()
		return
	}
	d := wire.NewDecoder(fields)
	n := d.Count()
	c.spend(scoreSteps+n, 0)
	c.Reply.Array(n)
	for range n {
		c.Reply.Bulk(d.Bytes())
	}
}

func (s stream) show(entries span, direction kv.Direction) {
	s.c.Reply.Array(entries.len())
	for name, fields := range s.walk(entries, direction) {
		s.c.showEntry(idAtEnd(name), fields)
	}
}
