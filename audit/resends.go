package main

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// freezeOne has clients resend at any plain address, as they do behind a load balancer.
func (a *attack) freezeOne(n []*node) {
	judge := a.startResenders(a.forwarders, true)
	for range 8 {
		a.freeze(pick(a.rng, n...))
	}
	judge()
}

// freezeMost has each client resend where it first sent.
func (a *attack) freezeMost(n []*node) {
	judge := a.startResenders(a.forwarders, false)
	for i := range 8 {
		first := a.rng.IntN(3)
		a.freeze([][]*node{n[first : first+3], a.forwarders[len(n):], n, n[first : first+1]}[i%4]...)
	}
	judge()
}

func (a *attack) freeze(victims ...*node) {
	time.Sleep(2 * time.Second)
	signal(syscall.SIGSTOP, victims...)
	time.Sleep(time.Duration(900+a.rng.IntN(3000)) * time.Millisecond)
	signal(syscall.SIGCONT, victims...)
	a.settle(a.doing)
	a.struck++
}

// A resent pipeline raises counters that no other does, so each should end at 0 or 1.
type resent struct {
	counters []string
	replies  []any // of its last attempt, if that was answered
	attempts []string
}

// startResenders starts clients that close their connection after a timeout and send the same bytes again, as stock clients do.
// Each has a pool of open connections, so a copy can reach a forwarder that is frozen, and mostly reaches another of its loops.
func (a *attack) startResenders(forwarders []*node, roves bool) (judge func()) {
	var mu sync.Mutex
	var record []*resent
	var copies atomic.Int64
	plain := slices.DeleteFunc(slices.Clone(forwarders), func(f *node) bool { return f.dir != "" })
	a.load.spawn(a.rng, 90, func(rng *rand.Rand) {
		const attemptsMax = 3
		home, timeout := pick(rng, forwarders...), pick(rng, 1100*time.Millisecond, 2*time.Second)
		var pool []*wire
		a.load.every(25*time.Millisecond, func() {
			for len(pool) < attemptsMax {
				if roves {
					home = pick(rng, plain...)
				}
				w, err := a.dial(home, 200*time.Millisecond)
				if err != nil {
					return
				}
				pool = append(pool, w)
			}
			r, tag := new(resent), rng.IntN(100)
			var commands [][]string
			for range pick(rng, 1, 1, 1, 3, 20) {
				r.counters = append(r.counters, fmt.Sprintf("{%d}%s", tag+rng.IntN(2), a.load.fresh()))
				commands = append(commands, []string{"INCR", r.counters[len(r.counters)-1]})
			}
			for len(pool) > 0 {
				w, err := pool[0], error(nil)
				r.attempts = append(r.attempts, fmt.Sprint(w.RemoteAddr(), " at ", time.Now().Format("04:05.000")))
				if r.replies, err = w.within(timeout, commands); err == nil {
					break
				}
				w.Close()
				if pool = pool[1:]; !errors.Is(err, os.ErrDeadlineExceeded) {
					break
				}
			}
			copies.Add(int64(len(r.attempts) - 1))
			mu.Lock()
			defer mu.Unlock()
			record = append(record, r)
		})
		for _, w := range pool {
			w.Close()
		}
	})
	return func() {
		a.load.stop()
		time.Sleep(3 * time.Second) // A write that was left in doubt may still take effect.
		once.faults.Add(a.struck)
		once.expect(copies.Load() >= 20, "only %d pipelines were resent", copies.Load())
		w := must(a.dial(a.forwarders[0], 5*time.Second))
		defer w.Close()
		for _, r := range record {
			if len(r.attempts) > 1 || r.replies == nil || r.hasError() || a.rng.IntN(10) == 0 {
				r.judge(w)
			}
		}
	}
}

// within returns every reply of a pipeline, or else an error.
func (w *wire) within(timeout time.Duration, commands [][]string) ([]any, error) {
	_ = w.SetDeadline(time.Now().Add(timeout))
	replies, err := make([]any, len(commands)), w.send(commands...)
	for i := 0; i < len(replies) && err == nil; i++ {
		replies[i], err = w.receive()
	}
	if err != nil {
		return nil, err
	}
	return replies, nil
}

func (r *resent) hasError() bool { return slices.ContainsFunc(r.replies, isPassing) }

func (r *resent) judge(w *wire) {
	var reads [][]string
	for _, counter := range r.counters {
		reads = append(reads, []string{"GET", counter})
	}
	for i, count := range w.insist(reads...) {
		once.expect(count == nil || count == "1", "%s is %v after %+v", r.counters[i], count, *r)
		if r.replies == nil {
			continue
		}
		switch text, isError := r.replies[i].(serverError); {
		case !isError:
			kept.expect(count != nil, "%s is missing after %+v", r.counters[i], *r)
		case len(r.attempts) == 1 && !strings.HasPrefix(string(text), "UNCERTAIN"):
			refusal.expect(count == nil, "%s is there after %+v", r.counters[i], *r)
		}
	}
}

// insist repeats reads until none of them is refused.
func (w *wire) insist(reads ...[]string) []any {
	for range 50 {
		if replies := must(w.within(30*time.Second, reads)); !slices.ContainsFunc(replies, isPassing) {
			return replies
		}
		time.Sleep(200 * time.Millisecond)
	}
	panic(fmt.Sprint("nobody answers ", reads))
}
