// Package collections is a load on hashes, sets, sorted sets, lists and streams whose history can be checked. The simulator and torture share it.
//
// The checker knows only keys with strings. So each field or member is recorded as a key of its own, and a list or a stream as
// one string to which items are appended.
package collections

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"

	"github.com/harrowgate/tappet/history"
)

// Keys returns the keys of the collections that Draw uses with a prefix.
func Keys(prefix string) []string {
	return []string{prefix + "hash", prefix + "zset", prefix + "set", prefix + "list", prefix + "stream"}
}

// members are those of each hash, set and sorted set. Only the last is ever incremented, and it is never set.
var members = []string{"a", "b", "c", "n"}

// A Call is a command, and the operation that stands for it in a history.
type Call struct {
	Op    history.Op
	Words []string
	reply form
}

// A form says what a command's reply shows.
type form uint8

const (
	nothing      form = iota
	changes           // A count, which is 0 if the condition did not hold.
	values            // One for each key of the operation.
	pairs             // Each member that is present, followed by its value.
	names             // Each member that is present.
	concatenated      // The items of a list.
	entries           // Those of a stream, each of which is an id, one field and its value.
)

// inSet is the value that a history gives to each member of a set.
const inSet = "member"

// Draw returns a random call on one of the prefix's collections. Any value that it writes is the given number.
func Draw(r *rand.Rand, prefix string, number int) Call {
	keys, value := Keys(prefix), strconv.Itoa(number)
	first := r.IntN(2)
	a, b := members[first], members[first+1]
	hash, zset, set, list := collection(keys[0]), collection(keys[1]), collection(keys[2]), collection(keys[3])
	stream := collection(keys[4])
	get, del, incr := history.Op{Kind: history.Get}, history.Op{Kind: history.Del}, history.Op{Kind: history.Incr, By: 1}
	setBoth := history.Op{Kind: history.Set, Values: []string{value, value}}
	add := history.Op{Kind: history.Set, Values: []string{value}, If: history.IfAbsent}
	remove := history.Op{Kind: history.Del, If: history.IfPresent}
	calls := []Call{
		hash.call(setBoth, nothing, "hset", a, value, b, value).on(a, b),
		hash.call(add, changes, "hsetnx", a, value).on(a),
		hash.call(del, values, "hgetdel", "fields", "1", b).on(b),
		hash.call(incr, values, "hincrby", "n", "1").on("n"),
		hash.call(get, values, "hmget", a, b).on(a, b),
		hash.call(get, pairs, "hgetall").on(members...),

		zset.call(setBoth, nothing, "zadd", value, a, value, b).on(a, b),
		zset.call(add, changes, "zadd", "nx", value, a).on(a),
		zset.call(remove, changes, "zrem", b).on(b),
		zset.call(incr, values, "zincrby", "1", "n").on("n"),
		zset.call(get, values, "zmscore", a, b).on(a, b),
		zset.call(get, pairs, "zrange", "0", "-1", "withscores").on(members...),
		zset.call(del, pairs, "zpopmin", "100").on(members...),

		set.call(history.Op{Kind: history.Set, Values: []string{inSet}, If: history.IfAbsent}, changes, "sadd", a).on(a),
		set.call(remove, changes, "srem", a).on(a),
		set.call(get, names, "smembers").on(members...),

		list.call(history.Op{Kind: history.Append, Values: []string{value + ","}}, nothing, "rpush", value+","),
		list.call(history.Op{Kind: history.Append, Values: []string{value + ";"}}, nothing, "rpush", value, ";"),
		list.call(get, concatenated, "lrange", "0", "-1"),
		list.call(del, concatenated, "lpop", "1000000"),

		stream.call(history.Op{Kind: history.Append, Values: []string{value + ","}}, nothing, "xadd", "*", "n", value+","),
		stream.call(get, entries, "xrange", "-", "+"),
	}
	return calls[r.IntN(len(calls))]
}

// A collection is known by its key.
type collection string

func (c collection) call(op history.Op, reply form, name string, args ...string) Call {
	op.Keys = []string{string(c)}
	return Call{op, append([]string{name, string(c)}, args...), reply}
}

// on makes the call an operation on some members, and not on the whole key.
func (c Call) on(members ...string) Call {
	c.Op.Keys = nil
	for _, member := range members {
		c.Op.Keys = append(c.Op.Keys, c.keyOf(member))
	}
	return c
}

func (c Call) keyOf(member string) string { return c.Words[1] + "/" + member }

// Read returns what a reply shows, given its items, or the reply alone if it is not an array.
// It reports false if no state of the collection could give that reply.
func (c Call) Read(items []history.Value) (outcome history.Outcome, saw []history.Value, possible bool) {
	switch c.reply {
	case changes:
		if slices.Equal(items, []history.Value{history.Some("0")}) {
			return history.Refused, nil, true
		}
		return history.OK, nil, slices.Equal(items, []history.Value{history.Some("1")})
	case values:
		return history.OK, items, len(items) == len(c.Op.Keys)
	case pairs, names:
		saw, possible = c.readMembers(items)
		return history.OK, saw, possible
	case concatenated, entries:
		var all strings.Builder
		for i, item := range items {
			if c.reply == concatenated || i%3 == 2 {
				all.WriteString(item.Text)
			}
		}
		return history.OK, []history.Value{{Text: all.String(), Present: len(items) > 0}}, true
	}
	return history.OK, nil, true
}

func (c Call) readMembers(items []history.Value) (saw []history.Value, possible bool) {
	saw = make([]history.Value, len(c.Op.Keys))
	for ; len(items) > 0; items = items[1:] {
		i, value := slices.Index(c.Op.Keys, c.keyOf(items[0].Text)), history.Some(inSet)
		if c.reply == pairs && len(items) > 1 {
			items = items[1:]
			value = items[0]
		}
		if i < 0 || saw[i].Present {
			return nil, false
		}
		saw[i] = value
	}
	return saw, true
}
