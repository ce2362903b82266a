package main

import (
	"cmp"
	"encoding/json"
	"log"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// growthFaults takes one cluster from five nodes to ten, nine, eleven, ten and nine, so its order is fixed.
// The first step forms a cell, which moves half the groups.
func (a *attack) growthFaults() []fault {
	slow := func(n []*node) { a.net.set(n, n, 100*time.Millisecond); time.Sleep(2 * time.Second) }
	faults := []fault{
		{"split on a slow network", func(n []*node) { slow(n); a.cut(n[:2], n[2:]); a.reached(n[2:]) }},
		{"two go deaf on a slow network", func(n []*node) { slow(n); a.net.set(n[2:], n[:2], stalled); a.reached(n[2:]) }},
		{"restart all", func(n []*node) { kill(n...); start(n[2:]...); a.reached(n[2:]) }},
		{"reboot all", func(n []*node) { kill(n...); reboot(n...); start(n[1:]...); a.reached(n[1:]) }},
		{"remove one of the last three", a.removeTooMany},
		{"grow to ten", func(n []*node) { a.unbroken(n, func() { a.join(5); a.moved() }) }},
		{"kill two of a cell", func(n []*node) { two, rest := a.neighbours(n); kill(two...); a.reached(rest) }},
		{"split two from a cell", func(n []*node) { two, rest := a.neighbours(n); a.cut(two, rest); a.reached(rest) }},
		{"remove through a split and a crash", func(n []*node) {
			a.remove(n, func() { a.splitAndCrash(n[1:3], n[3:], n[0]) })
		}},
		{"grow through a split and a crash", func(n []*node) {
			fresh := a.join(2)
			a.splitAndCrash([]*node{n[0], fresh[0]}, n[1:], fresh[1])
			a.moved()
		}},
		{"remove a live node", func(n []*node) { a.unbroken(n[1:], func() { a.remove(n, func() {}) }) }},
		{"remove a dead node while another is paused", func(n []*node) {
			kill(n[0])
			a.remove(n, func() {
				signal(syscall.SIGSTOP, n[1])
				a.reached(n[2:])
				signal(syscall.SIGCONT, n[1])
				membership.faults.Add(2)
				start(n[0])
			})
		}},
	}
	for i, f := range faults {
		faults[i].strike = func(n []*node) { a.allLead(); f.strike(n) }
	}
	return faults
}

// allLead waits for groups to be handed back, since a fault on a node that leads nothing tests little.
func (a *attack) allLead() {
	a.await("every node to lead", func(s status) bool {
		for _, n := range s.Nodes {
			if n.Leads == 0 {
				return false
			}
		}
		return true
	})
}

// A status is the part of `tappet status --json` that the audit reads.
type status struct {
	Unsettled int
	Nodes     []struct {
		Name            string
		ID, Cell, Leads int
		Up              bool
		Scrub           struct {
			Passes, Found int
			Damaged       []string
		}
	}
	Groups []struct {
		Members, Voters []int
		Odd, Disputed   []int
		ID, Term, Live  int
		State           string
	}
}

func (s status) merging() bool {
	for _, g := range s.Groups {
		if g.State == "merging" {
			return true
		}
	}
	return false
}

func (s status) id(n *node) int {
	for _, m := range s.Nodes {
		if m.Name == n.name {
			return m.ID
		}
	}
	return 0
}

// await asks the nodes in turn until one's status shows what is wanted. A minute without that is a breach.
func (a *attack) await(what string, shows func(status) bool) (s status) {
	for i, from := 0, time.Now(); time.Since(from) < time.Minute; i++ {
		nodes := a.nodes()
		out, _ := a.try("status", "--json", nodes[i%len(nodes)].addr)
		if s = (status{}); json.NewDecoder(strings.NewReader(out)).Decode(&s) == nil && shows(s) {
			return s
		}
		time.Sleep(50 * time.Millisecond)
	}
	membership.breach("%s: waited in vain for %s", a.doing, what)
	return s
}

func (a *attack) status() status { return a.await("a status", func(status) bool { return true }) }

// byLeading lists the nodes, those that lead most first.
func (a *attack) byLeading() []*node {
	leads := map[string]int{}
	for _, m := range a.status().Nodes {
		leads[m.Name] = m.Leads
	}
	return slices.SortedFunc(slices.Values(a.nodes()), func(x, y *node) int { return leads[y.name] - leads[x.name] })
}

// join starts more nodes, and returns once groups are moving.
func (a *attack) join(count int) (fresh []*node) {
	for range count {
		fresh = append(fresh, a.add("--join", a.nodes()[0].peer))
	}
	a.await("moves to begin", func(s status) bool { return len(s.Nodes) == len(a.nodes()) && s.Unsettled > 0 })
	return fresh
}

// moved requires that every group ends up with five voters, and that the cells are as many as the nodes have ever allowed.
// A cell that loses a node is not dissolved, since its groups take substitutes.
func (a *attack) moved() {
	a.cells = max(a.cells, len(a.nodes())/5)
	from := time.Now()
	a.await("moves to end", func(s status) bool {
		cells := map[int]bool{}
		for _, n := range s.Nodes {
			cells[n.Cell] = true
		}
		for _, g := range s.Groups {
			if len(g.Voters) != 5 || !slices.Equal(slices.Sorted(slices.Values(g.Voters)), slices.Sorted(slices.Values(g.Members))) {
				return false
			}
		}
		return s.Unsettled == 0 && len(s.Nodes) == len(a.nodes()) && len(cells) == a.cells
	})
	membership.ops.Add(1)
	log.Printf("%s: %d nodes, settled after another %v", a.doing, len(a.nodes()), time.Since(from).Round(time.Millisecond))
}

// remove asks once for the removal of n[0], and calls meanwhile when groups are moving. The work must outlive the
// command, and the node must end itself, now and when it is started again.
func (a *attack) remove(n []*node, meanwhile func()) {
	var command sync.WaitGroup
	defer command.Wait()
	command.Go(func() { a.try("node", "remove", n[len(n)-1].addr, n[0].name) })
	a.await("moves to begin", func(s status) bool { return s.Unsettled > 0 || len(s.Nodes) < len(n) })
	meanwhile()
	a.await("the node to leave the map", func(s status) bool { return len(s.Nodes) == len(n)-1 && s.id(n[0]) == 0 })
	for range 2 {
		select {
		case <-n[0].exited:
			membership.ops.Add(1)
		case <-time.After(20 * time.Second):
			membership.breach("%s: %s runs on after its removal", a.doing, n[0].dir)
		}
		start(n[0])
	}
	a.forget(n[0])
	a.moved()
}

// removeTooMany asks for a removal that would leave two live nodes of four.
func (a *attack) removeTooMany(n []*node) {
	kill(n[:2]...)
	a.reached(n[2:])
	a.await("two nodes to be seen down", func(s status) bool {
		down := 0
		for _, m := range s.Nodes {
			if !m.Up {
				down++
			}
		}
		return down == 2
	})
	out, code := a.try("node", "remove", n[3].addr, n[2].name)
	log.Printf("%s: %.300s", a.doing, out)
	membership.expect(code != 0, "%s: it was not refused", a.doing)
	a.reached(n[2:])
}

// splitAndCrash cuts two nodes off while groups move, and then kills every node. Clients do not start from the
// node that is coming or going, though they may be sent to it.
func (a *attack) splitAndCrash(two, rest []*node, transient *node) {
	a.cut(two, append(slices.Clone(rest), transient))
	a.reached(rest)
	s := a.status()
	log.Printf("%s: %d groups have yet to move at the crash", a.doing, s.Unsettled)
	kill(a.nodes()...)
	a.net.heal()
	start(a.nodes()...)
	a.reached(slices.Concat(two, rest))
	membership.faults.Add(2)
}

// neighbours picks two nodes of one cell.
func (a *attack) neighbours(n []*node) (two, rest []*node) {
	cell := map[string]int{}
	for _, m := range a.status().Nodes {
		cell[m.Name] = m.Cell
	}
	for _, m := range n {
		if len(two) < 2 && cell[m.name] == cell[n[0].name] {
			two = append(two, m)
		} else {
			rest = append(rest, m)
		}
	}
	return two, rest
}

// reached is stricter than served: each tag's client knows one node, and reaches another only by following MOVED.
func (a *attack) reached(from []*node) {
	took := a.sellAll(from)
	log.Printf("%s: served after %v", a.doing, took.Round(time.Millisecond))
	a.judgeOutage(routed, took)
}

// unbroken requires that, all through a change with no fault, every write succeeds within 5 s.
func (a *attack) unbroken(from []*node, change func()) {
	var done atomic.Bool
	var slowest time.Duration
	var seller sync.WaitGroup
	seller.Go(func() {
		for ; !done.Load(); time.Sleep(50 * time.Millisecond) {
			slowest = max(slowest, a.sellAll(from))
			seamless.ops.Add(tags)
		}
	})
	change()
	done.Store(true)
	seller.Wait()
	log.Printf("%s: the slowest write took %v", a.doing, slowest.Round(time.Millisecond))
	if slowest > 5*time.Second {
		seamless.breach("%s: a write took %v", a.doing, slowest)
	}
}

// sellAll resends one write for each tag, with a token, until all have succeeded or 20 s have passed.
func (a *attack) sellAll(from []*node) time.Duration {
	since := time.Now()
	var sellers sync.WaitGroup
	for tag := range tags {
		sellers.Go(func() {
			c, o := a.load.client(time.Second), a.load.sale(tag)
			defer c.close()
			defer a.load.keep(o)
			o.token = newToken()
			for next := (*node)(nil); time.Since(since) < 20*time.Second; time.Sleep(20 * time.Millisecond) {
				if next = c.attempt(cmp.Or(next, from[tag%len(from)]), []*op{o}); o.Outcome == "ok" {
					return
				}
			}
		})
	}
	sellers.Wait()
	return time.Since(since)
}
