package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"syscall"
	"time"

	"github.com/redis/go-redis/v9"
)

// pipelineCases resend what was turned away, as stock clients do. That keeps a pipeline's order only if nothing has passed it.
func pipelineCases() []trial {
	return []trial{
		{"B9 large reads are followed by a write", quiet("case", 1, 1, (*attack).largeReads)},
		{"B9 a leader is paused under pipelines", loaded(3, 1, (*attack).pausedPipelines)},
	}
}

// largeReads asks for more than a node will queue, and sends again, in order, what was turned away.
func (a *attack) largeReads([]*node) {
	c := a.load.client(10 * time.Second)
	defer c.close()
	set := func(value string) *op {
		return &op{Op: "set", Keys: []string{"{0}k"}, Values: []string{value}, blind: true, token: newToken()}
	}
	for range 10 {
		c.perform(0, 10*time.Second, set(strings.Repeat("x", 1<<20)))
		reads := make([]*op, 80)
		for i := range reads {
			reads[i] = &op{Op: "get", Keys: []string{"{0}k"}}
		}
		c.perform(0, 10*time.Second, append(reads, set("new"))...)
		for i, read := range reads {
			ordered.expect(read.Outcome == "ok" && *read.Saw[0] != "new", "%s: read %d is %s, and did not see the old value", a.doing, i, read.Outcome)
		}
	}
}

// pausedPipelines has each caller read its own counter and then add to it.
func (a *attack) pausedPipelines(n []*node) {
	// It never resends for a timeout, after which the order would be up to it alone.
	ctx, stock := context.Background(), redis.NewClusterClient(&redis.ClusterOptions{Addrs: addrs(n), ReadTimeout: time.Minute})
	a.load.spawn(a.rng, 16, func(*rand.Rand) {
		key := fmt.Sprint("counter", a.load.fresh())
		a.load.every(time.Millisecond, func() {
			pipe := stock.Pipeline()
			get, incr := pipe.Get(ctx, key), pipe.Incr(ctx, key)
			if _, err := pipe.Exec(ctx); err == nil {
				before, _ := get.Int64()
				ordered.expect(before < incr.Val(), "%s: GET said %d, and the INCR after it %d", a.doing, before, incr.Val())
			}
		})
	})
	for range 10 {
		time.Sleep(time.Second)
		w := a.leader("k")
		w.Close()
		for _, m := range n {
			if m.addr == w.RemoteAddr().String() {
				signal(syscall.SIGSTOP, m)
			}
		}
		time.Sleep(time.Second)
		signal(syscall.SIGCONT, n...)
		a.struck++
	}
}
