package main

import (
	"fmt"
	"log"
	"time"
)

// oldDiskCases bring back disks from when their groups were smaller.
func oldDiskCases() []trial {
	oldFounder := func(returns func(*attack, *node)) func() {
		return loaded(1, 10, func(a *attack, n []*node) { a.oldFounder(n[0], returns) })
	}
	return []trial{
		{"B2 a founder's old disk, which can ask the others", oldFounder(func(_ *attack, n *node) { start(n) })},
		{"B2 a founder's old disk, which the others must call", oldFounder(func(_ *attack, n *node) { n.drop("--join"); start(n) })},
		// With no load, what it writes alone comes at the indexes of the sales, and in their term.
		{"B2 a founder's old disk, which is alone at first", quiet("case", 1, 1, func(a *attack, n []*node) { a.oldFounder(n[0], (*attack).returnAlone) })},
		{"B12 two old disks from a group of two", loaded(2, 2, (*attack).twoOldVoters)},
	}
}

// oldFounder takes one disk of five back to when its node was alone, and reboots it. In the end it leads again,
// and so shows whose log it has kept.
func (a *attack) oldFounder(founder *node, returns func(*attack, *node)) {
	kill(founder)
	copyDisk(founder)
	start(founder)
	a.settle(a.doing)
	a.grow()
	sold := a.sellEverywhere()
	kill(founder)
	deceive(founder)
	returns(a, founder)
	a.struck += 2
	catchesUp.faults.Add(1)
	a.stillSold(catchesUp, sold, 4*time.Second, founder)
	if !a.settle(a.doing) {
		return
	}
	a.await("the founder to lead", func(s status) bool {
		for _, m := range s.Nodes {
			if m.Name == founder.name && m.Leads > 0 {
				return true
			}
		}
		return false
	})
	a.stillSold(catchesUp, sold, time.Second, a.nodes()...)
}

// returnAlone starts a node that reaches nobody, so nothing can tell it that it is old. Only writes that are not judged
// reach it, at an address that no client knows. They must not displace the cluster's once it is reached.
func (a *attack) returnAlone(n *node) {
	usual, hermit := n.args, &node{addr: a.host + ":21400"}
	n.args = append(n.args, "--listen", hermit.addr, "--advertise-client", hermit.addr)
	a.net.split([]*node{n}, a.nodes())
	start(n)
	c := a.load.client(300 * time.Millisecond)
	defer c.close()
	for i, from := 0, time.Now(); time.Since(from) < 5*time.Second; i++ {
		c.attempt(hermit, []*op{{Op: "incr", Keys: []string{fmt.Sprintf("{%d}alone", i%tags)}, By: 1}})
		time.Sleep(20 * time.Millisecond)
	}
	a.net.heal()
	time.Sleep(3 * time.Second)
	kill(n)
	n.args = usual
	start(n)
}

// twoOldVoters moves one node of two to another machine, and grows the cluster to five. That node then goes back to
// the machine that it left, and the other is rolled back and rebooted: one disk deceives, which is allowed.
func (a *attack) twoOldVoters(n []*node) {
	copyDisk(n[0])
	kill(n[1])
	copyDisk(n[1])
	reboot(n[1])
	start(n[1])
	time.Sleep(2 * hearsay)
	if !n[1].says("/readyz") {
		log.Printf("%s: the move waits for an operator, which is safe", a.doing)
		a.vouch(n)
		return
	}
	all := a.grow()
	sold := a.sellEverywhere()
	kill(n...)
	deceive(n[0])
	rollBack(n[1])
	replaceDir(n[1].witness, n[1].dir+".witness")
	a.cut(n, all[2:])
	start(n...)
	a.struck += 4
	catchesUp.faults.Add(2)
	a.stillSold(catchesUp, sold, 6*time.Second, n...)
}
