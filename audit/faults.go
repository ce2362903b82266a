package main

import (
	"log"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// An attack strikes a cluster with one fault after another, while its load runs.
type attack struct {
	*cluster
	load    *load
	rng     *rand.Rand
	doing   string
	struck  int64
	cells   int // the most that it has had the nodes for
	slowest time.Duration
}

// A fault gets the nodes in random order. Whatever it leaves down or cut off is restored after it.
type fault struct {
	name   string
	strike func(n []*node)
}

func (a *attack) shuffledFaults() []fault {
	faults := slices.Concat(a.processFaults(), a.networkFaults(), a.diskFaults(),
		[]fault{{"replace a node", a.replace}, {"twins", a.twins}, {"back up and restore", a.backUp}})
	a.rng.Shuffle(len(faults), reflect.Swapper(faults))
	// A starved node leads nothing for a while afterwards, and would be a poor victim for the rest.
	return slices.Concat(faults, a.smallSideFaults(), a.cpuFaults())
}

func (a *attack) run(faults []fault) {
	for _, f := range faults {
		if !strings.Contains(f.name, *match) {
			continue
		}
		a.doing = a.name + ": " + f.name
		nodes := slices.Clone(a.nodes())
		a.rng.Shuffle(len(nodes), reflect.Swapper(nodes))
		log.Printf("%s (%s %s %s)", a.doing, nodes[0].name, nodes[1].name, nodes[2].name)
		f.strike(nodes)
		a.struck++
		unaided.faults.Add(1)
		if a.rng.IntN(3) == 0 {
			a.net.reset()
		}
		a.net.heal()
		start(a.nodes()...)
		if !a.settle(a.doing) {
			return
		}
		time.Sleep(time.Second)
	}
	log.Printf("%s: the slowest return to service took %v", a.name, a.slowest.Round(time.Millisecond))
	kill(a.nodes()...)
	start(a.nodes()...)
	a.settle("the last restart")
}

func (a *attack) processFaults() []fault {
	return []fault{
		{"kill two", func(n []*node) { kill(n[:2]...); a.served(n[2:]) }},
		{"stop one, kill one", func(n []*node) {
			signal(syscall.SIGTERM, n[0])
			kill(n[1])
			a.served(n[2:])
			kill(n[0])
		}},
		{"pause two", func(n []*node) {
			signal(syscall.SIGSTOP, n[:2]...)
			wake := time.After(3 * time.Second)
			a.served(n[2:])
			<-wake
			// They wake cut off, so nothing tells them that they are deposed.
			a.cut(n[:2], n[2:])
			signal(syscall.SIGCONT, n[:2]...)
			time.Sleep(time.Second)
		}},
		{"kill all", func(n []*node) { kill(n...) }},
		{"reboot all, one stays down", func(n []*node) {
			kill(n...)
			reboot(n...)
			start(n[1:]...)
			_, ok := a.serving(n[1:])
			unaided.expect(ok, "%s: four of five do not serve", a.doing)
		}},
		{"writes to disk fail", func(n []*node) {
			for _, m := range n[:2] {
				check(unix.Prlimit(int(m.pid.Load()), unix.RLIMIT_FSIZE, &unix.Rlimit{}, nil))
			}
			a.served(n[2:])
			kill(n...)
		}},
		{"storm", a.storm},
		{"second storm", a.storm},
	}
}

func (a *attack) networkFaults() []fault {
	return []fault{
		{"split", func(n []*node) { a.cut(n[:2], n[2:]); a.served(n[2:]); time.Sleep(time.Second) }},
		{"two cannot hear", func(n []*node) { a.net.set(n[2:], n[:2], stalled); a.served(n[2:]) }},
		{"two cannot speak", func(n []*node) { a.net.set(n[:2], n[2:], stalled); a.served(n[2:]) }},
		{"bridge", func(n []*node) { a.net.split(n[:2], n[3:]); a.served(n) }},
		{"a voter restarts and changes sides", func(n []*node) {
			a.cut(n[3:], n[:3])
			a.served(n[:3])
			kill(n[2])
			a.net.heal()
			a.cut(n[:2], n[2:])
			start(n[2])
			a.served(n[2:])
		}},
		{"late replies", func(n []*node) {
			a.net.set(n, n[:2], 700*time.Millisecond)
			time.Sleep(1500 * time.Millisecond)
			a.net.set(n[:2], n[2:], stalled)
			a.served(n[2:])
		}},
	}
}

// storm overlaps faults with no regard for the majority. It spoils only one disk, as the assumptions require.
func (a *attack) storm(n []*node) {
	copyDisk(n[0])
	for range 50 {
		m, other := pick(a.rng, n...), pick(a.rng, n...)
		switch a.rng.IntN(9) {
		case 0:
			kill(m)
		case 1:
			signal(syscall.SIGSTOP, m)
		case 2:
			a.net.set([]*node{m}, n, pick(a.rng, stalled, 300*time.Millisecond))
		case 3:
			a.net.split([]*node{m, other}, n)
		case 4:
			a.net.reset()
		case 5:
			kill(n[0])
			rollBack(n[0])
		case 6:
			a.net.heal()
		default:
			start(n...)
			signal(syscall.SIGCONT, n...)
		}
		a.struck++
		time.Sleep(time.Duration(a.rng.IntN(500)) * time.Millisecond)
	}
	signal(syscall.SIGCONT, n...)
}

func (a *attack) cut(few, many []*node) {
	a.net.split(few, many)
	a.mustRefuse(few...)
}

// mustRefuse makes any answer of these nodes a breach, until the network is healed.
func (a *attack) mustRefuse(nodes ...*node) {
	minority.faults.Add(1)
	for _, n := range nodes {
		n.cutAt.Store(now())
	}
}

// served requires that these nodes take a write for every tag within 5 s.
func (a *attack) served(by []*node) {
	took, _ := a.serving(by)
	a.judgeOutage(resumes, took)
}

// judgeOutage holds an outage of every tag to the promise's 5 s, and then lets the load run.
func (a *attack) judgeOutage(p *promise, took time.Duration) {
	a.slowest = max(a.slowest, took)
	p.faults.Add(1)
	p.ops.Add(tags)
	if took > 5*time.Second {
		p.breach("%s: took %v", a.doing, took)
	}
	time.Sleep(700 * time.Millisecond)
}

func (a *attack) serving(by []*node) (took time.Duration, ok bool) {
	const patience = 20 * time.Second
	from := time.Now()
	defer time.AfterFunc(5*time.Second, func() { a.saveStatus(by[0]) }).Stop()
	var probes sync.WaitGroup
	for tag := range tags {
		probes.Go(func() {
			c := a.load.client(time.Second)
			defer c.close()
			for i := tag; time.Since(from) < patience; i++ {
				o := a.load.sale(tag)
				c.attempt(by[i%len(by)], []*op{o})
				if a.load.keep(o); o.Outcome == "ok" {
					return
				}
				time.Sleep(20 * time.Millisecond)
			}
		})
	}
	probes.Wait()
	return time.Since(from), time.Since(from) < patience
}

// replace adds a sixth node and removes one of the five, with a crash in the middle of the moves.
func (a *attack) replace(n []*node) {
	a.add()
	time.Sleep(3 * time.Second)
	var removal sync.WaitGroup
	removal.Go(func() {
		out, status := a.try("node", "remove", n[1].addr, n[0].name)
		membership.expect(status == 0, "%s: %s", a.doing, out[max(0, len(out)-400):])
	})
	time.Sleep(time.Second)
	kill(n[2])
	time.Sleep(time.Second)
	start(n[2])
	removal.Wait()
	membership.faults.Add(3)
	a.forget(n[0])
}

// twins replaces a machine that seems gone by another of the same name, as the manual says. But the first was only
// cut off, and comes back. The split that follows leaves three names on each side.
func (a *attack) twins(n []*node) {
	a.net.split(n[:2], n[2:])
	twin := a.add("--name", n[0].name)
	twin.name = n[0].name
	a.net.split(n[:2], []*node{twin})
	time.Sleep(4 * time.Second)
	a.net.heal()
	a.net.split(n[:3], []*node{twin, n[3], n[4]})
	time.Sleep(4 * time.Second)
	a.net.heal()
	time.Sleep(2 * time.Second)
	membership.faults.Add(3)
	membership.ops.Add(1)
	a.forget(n[0])
}
