package main

import (
	"slices"
	"sync"
	"syscall"
	"time"
)

// foundingCases try to have two clusters taken for one.
func foundingCases() []trial {
	return []trial{
		{"B3 init on a wiped founder under another name", loaded(5, 6, (*attack).refoundRenamed)},
		{"B3 init on a wiped founder that is called late", loaded(5, 6, (*attack).refoundCutOff)},
		{"B4 another cluster takes a retired address", loaded(6, 12, (*attack).reusedAddress)},
		{"B4 status of a dead cluster beside its successor", quiet("case", 5, 2, (*attack).statusOfTheDead)},
		{"B44 every machine runs init", quiet("case", 5, 6, (*attack).manyInits)},
		{"B46 a node is wiped while group 0 is down", loaded(10, 6, (*attack).wipeWithoutTheMap)},
	}
}

// refoundRenamed lets the survivors call at once. Only a node that is given its name or a seed
// is promised a place, so the operator then gives it its name, and nothing else.
func (a *attack) refoundRenamed(n []*node) {
	founder := n[0]
	a.refound(n, func() { founder.drop("--name") })
	kill(founder)
	founder.args = append(founder.args, "--name", founder.name)
}

func (a *attack) refoundCutOff(n []*node) {
	a.refound(n, func() { a.net.split(n[:1], a.nodes()) })
}

// refound wipes one node of five, whose start script then runs init. No client may ever be served by a second cluster.
func (a *attack) refound(n []*node, prepare func()) {
	a.allLead()
	founder, sold := n[0], a.sellEverywhere()
	kill(founder)
	wipe(founder)
	founder.drop("--join")
	prepare()
	start(founder)
	founder.await("/healthz")
	_, status := a.try("init", "--groups", "6", "--timeout", "10s", founder.addr)
	a.net.heal()
	time.Sleep(3 * time.Second)
	oneCluster.faults.Add(1)
	a.struck += 2
	a.stillSold(oneCluster, sold, 2*time.Second, n...)
	a.served(n[1:]) // the second cluster must not stop the first
	if status == 0 || !founder.running() {
		kill(founder)
		wipe(founder)
	}
}

// reusedAddress retires a machine, which then runs another cluster. The Go client has had its address all along.
func (a *attack) reusedAddress(n []*node) {
	retired := n[5]
	a.admin("node", "remove", n[0].addr, retired.name)
	a.forget(retired)
	staging := emptyCluster("staging")
	defer staging.close()
	staging.add("--listen", retired.addr, "--name", "staging").addr = retired.addr
	staging.found(2)
	oneCluster.faults.Add(1)
	for _, m := range slices.Repeat(n[:5], 2) {
		signal(syscall.SIGTERM, m)
		<-m.exited
		time.Sleep(500 * time.Millisecond)
		start(m)
		a.settle(a.doing)
		a.struck++
	}
	w := staging.leader("k")
	defer w.Close()
	keys := w.do("DBSIZE")
	oneCluster.expect(keys == int64(0), "%s: the other cluster was given %v keys", a.doing, keys)
}

// statusOfTheDead founds a new cluster on three machines whose disks were lost, as the manual says.
func (a *attack) statusOfTheDead(n []*node) {
	time.Sleep(2 * time.Second)
	kill(n...)
	for _, m := range n[:3] {
		wipe(m)
		start(m)
		m.await("/healthz")
	}
	if out, status := a.init(n[:3], "--groups", "2"); status != 0 {
		panic(out)
	}
	a.sellAll(n[:3])
	start(n[3:]...)
	signals.faults.Add(3)
	time.Sleep(hearsay)
	a.exitStatus(1, n[3:])
}

func (a *attack) manyInits(n []*node) {
	for range 3 {
		kill(n...)
		for _, m := range n {
			wipe(m)
			start(m)
			m.await("/healthz")
		}
		var inits sync.WaitGroup
		for i := range n {
			inits.Go(func() {
				a.init(slices.Concat(n[i:], n[:i]), "--groups", "6", "--timeout", "8s")
			})
		}
		inits.Wait()
		a.init(n, "--groups", "6", "--timeout", "8s") // in case all gave way
		oneCluster.faults.Add(1)
		if !a.settle(a.doing) {
			return
		}
		a.stillSold(oneCluster, a.sellEverywhere(), time.Second, n...)
	}
}

// wipeWithoutTheMap wipes a node of the cell that does not hold group 0, whose other four are sound.
func (a *attack) wipeWithoutTheMap(n []*node) {
	s := a.status()
	holdsMap := func(m *node) bool { return slices.Contains(s.Groups[0].Members, s.id(m)) }
	other := slices.DeleteFunc(slices.Clone(n), holdsMap)[0]
	kill(slices.DeleteFunc(slices.Clone(n), func(m *node) bool { return !holdsMap(m) })[:3]...)
	kill(other)
	wipe(other)
	start(other)
	a.struck += 4
	unaided.expect(other.await("/readyz"), "%s: %s is not ready", a.doing, other.dir)
}
