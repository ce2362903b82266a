package main

import (
	"log"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// smallSideFaults give the clients only the addresses of nodes that are cut off from their peers.
func (a *attack) smallSideFaults() []fault {
	return []fault{
		{"small side of two", func(n []*node) { a.cut(n[:2], n[2:]); a.sentAcross(n[:2]); a.refusals(n[0], n[2:]) }},
		{"small side of one, and one dead", func(n []*node) { kill(n[1]); a.cut(n[:1], n[1:]); a.sentAcross(n[:1]) }},
		{"small side that cannot hear", func(n []*node) { a.net.set(n[2:], n[:2], stalled); a.sentAcross(n[:2]) }},
		{"small side that cannot speak", func(n []*node) { a.net.set(n[:2], n[2:], stalled); a.sentAcross(n[:2]) }},
	}
}

func (a *attack) sentAcross(from []*node) {
	took := a.sellAll(from)
	log.Printf("%s: served after %v", a.doing, took.Round(time.Millisecond))
	a.judgeOutage(across, took)
}

// refusals requires that a cut-off node sends a read across, and does not count or scan.
func (a *attack) refusals(n *node, far []*node) {
	time.Sleep(time.Second)
	w := must(a.dial(n, time.Second))
	defer w.Close()
	_ = w.SetDeadline(time.Now().Add(10 * time.Second))
	text, _ := w.do("GET", "k").(serverError)
	names := func(m *node) bool {
		return strings.HasPrefix(string(text), "MOVED") && strings.HasSuffix(string(text), " "+m.addr)
	}
	commands.expect(slices.ContainsFunc(far, names), "%s: GET got %q", a.doing, text)
	for _, command := range [][]string{{"DBSIZE"}, {"SCAN", "0"}} {
		reply := w.do(command...)
		text, _ := reply.(serverError)
		commands.expect(strings.HasPrefix(string(text), "CLUSTERDOWN"), "%s: %v got %v", a.doing, command, reply)
	}
}

// cpuFaults starve nodes of CPU. All but the first strike again a second later, while groups are being given away.
func (a *attack) cpuFaults() []fault {
	starving := func(then func(n []*node)) func([]*node) {
		return func(n []*node) {
			defer starve(n[:2]...)()
			time.Sleep(time.Second)
			then(n)
		}
	}
	return []fault{
		{"starve one", func(n []*node) { a.givesWay(n, func(m *node) func() { return starve(m) }) }},
		{"starve two, kill two others", starving(func(n []*node) { kill(n[3:]...); a.reached(n[:3]) })},
		{"starve two, cut two others off", starving(func(n []*node) { a.cut(n[3:], n[:3]); a.sentAcross(n[3:]) })},
		{"starve two, cut one of them and another off", starving(func(n []*node) {
			a.cut(n[1:3], append(slices.Clone(n[3:]), n[0]))
			a.sentAcross(n[1:3])
		})},
	}
}

// givesWay requires that an afflicted node gives all its groups away, with no write held up, and later leads again.
func (a *attack) givesWay(n []*node, afflict func(*node) (relieve func())) {
	leads := func(want bool) {
		from, shown := time.Now(), false
		for !shown && time.Since(from) < time.Minute {
			time.Sleep(200 * time.Millisecond)
			for _, m := range a.status().Nodes {
				shown = shown || m.Name == n[0].name && m.Up && (m.Leads > 0) == want
			}
		}
		log.Printf("%s: leading is %v after %v", a.doing, want, time.Since(from).Round(time.Millisecond))
		yields.expect(shown, "%s: waited in vain for leading to be %v", a.doing, want)
	}
	yields.faults.Add(1)
	leads(true)
	a.unbroken(n, func() {
		relieve := afflict(n[0])
		leads(false)
		relieve()
		leads(true)
	})
}

// starve lets nodes run for only 5 ms in every 20, until relieve is called. Nothing may restart them meanwhile.
func starve(nodes ...*node) (relieve func()) {
	var over atomic.Bool
	var thief sync.WaitGroup
	thief.Go(func() {
		for !over.Load() {
			signal(syscall.SIGSTOP, nodes...)
			time.Sleep(15 * time.Millisecond)
			signal(syscall.SIGCONT, nodes...)
			time.Sleep(5 * time.Millisecond)
		}
	})
	return func() { over.Store(true); thief.Wait() }
}
