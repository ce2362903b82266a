package command

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	"github.com/harrowgate/tappet/internal/core/kv"
)

// These commands combine sorted sets. Any of the operands may be a plain set.
func init() {
	counted := countedKeys(1, 1)
	register(
		Row{Name: "zunion", Arity: -3, Flags: Read, Keys: secondKey, FindKeys: counted, Run: showSorted(union)},
		Row{Name: "zinter", Arity: -3, Flags: Read, Keys: secondKey, FindKeys: counted, Run: showSorted(intersection)},
		Row{Name: "zdiff", Arity: -3, Flags: Read, Keys: secondKey, FindKeys: counted, Run: showSorted(difference)},
		Row{Name: "zintercard", Arity: -3, Flags: Read, Keys: secondKey, FindKeys: counted, Run: zintercard},

		Row{Name: "zunionstore", Arity: -4, Flags: Write, Keys: oneKey, FindKeys: targetAndCountedKeys, Run: storeSorted(union)},
		Row{Name: "zinterstore", Arity: -4, Flags: Write, Keys: oneKey, FindKeys: targetAndCountedKeys, Run: storeSorted(intersection)},
		Row{Name: "zdiffstore", Arity: -4, Flags: Write, Keys: oneKey, FindKeys: targetAndCountedKeys, Run: storeSorted(difference)},
	)
}

func targetAndCountedKeys(keys, args [][]byte) [][]byte {
	return countedKeys(2, 1)(append(keys, args[1]), args)
}

// parseOperands parses the number of keys and the keys, and returns the options that follow them.
func (c *Call) parseOperands(op operation, name []byte, args [][]byte) (combination, options, error) {
	n, rest := c.integer(args[0]), args[1:]
	if n < 1 {
		return combination{}, nil, Failure("ERR at least 1 input key is needed for '" + lower(name) + "' command")
	}
	if n > len(rest) {
		return combination{}, nil, ErrSyntax
	}
	k := combination{op: op, aggregate: sumScores, limit: math.MaxInt}
	for _, key := range rest[:n] {
		kind := kv.SortedSet
		if v, _, _ := c.Get(key); v.Type == kv.Set {
			kind = kv.Set
		}
		k.operands = append(k.operands, operand{dictionary: c.dictionary(key, kind), weight: 1})
	}
	return k, rest[n:], nil
}

// parseScoring parses one of the options that say how scores are combined.
func (c *Call) parseScoring(k *combination, o *options) {
	switch {
	case k.op == difference:
		c.fail(ErrSyntax)
	case o.take("weights", len(k.operands)):
		for i := range k.operands {
			k.operands[i].weight = c.float(o.next(), "ERR weight value is not a float")
		}
	case !o.take("aggregate", 1):
		c.fail(ErrSyntax)
	case o.take("sum", 0):
		k.aggregate = sumScores
	case o.take("min", 0):
		k.aggregate = leastScore
	case o.take("max", 0):
		k.aggregate = greatestScore
	default:
		c.fail(ErrSyntax)
	}
}

func showSorted(op operation) function {
	return func(c *Call, args [][]byte) error {
		k, o, err := c.parseOperands(op, args[0], args[1:])
		if err != nil {
			return err
		}
		withScores := false
		for len(o) > 0 && !c.failed() {
			if o.take("withscores", 0) {
				withScores = true
			} else {
				c.parseScoring(&k, &o)
			}
		}
		c.showScored(k.result(), c.layoutFor(withScores))
		return nil
	}
}

// showScored replies with a result as if it were a sorted set.
func (c *Call) showScored(result []scored, how layout) {
	for _, s := range result {
		c.spendOnSorting(s.member)
	}
	if c.failed() {
		return
	}
	slices.SortFunc(result, scored.compare)
	members := func(yield func(member, score []byte) bool) {
		for _, s := range result {
			if !yield(s.member, c.encodeScore(s.score)) {
				return
			}
		}
	}
	dictionary{collection{c: c, kind: kv.SortedSet}}.show(len(result), members, how)
}

func (s scored) compare(other scored) int {
	if s.score != other.score {
		return cmp.Compare(s.score, other.score)
	}
	return bytes.Compare(s.member, other.member)
}

func storeSorted(op operation) function {
	return func(c *Call, args [][]byte) error {
		k, o, err := c.parseOperands(op, args[0], args[2:])
		if err != nil {
			return err
		}
		for len(o) > 0 && !c.failed() {
			c.parseScoring(&k, &o)
		}
		c.storeScored(args[1], k.result())
		return nil
	}
}

// storeScored puts a sorted set in place of whatever the key held, and replies with its size.
func (c *Call) storeScored(key []byte, result []scored) {
	c.Delete(key)
	z := c.sortedSet(key)
	for _, s := range result {
		z.insert(s.member, c.encodeScore(s.score))
	}
	c.Reply.Count(len(result))
}

func zintercard(c *Call, args [][]byte) error {
	k, o, err := c.parseOperands(intersection, args[0], args[1:])
	if err != nil {
		return err
	}
	k.limit = c.parseCountLimit(o)
	c.Reply.Count(len(k.result()))
	return nil
}
