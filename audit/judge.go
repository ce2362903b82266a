package main

import (
	"fmt"
	"log"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/anishathalye/porcupine"
)

// judge gives one cluster's record to tappet check, and each family of it to Porcupine or the zone test.
func judge(name string, families [][]*op, seconds float64, faults int64) {
	var all, unknown int64
	for _, ops := range families {
		for _, o := range ops {
			all++
			switch {
			case o.Op == "get":
			case o.Outcome == "unknown":
				unknown++
			case o.Outcome == "failed":
				refusal.ops.Add(1)
			case o.Outcome == "ok":
				kept.ops.Add(1)
			}
			if o.resent && o.Op != "get" {
				once.ops.Add(1)
			}
			if strings.Contains(o.Keys[0], "party") {
				parties.ops.Add(1)
			}
		}
	}
	log.Printf("%s: %d operations (%.0f a second), %d writes with unknown outcomes", name, all, float64(all)/seconds, unknown)
	// These all rest on the record having a legal order, so a record without one counts against each.
	resting := []*promise{kept, once, refusal, parties}
	for _, p := range append(resting, soldOnce, instant, second, hotFresh, ordered) {
		p.faults.Add(faults)
	}
	resting = append(resting, catchesUp, membership, backups, hidden)

	var ours sync.WaitGroup
	defer ours.Wait()
	ours.Go(func() {
		path := writeHistory(filepath.Join(scratch, name+".jsonl"), families...)
		out, status := tappet("check", "--timeout", "90s", path)
		log.Printf("%s: tappet check: %.1500s", name, strings.TrimSpace(out))
		instant.ops.Add(all)
		if status != valid {
			for _, p := range append(resting, instant) {
				p.breach("tappet check %s exits with %d", path, status)
			}
		}
	})

	var unfinished, mutated atomic.Int64
	deadline := time.Now().Add(100 * time.Second)
	each(len(families), func(i int) {
		ops := families[i]
		if strings.Contains(ops[0].Keys[0], "}hot/") {
			value, found := staleRead(ops)
			if hotFresh.ops.Add(int64(len(ops))); found {
				hotFresh.breach("%s: value %q", name, value)
			}
			mutateHot(name, ops)
			return
		}
		result := porcupine.Unknown
		if time.Now().Before(deadline) {
			result = search(ops, 250*time.Millisecond)
		}
		switch result {
		case porcupine.Unknown:
			unfinished.Add(int64(len(ops)))
		case porcupine.Illegal:
			second.breach("%s", writeHistory(filepath.Join(scratch, fmt.Sprint(name, i, ".jsonl")), ops))
		case porcupine.Ok:
			second.ops.Add(int64(len(ops)))
			if *oneCase == "" && len(ops) > 50 && mutated.Add(1) <= 200 {
				compare(fmt.Sprint(name, "-mutant-", i), mutate(random(uint64(i)), ops))
			}
		}
	})
	log.Printf("%s: Porcupine could not finish families with %d operations", name, unfinished.Load())
}
