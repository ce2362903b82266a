package main

import (
	"fmt"
	"log"
	"os/exec"
	"regexp"
	"slices"
	"sync"
	"syscall"
	"time"
)

// running returns a wrapper that has a node run another binary.
func running(binary string) []string { return []string{"sh", "-c", `shift; exec "$0" "$@"`, binary} }

// restartAs stops or kills each node in turn, and starts it on that binary.
func (a *attack) restartAs(binary string, nodes ...*node) {
	for _, m := range nodes {
		signal(pick(a.rng, syscall.SIGTERM, syscall.SIGKILL), m)
		<-m.exited
		m.wrapper = running(binary)
		start(m)
		a.struck++
		upgraded.expect(a.settle(a.doing), "%s does not serve", m.name)
		time.Sleep(time.Second)
	}
}

// varyThroughUpgrade freezes a node at each step, so that writes are resent. They may go to another address only once the upgrade is finished.
func varyThroughUpgrade() {
	newer := *program
	*program = *older
	varied(5, func(a *attack, n []*node) {
		*program = newer
		a.restartAs(newer, n[:2]...)
		judgeMixed := a.startResenders(a.forwarders[1:][:2], false) // Release 1.1.0 runs a copy if its own forwarder was frozen.
		for i, m := range n[2:] {
			a.freeze(n[i%2], m)
			a.restartAs(newer, m)
		}
		a.admin("upgrade", "finish", n[1].addr)
		time.Sleep(hearsay)
		judgeFinished := a.startResenders(a.forwarders[1:], true)
		a.freeze(n[0], n[1])
		a.freeze(n[2])
		a.restartAs(newer, n[1])
		upgraded.faults.Add(a.struck)
		judgeMixed()
		judgeFinished()
	})()
}

// roll takes the nodes to the next release one at a time, back, and there again. Only then may the upgrade finish, and then none can go back.
func (a *attack) roll(n []*node) {
	current, next := n[0].wrapper, running(*newer)
	restart := func(wrapper []string, nodes ...*node) {
		for _, m := range nodes {
			signal(pick(a.rng, syscall.SIGTERM, syscall.SIGKILL), m)
			<-m.exited
			m.wrapper = wrapper
			start(m)
			a.struck++
			upgraded.faults.Add(1)
			upgraded.expect(a.settle(a.doing), "%s does not serve", m.name)
			time.Sleep(time.Second)
		}
	}
	finish := func(wanted bool) {
		out, status := outcome(exec.Command(*newer, "upgrade", "finish", a.url(n[1].addr)))
		upgraded.expect((status == 0) == wanted, "finishing exits with %d: %s", status, out)
	}
	restart(next, n...)
	restart(current, n...)
	restart(next, n[1:]...)
	finish(false)
	restart(next, n[0])
	kill(n[0])
	finish(false)
	restart(current, n[0])
	restart(next, n[0])
	finish(true)
	time.Sleep(hearsay)

	kill(n[0])
	sums := func() string {
		return string(must(exec.Command("find", n[0].dir, "-type", "f", "-exec", "sha256sum", "{}", "+").Output()))
	}
	before := sums()
	n[0].wrapper = current
	start(n[0])
	upgraded.expect(n[0].endsWithin(10*time.Second) && sums() == before, "the earlier release runs on an upgraded directory, or has changed it")
	restart(next, n[0])
}

// backUpPart stops one cell of two, the one without the map's group. A partial backup must have every key that can still be read.
func (a *attack) backUpPart(n []*node) {
	keys := make([]string, 600)
	each(len(keys), func(i int) {
		keys[i] = fmt.Sprint("seat", i)
		a.insist(keys[i], "SET", keys[i], keys[i])
	})
	a.admin("config", n[0].addr, "merge-after", "1s")
	a.admin("config", n[0].addr, "min-groups", "off")
	s := a.await("the merges to end", func(s status) bool { return len(s.Groups) == 1+40 && s.Unsettled == 0 })
	left := slices.DeleteFunc(slices.Clone(n), func(m *node) bool { return !slices.Contains(s.Groups[0].Voters, s.id(m)) })
	kill(slices.DeleteFunc(slices.Clone(n), func(m *node) bool { return slices.Contains(left, m) })...)
	backups.faults.Add(5)
	time.Sleep(hearsay)

	var whole sync.WaitGroup
	defer whole.Wait()
	whole.Go(func() {
		out, status := a.try("backup", left[0].addr, a.dir+"/whole")
		backups.expect(status == 1, "a whole backup exits with %d: %s", status, out)
	})
	out, status := a.try("backup", "--partial", left[0].addr, a.dir+"/part")
	log.Print(out)
	backups.expect(status == 3, "a partial backup exits with %d: %s", status, out)
	for _, g := range s.Groups {
		if !slices.Contains(s.Groups[0].Voters, g.Voters[0]) {
			backups.expect(regexp.MustCompile(fmt.Sprintf(`(?i)groups? [^.]*\b%d\b`, g.ID)).MatchString(out), "it does not name group %d: %s", g.ID, out)
		}
	}
	out, status = tappet("restore", "--verify", a.dir+"/part")
	backups.expect(status == 3, "verifying it exits with %d: %s", status, out)

	spare := newCluster("restored", 1, 7)
	defer spare.close()
	out, status = spare.try("restore", spare.nodes()[0].addr, a.dir+"/part")
	backups.expect(status == 3, "restoring it exits with %d: %s", status, out)
	served := 0
	for _, m := range left {
		w := must(a.dial(m, time.Second))
		defer w.Close()
		for cursor := ""; cursor != "0"; {
			found := words(w.do("SCAN", max(cursor, "0"), "COUNT", "1000"))
			cursor, served = found[0], served+len(found[1:])
			for _, key := range found[1:] {
				backups.expect(spare.insist(key, "GET", key) == key, "it lacks %s", key)
			}
		}
	}
	backups.expect(served > len(keys)/4 && spare.ask("DBSIZE") == fmt.Sprint(served), "%d keys are served, and it has %s", served, spare.ask("DBSIZE"))
}
