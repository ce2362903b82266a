package main

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// A holder takes seats that are fields of hashes, and asks how long each has left until it has gone. Every answer shows whether a hold would end early.
type holder struct {
	*load
	holds []*fieldHold
}

type fieldHold struct {
	key, field string
	earliest   time.Time // It must last so long.
	gone       bool
}

// roundingMax is what the hold of a hash that has changed groups may seem to lack, since each group rounds to milliseconds.
const roundingMax = 3 * time.Millisecond

const holdScript = `redis.call('HSET', KEYS[2], ARGV[1], 1)
	redis.call('HGETEX', KEYS[2], 'PX', ARGV[2], 'FIELDS', 1, ARGV[1])
	redis.call('HINCRBY', KEYS[2], ARGV[1], 1)
	redis.call('HSETEX', KEYS[2], 'FXX', 'KEEPTTL', 'FIELDS', 1, ARGV[1], 'held')
	if KEYS[1] ~= KEYS[2] then redis.call('INCR', KEYS[1]) end
	return redis.call('HLEN', KEYS[2])`

func (v *variety) startHolders() (all []*holder) {
	for range 10 {
		h := &holder{load: v.load}
		all = append(all, h)
		v.repeat(1, 30*time.Millisecond, h.step)
	}
	return all
}

func (h *holder) step(c *caller) {
	if len(h.holds) < 300 {
		h.take(c)
	}
	for i := 0; i < 3 && len(h.holds) > 0; i++ {
		hold := h.holds[c.rng.IntN(len(h.holds))]
		if i == 0 {
			hold = slices.MinFunc(h.holds, func(a, b *fieldHold) int { return a.earliest.Compare(b.earliest) })
		}
		wasGone := hold.gone
		if hold.judge(c.send("", hold.question()).reply); wasGone {
			h.holds = slices.DeleteFunc(h.holds, func(other *fieldHold) bool { return other == hold })
		}
	}
}

// take holds a seat on a train that all use, by itself or on a loan, or in a hash of its own which then changes slots.
func (h *holder) take(c *caller) {
	life := pick(c.rng, 30*time.Millisecond, 300*time.Millisecond, 2*time.Second, 2*time.Second, 15*time.Second, 15*time.Second, 100*time.Second)
	hold := &fieldHold{key: fmt.Sprint("{train", c.rng.IntN(8), "}"), field: h.fresh(), earliest: time.Now().Add(life)}
	way := c.rng.IntN(7)
	if way == 3 || way == 4 {
		hold.key = pick(c.rng, hold.key, "") + hold.field // With no tag, its slot has probably never had such a hash.
	}
	millis := fmt.Sprint(life.Milliseconds())
	commands := [][]string{{"HSETEX", hold.key, "FNX", "PX", millis, "FIELDS", "1", hold.field, "held"}}
	if way == 1 {
		commands = inTransaction([]string{"HSET", hold.key, hold.field, "held"}, []string{"HPEXPIRE", hold.key, millis, "FIELDS", "1", hold.field})
	} else if way == 2 {
		commands = inTransaction([]string{"INCR", "{till}"}, commands[0])
	} else if way >= 5 { // A script of the train, or of another slot, sets the expiry, and then does what must leave that alone.
		commands = [][]string{{"EVAL", holdScript, "2", pick(c.rng, hold.key, "{till}"), hold.key, hold.field, millis}}
	}
	if !succeeds(c, commands) {
		return
	}
	if way == 4 {
		from := hold.key
		hold.key = "{till}" + hold.field
		if !succeeds(c, inTransaction([]string{"INCR", "{till}"}, []string{"INCR", from[:strings.Index(from, "}")+1] + "moves"}, []string{"COPY", from, hold.key})) {
			return
		}
	}
	h.holds = append(h.holds, hold)
}

func inTransaction(commands ...[]string) [][]string {
	return slices.Concat([][]string{{"MULTI"}}, commands, [][]string{{"EXEC"}})
}

func succeeds(c *caller, commands [][]string) bool {
	r := c.send("", commands...)
	_, refused := r.reply.(serverError)
	fieldsLast.expect(!refused || isPassing(r.reply) || isFull(r.reply), "%q gets %v", commands, r.reply)
	return r.ending == done && !refused
}

func (f *fieldHold) question() []string { return []string{"HPTTL", f.key, "FIELDS", "1", f.field} }

// judge is for a reply that has just come. No fault here stops log time for as long as a minute.
func (f *fieldHold) judge(reply any) {
	items, answered := reply.([]any)
	if !answered {
		return
	}
	const absent = -2
	left, owed := items[0].(int64), time.Until(f.earliest)
	if left == absent {
		fieldsLast.expect(owed <= roundingMax, "%s of %s has gone %v early", f.field, f.key, owed)
		f.gone = true
		return
	}
	fieldsLast.expect(!f.gone && left >= 0 && time.Duration(left)*time.Millisecond >= owed-roundingMax && owed > -time.Minute,
		"%s of %s has %d ms left, and is owed %v; it had gone: %v", f.field, f.key, left, owed, f.gone)
}

func (h *holder) judge(w *wire) {
	for _, hold := range h.holds {
		hold.judge(w.insist(hold.question())[0])
	}
}
