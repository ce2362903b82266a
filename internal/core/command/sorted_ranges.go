package command

import (
	"bytes"
	"cmp"
	"math"
	"sort"

	"github.com/harrowgate/tappet/internal/core/kv"
)

// These commands work on a range of a sorted set. Each turns its bounds into a span of ranks, in logarithmic time.
func init() {
	const up, down = kv.Ascending, kv.Descending
	register(
		Row{Name: "zrange", Arity: -4, Flags: Read, Keys: oneKey, Run: zrange(rangeQuery{})},
		Row{Name: "zrevrange", Arity: -4, Flags: Read, Keys: oneKey, Run: zrange(rangeQuery{by: byRank, direction: down})},
		Row{Name: "zrangebyscore", Arity: -4, Flags: Read, Keys: oneKey, Run: zrange(rangeQuery{by: byScore, direction: up})},
		Row{Name: "zrevrangebyscore", Arity: -4, Flags: Read, Keys: oneKey, Run: zrange(rangeQuery{by: byScore, direction: down})},
		Row{Name: "zrangebylex", Arity: -4, Flags: Read, Keys: oneKey, Run: zrange(rangeQuery{by: byMember, direction: up})},
		Row{Name: "zrevrangebylex", Arity: -4, Flags: Read, Keys: oneKey, Run: zrange(rangeQuery{by: byMember, direction: down})},
		Row{Name: "zcount", Arity: 4, Flags: Read, Keys: oneKey, Run: zcount(byScore)},
		Row{Name: "zlexcount", Arity: 4, Flags: Read, Keys: oneKey, Run: zcount(byMember)},

		Row{Name: "zrangestore", Arity: -5, Flags: Write, Keys: twoKeys, Run: zrangestore},
		Row{Name: "zremrangebyrank", Arity: 4, Flags: Write, Keys: oneKey, Run: zremrange(byRank)},
		Row{Name: "zremrangebyscore", Arity: 4, Flags: Write, Keys: oneKey, Run: zremrange(byScore)},
		Row{Name: "zremrangebylex", Arity: 4, Flags: Write, Keys: oneKey, Run: zremrange(byMember)},
		Row{Name: "zpopmin", Arity: -2, Flags: Write, Keys: oneKey, Run: tellingLife(zpop(up)), pops: true},
		Row{Name: "zpopmax", Arity: -2, Flags: Write, Keys: oneKey, Run: tellingLife(zpop(down)), pops: true},
	)
}

// A measure is what the bounds of a range are.
type measure uint8

const (
	byRank measure = iota + 1
	byScore
	byMember
)

// A bound is a point between two members. Only the fields of its measure are set.
type bound struct {
	index  int
	score  float64
	member []byte
	beyond bool // The bound is - or +, which lie beyond every member.
	after  bool // The point lies after whatever equals the bound, and not before it.
}

// parseBound parses one end of a range.
func (c *Call) parseBound(by measure, arg []byte, upper bool) bound {
	text, exclusive := bytes.CutPrefix(arg, []byte("("))
	switch {
	case by == byRank:
		return bound{index: c.integer(arg)}
	case by == byScore:
		score, wellFormed, _ := c.parseFloat(orZero(text, len(text) > 0))
		c.require(wellFormed, "ERR min or max is not a float")
		return bound{score: score, after: upper != exclusive}
	case exclusive || bytes.HasPrefix(arg, []byte("[")):
		return bound{member: arg[1:], after: upper != exclusive}
	}
	c.require(is(arg, "-") || is(arg, "+"), "ERR min or max not valid string range item")
	return bound{beyond: true, after: is(arg, "+")}
}

// scoresBefore returns the number of members before a bound on scores.
func (z sortedSet) scoresBefore(b bound) int {
	switch {
	case b.after && math.IsInf(b.score, 1):
		return z.len()
	case b.after:
		b.score = math.Nextafter(b.score, math.Inf(1))
	}
	return z.rank(z.c.placeOf(z.c.encodeScore(b.score), nil))
}

// membersBefore is the same for a bound on members. As in Redis, it makes sense only if their scores leave them in order.
func (z sortedSet) membersBefore(b bound) int {
	return sort.Search(z.len(), func(rank int) bool {
		if b.beyond {
			return !b.after
		}
		for member := range z.ranked(span{rank, rank + 1}, kv.Ascending) {
			order := bytes.Compare(member, b.member)
			return order > 0 || order == 0 && !b.after
		}
		return true
	})
}

// A rangeQuery is what ZRANGE or one of its kin asks for. Options may set the measure and the direction if the command leaves them zero.
type rangeQuery struct {
	by           measure
	direction    kv.Direction
	lower, upper bound
	skip, count  int // A negative count means all.
	withScores   bool
}

// parseRange parses two bounds and the options after them.
func (c *Call) parseRange(q rangeQuery, args [][]byte, mayShowScores bool) rangeQuery {
	q.count = -1
	for o := options(args[2:]); len(o) > 0 && !c.failed(); {
		switch {
		case mayShowScores && o.take("withscores", 0):
			q.withScores = true
		case o.take("limit", 2):
			q.skip, q.count = c.integer(o.next()), c.integer(o.next())
		case q.direction == 0 && o.take("rev", 0):
			q.direction = kv.Descending
		case q.by == 0 && o.take("byscore", 0):
			q.by = byScore
		case q.by == 0 && o.take("bylex", 0):
			q.by = byMember
		default:
			c.fail(ErrSyntax)
		}
	}
	q.by, q.direction = cmp.Or(q.by, byRank), cmp.Or(q.direction, kv.Ascending)
	c.require(q.by != byRank || q.count == -1, "ERR syntax error, LIMIT is only supported in combination with either BYSCORE or BYLEX")
	c.require(q.by != byMember || !q.withScores, "ERR syntax error, WITHSCORES not supported in combination with BYLEX")
	lower, upper := args[0], args[1]
	if q.by != byRank && q.direction == kv.Descending {
		lower, upper = upper, lower
	}
	q.lower, q.upper = c.parseBound(q.by, lower, false), c.parseBound(q.by, upper, true)
	return q
}

// find returns the ranks of the members that a query asks for.
func (z sortedSet) find(q rangeQuery) span {
	if q.by == byRank {
		all := span{0, z.len()}
		s := indexed(q.lower.index, q.upper.index, all.len())
		return all.part(s.from, s.len(), q.direction)
	}
	before := z.scoresBefore
	if q.by == byMember {
		before = z.membersBefore
	}
	from := before(q.lower)
	s := span{from, max(from, before(q.upper))}
	switch {
	case q.skip < 0:
		return span{}
	case q.count < 0:
		return s.part(q.skip, s.len(), q.direction)
	}
	return s.part(q.skip, q.count, q.direction)
}

func zrange(fixed rangeQuery) function {
	return func(c *Call, args [][]byte) error {
		q := c.parseRange(fixed, args[2:], true)
		z := c.sortedSet(args[1])
		s := z.find(q)
		z.show(s.len(), z.ranked(s, q.direction), c.layoutFor(q.withScores))
		return nil
	}
}

func zrangestore(c *Call, args [][]byte) error {
	q := c.parseRange(rangeQuery{}, args[3:], false)
	z := c.sortedSet(args[2])
	var result []scored
	for member, score := range z.ranked(z.find(q), kv.Ascending) {
		result = c.keep(result, member, decodeScore(score))
	}
	c.storeScored(args[1], result)
	return nil
}

func zcount(by measure) function {
	return func(c *Call, args [][]byte) error {
		q := c.parseRange(rangeQuery{by: by}, args[2:], false)
		c.Reply.Count(c.sortedSet(args[1]).find(q).len())
		return nil
	}
}

func zremrange(by measure) function {
	return func(c *Call, args [][]byte) error {
		q := c.parseRange(rangeQuery{by: by}, args[2:], false)
		z := c.sortedSet(args[1])
		s := z.find(q)
		z.removeRanks(s)
		c.Reply.Count(s.len())
		return nil
	}
}

func (z sortedSet) removeRanks(s span) {
	if n := z.len(); rebuildIsBetter(2*s.len(), 2*(n-s.len())) {
		z.rebuild(func(place, _ []byte) { z.insert(splitPlace(place)) }, span{0, s.from}, span{s.to, n})
		return
	}
	if steps, better := z.siftIsBetter(2 * s.len()); !better {
		for member, score := range z.ranked(s, kv.Ascending) {
			z.discard(member, score)
		}
	} else if z.spendOnRange(steps) {
		z.c.Elements(z.key).RemoveIndexed(s.from, s.to, cursorBytes)
	}
}

// siftStepsMax bounds all of a group's uncommitted sifting, which cannot pause, and which a replica may apply in one turn.
const siftStepsMax = stepsMax / 16 * 15

// siftedPerRemovedMax bounds the members that a sift reads for each that goes. A sift takes few bytes of the log, so a replica
// that catches up applies many without a break. A smaller share of the largest set that can be sifted can still go one by one.
const siftedPerRemovedMax = 50

// siftIsBetter reports whether so many elements are to go that it is worth reading every member to find them.
func (z sortedSet) siftIsBetter(removed int) (steps int, better bool) {
	if removed <= fewElementsMax || removed*siftedPerRemovedMax < 2*z.len() || !z.removesRanges() {
		return 0, false
	}
	this, uncommitted := z.c.Elements(z.key).SiftTime()
	steps = int(this / stepTime)
	return steps, steps < removed*changeSteps && this+uncommitted <= siftStepsMax*stepTime
}

// pop replies with so many members from one end, and removes them.
func (z sortedSet) pop(count int, direction kv.Direction, how layout) {
	s := span{0, z.len()}.part(0, count, direction)
	z.show(s.len(), z.ranked(s, direction), how)
	z.removeRanks(s)
}

func zpop(direction kv.Direction) function {
	return func(c *Call, args [][]byte) error {
		c.require(len(args) <= 3, ErrSyntax)
		count, how := 1, alternating
		if len(args) == 3 {
			count, how = c.atLeast(0, args[2], errNegative), c.layoutFor(true)
		}
		c.sortedSet(args[1]).pop(count, direction, how)
		return nil
	}
}
