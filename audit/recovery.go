package main

import (
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"time"
)

// recoveryFaults bring back what should have stayed gone, and ask the health signals about outages.
func (a *attack) recoveryFaults() []fault {
	former := func(n *node) { replaceDir(n.dir, n.dir+".former") }
	oldWitness := func(n *node) { replaceDir(n.witness, n.dir+".witness") }
	return slices.Concat([]fault{
		a.emptiedFirst(a.ambush("replaced, and the former returns; another rolled back and rebooted", former, deceive)),
		a.emptiedFirst(a.ambush("replaced, and the former returns after a reboot; another wiped", func(n *node) { former(n); reboot(n) }, wipe)),
		a.ambush("with an old witness, another rolled back and rebooted", oldWitness, deceive),
		{"three are started on old copies", a.oldCopies},
		{"three of five return from a reboot", a.threeReboot},
		{"a disk hangs, and two others reboot", func(n []*node) { a.hangAndReboot(n, 2) }},
		{"a disk hangs, and all others reboot", func(n []*node) { a.hangAndReboot(n, 4) }},
	}, a.signalFaults(), []fault{
		{"a replaced node wakes", a.wake},
		{"a rollback to before a move, and a wipe", a.rollBackAMove},
		{"an interrupted restore", a.interruptRestore},
		{"slow links", func(n []*node) { a.givesWay(n, a.slowLinks) }},
	})
}

// emptiedFirst gives the first victim an empty directory, and keeps its former one.
func (a *attack) emptiedFirst(f fault) fault {
	return fault{f.name, func(n []*node) {
		kill(n[0])
		replaceDir(n[0].dir+".former", n[0].dir)
		check(os.RemoveAll(n[0].dir))
		start(n[0])
		a.settle(a.doing)
		f.strike(n)
	}}
}

// oldCopies makes the mistake that the manual describes, and mends it as the manual says.
func (a *attack) oldCopies(n []*node) {
	for _, m := range n[:3] {
		copyDisk(m)
	}
	a.served(n)
	kill(n...)
	for _, m := range n[:3] {
		replaceDir(m.dir+".newest", m.dir)
		rollBack(m)
	}
	a.startInVain(n)
	kill(n...)
	for _, m := range n[:3] {
		replaceDir(m.dir, m.dir+".newest")
	}
	a.net.heal()
	start(n...)
	a.vouch(n[:3], "--force")
	a.served(n)
	catchesUp.faults.Add(3)
}

func (a *attack) threeReboot(n []*node) {
	kill(n...)
	reboot(n...)
	a.startInVain(n[:3])
	a.net.heal()
	a.vouch(n[:3])
	a.served(n[:3])
}

// startInVain starts nodes that must answer nothing until the network is next healed, and must say so.
func (a *attack) startInVain(n []*node) {
	a.mustRefuse(n...)
	start(n...)
	time.Sleep(3 * time.Second)
	a.showStopped(n)
}

// vouch speaks for each node that still waits. One that is starting may refuse at first.
func (c *cluster) vouch(n []*node, flags ...string) {
	for _, m := range n {
		for tries := 0; tries < 50 && !m.says("/readyz"); tries++ {
			if _, status := c.try(append([]string{"node", "vouch", m.addr}, flags...)...); status == 0 {
				break
			}
			time.Sleep(100 * time.Millisecond)
		}
	}
}

// hangAndReboot leaves four nodes with working disks, which is enough however many of them have rebooted.
func (a *attack) hangAndReboot(n []*node, count int) {
	defer hang(n[0])()
	a.served(n[1:])
	rebooted := n[1:][:count]
	kill(rebooted...)
	reboot(rebooted...)
	start(rebooted...)
	a.served(n[1:])
	signals.expect(n[0].turnsUnready(), "%s: %s is ready, and its disk hangs", a.doing, n[0].dir)
}

func hang(nodes ...*node) (release func()) { return delaySyncs(10*time.Minute, nodes...) }

// delaySyncs has strace hold up every sync of running nodes, until release is called. Their other calls are slower too.
func delaySyncs(delay time.Duration, nodes ...*node) (release func()) {
	var tracers []*exec.Cmd
	for _, n := range nodes {
		cmd := exec.Command("strace", "-f", "-o", os.DevNull, "-p", fmt.Sprint(n.pid.Load()),
			"-e", "trace=fsync,fdatasync,io_submit", "-e", fmt.Sprintf("inject=fsync,fdatasync,io_submit:delay_enter=%dms", delay.Milliseconds()))
		cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		says := must(cmd.StderrPipe())
		check(cmd.Start())
		line := make([]byte, 200)
		if !strings.Contains(string(line[:must(says.Read(line))]), "attached") {
			panic(string(line))
		}
		tracers = append(tracers, cmd)
	}
	return func() {
		for _, cmd := range tracers {
			_ = cmd.Process.Kill() // it ends with its node
			_ = cmd.Wait()
		}
	}
}

// wake lets a frozen machine run again after another has taken its name. It must answer nothing, and exit.
func (a *attack) wake(n []*node) {
	old := n[0]
	signal(syscall.SIGSTOP, old)
	successor := a.add("--name", old.name)
	successor.name = old.name
	unaided.expect(successor.await("/readyz"), "%s: %s is not ready", a.doing, successor.dir)
	a.served(append(slices.Clone(n[1:]), successor))
	a.mustRefuse(old)
	signal(syscall.SIGCONT, old)
	old.endsWithin(20 * time.Second)
	said := strings.Contains(string(must(os.ReadFile(old.dir+".log"))), "replaced")
	replaced.faults.Add(1)
	replaced.expect(!old.running() && said, "%s: %s (running: %v)", a.doing, old.dir, old.running())
	a.forget(old)
}

// rollBackAMove moves groups off n[0] while it and n[1] are down, wipes n[3], and rolls n[2] back to before it all.
// Those four are then left together. Three of them know nothing of the move or the writes, and were once a majority.
func (a *attack) rollBackAMove(n []*node) {
	copyDisk(n[2])
	kill(n[:2]...)
	all := append(slices.Clone(n), a.add("--join", n[4].peer))
	leaver := a.await("the new node to join", func(s status) bool { return len(s.Nodes) == len(all) }).id(n[0])
	a.remove(all, func() {
		a.await("groups to have moved", func(s status) bool {
			moved := 0
			for _, g := range s.Groups {
				if len(g.Voters) == 5 && !slices.Contains(g.Voters, leaver) {
					moved++
				}
			}
			return moved >= 8
		})
		a.served(all[2:])
		kill(n[3])
		wipe(n[3])
		a.net.set(all, n[3:4], 400*time.Millisecond)
		start(n[3])
		time.Sleep(2500 * time.Millisecond) // it hears from the leaders, but has no time to copy much
		kill(all...)
		a.net.reset()
		a.net.heal()
		deceive(n[2])
		a.startInVain(n[:4])
		catchesUp.faults.Add(2)
		a.net.heal()
		start(all[1:]...)
	})
}

func (a *attack) slowLinks(n *node) (relieve func()) {
	a.net.set([]*node{n}, a.nodes(), 200*time.Millisecond)
	a.net.set(a.nodes(), []*node{n}, 200*time.Millisecond)
	return a.net.heal
}
