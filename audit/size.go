package main

import (
	"fmt"
	"log"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
)

// sizeCases need about 40 MB of memory and a thirtieth of a core for each node.
func sizeCases() []trial {
	if *many == 0 {
		return nil
	}
	return []trial{{"P70 many nodes", manyNodes}}
}

// manyNodes has no proxies, of which there would be too many. Victims are frozen, so that they fall silent.
func manyNodes() {
	c, from := emptyCluster("case"), time.Now()
	for i := range *many {
		port := func(base int) string { return fmt.Sprintf("%s:%d", c.host, base+i) }
		n := &node{name: fmt.Sprint("n", i), addr: port(22000), peer: port(24000), http: port(26000)}
		n.dir, n.witness = filepath.Join(c.dir, n.name), filepath.Join(c.witnesses, n.name)
		n.args = []string{"serve", "--name", n.name, "--zone", fmt.Sprint(i % 3), "--dir", n.dir, "--witness-dir", n.witness,
			"--listen", n.addr, "--peer", n.peer, "--http", n.http, "--memory-bytes", "64MiB"}
		c.members = append(c.members, n)
		n.start()
	}
	c.found(2 * *many)
	log.Printf("%d nodes formed in %v", *many, time.Since(from))
	unaided.expect(time.Since(from) < 2*time.Minute, "%d nodes formed in %v", *many, time.Since(from))
	c.underLoad(func(a *attack, n []*node) {
		for range 6 {
			time.Sleep(5 * time.Second)
			a.namesSuccessor(n, fmt.Sprintf("{%d}", a.rng.IntN(tags)))
			a.settle(a.doing)
		}
	})
}

// namesSuccessor freezes a key's leader. Each of fifty other nodes must soon send clients elsewhere.
func (a *attack) namesSuccessor(nodes []*node, key string) {
	names := func(n *node) string {
		w, err := a.dial(n, 5*time.Second)
		if err != nil {
			return ""
		}
		defer w.Close()
		_ = w.SetDeadline(time.Now().Add(5 * time.Second))
		switch reply := w.do("GET", key).(type) {
		case nil:
			return n.addr
		case serverError:
			if words := strings.Fields(string(reply)); words[0] == "MOVED" {
				return words[2]
			}
		}
		return ""
	}
	leader := nodes[0]
	for tries, addr := 0, ""; addr != leader.addr && tries < 20; tries++ {
		if i := slices.Index(addrs(nodes), addr); i >= 0 {
			leader = nodes[i]
		}
		addr = names(leader)
	}
	signal(syscall.SIGSTOP, leader)
	defer signal(syscall.SIGCONT, leader)
	from, took := time.Now(), make([]time.Duration, min(50, len(nodes)))
	var askers sync.WaitGroup
	for i, at := range a.rng.Perm(len(nodes))[:len(took)] {
		askers.Go(func() {
			for ; nodes[at] != leader && time.Since(from) < 20*time.Second; time.Sleep(50 * time.Millisecond) {
				addr := names(nodes[at])
				if took[i] = time.Since(from); addr != "" && addr != leader.addr {
					break
				}
			}
			routed.expect(took[i] < 2*time.Second, "%s named a new leader after %v", nodes[at].name, took[i])
		})
	}
	askers.Wait()
	a.struck++
	routed.faults.Add(1)
	log.Printf("%s: all that were asked named a new leader within %v", a.doing, slices.Max(took))
}
