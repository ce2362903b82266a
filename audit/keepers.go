package main

import (
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"strconv"
	"strings"
	"time"
)

// A keeper is the only user of its keys, and does to Redis whatever it has done to the store. Unlike a mirror it resends
// each write with its token until that is answered. So its keys outlive every fault, and most are older than many checkpoints.
type keeper struct {
	*attack
	rng          *rand.Rand
	store, redis *wire
	name         string
}

const (
	keeperSeats      = 2500 // These are strings that seldom change, so that a patch is worth saving.
	keeperTags       = 4
	keeperKeysInKind = 3 // So many have each tag.
)

// keptKinds have the command that reads all of a key, which is its second word.
var keptKinds = map[string]string{"seat": "GET", "bits": "GET", "hash": "HGETALL", "set": "SMEMBERS", "list": "LRANGE 0 -1", "zset": "ZRANGE 0 -1 WITHSCORES"}

var editedKinds = []string{"bits", "hash", "set", "list", "zset"}

func (a *attack) startKeepers(count int) (all []*keeper) {
	address := a.reference().RemoteAddr().String()
	for i := range count {
		all = append(all, &keeper{attack: a, rng: random(a.rng.Uint64()), redis: newWire(must(net.Dial("tcp", address))), name: fmt.Sprint("keeper", i)})
	}
	each(count, func(i int) { all[i].stock() })
	for _, k := range all {
		a.load.clients.Go(func() { a.load.every(5*time.Millisecond, k.step) })
	}
	return all
}

func (k *keeper) key(kind string, i int) string {
	if kind == "seat" {
		return fmt.Sprintf("{%s.%d}seat%d", k.name, i/100, i)
	}
	return fmt.Sprintf("{%s.%d}%s%d", k.name, i%keeperTags, kind, i)
}

func keysInKind(kind string) int {
	if kind == "seat" {
		return keeperSeats
	}
	return keeperTags * keeperKeysInKind
}

func (k *keeper) stock() {
	for first := 0; first < keeperSeats; first += 100 {
		set := []string{"MSET"}
		for i := first; i < first+100; i++ {
			set = append(set, k.key("seat", i), strings.Repeat(k.load.fresh(), 200))
		}
		k.write(set)
	}
}

// draw makes a write. The collections grow to some kilobytes, and now and then shrink past the size at which their form changes.
func (k *keeper) draw(kind, key string) []string {
	rng := k.rng
	number := func(limit int) string { return strconv.Itoa(rng.IntN(limit)) }
	other, value := k.key(kind, rng.IntN(keysInKind(kind))), k.load.fresh()+strings.Repeat(".", rng.IntN(60))
	several := func(name string, item func() []string) []string {
		args := []string{name, key}
		for range pick(rng, 1, 1, 1, 3, 40) {
			args = append(args, item()...)
		}
		return args
	}
	if rng.IntN(25) == 0 && other != key {
		return pick(rng, []string{"DEL", key}, []string{"RENAME", key, other}, []string{"COPY", key, other, "REPLACE"},
			[]string{"COPY", key, other, "REPLACE"}, []string{"EXPIRE", key, "9000"}, []string{"PERSIST", key})
	}
	switch kind {
	case "seat":
		return pick(rng, []string{"SET", key, filler(rng, k.name), "GET"}, []string{"SET", key, value, "EX", "9000"}, []string{"GETDEL", key})
	case "bits":
		size := pick(rng, 1100, 20_000)
		return pick(rng, []string{"SETBIT", key, number(8 * size), number(2)}, []string{"SETBIT", key, number(8 * size), "1"},
			[]string{"SETRANGE", key, number(size), value}, []string{"APPEND", key, value}, []string{"GETEX", key, "PERSIST"},
			[]string{"BITFIELD", key, "INCRBY", "u13", number(8 * size), "77", "SET", "i9", number(8 * size), "-3"})
	case "hash":
		return pick(rng, several("HSET", func() []string { return []string{number(300), value} }), several("HDEL", func() []string { return []string{number(300)} }))
	case "set":
		return pick(rng, several(pick(rng, "SADD", "SADD", "SREM"), func() []string { return []string{number(900)} }), []string{"SMOVE", key, other, number(900)})
	case "list":
		return pick(rng, several(pick(rng, "LPUSH", "RPUSH"), func() []string { return []string{value} }), []string{"LPOP", key, number(6)},
			[]string{"LTRIM", key, number(2), "300"}, []string{"LSET", key, number(20), value}, []string{"LMOVE", key, other, "LEFT", "RIGHT"})
	}
	return pick(rng, several("ZADD", func() []string { return []string{number(1000), number(400)} }), []string{"ZPOPMIN", key, number(4)},
		[]string{"ZREMRANGEBYRANK", key, number(300), "300"}, []string{"ZINCRBY", key, "7", number(400)})
}

func (k *keeper) step() {
	kind := pick(k.rng, append(editedKinds, "seat", "bits")...)
	key := k.key(kind, k.rng.IntN(keysInKind(kind)))
	if k.write(k.draw(kind, key)); k.rng.IntN(8) == 0 {
		reads := readsOf(kind, key)
		k.compare(reads, k.ask(reads...))
	}
}

func (k *keeper) write(args []string) {
	k.compare([][]string{args}, k.ask(append([]string{"ONCE", args[1], newToken()}, args...)))
}

func isFull(reply any) bool {
	text, _ := reply.(serverError)
	return strings.HasPrefix(string(text), "OOM")
}

// ask tries one forwarder after another, for as long as a token is sure to be remembered.
func (k *keeper) ask(commands ...[]string) (replies []any) {
	for from := time.Now(); time.Since(from) < 28*time.Second; time.Sleep(30 * time.Millisecond) {
		if k.store == nil {
			if k.store = k.dialDatabase(pick(k.rng, k.forwarders...), 0); k.store == nil {
				continue
			}
		}
		replies, _ = k.store.within(3*time.Second, commands)
		if replies != nil && !slices.ContainsFunc(replies, isPassing) && !slices.ContainsFunc(replies, isFull) {
			return replies
		}
		k.store.Close()
		k.store = nil
	}
	panic(fmt.Sprintf("nobody has answered %.60q for 28 s: %.200v", commands, replies))
}

func readsOf(kind, key string) [][]string {
	return [][]string{slices.Insert(strings.Fields(keptKinds[kind]), 1, key), {"TTL", key}}
}

// compareAll reads every key that the keeper could have written, from this cluster or from one that was restored.
func (k *keeper) compareAll(w *wire) {
	for kind := range keptKinds {
		var reads [][]string
		for i := range keysInKind(kind) {
			reads = append(reads, readsOf(kind, k.key(kind, i))...)
		}
		for some := range slices.Chunk(reads, 200) {
			k.compare(some, w.insist(some...))
		}
	}
}

func (k *keeper) compare(commands [][]string, replies []any) {
	for i, want := range must(k.redis.within(time.Minute, commands)) {
		got, want := canonical(commands[i][0], replies[i]), canonical(commands[i][0], want)
		outlasting.expect(got == want, "%.40q got %d bytes, %.150q, and not %d, %.150q", commands[i], len(got), got, len(want), want)
	}
}

// canonical leaves out what may differ: the order of a hash or a set, the exact time to live, and the wording of an error.
func canonical(command string, reply any) string {
	if text, failed := reply.(serverError); failed {
		return "-" + strings.Fields(string(text))[0]
	}
	items := words(reply)
	switch command {
	case "TTL":
		return fmt.Sprint(min(reply.(int64), 0))
	case "HGETALL":
		for i := range len(items) / 2 {
			items[i] = items[2*i] + "=" + items[2*i+1]
		}
		return fmt.Sprint(slices.Sorted(slices.Values(items[:len(items)/2])))
	case "SMEMBERS":
		return fmt.Sprint(slices.Sorted(slices.Values(items)))
	}
	return fmt.Sprint(reply)
}
