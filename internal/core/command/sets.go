package command

import (
	"math"

	"github.com/harrowgate/tappet/internal/core/kv"
)

// These commands work on sets, each of which is a dictionary whose values are empty.
func init() {
	register(
		Row{Name: "scard", Arity: 2, Flags: Read, Keys: oneKey, Run: countMembers(kv.Set)},
		Row{Name: "sismember", Arity: 3, Flags: Read, Keys: oneKey, Run: hasMember(kv.Set)},
		Row{Name: "smismember", Arity: -3, Flags: Read, Keys: oneKey, Run: smismember},
		Row{Name: "smembers", Arity: 2, Flags: Read, Keys: oneKey, Run: smembers},
		Row{Name: "srandmember", Arity: -2, Flags: Read, Keys: oneKey, Run: randomMembers(kv.Set, "")},
		Row{Name: "sscan", Arity: -3, Flags: Read, Keys: oneKey, Run: scanMembers(kv.Set)},
		Row{Name: "sunion", Arity: -2, Flags: Read, Keys: allKeys, Run: showSet(union)},
		Row{Name: "sinter", Arity: -2, Flags: Read, Keys: allKeys, Run: showSet(intersection)},
		Row{Name: "sdiff", Arity: -2, Flags: Read, Keys: allKeys, Run: showSet(difference)},
		Row{Name: "sintercard", Arity: -3, Flags: Read, Keys: secondKey, FindKeys: countedKeys(1, 1), Run: sintercard},

		Row{Name: "sadd", Arity: -3, Flags: Write, Keys: oneKey, Run: sadd},
		Row{Name: "srem", Arity: -3, Flags: Write, Keys: oneKey, Run: removeMembers(kv.Set)},
		Row{Name: "spop", Arity: -2, Flags: Write, Keys: oneKey, Run: tellingLife(spop), pops: true},
		Row{Name: "smove", Arity: 4, Flags: Write, Keys: twoKeys, Run: smove},
		Row{Name: "sunionstore", Arity: -3, Flags: Write, Keys: allKeys, Run: storeSet(union)},
		Row{Name: "sinterstore", Arity: -3, Flags: Write, Keys: allKeys, Run: storeSet(intersection)},
		Row{Name: "sdiffstore", Arity: -3, Flags: Write, Keys: allKeys, Run: storeSet(difference)},
	)
}

func (c *Call) set(key []byte) dictionary { return c.dictionary(key, kv.Set) }

func smismember(c *Call, args [][]byte) error {
	s := c.set(args[1])
	c.Reply.Array(len(args[2:]))
	for _, member := range args[2:] {
		c.Reply.Flag(s.has(member))
	}
	return nil
}

func smembers(c *Call, args [][]byte) error {
	s := c.set(args[1])
	c.Reply.Set(s.len())
	for member := range s.all() {
		c.Reply.Bulk(member)
	}
	return nil
}

func sadd(c *Call, args [][]byte) error {
	s := c.set(args[1])
	c.Reply.Count(countIf(args[2:], func(member []byte) bool { return s.store(member, nil) }))
	return nil
}

func spop(c *Call, args [][]byte) error {
	c.require(len(args) <= 3, ErrSyntax)
	if len(args) > 2 {
		return spopCount(c, args)
	}
	s := c.set(args[1])
	if member, found := s.showRandom(); found {
		s.discard(member, nil)
	}
	return nil
}

func spopCount(c *Call, args [][]byte) error {
	count := c.atLeast(0, args[2], errNegative)
	s := c.set(args[1])
	if count >= s.len() {
		defer c.Delete(s.key)
		return smembers(c, args)
	}
	var popped [][]byte
	for member := range s.sample(count) {
		popped = append(popped, member)
	}
	c.Reply.Set(count)
	for _, member := range popped {
		c.Reply.Bulk(member)
		s.discard(member, nil)
	}
	return nil
}

func smove(c *Call, args [][]byte) error {
	from, member := c.set(args[1]), args[3]
	if from.empty() {
		c.Reply.Flag(false)
		return nil
	}
	to, present := c.set(args[2]), from.has(member)
	if present && string(from.key) != string(to.key) {
		from.discard(member, nil)
		to.store(member, nil)
	}
	c.Reply.Flag(present)
	return nil
}

// combineSets prepares an operation on plain sets.
func (c *Call) combineSets(op operation, keys [][]byte) combination {
	sets := make([]operand, len(keys))
	for i, key := range keys {
		sets[i].dictionary = c.set(key)
	}
	return combination{op: op, operands: sets, aggregate: sumScores, limit: math.MaxInt}
}

func showSet(op operation) function {
	return func(c *Call, args [][]byte) error {
		result := c.combineSets(op, args[1:]).result()
		c.Reply.Set(len(result))
		for _, s := range result {
			c.Reply.Bulk(s.member)
		}
		return nil
	}
}

func storeSet(op operation) function {
	return func(c *Call, args [][]byte) error {
		result := c.combineSets(op, args[2:]).result()
		c.Delete(args[1])
		target := c.set(args[1])
		for _, s := range result {
			target.insert(s.member, nil)
		}
		c.Reply.Count(len(result))
		return nil
	}
}

func sintercard(c *Call, args [][]byte) error {
	n, rest := c.atLeast(1, args[1], errNoKeys), args[2:]
	if n > len(rest) {
		return Failure("ERR Number of keys can't be greater than number of args")
	}
	limit := c.parseCountLimit(rest[n:])
	sets := c.combineSets(intersection, rest[:n])
	sets.limit = limit
	c.Reply.Count(len(sets.result()))
	return nil
}
