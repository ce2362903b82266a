package main

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"

	"github.com/harrowgate/tappet/internal/lab/scripted"
)

// A feature is a closed-loop load. Each caller has keys of its own, so it knows what every answer must be.
type feature struct {
	name      string
	callers   int  // At most so many, if it is not 0.
	oneSlot   bool // All callers' keys have the same tag.
	listeners int  // So many connections subscribe to the tag, and each must get a message for every request.
	setup     func(*caller)
	step      func(*caller)
}

var seat = strings.Repeat("v", 64)

var features = []feature{
	{name: "get", setup: setSeat, step: func(c *caller) { c.expect(seat, "GET", c.key) }},
	{name: "set", step: setSeat},
	{name: "set-alone", callers: 1, step: setSeat},
	{name: "map-500", callers: 200, setup: func(c *caller) { c.expect("OK", c.pairs("MSET", 500)...) }, step: func(c *caller) {
		c.expect("500:"+seat, c.seats("MGET", 500)...)
	}},
	{name: "party-6", step: func(c *caller) {
		c.expect("1", c.pairs("MSETNX", 6)...)
		c.expect("6", c.seats("DEL", 6)...)
	}},
	{name: "counter", oneSlot: true, step: count},
	{name: "script", step: holdByScript},
	{name: "script-train", oneSlot: true, step: holdByScript},
	{name: "script-loop", callers: 200, setup: func(c *caller) { c.expect("OK", "SET", c.key, strings.Repeat("x", 299)+".") }, step: func(c *caller) {
		c.check("300")(c.eval(c.ctx, firstFree, c.key))
	}},
	{name: "script-json", callers: 500, setup: func(c *caller) { c.expect("OK", "SET", c.key, `{"n":0,"who":"ann","seats":[4,5,6]}`) }, step: func(c *caller) {
		c.check(c.number())(c.eval(c.ctx, editOrder, c.key))
	}},
	{name: "multi", step: func(c *caller) {
		c.check("2:" + c.number())(c.transact(c.ctx, []string{"SET", c.key + ":s", seat}, []string{"INCR", c.key}))
	}},
	{name: "hash", step: func(c *caller) {
		c.expect("1", "HSET", c.key, c.number(), seat)
		c.expect(seat, "HGET", c.key, c.number())
	}},
	{name: "hgetall-500", callers: 200, setup: func(c *caller) { c.expect("500", slices.Insert(c.pairs("HSET", 500), 1, c.key)...) }, step: func(c *caller) {
		c.expect("1000:"+seat, "HGETALL", c.key)
	}},
	{name: "sets", step: func(c *caller) {
		c.expect("1", "SADD", c.key, "m"+c.number())
		c.expect("1", "SISMEMBER", c.key, "m"+c.number())
	}},
	{name: "sinter-500", callers: 200, setup: func(c *caller) {
		c.expect("500", slices.Insert(c.seats("SADD", 500), 1, c.key)...)
		c.expect("250", slices.Insert(c.seats("SADD", 250), 1, c.key+":b")...)
	}, step: func(c *caller) { c.expect("250", "SINTERSTORE", c.key+":c", c.key, c.key+":b") }},
	{name: "zset", setup: fillSortedSet, step: func(c *caller) {
		c.expect("1", "ZADD", c.key, strconv.Itoa(499+c.steps), "m"+c.number())
		c.expect(fmt.Sprint("2:", c.steps-1), "ZPOPMIN", c.key)
	}},
	{name: "zadd-500", callers: 40, step: func(c *caller) {
		fillSortedSet(c)
		c.expect("1", "DEL", c.key)
	}},
	{name: "zrange-100", callers: 500, setup: fillSortedSet, step: func(c *caller) { c.expect("100:s299", "ZRANGE", c.key, "200", "299") }},
	{name: "list", step: func(c *caller) {
		c.expect(strconv.Itoa(c.steps+1), "RPUSH", c.key, seat, seat)
		c.expect(seat, "LPOP", c.key)
	}},
	{name: "xadd", step: func(c *caller) {
		c.expect("1-"+c.number(), "XADD", c.key, "MAXLEN", "~", "100", "1-"+c.number(), "seat", seat)
	}},
	{name: "xrange-100", callers: 200, setup: func(c *caller) {
		for i := range 100 {
			c.expect(fmt.Sprint("1-", i), "XADD", c.key, fmt.Sprint("1-", i), "seat", seat)
		}
	}, step: func(c *caller) { c.expect("100:2:2:"+seat, "XRANGE", c.key, "-", "+") }},
	{name: "publish", oneSlot: true, listeners: 1, step: func(c *caller) { c.expect("1", "SPUBLISH", c.tag, seat) }},
	{name: "publish-to-20", callers: 200, oneSlot: true, listeners: 20, step: func(c *caller) { c.expect("20", "SPUBLISH", c.tag, seat) }},
	writeOf(4), writeOf(16), readOf(16),
	{name: "bulk-1000", callers: 40, step: func(c *caller) {
		c.key, c.seatKeys = fmt.Sprintf("{%x}", rand.Uint32()), nil
		c.expect("OK", c.pairs("MSET", 1000)...)
	}},
}

var (
	conditionalWrite = newScript(scripted.Source)
	firstFree        = newScript(`local seats = redis.call("get", KEYS[1])
for i = 1, #seats do if seats:sub(i, i) == "." then return i end end`)
	editOrder = newScript(`local order = cjson.decode(redis.call("get", KEYS[1]))
order.n = order.n + 1
redis.call("set", KEYS[1], cjson.encode(order))
return order.n`)
)

func setSeat(c *caller) { c.expect("OK", "SET", c.key, seat) }

func count(c *caller) {
	text, err := c.send(c.ctx, "INCR", c.tag)
	n, _ := strconv.Atoi(text)
	c.check("true")(strconv.FormatBool(n > c.counted), err)
	c.counted = n
}

func holdByScript(c *caller) {
	c.check("1")(c.eval(c.ctx, conditionalWrite, c.key, "nx", "", "60000", "held"))
	c.check("1")(c.eval(c.ctx, conditionalWrite, c.key, "ifeq", "held", "0", seat))
	c.check("1")(c.eval(c.ctx, conditionalWrite, c.key, "ifeq", seat, "0"))
}

func fillSortedSet(c *caller) {
	words := []string{"ZADD", c.key}
	for i := range 500 {
		words = append(words, strconv.Itoa(i), fmt.Sprint("s", i))
	}
	c.expect("500", words...)
}

func writeOf(kib int) feature {
	value := strings.Repeat("v", kib<<10)
	return feature{name: fmt.Sprint("set-", kib, "KiB"), callers: 200, step: func(c *caller) { c.expect("OK", "SET", c.key, value) }}
}

func readOf(kib int) feature {
	value := strings.Repeat("v", kib<<10)
	return feature{name: fmt.Sprint("get-", kib, "KiB"), callers: 200, setup: writeOf(kib).step, step: func(c *caller) { c.expect(value, "GET", c.key) }}
}

// A caller sends one request at a time, and keeps the first thing that went wrong.
type caller struct {
	driver
	ctx      context.Context
	tag, key string
	seatKeys []string
	steps    int // It includes the one under way.
	counted  int
	waits    stopwatch
	err      error
}

func (c *caller) number() string { return strconv.Itoa(c.steps) }

func (c *caller) expect(want string, words ...string) { c.check(want)(c.send(c.ctx, words...)) }

func (c *caller) check(want string) func(got string, err error) {
	return func(got string, err error) {
		c.waits.lap()
		if err == nil && got != want {
			err = fmt.Errorf("wrong answer for %s: got %.40q, want %.40q", c.key, got, want)
		}
		c.err = cmp.Or(c.err, err)
	}
}

// seats returns a command on so many keys.
func (c *caller) seats(name string, n int) []string {
	for len(c.seatKeys) < n {
		c.seatKeys = append(c.seatKeys, c.key+":seat:"+strconv.Itoa(len(c.seatKeys)))
	}
	return append([]string{name}, c.seatKeys[:n]...)
}

// pairs is seats with a value after each key.
func (c *caller) pairs(name string, n int) []string {
	words := append(make([]string, 0, 2+2*n), name)
	for _, key := range c.seats(name, n)[1:] {
		words = append(words, key, seat)
	}
	return words
}
