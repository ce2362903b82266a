package command

import (
	"bytes"
	"math"

	"github.com/harrowgate/tappet/internal/core/kv"
)

// These commands add entries to streams, and read ranges of them.
func init() {
	register(
		Row{Name: "xlen", Arity: 2, Flags: Read, Keys: oneKey, Run: xlen},
		Row{Name: "xrange", Arity: -4, Flags: Read, Keys: oneKey, Run: xrange(kv.Ascending)},
		Row{Name: "xrevrange", Arity: -4, Flags: Read, Keys: oneKey, Run: xrange(kv.Descending)},
		Row{Name: "xadd", Arity: -5, Flags: Write, Keys: oneKey, Run: xadd},
		Row{Name: "xsetid", Arity: -3, Flags: Write, Keys: oneKey, Run: xsetid},
	)
}

func xlen(c *Call, args [][]byte) error {
	c.Reply.Count(c.stream(args[1]).entries().len())
	return nil
}

func xrange(direction kv.Direction) function {
	return func(c *Call, args [][]byte) error {
		low, high := args[2], args[3]
		if direction == kv.Descending {
			low, high = high, low
		}
		first, last, count := c.firstOfRange(low), c.lastOfRange(high), math.MaxInt
		o := options(args[4:])
		for o.take("count", 1) {
			count = max(0, c.integer(o.next()))
		}
		c.require(len(o) == 0, ErrSyntax)
		if s := c.stream(args[1]); count == 0 && s.exists() {
			c.Reply.NullArray()
		} else {
			s.show(s.between(allEntries, first, last).part(0, count, direction), direction)
		}
		return nil
	}
}

func xadd(c *Call, args [][]byte) error {
	var trim trimming
	o, creates := options(args[2:]), true
	for {
		if o.take("nomkstream", 0) {
			creates = false
		} else if !trim.take(c, &o) {
			break
		}
	}
	var wanted wantedID
	if len(o) > 0 {
		wanted = c.wantedID(o.next())
	}
	trim.check(c)
	if len(o) == 0 || len(o)%2 != 0 {
		return ErrArity("xadd")
	}
	c.require(wanted != wantedID{}, "ERR The ID specified in XADD must be greater than 0-0")
	s := c.stream(args[1])
	if !creates && !s.exists() {
		c.Reply.Null()
		return nil
	}
	id := c.idAbove(s.lastID(), wanted)
	s.add(id, o)
	s.trim(trim)
	c.showID(id)
	return nil
}

// A wantedID is what XADD was told about its entry's id.
type wantedID struct {
	entryID
	anyMillis, anySequence bool
}

func (c *Call) wantedID(arg []byte) wantedID {
	if string(arg) == "*" {
		return wantedID{anyMillis: true, anySequence: true}
	}
	millis, anySequence := bytes.CutSuffix(arg, []byte("-*"))
	c.require(!anySequence || !bytes.Contains(millis, []byte("-")), errEntryID)
	return wantedID{entryID: c.entryID(millis), anySequence: anySequence}
}

// idAbove chooses a new entry's id. The last one is in the stream itself, so no leader's clock can make ids go back.
func (c *Call) idAbove(last entryID, wanted wantedID) entryID {
	c.require(last != lastPossibleID, "ERR The stream has exhausted the last possible ID, unable to add more items")
	id := wanted.entryID
	switch {
	case wanted.anyMillis:
		id = later(entryID{millis: uint64(c.millisForID())}, last.next())
	case wanted.anySequence && id.millis == last.millis:
		id.sequence = last.sequence + 1
	}
	c.require(last.before(id), "ERR The ID specified in XADD is equal or smaller than the target stream top item")
	return id
}

func xsetid(c *Call, args [][]byte) error {
	const errSmaller Failure = "ERR The ID specified in XSETID is smaller than "
	id, added, deleted := c.entryID(args[2]), -1, entryID{}
	for o := options(args[3:]); len(o) > 0 && !c.failed(); {
		switch {
		case o.take("entriesadded", 1):
			added = c.integer(o.next())
			c.require(added >= 0, "ERR entries_added must be positive")
		case o.take("maxdeletedid", 1):
			deleted = c.entryID(o.next())
			c.require(!id.before(deleted), errSmaller+"the provided max_deleted_entry_id")
		default:
			c.fail(ErrSyntax)
		}
	}
	s := c.stream(args[1])
	h, entries := s.header(), s.entries()
	c.require(s.exists(), errNoSuchKey)
	c.require(!id.before(h.lastDeleted), errSmaller+"current max_deleted_entry_id")
	c.require(!id.before(s.edge(entries, kv.Descending)), errSmaller+"the target stream top item")
	c.require(added < 0 || added >= entries.len(), "ERR The entries_added specified in XSETID is smaller than the target stream length")
	h.floor = id
	if added >= 0 {
		h.removed = int64(added - entries.len())
	}
	if deleted != (entryID{}) {
		h.lastDeleted = deleted
	}
	s.setHeader(h)
	c.Reply.OK()
	return nil
}
