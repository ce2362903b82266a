package main

import (
	"fmt"
	"strconv"
	"strings"
	"time"
)

// A counter is raised by one connection only, so each reply is known beforehand, but for the increments that are in doubt.
type counter struct {
	raise        []string
	least, doubt int64 // the last count that was seen, and how many increments may yet add to it
	led          bool  // whether the connection's node answered last time
}

var raises = [][]string{{"INCR", "@"}, {"INCR", "@"}, {"HINCRBY", "@", "f", "1"}, {"ZINCRBY", "@", "1", "m"},
	{"EVAL", "return redis.call('incr', KEYS[1])", "1", "@"}}

// flood sends one node bursts of thousands of commands for all its groups, so that its turns are full.
func (l *load) flood(n *node) {
	var counters []*counter
	for i := range 200 {
		c := &counter{}
		for _, word := range raises[i%len(raises)] {
			c.raise = append(c.raise, strings.ReplaceAll(word, "@", fmt.Sprint("flood:", n.name, ":", i)))
		}
		counters = append(counters, c)
	}
	l.every(100*time.Millisecond, func() {
		w, err := l.dial(n, time.Second)
		if err != nil {
			return
		}
		defer w.Close()
		for !l.stopped.Load() && burst(w, counters) {
			time.Sleep(20 * time.Millisecond)
		}
	})
}

func burst(w *wire, counters []*counter) (sound bool) {
	var asked []*counter
	var commands [][]string
	for round := range 100 {
		for _, c := range counters {
			if round == 0 || c.led {
				asked, commands = append(asked, c), append(commands, c.raise)
			}
		}
	}
	_ = w.SetDeadline(time.Now().Add(10 * time.Second))
	err := w.send(commands...)
	for _, c := range asked {
		var reply any
		if err == nil {
			reply, err = w.receive()
		}
		c.note(reply, err)
	}
	return err == nil
}

func (c *counter) note(reply any, err error) {
	refusal, refused := reply.(serverError)
	c.led = err == nil && !refused
	if err != nil || strings.HasPrefix(string(refusal), "UNCERTAIN") {
		c.doubt++
	}
	if !c.led {
		return
	}
	count := must(strconv.ParseInt(fmt.Sprint(reply), 10, 64))
	unseen := count - c.least - 1
	exact.expect(unseen >= 0 && unseen <= c.doubt, "%v gave %d after %d, with %d in doubt", c.raise, count, c.least, c.doubt)
	c.least, c.doubt = count, max(0, c.doubt-unseen)
}

func (a *attack) floods(n []*node) {
	for _, m := range n {
		a.load.clients.Go(func() { a.load.flood(m) })
	}
	for range 10 {
		time.Sleep(3 * time.Second)
		a.strikeBriefly(n)
		exact.faults.Add(1)
		a.settle(a.doing)
	}
}
