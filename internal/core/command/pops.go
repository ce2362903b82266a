package command

import (
	"math"
	"time"

	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/reply"
)

// These commands pop from the first of several lists or sorted sets, or block until they can.
func init() {
	beforeTimeout, thirdKey := KeyRange{1, -2, 1}, KeyRange{3, 3, 1}
	register(
		Row{Name: "lmpop", Arity: -4, Flags: Write, Keys: secondKey, FindKeys: countedKeys(1, 1), Run: fromLists.mpop, pops: true},
		Row{Name: "zmpop", Arity: -4, Flags: Write, Keys: secondKey, FindKeys: countedKeys(1, 1), Run: fromSortedSets.mpop, pops: true},
	)
	for _, row := range []Row{
		{Name: "blpop", Arity: -3, Keys: beforeTimeout, Run: blpop(left)},
		{Name: "brpop", Arity: -3, Keys: beforeTimeout, Run: blpop(right)},
		{Name: "bzpopmin", Arity: -3, Keys: beforeTimeout, Run: bzpop(kv.Ascending)},
		{Name: "bzpopmax", Arity: -3, Keys: beforeTimeout, Run: bzpop(kv.Descending)},
		{Name: "blmpop", Arity: -5, Keys: thirdKey, FindKeys: countedKeys(2, 1), Run: fromLists.bmpop},
		{Name: "bzmpop", Arity: -5, Keys: thirdKey, FindKeys: countedKeys(2, 1), Run: fromSortedSets.bmpop},
		{Name: "blmove", Arity: 6, Keys: twoKeys, Run: blmove},
		{Name: "brpoplpush", Arity: 4, Keys: twoKeys, Run: brpoplpush},
	} {
		row.Flags, row.blocks, row.pops = Write, alwaysBlocks, row.Keys != twoKeys // A move keeps its item.
		register(row)
	}
}

// seconds parses a timeout.
func (c *Call) seconds(arg []byte) time.Duration {
	return c.timeout(math.Ceil(1000 * c.float(arg, "ERR timeout is not a float or out of range")))
}

func (c *Call) timeout(millis float64) time.Duration {
	c.require(millis >= 0, errTimeoutSign)
	c.require(millis+float64(c.UnixMilli()) < math.MaxInt64, errTimeoutRange)
	if millis <= 0 || millis > float64(reply.Forever.Milliseconds()) {
		return reply.Forever
	}
	return time.Duration(millis) * time.Millisecond
}

// popFirst calls pop with the first key that is present. If there is none, it replies with a null and wants them all.
func (c *Call) popFirst(kind kv.Type, keys [][]byte, timeout time.Duration, pop func(key []byte)) {
	for _, key := range keys {
		if c.offers(key, kind) {
			c.tellLife(key)
			pop(key)
			return
		}
	}
	for _, key := range keys {
		c.want(key, kind.String(), timeout)
	}
	c.Reply.NullArray()
}

func blpop(end kv.Direction) function {
	return func(c *Call, args [][]byte) error {
		last := len(args) - 1
		c.popFirst(kv.List, args[1:last], c.seconds(args[last]), func(key []byte) {
			c.Reply.Array(2)
			c.Reply.Bulk(key)
			c.list(key).popOne(end)
		})
		return nil
	}
}

func bzpop(direction kv.Direction) function {
	return func(c *Call, args [][]byte) error {
		last := len(args) - 1
		c.popFirst(kv.SortedSet, args[1:last], c.seconds(args[last]), func(key []byte) {
			z := c.sortedSet(key)
			for member, score := range z.ranked(span{0, z.len()}.part(0, 1, direction), direction) {
				c.Reply.Array(3)
				c.Reply.Bulk(key)
				c.Reply.Bulk(member)
				c.Reply.Float(decodeScore(score))
				z.discard(member, score)
			}
		})
		return nil
	}
}

func blmove(c *Call, args [][]byte) error {
	c.moveOrWant(args[1], args[2], c.listEnd(args[3]), c.listEnd(args[4]), c.seconds(args[5]))
	return nil
}

func brpoplpush(c *Call, args [][]byte) error {
	c.moveOrWant(args[1], args[2], right, left, c.seconds(args[3]))
	return nil
}

func (c *Call) moveOrWant(source, target []byte, from, to kv.Direction, timeout time.Duration) {
	if c.offers(source, kv.List) {
		c.moveItem(source, target, from, to)
		return
	}
	c.want(source, kv.List.String(), timeout)
	c.Reply.Null()
}

// A popper has what differs between LMPOP and ZMPOP.
type popper struct {
	kind      kv.Type
	low, high string // These are the words for the two ends.
	pop       func(c *Call, key []byte, count int, direction kv.Direction)
}

var (
	fromLists = popper{kv.List, "left", "right", func(c *Call, key []byte, count int, end kv.Direction) {
		c.list(key).pop(count, end)
	}}
	fromSortedSets = popper{kv.SortedSet, "min", "max", func(c *Call, key []byte, count int, direction kv.Direction) {
		c.sortedSet(key).pop(count, direction, nested)
	}}
)

func (p popper) mpop(c *Call, args [][]byte) error  { return p.run(c, []byte("0"), args[1:]) }
func (p popper) bmpop(c *Call, args [][]byte) error { return p.run(c, args[1], args[2:]) }

// run takes the arguments from the number of keys on.
func (p popper) run(c *Call, timeout []byte, args [][]byte) error {
	n, rest := c.atLeast(1, args[0], errNoKeys), args[1:]
	if n >= len(rest) {
		return ErrSyntax
	}
	keys, o := rest[:n], options(rest[n:])
	direction, count := descendingIf(c.either(o.next(), p.high, p.low)), 1
	if o.take("count", 1) {
		count = c.atLeast(1, o.next(), "ERR count should be greater than 0")
	}
	c.require(len(o) == 0, ErrSyntax)
	c.popFirst(p.kind, keys, c.seconds(timeout), func(key []byte) {
		c.Reply.Array(2)
		c.Reply.Bulk(key)
		p.pop(c, key, count, direction)
	})
	return nil
}
