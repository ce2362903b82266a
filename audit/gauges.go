package main

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// A gauge is a count that only rises, so each answer can be judged as it comes. A crowd looks at it by a script that
// could write, which a leader may then run as a read. It has one key, or two in different slots that rise together on shared loans.
type gauge struct {
	keys    []string
	floor   highest      // Somebody has been told this.
	ceiling atomic.Int64 // So many raises have been sent, and not refused.
	raised  sync.Map     // These are the counts that raises were told.
}

type highest struct{ atomic.Int64 }

func (h *highest) note(n int64) {
	for old := h.Load(); n > old && !h.CompareAndSwap(old, n); {
		old = h.Load()
	}
}

// gaugeScript takes a key that names the call, and then the gauge's. A raise that runs twice, or finds its keys apart, breaks the ceiling.
const gaugeScript = `if ARGV[1] ~= 'raise' then return tonumber(redis.call('GET', KEYS[2]) or 0) end
	local by = redis.call('SET', KEYS[1], '', 'NX', 'EX', 60) and redis.call('GET', KEYS[2]) == redis.call('GET', KEYS[#KEYS]) and 1 or 1e9
	for i = 3, #KEYS do redis.call('INCRBY', KEYS[i], by) end
	return redis.call('INCRBY', KEYS[2], by)`

// A look is one call of that script.
type look struct {
	args   []string
	raises bool
}

func (v *variety) startGauges() (all []*gauge) {
	for i := range 4 {
		g := &gauge{keys: []string{fmt.Sprintf("{gauge%d}", i), fmt.Sprintf("{gauge%d.far}", i)}[:1+i%2]}
		all = append(all, g)
		for i := range 3 {
			key := g.keys[i%len(g.keys)]
			v.repeat(2, 15*time.Millisecond, func(c *caller) { g.send(c, g.crowd(c, key)) })
		}
		for way := range 6 {
			v.repeat(way%2, 400*time.Millisecond, func(c *caller) { g.send(c, g.crowd(c, pick(c.rng, g.keys...))) })
		}
		v.repeat(2, 50*time.Millisecond, g.lookTwice)
	}
	// These come at the same moments, so that they form convoys. Between those moments no key is lent, as trials require.
	for way := range 12 {
		g := all[1+way%2*2]
		v.repeat(way/2, time.Millisecond, func(c *caller) {
			time.Sleep(time.Until(time.Now().Truncate(300 * time.Millisecond).Add(300 * time.Millisecond)))
			g.send(c, []look{g.look(g.keys[way/10], true)})
		})
	}
	return all
}

// look changes the script's source every second, so that a forwarder often names one which its leader lacks.
func (g *gauge) look(home string, raises bool) look {
	source, call := fmt.Sprint(gaugeScript, " -- ", time.Now().Unix()), home+newToken()
	if !raises {
		return look{args: []string{"EVAL", source, "2", call, home, "look"}}
	}
	others := slices.DeleteFunc(slices.Clone(g.keys), func(key string) bool { return key == home })
	return look{slices.Concat([]string{"EVAL", source, fmt.Sprint(2 + len(others)), call, home}, others, []string{"raise"}), true}
}

func (g *gauge) crowd(c *caller, key string) (looks []look) {
	for range 12 {
		looks = append(looks, g.look(key, c.rng.IntN(60*len(g.keys)*len(g.keys)) == 0))
	}
	return looks
}

// send judges one pipeline, which it never resends. It returns the replies that have come.
func (g *gauge) send(c *caller, looks []look) (replies []any) {
	if c.wire == nil {
		if c.wire = c.dialDatabase(c.at, 0); c.wire == nil {
			c.turnTo("")
			return nil
		}
	}
	var commands [][]string
	for _, l := range looks {
		if commands = append(commands, l.args); l.raises {
			g.ceiling.Add(1)
		}
	}
	least := g.floor.Load()
	replies, err := c.wire.within(3*time.Second, commands)
	if err != nil {
		c.hangUp()
		c.turnTo("")
	}
	for i, reply := range replies {
		count, answered := reply.(int64)
		if text := fmt.Sprint(reply); !answered {
			gauged.expect(isPassing(reply) || isFull(reply), "%q gets %s", commands[i][2:], text)
			if looks[i].raises && !strings.HasPrefix(text, "UNCERTAIN") {
				g.ceiling.Add(-1)
			}
			c.turnTo(text)
			continue
		}
		if looks[i].raises {
			_, twice := g.raised.Swap(count, nil)
			gauged.expect(!twice, "two raises of %s got %d", g.keys, count)
			least++
		}
		gauged.expect(least <= count && count <= g.ceiling.Load(), "%q, number %d of its pipeline at %s, got %d, and not %d to %d", commands[i][2:], i, c.at.addr, count, least, g.ceiling.Load())
		least = count
		g.floor.note(count)
	}
	return replies
}

// lookTwice requires that a look with a token is recorded, though it has written nothing.
func (g *gauge) lookTwice(c *caller) {
	l := g.look(g.keys[0], false)
	l.args = c.once(l.args[3], l.args...)
	if first := g.send(c, []look{l}); len(first) == 1 && c.wire != nil {
		time.Sleep(200 * time.Millisecond)
		again, counted := c.send("", l.args).reply.(int64)
		once.expect(!counted || again == first[0], "a look at %s got %v, and its repeat %v", g.keys, first[0], again)
	}
}

func (g *gauge) judge(w *wire) {
	for _, key := range g.keys {
		count := w.insist(g.look(key, false).args)[0].(int64)
		gauged.expect(0 < count && g.floor.Load() <= count && count <= g.ceiling.Load(), "%s ends at %d, and not %d to %d", key, count, g.floor.Load(), g.ceiling.Load())
	}
}

// startReloading keeps replacing a function by one that returns the next number. No call on any key may get an older one than some call has had.
// A change that was left in doubt is excused, since it may take effect after later ones.
func (v *variety) startReloading() {
	var floor highest
	var doubtful sync.Map
	version := int64(0)
	v.repeat(1, 300*time.Millisecond, func(c *caller) {
		version++
		c.hangUp()
		c.at = pick(c.rng, c.forwarders[1:]...)
		source := fmt.Sprintf("#!lua name=audit\nredis.register_function('version', function(keys) redis.call('EXISTS', keys[1]) return %d end)", version)
		if c.send("", []string{"FUNCTION", "LOAD", "REPLACE", source}).reply == "audit" {
			floor.note(version)
		} else {
			c.hangUp()
			doubtful.Store(version, nil)
		}
	})
	for i := range 8 { // They avoid the proxy, which may be of a release without functions.
		v.repeat(1+i%2, 10*time.Millisecond, func(c *caller) {
			least, key := floor.Load(), fmt.Sprint("{gauge", c.rng.IntN(40), "}")
			if c.direct {
				key = fmt.Sprint("{gauge", i/2, "}") // Their leaders try scripts as reads.
			}
			reply := c.send("", []string{"FCALL", "version", "1", key}).reply
			if got, answered := reply.(int64); answered {
				_, excused := doubtful.Load(got)
				reloaded.expect(got >= least || excused, "%s has version %d after %d", key, got, least)
				floor.note(got)
			} else {
				reloaded.expect(least == 0 || !strings.HasPrefix(fmt.Sprint(reply), "ERR"), "%s gets %v after version %d", key, reply, least)
			}
		})
	}
}
