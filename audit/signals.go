package main

import (
	"syscall"
	"time"
)

// How long the documents let a leader's own word be wrong, and what other nodes repeat of it.
const (
	leadersWord = 2 * time.Second
	hearsay     = 5 * time.Second
)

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
