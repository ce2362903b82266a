package main

import (
	"fmt"
	"slices"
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
		{"B2 a founder's old machine lets in a node of its own", quiet("case", 1, 1, (*attack).strayFounder)},
		{"B2 a founder's old machine gets the map, and no more", quiet("case", 1, 1, (*attack).leftBehind)},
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
	a.vouch(n[1:]) // if the move waits for that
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
	catchesUp.expect(n[0].running() && n[1].running(), "%s: the two were not there to be asked", a.doing)
}

// strayFounder starts a copy of a founder's machine while its cluster of three is down. That writes more than they have,
// reboots, and lets in a node of its own. Once the others are back it must not serve its past, nor cost them their logs.
func (a *attack) strayFounder(n []*node) {
	founder := n[0]
	founder.drop("--join")
	copyDisk(founder)
	others := []*node{a.add(), a.add()}
	a.voting(3)
	sold := a.sellEverywhere()
	kill(a.nodes()...)
	rollBack(founder)
	replaceDir(founder.witness, founder.dir+".witness")
	start(founder)
	for range 3000 {
		a.ask("INCR", "{e}alone")
	}
	kill(founder)
	reboot(founder)
	start(founder)
	a.vouch(n[:1]) // wrongly
	founder.await("/readyz")
	own := a.add()
	a.voting(2)
	start(others...)
	catchesUp.faults.Add(3)
	time.Sleep(hearsay)
	a.stillSold(catchesUp, sold, 2*time.Second, a.nodes()...)
	a.forget(own)
	a.forget(founder)
	unaided.expect(others[0].running() && others[1].running(), "%s: a node of the true cluster has ended", a.doing)
	start(others...)
	_, ok := a.serving(others)
	kept.expect(ok, "%s: two of the three do not serve", a.doing)
	a.stillSold(kept, sold, time.Second, others...)
}

func (a *attack) voting(voters int) {
	a.await("groups to grow", func(s status) bool {
		return len(s.Nodes) == voters && s.Unsettled == 0 && len(s.Groups[0].Voters) == voters && len(s.Groups[1].Voters) == voters
	})
}

// leftBehind moves a sole node to another machine, and grows the cluster. The first machine is then started again. It reaches
// only nodes that have the map but not its group, so it learns that the group has grown, and hears from none of the voters.
func (a *attack) leftBehind(n []*node) {
	founder := n[0]
	founder.drop("--join")
	kill(founder)
	copyDisk(founder)
	reboot(founder)
	start(founder)
	a.vouch(n[:1])
	founder.await("/readyz")
	for range 8 {
		a.add()
	}
	a.moved()
	sold, s := a.sellEverywhere(), a.status()
	members := slices.DeleteFunc(slices.Clone(a.nodes()), func(m *node) bool { return !slices.Contains(s.Groups[1].Members, s.id(m)) })
	kill(founder)
	rollBack(founder)
	replaceDir(founder.witness, founder.dir+".witness")
	a.net.split(n, members)
	start(founder)
	catchesUp.faults.Add(2)
	a.stillSold(catchesUp, sold, 8*time.Second, founder)
}
