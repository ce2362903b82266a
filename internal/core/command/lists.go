package command

import (
	"bytes"
	"cmp"
	"iter"
	"math"

	"github.com/harrowgate/tappet/internal/core/kv"
)

// These commands work on lists.
func init() {
	register(
		Row{Name: "llen", Arity: 2, Flags: Read, Keys: oneKey, Run: llen},
		Row{Name: "lindex", Arity: 3, Flags: Read, Keys: oneKey, Run: lindex},
		Row{Name: "lrange", Arity: 4, Flags: Read, Keys: oneKey, Run: lrange},
		Row{Name: "lpos", Arity: -3, Flags: Read, Keys: oneKey, Run: lpos},

		Row{Name: "lpush", Arity: -3, Flags: Write, Keys: oneKey, Run: push(left, always)},
		Row{Name: "rpush", Arity: -3, Flags: Write, Keys: oneKey, Run: push(right, always)},
		Row{Name: "lpushx", Arity: -3, Flags: Write, Keys: oneKey, Run: push(left, ifPresent)},
		Row{Name: "rpushx", Arity: -3, Flags: Write, Keys: oneKey, Run: push(right, ifPresent)},
		Row{Name: "lpop", Arity: -2, Flags: Write, Keys: oneKey, Run: tellingLife(pop(left)), pops: true},
		Row{Name: "rpop", Arity: -2, Flags: Write, Keys: oneKey, Run: tellingLife(pop(right)), pops: true},
		Row{Name: "lmove", Arity: 5, Flags: Write, Keys: twoKeys, Run: lmove},
		Row{Name: "rpoplpush", Arity: 3, Flags: Write, Keys: twoKeys, Run: rpoplpush},
		Row{Name: "lset", Arity: 4, Flags: Write, Keys: oneKey, Run: lset},
		Row{Name: "linsert", Arity: 5, Flags: Write, Keys: oneKey, Run: linsert},
		Row{Name: "lrem", Arity: 4, Flags: Write, Keys: oneKey, Run: lrem},
		Row{Name: "ltrim", Arity: 4, Flags: Write, Keys: oneKey, Run: ltrim},
	)
}

// A list has an element for each item. The name is its position, and so the rank is its index.
type list struct{ collection }

func (c *Call) list(key []byte) list { return list{c.collection(key, kv.List)} }

// An end of a list is known by the direction that begins there.
const left, right = kv.Ascending, kv.Descending

func (l list) whole() span { return span{0, l.elements()} }

// insert puts an item before the one that has the index, or last if that is the list's length.
func (l list) insert(index int, item []byte) {
	low, _ := l.at(index - 1)
	high, _ := l.at(index)
	l.put(appendBetween(l.c.name[:0], low, high), item)
}

func (l list) push(end kv.Direction, items ...[]byte) {
	outermost, _ := l.peek(end)
	outwards := -int64(end)
	ordinal := ordinalBeyond(outermost, outwards)
	for i, item := range items {
		l.put(appendOrdinal(l.c.name[:0], ordinal+int64(i)*outwards), item)
	}
}

// peek returns the item at one end, or a nil position if there is none.
func (l list) peek(end kv.Direction) (position, item []byte) {
	return l.at(l.whole().part(0, 1, end).from)
}

// showItem replies with what at or peek returned.
func (l list) showItem(position, item []byte) {
	if position == nil {
		l.c.Reply.Null()
	} else {
		l.c.Reply.Bulk(item)
	}
}

func (l list) show(s span, direction kv.Direction) {
	l.c.Reply.Array(s.len())
	for _, item := range l.walk(s, direction) {
		l.c.Reply.Bulk(item)
	}
}

// pop replies with so many items from one end, and removes them.
func (l list) pop(count int, end kv.Direction) {
	all := l.whole()
	if all.len() == 0 {
		l.c.Reply.NullArray()
		return
	}
	l.show(all.part(0, count, end), end)
	l.trim(all.part(count, all.len(), end))
}

// popOne replies with the item itself, and not with an array.
func (l list) popOne(end kv.Direction) {
	position, item := l.peek(end)
	l.showItem(position, item)
	if position != nil {
		l.drop(position)
	}
}

// trim removes the items outside a span.
func (l list) trim(kept span) {
	l.dropSpans(span{0, kept.from}, span{kept.to, max(kept.to, l.elements())})
}

// find yields the index and position of each item that equals the given one, among so many from one end.
func (l list) find(wanted []byte, end kv.Direction, among int) iter.Seq2[int, []byte] {
	return func(yield func(index int, position []byte) bool) {
		all := l.whole()
		index := all.part(0, 1, end).from
		for position, item := range l.walk(all.part(0, among, end), end) {
			if bytes.Equal(item, wanted) && !yield(index, position) {
				return
			}
			index += int(end)
		}
	}
}

func llen(c *Call, args [][]byte) error {
	c.Reply.Count(c.list(args[1]).elements())
	return nil
}

func lindex(c *Call, args [][]byte) error {
	if l := c.list(args[1]); l.empty() {
		c.Reply.Null()
	} else {
		l.showItem(l.at(fromStart(c.integer(args[2]), l.elements())))
	}
	return nil
}

func lrange(c *Call, args [][]byte) error {
	first, last := c.integer(args[2]), c.integer(args[3])
	l := c.list(args[1])
	l.show(indexed(first, last, l.elements()), left)
	return nil
}

type lposOptions struct {
	rank, count, among int
	fromRight, counted bool
}

const errRankZero Failure = "ERR RANK can't be zero: use 1 to start from the first match, 2 from the second ... " +
	"or use negative to start from the end of the list"

func (c *Call) parseLpos(o options) lposOptions {
	p := lposOptions{rank: 1, count: 1}
	for len(o) > 0 && !c.failed() {
		switch {
		case o.take("rank", 1):
			p.rank, p.fromRight = c.signedCount(o.next())
			c.require(p.rank != 0, errRankZero)
		case o.take("count", 1):
			p.count, p.counted = c.atLeast(0, o.next(), "ERR COUNT can't be negative"), true
		case o.take("maxlen", 1):
			p.among = c.atLeast(0, o.next(), "ERR MAXLEN can't be negative")
		default:
			c.fail(ErrSyntax)
		}
	}
	p.among = cmp.Or(p.among, math.MaxInt)
	return p
}

func lpos(c *Call, args [][]byte) error {
	o := c.parseLpos(args[3:])
	var found []int
	for index := range c.list(args[1]).find(args[2], descendingIf(o.fromRight), o.among) {
		if o.rank > 1 {
			o.rank--
			continue
		}
		c.spend(keepSteps, 0)
		found = append(found, index)
		if len(found) == o.count {
			break
		}
	}
	if o.counted {
		c.Reply.Array(len(found))
	} else if len(found) == 0 {
		c.Reply.Null()
	}
	for _, index := range found {
		c.Reply.Count(index)
	}
	return nil
}

func push(end kv.Direction, t test) function {
	return func(c *Call, args [][]byte) error {
		l := c.list(args[1])
		if t == always || !l.empty() {
			l.push(end, args[2:]...)
		}
		c.Reply.Count(l.elements())
		return nil
	}
}

func pop(end kv.Direction) function {
	return func(c *Call, args [][]byte) error {
		switch len(args) {
		case 2:
			c.list(args[1]).popOne(end)
		case 3:
			count := c.atLeast(0, args[2], errNegative)
			c.list(args[1]).pop(count, end)
		default:
			return ErrArity(lower(args[0]))
		}
		return nil
	}
}

func (c *Call) listEnd(arg []byte) kv.Direction { return descendingIf(c.either(arg, "right", "left")) }

func lmove(c *Call, args [][]byte) error {
	c.moveItem(args[1], args[2], c.listEnd(args[3]), c.listEnd(args[4]))
	return nil
}

func rpoplpush(c *Call, args [][]byte) error {
	c.moveItem(args[1], args[2], right, left)
	return nil
}

// moveItem pushes before it pops, so that a list of one item that is moved onto itself keeps its expiry.
func (c *Call) moveItem(source, target []byte, from, to kv.Direction) {
	l := c.list(source)
	position, item := l.peek(from)
	l.showItem(position, item)
	if position != nil {
		c.list(target).push(to, item)
		l.drop(position)
	}
}

func lset(c *Call, args [][]byte) error {
	l := c.list(args[1])
	c.require(!l.empty(), errNoSuchKey)
	position, _ := l.at(fromStart(c.integer(args[2]), l.elements()))
	c.require(position != nil, "ERR index out of range")
	l.put(position, args[3])
	c.Reply.OK()
	return nil
}

func linsert(c *Call, args [][]byte) error {
	after := c.either(args[2], "after", "before")
	l := c.list(args[1])
	if l.empty() {
		c.Reply.Count(0)
		return nil
	}
	pivot := -1
	for pivot = range l.find(args[3], left, math.MaxInt) {
		break
	}
	if pivot < 0 {
		c.Reply.Int(-1)
		return nil
	}
	if after {
		pivot++
	}
	l.insert(pivot, args[4])
	c.Reply.Count(l.elements())
	return nil
}

func lrem(c *Call, args [][]byte) error {
	count, fromRight := c.signedCount(args[2])
	l := c.list(args[1])
	removed := 0
	for _, position := range l.find(args[3], descendingIf(fromRight), math.MaxInt) {
		l.drop(position)
		removed++
		if removed == count {
			break
		}
	}
	c.Reply.Count(removed)
	return nil
}

func ltrim(c *Call, args [][]byte) error {
	first, last := c.integer(args[2]), c.integer(args[3])
	l := c.list(args[1])
	kept := indexed(first, last, l.elements())
	if _, expiry, present := c.Get(l.key); present && kept.len() == l.elements() {
		c.Expire(l.key, expiry) // As in Redis, a trim that removes nothing still breaks a watch.
	}
	l.trim(kept)
	if first > last && first < 0 == (last < 0) { // That keeps nothing of any list. Another range might have kept an item that is under way.
		c.noteDeletion(l.key)
	}
	c.Reply.OK()
	return nil
}
