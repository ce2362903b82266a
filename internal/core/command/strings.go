package command

import (
	"math"
	"strconv"

	"github.com/harrowgate/tappet/internal/wire"
)

// These commands read strings and count with them. Those that store one are in set.go.
func init() {
	register(
		Row{Name: "get", Arity: 2, Flags: Read, Keys: oneKey, Run: get},
		Row{Name: "mget", Arity: -2, Flags: Read, Keys: allKeys, Run: mget},
		Row{Name: "strlen", Arity: 2, Flags: Read, Keys: oneKey, Run: strlen},
		Row{Name: "getdel", Arity: 2, Flags: Write, Keys: oneKey, Run: getdel},
		Row{Name: "incr", Arity: 2, Flags: Write, Keys: oneKey, Run: incr(+1)},
		Row{Name: "decr", Arity: 2, Flags: Write, Keys: oneKey, Run: incr(-1)},
		Row{Name: "incrby", Arity: 3, Flags: Write, Keys: oneKey, Run: incrBy(+1)},
		Row{Name: "decrby", Arity: 3, Flags: Write, Keys: oneKey, Run: incrBy(-1)},
	)
}

const errOverflow Failure = "ERR increment or decrement would overflow"

func get(c *Call, args [][]byte) error {
	v, _, present, err := c.GetString(args[1])
	c.Reply.Value(v, present)
	return err
}

// mget shows a key of another type as absent, as Redis does.
func mget(c *Call, args [][]byte) error {
	c.Reply.Array(len(args) - 1)
	for _, key := range args[1:] {
		v, _, present, err := c.GetString(key)
		c.Reply.Value(v, present && err == nil)
	}
	return nil
}

func strlen(c *Call, args [][]byte) error {
	v, _, _, err := c.GetString(args[1])
	c.Reply.Int(int64(len(v.Bytes())))
	return err
}

func getdel(c *Call, args [][]byte) error {
	v, _, present, err := c.GetString(args[1])
	if err != nil {
		return err
	}
	c.Delete(args[1])
	c.Reply.Value(v, present)
	return nil
}

func incr(amount int64) func(*Call, [][]byte) error {
	return func(c *Call, args [][]byte) error { return c.add(args[1], amount) }
}

func incrBy(sign int64) func(*Call, [][]byte) error {
	return func(c *Call, args [][]byte) error {
		amount, ok := wire.ParseInt(args[2])
		if !ok {
			return ErrNotInteger
		}
		if sign < 0 && amount == math.MinInt64 {
			return Failure("ERR decrement would overflow")
		}
		return c.add(args[1], sign*amount)
	}
}

// add takes for a number only what it would have written itself, as Redis does.
func (c *Call) add(key []byte, amount int64) error {
	v, expiry, present, err := c.GetString(key)
	if err != nil {
		return err
	}
	n, ok := wire.ParseInt(v.Bytes())
	if present && !ok {
		return ErrNotInteger
	}
	if amount > 0 && n > math.MaxInt64-amount || amount < 0 && n < math.MinInt64-amount {
		return errOverflow
	}
	c.buffer = strconv.AppendInt(c.buffer[:0], n+amount, 10)
	c.Put(key, c.buffer, expiry)
	c.Reply.Int(n + amount)
	return nil
}
