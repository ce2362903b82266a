package main

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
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
		{"P22 new leaders fall on slow disks", loaded(5, 3, (*attack).shortReigns, "--log-level", "debug")},
		{"P22 new leaders fall on slow disks, in three with leases", loaded(3, 3, (*attack).shortReigns, "--log-level", "debug", "--leases")},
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
	ctx, stock := context.Background(), redis.NewClusterClient(&redis.ClusterOptions{Addrs: addrs(n), Password: a.id, ReadTimeout: time.Minute})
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

// shortReigns strikes leaders within three syncs of their election: before, at, or just after their first commit.
// That is faster than the cluster can recover, so only right answers are due until it ends.
func (a *attack) shortReigns(n []*node) {
	const sync = 150 * time.Millisecond
	a.slowDisks(sync)
	a.load.spawn(a.rng, 80, a.load.book)
	a.load.spawn(a.rng, 24, a.load.pipeline)
	a.load.spawn(a.rng, 8, a.load.buy)
	for i := range n {
		a.load.spawn(a.rng, 1, func(rng *rand.Rand) { a.load.pester(i, rng) })
	}
	fresh, victim := 0, a.byLeading()[0]
	for from := time.Now(); time.Since(from) < 45*time.Second; a.struck++ {
		others := slices.DeleteFunc(slices.Clone(n), func(m *node) bool { return m == victim })
		elected := awaitElection(others)
		switch a.rng.IntN(4) {
		case 0:
			kill(victim)
		case 1:
			signal(syscall.SIGSTOP, victim)
		case 2:
			a.net.split([]*node{victim}, others)
		default: // its entries arrive, but it never learns so
			a.net.set(others, []*node{victim}, stalled)
		}
		if victim = elected(); victim == nil {
			victim = pick(a.rng, others...)
		} else {
			fresh++
		}
		time.Sleep(time.Duration(a.rng.Int64N(int64(3 * sync))))
		a.net.heal()
		start(n...)
		signal(syscall.SIGCONT, n...)
		if a.rng.IntN(4) == 0 {
			time.Sleep(2 * time.Second)
			victim = a.byLeading()[0]
		}
	}
	ordered.expect(fresh >= 5, "%s: only %d new leaders were seen", a.doing, fresh)
	a.allLive()
	quickDisks(n)
}

// awaitElection gives a function that waits 3 s for one of these nodes to win an election. Only the log tells of that at once.
func awaitElection(nodes []*node) (elected func() *node) {
	wins := func(n *node) int { return bytes.Count(must(os.ReadFile(n.dir+".log")), []byte("msg=leads ")) }
	before := map[*node]int{}
	for _, n := range nodes {
		before[n] = wins(n)
	}
	return func() *node {
		for from := time.Now(); time.Since(from) < 3*time.Second; time.Sleep(10 * time.Millisecond) {
			for _, n := range nodes {
				if wins(n) > before[n] {
					return n
				}
			}
		}
		return nil
	}
}
