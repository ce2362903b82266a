package main

import (
	"encoding/json"
	"fmt"
	"strconv"
	"sync"
	"time"
)

// A channel has one publisher, whose messages are their own numbers.
type channel struct {
	name  string
	sent  []*request
	mu    sync.Mutex
	heard []hearing
}

// A hearing is what one connection received after its subscription was confirmed.
type hearing struct {
	since    int64
	messages []int
}

func (ch *channel) publish(c *caller) {
	publish := []string{"PUBLISH", ch.name, fmt.Sprint(len(ch.sent))}
	if c.rng.IntN(2) == 0 {
		ch.sent = append(ch.sent, c.send("", c.once(ch.name, publish...)))
		return
	}
	end := pick(c.rng, "raise", "", "")
	r := c.send("", c.once(ch.name, "EVAL", runAll, "1", ch.name, string(must(json.Marshal([][]string{publish}))), end))
	if end == "raise" {
		r.ending = notDone
	}
	ch.sent = append(ch.sent, r)
}

// listen subscribes once, and ends with its connection, or when the load has stopped and nothing more comes.
func (ch *channel) listen(l *load, at *node, subscribe ...string) {
	w, err := l.dial(at, time.Second)
	if err != nil {
		return
	}
	defer w.Close()
	_ = w.SetDeadline(time.Now().Add(5 * time.Second))
	if _, confirmed := w.do(subscribe...).([]any); !confirmed {
		return
	}
	h := hearing{since: now()}
	for {
		stopped := l.stopped.Load()
		_ = w.SetDeadline(time.Now().Add(3 * time.Second))
		_, err := w.in.Peek(1)
		if silent, _ := err.(interface{ Timeout() bool }); silent != nil && silent.Timeout() && !stopped {
			continue
		}
		message, err := w.receive()
		if err != nil || isPassing(message) { // A site that stops serving says so, and then closes.
			break
		}
		parts := words(message)
		published.expect(parts[len(parts)-2] == ch.name, "%v got %v", subscribe, parts)
		h.messages = append(h.messages, must(strconv.Atoi(parts[len(parts)-1])))
	}
	ch.mu.Lock()
	defer ch.mu.Unlock()
	ch.heard = append(ch.heard, h)
}

// judge allows messages to be lost, but not those that were published between these times.
func (ch *channel) judge(calmFrom, calmTo int64) {
	for _, h := range ch.heard {
		came, latest := map[int]bool{}, -1
		for _, n := range h.messages {
			r := ch.sent[n]
			published.expect(!came[n] && r.ending != notDone && (n > latest || r.ending == inDoubt), "%s: %+v came after %d; before too: %v", ch.name, *r, latest, came[n])
			came[n], latest = true, max(latest, n)
		}
		for n, r := range ch.sent {
			if r.ending == done && r.from > max(calmFrom, h.since) && r.to < calmTo {
				delivered.expect(came[n], "%s: %+v never came", ch.name, *r)
			}
		}
	}
}
