package main

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

func toolCases() []trial {
	return []trial{
		{"P113 an import while nodes fail", importUnderFaults},
		{"P114 top names a hot key and its client", loaded(5, 10, (*attack).heatOneKey)},
	}
}

// An original is a key of the source, and the command that reads all of it.
type original struct {
	database int
	read     []string
}

// fill gives Redis keys of every type, a few of which are too large for one request of the import.
func fill(redis *wire) (all []original) {
	writes := strings.Split("SET @ #,HSET @ # v,SADD @ #,ZADD @ 1.5 #,RPUSH @ #,XADD @ * f #", ",")
	reads := strings.Split("GET @,HGETALL @,SMEMBERS @,ZRANGE @ 0 -1 WITHSCORES,LRANGE @ 0 -1,XRANGE @ - +", ",")
	for i := range 3000 {
		form := func(forms []string, item int) []string {
			value := fmt.Sprint(i, ":", item, strings.Repeat("x", item%200))
			return strings.Fields(strings.NewReplacer("@", fmt.Sprint("imported", i/2), "#", value).Replace(forms[i/2%len(forms)]))
		}
		o, items := original{i % 2 * 3, form(reads, 0)}, 1+i%7
		if i < 12 {
			items = 8000
		}
		redis.do("SELECT", fmt.Sprint(o.database))
		for item := range items {
			redis.do(form(writes, item)...)
		}
		if i%5 == 0 {
			redis.do("EXPIRE", o.read[1], "3600")
		}
		all = append(all, o)
	}
	return all
}

// importUnderFaults runs the import again if a fault ends it, as the manual says, and then compares every key for itself.
func importUnderFaults() {
	c := forwardedCluster(5, 10)
	redis := c.reference()
	defer redis.do("SHUTDOWN")
	originals := fill(redis)
	c.underLoad(func(a *attack, n []*node) {
		run := func(flags ...string) (string, int) {
			return tappet(slices.Concat([]string{"import", "redis://" + redis.RemoteAddr().String(), c.url(n[0].addr)}, flags)...)
		}
		ended := make(chan int, 1)
		go func() { _, status := run("--rate", "300"); ended <- status }()
		for range 5 {
			time.Sleep(time.Second)
			a.strikeBriefly(n)
			imported.faults.Add(1)
		}
		if a.settle(a.doing); <-ended != 0 {
			out, status := run()
			imported.expect(status == 0, "%s", out)
		}
		for _, o := range originals {
			redis.do("SELECT", fmt.Sprint(o.database))
			ask := func(args ...string) any {
				return insistOn(func() *wire { return c.dialDatabase(c.forwarders[1], o.database) }, args)
			}
			got, want := words(ask(o.read...)), words(redis.do(o.read...))
			if o.read[0] == "HGETALL" || o.read[0] == "SMEMBERS" {
				slices.Sort(got)
				slices.Sort(want)
			}
			imported.expect(slices.Equal(got, want), "%+v has %d words, which are not the source's %d", o, len(got), len(want))
			due := redis.do("PTTL", o.read[1]).(int64)
			left := ask("PTTL", o.read[1]).(int64)
			imported.expect((left < 0) == (due < 0) && left > due-1000, "%+v has %d ms left, and at the source %d", o, left, due)
		}
	})
}

func (a *attack) heatOneKey(n []*node) {
	const key = "{hot}seat"
	a.leaderOf(key)
	w := a.leader(key)
	defer w.Close()
	w.do("CLIENT", "SETNAME", "greedy")
	for from := time.Now(); time.Since(from) < 11*time.Second; {
		check(w.send(slices.Repeat([][]string{{"GET", key}}, 100)...)) // far more than the light load sends
		for range 100 {
			must(w.receive())
		}
	}
	out, status := a.try("top", "--rows", "1", n[0].addr)
	commands.expect(status == 0 && strings.Contains(out, key) && strings.Contains(out, "greedy"), "top says %s", out)
}
