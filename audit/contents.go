package main

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// contents is all that a cluster has, but for its feeds: each key of each database, each field of a hash, and the functions.
type contents map[string]item

type item struct {
	value string
	// earliest is the soonest that it may expire, or zero if it never does.
	earliest time.Time
}

// readers have the commands that read a key of each type, for which @ stands.
var readers = map[string][]string{
	"string": {"GET @"}, "hash": {"HGETALL @"}, "set": {"SMEMBERS @"}, "list": {"LRANGE @ 0 -1"}, "zset": {"ZRANGE @ 0 -1 WITHSCORES"},
	"stream": {"XRANGE @ - +", "XINFO GROUPS @"}, "none": nil,
}

// contentsAt reads through a forwarder, while nobody writes.
func (c *cluster) contentsAt(forwarder *node) contents {
	all := contents{}
	for database := range 16 {
		w := c.dialDatabase(forwarder, database)
		for cursor := ""; cursor != "0"; {
			found := words(w.insist([]string{"SCAN", max(cursor, "0"), "COUNT", "1000"})[0])
			cursor = found[0]
			all.read(w, database, slices.DeleteFunc(found[1:], func(key string) bool { return strings.HasSuffix(key, "}feed") }))
		}
		all["functions"] = item{value: fmt.Sprint(w.insist([]string{"FUNCTION", "LIST", "WITHCODE"}))}
		w.Close()
	}
	return all
}

func (all contents) read(w *wire, database int, keys []string) {
	var questions, reads [][]string
	for _, key := range keys {
		questions = append(questions, []string{"TYPE", key}, []string{"PTTL", key})
	}
	asked, answers := time.Now(), w.insist(questions...)
	var lives []int64
	for i, key := range keys {
		for _, form := range readers[answers[2*i].(string)] {
			args := strings.Fields(form)
			args[slices.Index(args, "@")] = key
			reads, lives = append(reads, args), append(lives, answers[2*i+1].(int64))
		}
	}
	for i, reply := range w.insist(reads...) {
		name, parts := fmt.Sprint(database, reads[i]), words(reply)
		if reads[i][0] != "HGETALL" {
			if len(parts) > 0 {
				all.note(name, canonical(reads[i][0], reply), asked, lives[i])
			}
			continue
		}
		for some := range slices.Chunk(parts, 2000) {
			question := []string{"HPTTL", reads[i][1], "FIELDS", fmt.Sprint(len(some) / 2)}
			for pair := range slices.Chunk(some, 2) {
				question = append(question, pair[0])
			}
			for j, life := range w.insist(question)[0].([]any) {
				all.note(name+some[2*j], some[2*j+1], asked, lives[i], life.(int64))
			}
		}
	}
}

// note takes the answers of PTTL and HPTTL. An item that went while it was being read counts as due.
func (all contents) note(name, value string, asked time.Time, lives ...int64) {
	const lasting = -1
	it := item{value: value}
	if lives = slices.DeleteFunc(lives, func(life int64) bool { return life == lasting }); len(lives) > 0 {
		it.earliest = asked.Add(time.Duration(slices.Min(lives)) * time.Millisecond)
	}
	all[name] = it
}

// requireSame is for contents that have just been read. Only what was due may have gone, and nothing may have come.
// Reading takes time, so expiries are compared only to within the slack.
func (all contents) requireSame(later contents, after string) {
	const slack, lateMax = 3 * time.Second, time.Minute
	for name, was := range all {
		is, found := later[name]
		if expires := !was.earliest.IsZero(); !found {
			switched.expect(expires && time.Until(was.earliest) < roundingMax, "after %s, %s has gone, and was due at %v", after, name, was.earliest)
		} else {
			later := is.earliest.Sub(was.earliest)
			switched.expect(is.value == was.value && -slack < later && later < lateMax, "after %s, %s is %.100q and not %.100q, and due %v later", after, name, is.value, was.value, later)
		}
	}
	for name, is := range later {
		_, found := all[name]
		switched.expect(found || !is.earliest.IsZero() && time.Until(is.earliest) < slack, "after %s, %s has appeared, as %.100v", after, name, is)
	}
}

// restoredFrom returns a cluster of one node with a plain address.
func restoredFrom(place string, flags ...string) *cluster {
	spare := emptyCluster("restored")
	spare.foundWithPlainAddresses(1, 3)
	spare.admin(slices.Concat([]string{"restore", spare.nodes()[0].addr, place}, flags)...)
	return spare
}
