package command

import (
	"slices"
	"strconv"

	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/wire"
)

// These commands work on hashes, each of which is a dictionary of fields.
func init() {
	register(
		Row{Name: "hlen", Arity: 2, Flags: Read, Keys: oneKey, Run: countMembers(kv.Hash)},
		Row{Name: "hexists", Arity: 3, Flags: Read, Keys: oneKey, Run: hasMember(kv.Hash)},
		Row{Name: "hget", Arity: 3, Flags: Read, Keys: oneKey, Run: getValue(kv.Hash)},
		Row{Name: "hmget", Arity: -3, Flags: Read, Keys: oneKey, Run: getValues(kv.Hash)},
		Row{Name: "hstrlen", Arity: 3, Flags: Read, Keys: oneKey, Run: hstrlen},
		Row{Name: "hgetall", Arity: 2, Flags: Read, Keys: oneKey, Run: hgetall},
		Row{Name: "hkeys", Arity: 2, Flags: Read, Keys: oneKey, Run: hkeys},
		Row{Name: "hvals", Arity: 2, Flags: Read, Keys: oneKey, Run: hvals},
		Row{Name: "hrandfield", Arity: -2, Flags: Read, Keys: oneKey, Run: randomMembers(kv.Hash, "withvalues")},
		Row{Name: "hscan", Arity: -3, Flags: Read, Keys: oneKey, Run: scanMembers(kv.Hash)},

		Row{Name: "hset", Arity: -4, Flags: Write, Keys: oneKey, Run: hset},
		Row{Name: "hmset", Arity: -4, Flags: Write, Keys: oneKey, Run: hmset},
		Row{Name: "hsetnx", Arity: 4, Flags: Write, Keys: oneKey, Run: hsetnx},
		Row{Name: "hincrby", Arity: 4, Flags: Write, Keys: oneKey, Run: hincrby},
		Row{Name: "hincrbyfloat", Arity: 4, Flags: Write, Keys: oneKey, Run: hincrbyfloat},
		Row{Name: "hdel", Arity: -3, Flags: Write, Keys: oneKey, Run: removeMembers(kv.Hash)},
		Row{Name: "hgetdel", Arity: -5, Flags: Write, Keys: oneKey, Run: hgetdel},
	)
}

func (c *Call) hash(key []byte) dictionary { return c.dictionary(key, kv.Hash) }

func hstrlen(c *Call, args [][]byte) error {
	value, _ := c.hash(args[1]).lookup(args[2])
	c.Reply.Count(len(value))
	return nil
}

func hgetall(c *Call, args [][]byte) error {
	h := c.hash(args[1])
	c.Reply.Map(h.len())
	for field, value := range h.all() {
		c.Reply.Bulk(field)
		c.Reply.Bulk(value)
	}
	return nil
}

func hkeys(c *Call, args [][]byte) error {
	h := c.hash(args[1])
	h.show(h.len(), h.all(), membersOnly)
	return nil
}

func hvals(c *Call, args [][]byte) error {
	h := c.hash(args[1])
	c.Reply.Array(h.len())
	for _, value := range h.all() {
		c.Reply.Bulk(value)
	}
	return nil
}

func hset(c *Call, args [][]byte) error {
	added, err := c.setFields(args)
	c.Reply.Count(added)
	return err
}

func hmset(c *Call, args [][]byte) error {
	_, err := c.setFields(args)
	c.Reply.OK()
	return err
}

func (c *Call) setFields(args [][]byte) (added int, err error) {
	if len(args)%2 != 0 {
		return 0, ErrArity(lower(args[0]))
	}
	h := c.hash(args[1])
	for pair := range slices.Chunk(args[2:], 2) {
		if h.store(pair[0], pair[1]) {
			added++
		}
	}
	return added, nil
}

func hsetnx(c *Call, args [][]byte) error {
	h := c.hash(args[1])
	c.Reply.Flag(!h.has(args[2]) && h.store(args[2], args[3]))
	return nil
}

func hincrby(c *Call, args [][]byte) error {
	amount := int64(c.integer(args[3]))
	h := c.hash(args[1])
	old, present := h.lookup(args[2])
	n, ok := wire.ParseInt(old)
	c.require(ok || !present, "ERR hash value is not an integer")
	c.require(!overflows(n, amount), errOverflow)
	c.buffer = strconv.AppendInt(c.buffer[:0], n+amount, 10)
	h.replace(args[2], old, present, c.buffer)
	c.Reply.Int(n + amount)
	return nil
}

func hincrbyfloat(c *Call, args [][]byte) error {
	amount := c.decimal(args[3], errNotFloat)
	c.require(!amount.IsInf(), "ERR value is NaN or Infinity")
	h := c.hash(args[1])
	old, present := h.lookup(args[2])
	sum := c.addDecimals(c.decimal(orZero(old, present), "ERR hash value is not a float"), amount)
	h.replace(args[2], old, present, sum)
	c.Reply.Bulk(sum)
	return nil
}

func hgetdel(c *Call, args [][]byte) error {
	fields := args[4:]
	c.require(c.integer(args[3]) == len(fields), errFieldCount)
	c.require(is(args[2], "fields"), ErrSyntax)
	h := c.hash(args[1])
	c.Reply.Array(len(fields))
	for _, field := range fields {
		h.showValue(h.lookup(field))
		h.remove(field)
	}
	return nil
}
