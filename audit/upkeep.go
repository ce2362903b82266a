package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"time"
)

// upkeepCases are an operator's everyday deeds and slips.
func upkeepCases() []trial {
	cases := []trial{
		{"P72 each zone is lost in turn", loseZones},
		{"P74 a directory and its copy run at once", loaded(5, 6, (*attack).runCopy)},
		{"P75 nobody reads standard error", loaded(3, 60, (*attack).blockLogs)},
		{"P79 dev resumes, and demo passes", tryOut},
	}
	if *older != "" {
		cases = append(cases, trial{"P73 an upgrade", upgrade})
	}
	return cases
}

func loseZones() {
	c := emptyCluster("case")
	for i := range 10 {
		c.add("--zone", fmt.Sprint(i%3))
	}
	c.found(12)
	c.underLoad(func(a *attack, n []*node) {
		for zone := range 3 {
			inZone := func(m *node) bool { return m.flag("--zone") == fmt.Sprint(zone) }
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
