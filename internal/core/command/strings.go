package command

import (
	"fmt"
	"math"
	"slices"
	"strconv"

	"github.com/zeebo/xxh3"

	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/wire"
)

// These commands read strings and count with them. Those that store one are in set.go.
func init() {
	register(
		Row{Name: "get", Arity: 2, Flags: Read, Keys: oneKey, Run: get},
		Row{Name: "mget", Arity: -2, Flags: Read, Keys: allKeys, Run: mget},
		Row{Name: "strlen", Arity: 2, Flags: Read, Keys: oneKey, Run: strlen},
		Row{Name: "digest", Arity: 2, Flags: Read, Keys: oneKey, Run: digest},
		Row{Name: "getset", Arity: 3, Flags: Write, Keys: oneKey, Run: getset},
		Row{Name: "getex", Arity: -2, Flags: Write, Keys: oneKey, Run: getex},
		Row{Name: "getdel", Arity: 2, Flags: Write, Keys: oneKey, Run: getdel},
		Row{Name: "incr", Arity: 2, Flags: Write, Keys: oneKey, Run: incr(+1)},
		Row{Name: "decr", Arity: 2, Flags: Write, Keys: oneKey, Run: incr(-1)},
		Row{Name: "incrby", Arity: 3, Flags: Write, Keys: oneKey, Run: incrBy(+1)},
		Row{Name: "decrby", Arity: 3, Flags: Write, Keys: oneKey, Run: incrBy(-1)},
		Row{Name: "incrbyfloat", Arity: 3, Flags: Write, Keys: oneKey, Run: incrByFloat},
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

func digest(c *Call, args [][]byte) error {
	v, _, present, err := c.GetString(args[1])
	c.Reply.Value(kv.Value{Small: c.digestOf(v)}, present)
	return err
}

// digestOf returns the hash by which Redis lets a client name a long value.
func (c *Call) digestOf(v kv.Value) []byte {
	if !c.spend(0, len(v.Bytes())) {
		return nil
	}
	return fmt.Appendf(nil, "%016x", xxh3.Hash(v.Bytes()))
}

func getset(c *Call, args [][]byte) error {
	err := get(c, args)
	c.Put(args[1], args[2], kv.Never)
	return err
}

func getex(c *Call, args [][]byte) error {
	expiry, err := c.parseGetex(args)
	if err != nil {
		return err
	}
	v, old, present, err := c.GetString(args[1])
	c.Reply.Value(v, present)
	if len(args) > 2 && (expiry != kv.Never || old != kv.Never) { // Even the same expiry breaks a watch.
		c.Expire(args[1], expiry)
	}
	return err
}

// parseGetex takes PERSIST or one of the ways to write an expiry, which may be repeated.
func (c *Call) parseGetex(args [][]byte) (expiry int64, err error) {
	rest := args[2:]
	if !slices.ContainsFunc(rest, func(arg []byte) bool { return !is(arg, "persist") }) {
		return kv.Never, nil
	}
	for pair := range slices.Chunk(rest, 2) {
		if option, _ := setOptionOf(pair[0]); option.unit == noExpiry || option.unit == unchanged {
			return 0, ErrSyntax
		}
	}
	options, err := c.parseSetOptions(args[0], rest)
	return options.expiry, err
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

func incr(amount int64) function {
	return func(c *Call, args [][]byte) error { return c.add(args[1], amount) }
}

func incrBy(sign int64) function {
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
	if overflows(n, amount) {
		return errOverflow
	}
	c.buffer = strconv.AppendInt(c.buffer[:0], n+amount, 10)
	c.Put(key, c.buffer, expiry)
	c.Reply.Int(n + amount)
	return nil
}

func incrByFloat(c *Call, args [][]byte) error {
	v, expiry, present, err := c.GetString(args[1])
	if err != nil {
		return err
	}
	sum := c.addDecimals(c.decimal(orZero(v.Bytes(), present), errNotFloat), c.decimal(args[2], errNotFloat))
	c.Put(args[1], sum, expiry)
	c.Reply.Bulk(sum)
	return nil
}
