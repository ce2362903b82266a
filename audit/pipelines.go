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

// pipelineCases leave resending to a stock client, which keeps a pipeline's order only if the nodes let it.
func pipelineCases() []trial {
	return []trial{
		{"B9 large reads are followed by a write", quiet("case", 1, 1, (*attack).largeReads)},
		{"B9 a leader is paused under pipelines", loaded(3, 1, (*attack).pausedPipelines)},
	}
}

// patientClient never resends for a timeout, after which the order would be up to it alone.
func (c *cluster) patientClient() *redis.ClusterClient {
	return redis.NewClusterClient(&redis.ClusterOptions{Addrs: addrs(c.nodes()), ReadTimeout: time.Minute, MaxRedirects: 16})
}

func (a *attack) largeReads([]*node) {
	ctx, stock := context.Background(), a.patientClient()
	defer stock.Close()
	for range 10 {
		check(stock.Set(ctx, "k", strings.Repeat("x", 1<<20), 0).Err())
		pipe := stock.Pipeline()
		var reads []*redis.StringCmd
		for range 80 {
			reads = append(reads, pipe.Get(ctx, "k"))
		}
		pipe.Set(ctx, "k", "new", 0)
		_, _ = pipe.Exec(ctx) // each command has its own error
		for i, read := range reads {
			if read.Err() == nil {
				ordered.expect(read.Val() != "new", "%s: read %d saw the write after it", a.doing, i)
			}
		}
	}
}

// pausedPipelines has each caller read its own counter and then add to it.
func (a *attack) pausedPipelines(n []*node) {
	ctx, stock := context.Background(), a.patientClient()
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
