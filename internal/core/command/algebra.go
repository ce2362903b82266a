package command

import (
	"cmp"
	"math"
	"slices"

	"github.com/harrowgate/tappet/internal/core/kv"
)

// A combination is a union, an intersection or a difference of sets or sorted sets.
type combination struct {
	op        operation
	operands  []operand
	aggregate func(a, b float64) float64 // It joins the scores that a member has in two operands.
	limit     int                        // An intersection stops at so many members.
}

type operation uint8

const (
	union operation = iota
	intersection
	difference
)

type operand struct {
	dictionary
	weight float64
	size   int
}

// A scored is a member of a result, with its score.
type scored struct {
	member []byte
	score  float64
}

// weigh returns the score for a member's value. Each member of a plain set scores 1.
func (o *operand) weigh(value []byte) float64 {
	if o.kind == kv.Set {
		return o.weight
	}
	return o.weight * decodeScore(value)
}

func (k combination) result() []scored {
	if k.op == difference {
		return k.difference()
	}
	// The smallest operand bounds the work of an intersection. Redis adds up scores in this order too, so sums round alike.
	for i := range k.operands {
		k.operands[i].size = k.operands[i].len()
	}
	slices.SortStableFunc(k.operands, func(a, b operand) int { return cmp.Compare(a.size, b.size) })
	if k.op == union {
		return k.union()
	}
	return k.intersection()
}

func (k combination) union() (result []scored) {
	places := map[string]int{}
	for _, o := range k.operands {
		for member, value := range o.all() {
			o.c.spend(lookupSteps, 8*len(member)) // The map copies the member, and its memory is bounded too.
			score := zeroIfNaN(o.weigh(value))
			if i, seen := places[string(member)]; seen {
				result[i].score = k.aggregate(result[i].score, score)
			} else {
				places[string(member)] = len(result)
				result = append(result, scored{member, score})
			}
		}
	}
	return result
}

func (k combination) intersection() (result []scored) {
	smallest, others := k.operands[0], k.operands[1:]
members:
	for member, value := range smallest.all() {
		score := zeroIfNaN(smallest.weigh(value))
		for _, o := range others {
			value, present := o.lookup(member)
			if !present {
				continue members
			}
			score = k.aggregate(score, o.weigh(value))
		}
		result = smallest.c.keep(result, member, score)
		if len(result) == k.limit {
			break
		}
	}
	return result
}

func (k combination) difference() (result []scored) {
	first, others := k.operands[0], k.operands[1:]
	for member, value := range first.all() {
		if !slices.ContainsFunc(others, func(o operand) bool { return o.has(member) }) {
			result = first.c.keep(result, member, first.weigh(value))
		}
	}
	return result
}

// keep appends to a result. It counts that as work, which bounds the result's memory.
func (c *Call) keep(result []scored, member []byte, score float64) []scored {
	c.spend(keepSteps, 0)
	return append(result, scored{member, score})
}

// zeroIfNaN gives Redis's meaning to infinity times zero, and to the sum of opposite infinities.
func zeroIfNaN(x float64) float64 {
	if math.IsNaN(x) {
		return 0
	}
	return x
}

func sumScores(a, b float64) float64 { return zeroIfNaN(a + b) }

// leastScore differs from min in that it ignores a second score that is not a number.
func leastScore(a, b float64) float64 {
	if b < a {
		return b
	}
	return a
}

func greatestScore(a, b float64) float64 { return -leastScore(-a, -b) }

// parseCountLimit parses the options of SINTERCARD and ZINTERCARD.
func (c *Call) parseCountLimit(o options) (limit int) {
	for o.take("limit", 1) {
		limit = c.atLeast(0, o.next(), "ERR LIMIT can't be negative")
	}
	c.require(len(o) == 0, ErrSyntax)
	return cmp.Or(limit, math.MaxInt)
}
