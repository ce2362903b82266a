package command

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/harrowgate/tappet/internal/core/kv"
)

// These commands work on single members of sorted sets. Those on ranges are in sorted_ranges.go, and those on several sets in sorted_algebra.go.
func init() {
	register(
		Row{Name: "zcard", Arity: 2, Flags: Read, Keys: oneKey, Run: countMembers(kv.SortedSet)},
		Row{Name: "zscore", Arity: 3, Flags: Read, Keys: oneKey, Run: getValue(kv.SortedSet)},
		Row{Name: "zmscore", Arity: -3, Flags: Read, Keys: oneKey, Run: getValues(kv.SortedSet)},
		Row{Name: "zrank", Arity: -3, Flags: Read, Keys: oneKey, Run: zrank(kv.Ascending)},
		Row{Name: "zrevrank", Arity: -3, Flags: Read, Keys: oneKey, Run: zrank(kv.Descending)},
		Row{Name: "zrandmember", Arity: -2, Flags: Read, Keys: oneKey, Run: randomMembers(kv.SortedSet, "withscores")},
		Row{Name: "zscan", Arity: -3, Flags: Read, Keys: oneKey, Run: scanMembers(kv.SortedSet)},

		Row{Name: "zadd", Arity: -4, Flags: Write, Keys: oneKey, Run: zadd(zaddOptions{})},
		Row{Name: "zincrby", Arity: 4, Flags: Write, Keys: oneKey, Run: zadd(zaddOptions{incr: true})},
		Row{Name: "zrem", Arity: -3, Flags: Write, Keys: oneKey, Run: removeMembers(kv.SortedSet)},
	)
}

// A sortedSet is a dictionary of scores, with a second element for each member: its place. The name of that is a zero
// byte, the score and the member. So the places come first and in order, and the rank of a place is its member's.
type sortedSet struct{ dictionary }

func (c *Call) sortedSet(key []byte) sortedSet { return sortedSet{c.dictionary(key, kv.SortedSet)} }

const (
	scoreBytes = 8
	signBit    = 1 << 63
)

// encodeScore returns bytes that sort as the scores do. They are valid until the call's buffer is next used.
func (c *Call) encodeScore(score float64) []byte {
	bits := math.Float64bits(score) | signBit // This also makes -0 the same as 0.
	if score < 0 {
		bits = ^bits
	}
	c.buffer = binary.BigEndian.AppendUint64(c.buffer[:0], bits)
	return c.buffer
}

func decodeScore(encoded []byte) float64 {
	bits := binary.BigEndian.Uint64(encoded)
	if bits&signBit == 0 {
		return math.Float64frombits(^bits)
	}
	return math.Float64frombits(bits &^ signBit)
}

// placeOf returns the name of a member's place, which is valid until the next name is made.
func (c *Call) placeOf(score, member []byte) []byte {
	return append(append(append(c.name[:0], 0), score...), member...)
}

func splitPlace(place []byte) (member, score []byte) {
	return place[1+scoreBytes:], place[1 : 1+scoreBytes]
}

// ranked yields the members of a span of ranks, and their encoded scores.
func (z sortedSet) ranked(s span, direction kv.Direction) pairs {
	return func(yield func(member, score []byte) bool) {
		for place := range z.walk(s, direction) {
			if !yield(splitPlace(place)) {
				return
			}
		}
	}
}

func zrank(direction kv.Direction) function {
	return func(c *Call, args [][]byte) error {
		if len(args) > 4 {
			return ErrArity(lower(args[0]))
		}
		withScore := len(args) == 4
		c.require(!withScore || is(args[3], "withscore"), ErrSyntax)
		z := c.sortedSet(args[1])
		switch score, present := z.lookup(args[2]); {
		case present && withScore:
			c.Reply.Array(2)
			c.Reply.Count(z.rankOf(args[2], score, direction))
			z.showValue(score, true)
		case present:
			c.Reply.Count(z.rankOf(args[2], score, direction))
		case withScore:
			c.Reply.NullArray()
		default:
			c.Reply.Null()
		}
		return nil
	}
}

func (z sortedSet) rankOf(member, score []byte, direction kv.Direction) int {
	rank := z.rank(z.c.placeOf(score, member))
	if direction == kv.Descending {
		return z.len() - 1 - rank
	}
	return rank
}

type zaddOptions struct{ nx, xx, gt, lt, ch, incr bool }

func zadd(defaults zaddOptions) function {
	return func(c *Call, args [][]byte) error {
		o, rest := c.parseZadd(defaults, args[2:])
		if c.failed() {
			return nil
		}
		z := c.sortedSet(args[1])
		counted := 0
		for ; len(rest) > 0; rest = rest[2:] { // In a function like this one, a loop over an iterator would make garbage.
			score, outcome := z.add(rest[1], c.float(rest[0], errNotFloat), o)
			switch {
			case o.incr && outcome == skipped:
				c.Reply.Null()
			case o.incr:
				c.Reply.Float(score)
			case outcome == added || outcome == changed && o.ch:
				counted++
			}
		}
		if !o.incr {
			c.Reply.Count(counted)
		}
		return nil
	}
}

// parseZadd returns the options, and then the scores and members, which it has checked.
func (c *Call) parseZadd(o zaddOptions, rest options) (zaddOptions, [][]byte) {
	for len(rest) > 0 && o.set(rest[0]) {
		rest.next()
	}
	c.require(len(rest) > 0 && len(rest)%2 == 0, ErrSyntax)
	c.require(!o.nx || !o.xx, "ERR XX and NX options at the same time are not compatible")
	c.require(!(o.gt && o.lt || o.nx && (o.gt || o.lt)), "ERR GT, LT, and/or NX options at the same time are not compatible")
	c.require(!o.incr || len(rest) == 2, "ERR INCR option supports a single increment-element pair")
	for pair := range slices.Chunk(rest, 2) {
		c.float(pair[0], errNotFloat)
	}
	return o, rest
}

// set reports whether the argument is an option.
func (o *zaddOptions) set(arg []byte) bool {
	var w Word
	switch string(w.Of(arg)) {
	case "nx":
		o.nx = true
	case "xx":
		o.xx = true
	case "gt":
		o.gt = true
	case "lt":
		o.lt = true
	case "ch":
		o.ch = true
	case "incr":
		o.incr = true
	default:
		return false
	}
	return true
}

// A zaddOutcome is what ZADD did with one member.
type zaddOutcome uint8

const (
	skipped zaddOutcome = iota // An option forbade the change.
	added
	changed
	sameScore
)

func (z sortedSet) add(member []byte, score float64, o zaddOptions) (float64, zaddOutcome) {
	encoded, present := z.lookup(member)
	if present && o.nx || !present && o.xx {
		return 0, skipped
	}
	if !present {
		z.insert(member, z.c.encodeScore(score))
		return score, added
	}
	old := decodeScore(encoded)
	if o.incr {
		score += old
		z.c.require(!math.IsNaN(score), "ERR resulting score is not a number (NaN)")
	}
	switch {
	case o.gt && score <= old, o.lt && score >= old:
		return 0, skipped
	case score == old:
		return score, sameScore
	}
	z.replace(member, encoded, true, z.c.encodeScore(score))
	return score, changed
}
