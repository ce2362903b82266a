package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"
)

// upkeepCases are an operator's everyday deeds and slips.
func upkeepCases() []trial {
	cases := []trial{
		{"B45 newcomers die before they have a group", loaded(5, 6, (*attack).deadNewcomers)},
		{"B50 each zone is lost after a replacement", func() { loseZones(true) }},
		{"P72 each zone is lost in turn", func() { loseZones(false) }},
		{"P74 a directory and its copy run at once", loaded(5, 6, (*attack).runCopy)},
		{"P75 nobody reads standard error", loaded(3, 60, (*attack).blockLogs)},
		{"P79 dev resumes, and demo passes", tryOut},
	}
	if *older != "" {
		cases = append(cases, trial{"P73 an upgrade", upgrade})
	}
	return cases
}

// deadNewcomers gives up five machines that joined, but to which nothing could be copied.
func (a *attack) deadNewcomers(n []*node) {
	var newcomers []*node
	for range 5 {
		newcomers = append(newcomers, a.add())
	}
	a.await("the newcomers to join", func(s status) bool { return len(s.Nodes) == 10 })
	a.net.split(n, newcomers)
	a.await("moves to begin", func(s status) bool { return s.Unsettled > 0 })
	var removals sync.WaitGroup
	for _, m := range newcomers {
		a.forget(m)
		a.struck++
	}
	time.Sleep(hearsay)
	for _, m := range newcomers {
		removals.Go(func() {
			out, status := outcome(exec.Command("timeout", "60", *program, "node", "remove", a.url(n[0].addr), m.name))
			membership.expect(status == 0, "%s: %s", a.doing, out[max(0, len(out)-400):])
		})
	}
	removals.Wait()
}

// loseZones has zones of 4, 3 and 3 nodes. A replacement makes them 3, 4 and 3.
func loseZones(replace bool) {
	c := emptyCluster("case")
	for _, zone := range "aaaabbbccc" {
		c.add("--zone", string(zone))
	}
	c.found(12)
	c.underLoad(func(a *attack, n []*node) {
		if replace {
			a.forget(n[0])
			a.add("--name", n[0].name, "--zone", "b").await("/readyz")
			a.moved()
			time.Sleep(10 * time.Second) // for the zones to be mixed again
			a.moved()
			n = a.nodes()
		}
		for _, zone := range []string{"a", "b", "c"} {
			inZone := func(m *node) bool { return m.flag("--zone") == zone }
			kill(slices.DeleteFunc(slices.Clone(n), func(m *node) bool { return !inZone(m) })...)
			a.struck++
			a.reached(slices.DeleteFunc(slices.Clone(n), inZone))
			start(n...)
			a.settle(a.doing)
		}
	})
}

func (a *attack) runCopy(n []*node) {
	copyDisk(n[0])
	twin := a.add("--name", n[0].name, "--dir", n[0].dir+".old")
	a.struck++
	replaced.expect(twin.endsWithin(20*time.Second) && n[0].running(), "%s: the copy runs on, or the first has ended", a.doing)
	a.forget(twin)
}

// blockLogs gives every node a standard error that is full, and something to say.
func (a *attack) blockLogs(n []*node) {
	path := filepath.Join(a.dir, "fifo")
	check(syscall.Mkfifo(path, 0o600))
	full := must(syscall.Open(path, syscall.O_RDWR|syscall.O_NONBLOCK|syscall.O_CLOEXEC, 0))
	for err := error(nil); err == nil; {
		_, err = syscall.Write(full, []byte{'\n'})
	}
	kill(n...)
	for _, m := range n {
		m.wrapper, m.args = []string{"sh", "-c", `exec "$@" 2>` + path, "sh"}, append(m.args, "--log-level", "debug")
	}
	start(n...)
	a.reached(n)
	kill(n[0])
	a.struck += 4
	a.reached(n[1:])
}

// tryOut runs the README's two commands.
func tryOut() {
	dir, c := filepath.Join(scratch, "dev"), &cluster{}
	for port := 21701; port <= 21705; port++ {
		c.members = append(c.members, &node{addr: fmt.Sprint("127.0.0.1:", port)})
	}
	for _, want := range []string{"1", "2"} {
		dev := exec.Command(*program, "dev", "--dir", dir, "--port", "21701")
		check(dev.Start())
		got := c.ask("INCR", "{e}runs")
		commands.expect(got == want, "in run %s of dev, the counter is %s", want, got)
		check(dev.Process.Signal(os.Interrupt))
		_ = dev.Wait()
	}
	demo := exec.Command(*program, "demo")
	demo.Dir = scratch
	out, status := outcome(demo)
	commands.expect(status == 0, "demo exits with %d: %s", status, out[max(0, len(out)-500):])
}

// upgrade has an older build take writes and a backup. One node is started on the newer one too early, and then all are.
// Clients go on resending their tokens across that.
func upgrade() {
	newer := *program
	*program = *older
	c := newCluster("case", 5, 12, "--log-bytes", "1MiB")
	a, n := &attack{cluster: c, load: newLoad(c), rng: random(0), doing: *oneCase}, c.nodes()
	a.load.spawn(a.rng, 16, a.load.book)
	a.fillLogs(4 * time.Second)
	from := now()
	a.admin("backup", n[0].addr, c.dir+"/backup")
	to := now()

	*program = newer
	kill(n[0])
	start(n[0])
	a.served(n[1:])
	kill(n...)
	start(n...)
	a.struck += 6
	a.served(n)
	a.settle(a.doing)
	spare := newCluster("restored", 1, 7)
	defer spare.close()
	spare.admin("restore", spare.nodes()[0].addr, c.dir+"/backup")
	a.recordRestored(spare, from, to)
	a.conclude()
}
