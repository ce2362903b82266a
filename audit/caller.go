package main

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"
)

type ending int

const (
	notDone ending = iota
	done
	inDoubt
)

// A request is a pipeline of any commands, of which the last takes effect, and what became of it.
type request struct {
	id       string // what it writes; empty for a read
	commands [][]string
	from, to int64
	ending   ending
	reply    any // to the last command
}

// A caller sends requests by one way in: to the proxy, to a plain address, or with tokens to the cluster addresses.
type caller struct {
	*cluster
	rng    *rand.Rand
	at     *node
	wire   *wire
	direct bool

	database int // only through a forwarder
}

// caller takes the three ways in turn.
func (c *cluster) caller(number int, rng *rand.Rand) *caller {
	ways := []*node{c.forwarders[0], pick(rng, c.forwarders[1:]...), pick(rng, c.nodes()...)}
	return &caller{cluster: c, rng: rng, at: ways[number%3], direct: number%3 == 2}
}

// once gives a write a token, unless a forwarder will.
func (c *caller) once(key string, args ...string) []string {
	if !c.direct {
		return args
	}
	return append([]string{"ONCE", key, newToken()}, args...)
}

// send makes one attempt through a forwarder, and as many as fit in 5 s at the cluster addresses.
func (c *caller) send(id string, commands ...[]string) *request {
	r := &request{id: id, commands: commands, from: now()}
	for !c.attempt(r) {
		time.Sleep(20 * time.Millisecond)
		if !c.direct || now()-r.from > int64(5*time.Second) {
			break
		}
	}
	r.to = now()
	return r
}

var passingErrors = []string{"MOVED", "TRYAGAIN", "CLUSTERDOWN", "LOADING", "NOTDONE", "EXECABORT", "UNCERTAIN"}

// isPassing reports whether a reply is an error that a fault can cause.
func isPassing(reply any) bool {
	text, _ := reply.(serverError)
	return slices.ContainsFunc(passingErrors, func(code string) bool { return strings.HasPrefix(string(text), code) })
}

func (c *caller) attempt(r *request) (answered bool) {
	if c.wire == nil {
		c.wire = c.dialDatabase(c.at, c.database)
	}
	if c.wire == nil {
		c.turnTo("")
		return false
	}
	reply, ok := c.exchange(r.commands)
	text, _ := reply.(serverError)
	r.reply = reply
	if !ok || strings.HasPrefix(string(text), "UNCERTAIN") {
		r.ending = inDoubt
	}
	if !ok || isPassing(reply) {
		c.turnTo(string(text))
		return false
	}
	r.ending = done
	return true
}

// exchange returns the last reply. A caller with tokens throws one in twenty away.
func (c *caller) exchange(commands [][]string) (reply any, ok bool) {
	from, atProxy, limit := time.Now(), c.at == c.forwarders[0], 3*time.Second
	if atProxy {
		limit = 30 * time.Second
	}
	_ = c.wire.SetDeadline(from.Add(limit))
	err := c.wire.send(commands...)
	for i := 0; i < len(commands) && err == nil; i++ {
		reply, err = c.wire.receive()
	}
	if atProxy {
		mayWait := c.database != 0 || slices.Contains([]string{"BLPOP", "BLMOVE", "XREAD", "XREADGROUP", "SCAN"}, commands[0][0])
		took := time.Since(from)
		redirected := strings.HasPrefix(fmt.Sprint(reply), "MOVED")
		forwarded.expect(err == nil && !redirected && (mayWait || took < proxyLimit), "%v took %v: %v, %v", commands[0], took, reply, err)
	}
	if err != nil || c.direct && c.rng.IntN(20) == 0 {
		c.hangUp()
		return nil, false
	}
	return reply, true
}

// proxyLimit is the promised 1.8 s, which count from when the proxy reads a command, and 200 ms for the way there and back.
const proxyLimit = 2 * time.Second

// turnTo follows a redirection, or else tries any node. Only a caller with tokens changes its address.
func (c *caller) turnTo(refusal string) {
	if !c.direct {
		return
	}
	c.hangUp()
	c.at = pick(c.rng, c.nodes()...)
	for _, n := range c.nodes() {
		if strings.HasSuffix(refusal, " "+n.addr) {
			c.at = n
		}
	}
}

func (c *caller) hangUp() {
	if c.wire != nil {
		c.wire.Close()
		c.wire = nil
	}
}

// dialDatabase returns nil if it fails.
func (c *cluster) dialDatabase(n *node, database int) *wire {
	w, _ := c.dial(n, time.Second)
	if w == nil || database == 0 {
		return w
	}
	_ = w.SetDeadline(time.Now().Add(10 * time.Second))
	if w.do("SELECT", fmt.Sprint(database)) != "OK" {
		w.Close()
		return nil
	}
	return w
}

// insist sends a command that is safe to repeat until its key's leader has answered it.
func (c *cluster) insist(key string, args ...string) any {
	return insistOn(func() *wire { return c.leader(key) }, args)
}

// insistIn does so in a database, for a command whose first argument is its key.
func (c *cluster) insistIn(database int, args ...string) any {
	if database == 0 {
		return c.insist(args[1], args...)
	}
	return insistOn(func() *wire { return c.dialDatabase(c.forwarders[1], database) }, args)
}

func insistOn(dial func() *wire, args []string) (reply any) {
	for range 20 {
		w := dial()
		reply = w.do(args...)
		w.Close()
		switch reply.(type) {
		case error, serverError:
			time.Sleep(200 * time.Millisecond)
		default:
			return reply
		}
	}
	panic(reply)
}

// places checks writes against the order in which the store says that they ran, and returns each one's place in it, from 1.
func places(p *promise, order []string, writes []*request) map[string]int {
	place, sent := map[string]int{}, map[string]*request{}
	for i, id := range order {
		p.expect(place[id] == 0, "%s ran twice", id)
		place[id] = i + 1
	}
	for _, w := range writes {
		sent[w.id] = w
		if w.ending != inDoubt && (w.ending == done) != (place[w.id] > 0) {
			p.breach("%+v has place %d", *w, place[w.id])
		}
	}
	var latestCall int64
	for _, id := range order {
		w := sent[id]
		if w == nil {
			p.breach("nobody sent %s", id)
			continue
		}
		if w.ending == done && w.to < latestCall {
			p.breach("%+v ran after a write that was sent at %d", *w, latestCall)
		}
		latestCall = max(latestCall, w.from)
	}
	return place
}

// words flattens a reply to its strings.
func words(reply any) (all []string) {
	switch reply := reply.(type) {
	case string:
		return []string{reply}
	case []any:
		for _, item := range reply {
			all = append(all, words(item)...)
		}
	}
	return all
}
