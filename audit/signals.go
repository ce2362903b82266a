package main

import (
	"fmt"
	"log"
	"sync"
	"syscall"
	"time"
)

// How long the documents let a leader's own word be wrong, and what other nodes repeat of it.
const (
	leadersWord = 2 * time.Second
	hearsay     = 5 * time.Second
)

func signalCases() []trial {
	return []trial{
		{"B64 tokens are refused, and the leader changes", quiet("case", 3, 1, (*attack).refusedTokens)},
		{"B70 requests wait for disks that hang", quiet("case", 3, 6, (*attack).lateAnswers)},
		{"P54 two die among slow disks", quiet("case", 5, 12, (*attack).greenOnSlowDisks)},
		{"P54 slow disks come to hang", quiet("case", 5, 6, (*attack).slowThenHung)},
	}
}

// refusedTokens sends only tokens that are an hour old, which is how the nodes see it if their own clocks are ahead.
func (a *attack) refusedTokens(n []*node) {
	leader := a.leaderOf("{0}")
	go crowd(1, time.Minute, func() {
		c, o := a.load.client(time.Second), a.load.count(0)
		defer c.close()
		o.token = tokenAt(time.Now().Add(-time.Hour))
		c.perform(0, 0, o)
		time.Sleep(20 * time.Millisecond)
	})
	time.Sleep(2 * leadersWord)
	a.exitStatus(1, n)
	signal(syscall.SIGTERM, leader)
	signals.faults.Add(1)
	crowd(1, hearsay, func() { a.exitStatus(1, n) })
}

// lateAnswers times writes that cannot be committed, on connections that are open.
func (a *attack) lateAnswers(n []*node) {
	time.Sleep(hearsay) // for groups to reach their preferred leaders
	var wires []*wire
	for tag := range 32 {
		wires = append(wires, a.leader(fmt.Sprint(tag)))
	}
	defer hang(n...)()
	prompt.faults.Add(3)
	var writers sync.WaitGroup
	for tag, w := range wires {
		writers.Go(func() {
			from, got := time.Now(), w.do("SET", fmt.Sprint(tag), "v")
			prompt.expect(time.Since(from) <= 2*time.Second, "%s: %v came after %v", a.doing, got, time.Since(from))
		})
		time.Sleep(7 * time.Millisecond)
	}
	writers.Wait()
}

// greenOnSlowDisks requires that every group takes a write as soon as status says so again, but for the 2 s and the write's own syncs.
func (a *attack) greenOnSlowDisks(n []*node) {
	const sync = 300 * time.Millisecond
	a.slowDisks(sync)
	for range 3 {
		n, from := a.byLeading(), time.Now()
		kill(n[:2]...)
		signals.faults.Add(2)
		for status := 1; status != 0 && time.Since(from) < 20*time.Second; {
			_, status = a.try("status", n[2].addr)
		}
		green, took := time.Since(from), a.sellAll(n[2:])
		log.Printf("%s: green after %v, and served %v later", a.doing, green, took)
		signals.expect(took < leadersWord+2*sync, "%s: status was green, and a write then took %v", a.doing, took)
		start(n...)
		a.allLive()
	}
}

// slowThenHung requires that leaders which have learnt to be patient still own up in time.
func (a *attack) slowThenHung(n []*node) {
	release := delaySyncs(300*time.Millisecond, n...)
	stop := a.trickle(time.Second)
	defer stop()
	time.Sleep(8 * time.Second)
	release()
	defer hang(a.byLeading()[2:]...)()
	signals.faults.Add(3)
	time.Sleep(leadersWord)
	crowd(1, 4*time.Second, func() { a.exitStatus(1, n) })
}

func (a *attack) signalFaults() []fault {
	return []fault{
		{"signals with two dead, and then three", func(n []*node) {
			a.signal(true, n, "/ok-to-stop")
			kill(n[:2]...)
			a.served(n[2:])
			time.Sleep(hearsay)
			a.signal(true, n[2:], "/readyz")
			a.signal(false, n[2:], "/ok-to-stop")
			a.exitStatus(0, n[2:])
			kill(n[2])
			a.stopsSignalling(n[3:])
		}},
		{"signals with three hung disks", func(n []*node) {
			defer hang(n[:3]...)()
			a.unacknowledged()
			a.stopsSignalling(n)
		}},
		{"a rolling restart with one node dead", func(n []*node) {
			kill(n[0])
			a.served(n[1:])
			time.Sleep(hearsay)
			a.unbroken(n[1:], func() { a.rollingRestart(n[1:]) })
		}},
	}
}

// rollingRestart is the manual's loop. Each restart is a reboot, after which a node takes longest to count again.
func (a *attack) rollingRestart(nodes []*node) {
	for _, n := range nodes {
		signals.expect(n.await("/ok-to-stop"), "%s: %s is never ok to stop", a.doing, n.dir)
		signal(syscall.SIGTERM, n)
		<-n.exited
		reboot(n)
		start(n)
		signals.faults.Add(1)
		signals.expect(n.await("/readyz"), "%s: %s is never ready", a.doing, n.dir)
	}
}

// unacknowledged tries a write for each tag. None may succeed while a majority cannot sync.
func (a *attack) unacknowledged() {
	done := make(chan *op)
	for tag := range tags {
		go func() {
			c, o := a.load.client(time.Second), a.load.sale(tag)
			defer c.close()
			o.token = newToken()
			c.perform(tag, 500*time.Millisecond, o)
			done <- o
		}()
	}
	for range tags {
		o := <-done
		a.load.keep(o)
		kept.expect(o.Outcome != "ok", "%s: %v was acknowledged", a.doing, o.command())
	}
}

// stopsSignalling is called when every group has just stopped, and holds each signal to its deadline.
func (a *attack) stopsSignalling(nodes []*node) {
	repeated := time.After(hearsay)
	time.Sleep(leadersWord)
	a.exitStatus(1, nodes[:1])
	<-repeated
	a.showStopped(nodes)
}

func (a *attack) showStopped(nodes []*node) {
	signals.faults.Add(1)
	a.signal(false, nodes, "/readyz")
	a.signal(false, nodes, "/ok-to-stop")
	a.signal(true, nodes, "/healthz")
	a.exitStatus(1, nodes)
}

func (c *cluster) signal(want bool, nodes []*node, path string) {
	for _, n := range nodes {
		signals.expect(n.says(path) == want, "%s of %s is not %v", path, n.dir, want)
	}
}

func (c *cluster) exitStatus(want int, nodes []*node) {
	each(len(nodes), func(i int) {
		out, status := c.try("status", nodes[i].addr)
		signals.expect(status == want, "status of %s exits with %d: %s", nodes[i].dir, status, out[max(0, len(out)-400):])
	})
}

func (n *node) turnsUnready() bool {
	for from := time.Now(); time.Since(from) < hearsay; time.Sleep(100 * time.Millisecond) {
		if !n.says("/readyz") {
			return true
		}
	}
	return false
}
