package main

import (
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"time"
)

// tags is how many hash tags the load uses, enough to reach nearly every group.
const tags = 128

// A router remembers which node last answered for each tag.
type router struct {
	*cluster
	leaders [tags]atomic.Pointer[node]
}

// A client sends pipelines on bare connections, and decides each op's outcome from all its attempts.
type client struct {
	*router
	timeout time.Duration
	losing  float64 // the share of attempts whose replies it throws away
	wires   map[*node]*wire
}

func (r *router) client(timeout time.Duration) *client {
	return &client{router: r, timeout: timeout, wires: map[*node]*wire{}}
}

func (c *client) close() {
	for _, w := range c.wires {
		w.Close()
	}
}

// perform sends ops of one tag. It resends reads, and writes that have a token, while its patience lasts.
func (c *client) perform(tag int, patience time.Duration, ops ...*op) {
	deadline := time.Now().Add(patience)
	for tries := 0; ; tries++ {
		nodes := c.nodes()
		n := c.leaders[tag].Load()
		if n == nil {
			n = nodes[rand.IntN(len(nodes))]
		}
		if len(c.forwarders) > 0 && rand.IntN(2) == 0 {
			c.attempt(c.forwarders[rand.IntN(len(c.forwarders))], ops)
		} else {
			c.leaders[tag].Store(c.attempt(n, ops))
		}
		ops = slices.DeleteFunc(slices.Clone(ops), func(o *op) bool { return o.Return != 0 && o.Outcome != "failed" || o.Op != "get" && o.token == "" })
		if len(ops) == 0 || time.Now().After(deadline) {
			return
		}
		time.Sleep(time.Duration(min(tries, 10)) * 5 * time.Millisecond)
	}
}

// attempt sends ops once, and returns the node to try next, or nil for any.
func (c *client) attempt(n *node, ops []*op) (next *node) {
	sent := now()
	var batch [][]string
	for _, o := range ops {
		if o.Call == 0 {
			o.Call, o.Return, o.Outcome = sent, sent, "failed"
		}
		o.resent = o.resent || o.Outcome == "unknown"
		batch = append(batch, o.command())
	}
	w := c.wires[n]
	if w == nil {
		var err error
		if w, err = c.dial(n, c.timeout); err != nil {
			return nil
		}
		c.wires[n] = w
	}
	_ = w.SetDeadline(time.Now().Add(c.timeout))
	err := w.send(batch...)
	if err == nil && rand.Float64() < c.losing {
		time.Sleep(rand.N(5 * time.Millisecond))
		c.hangUp(n, ops)
		return n
	}
	next = n
	for i, o := range ops {
		var reply any
		if err == nil {
			reply, err = w.receive()
		}
		if err != nil {
			c.hangUp(n, ops[i:])
			return nil
		}
		if text := c.record(n, o, sent, reply); text != "" {
			next = nil
			for _, m := range c.nodes() {
				if strings.HasPrefix(text, "MOVED") && strings.HasSuffix(text, " "+m.addr) {
					next = m
				}
			}
		}
	}
	return next
}

func (c *client) hangUp(n *node, unanswered []*op) {
	c.wires[n].Close()
	delete(c.wires, n)
	for _, o := range unanswered {
		o.Outcome, o.Return = "unknown", 0
	}
}

// record notes one reply from a node, and returns its text if it is an error.
func (c *cluster) record(n *node, o *op, sent int64, reply any) string {
	text, failed := reply.(serverError)
	if cut := n.cutAt.Load(); cut != 0 {
		if c.leases && o.Op == "get" {
			cut += int64(400 * time.Millisecond) // the documented exception
		}
		if sent > cut {
			minority.expect(failed, "%s answered %v, sent %v too late", n.dir, o.command(), time.Duration(sent-cut))
		}
	}
	o.loading = strings.HasPrefix(string(text), "LOADING")
	switch {
	case !failed:
		o.answer(reply)
	case strings.HasPrefix(string(text), "UNCERTAIN"):
		o.Outcome, o.Return = "unknown", 0
	case o.Outcome != "unknown":
		o.Outcome, o.Return = "failed", now()
	}
	if strings.HasPrefix(string(text), "ERR") {
		commands.breach("%v got %s", o.command(), text)
	}
	return string(text)
}
