package main

import (
	"fmt"
	"log"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"
)

// featureCases fail nodes under a load of transactions, scripts, queues and scans, by all three ways in.
func featureCases() []trial {
	under := func(faults func(*attack) []fault) func() {
		return varied(5, func(a *attack, _ []*node) { a.run(faults(a)) })
	}
	cases := []trial{
		{"P81 every feature while processes fail", under((*attack).processFaults)},
		{"P81 every feature while the network fails", under((*attack).networkFaults)},
		{"P81 every feature while disks deceive", under((*attack).diskFaults)},
		{"P81 every feature in a flood", varied(5, (*attack).floods)},
		{"P94 splits while nodes fail", varied(5, (*attack).splits)},
		{"P95 two nodes die in turn, and return", varied(7, (*attack).deaths)},
		{"P97 a cluster is killed, copied and salvaged", salvageCopies},
	}
	if *older != "" {
		cases = append(cases, trial{"P112 every feature, and resends, through a rolling upgrade", varyThroughUpgrade})
	}
	return cases
}

// forwardedCluster has three zones, a plain address on each node, and a proxy.
func forwardedCluster(size, groups int, flags ...string) *cluster {
	c := emptyCluster("case")
	c.flags, c.leases = flags, slices.Contains(flags, "--leases")
	c.wrapper = []string{"env", fmt.Sprint("GOMAXPROCS=", max(5, *cores))} // with fewer cores, a busy node does not run its groups side by side
	for i := range size {
		plain := fmt.Sprintf("%s:%d", c.host, 21401+i)
		c.add("--plain", plain, "--zone", string(rune('a'+i%3)))
		c.forwarders = append(c.forwarders, &node{addr: plain})
	}
	c.found(groups)
	c.forwarders = slices.Insert(c.forwarders, 0, c.startProxy())
	return c
}

func (c *cluster) startProxy() *node {
	proxy := &node{name: "proxy", addr: c.host + ":21400", dir: filepath.Join(c.dir, "proxy"), witness: c.witnesses}
	proxy.args = append([]string{"proxy", "--listen", proxy.addr, c.url(c.nodes()[0].addr)}, addrs(c.nodes()[1:])...)
	proxy.start()
	return proxy
}

// A variety is the light load, with the users of ledgers, queues and scans beside it.
type variety struct {
	*attack
	ledgers []*ledger
	queues  []*queue
}

func startVariety(size int) *variety {
	c, rng := forwardedCluster(size, 10), random(0)
	v := &variety{attack: &attack{cluster: c, load: startLightLoad(c, rng), rng: rng, doing: *oneCase}}
	v.startLedgersAndQueues(12)
	time.Sleep(2 * time.Second)
	return v
}

func (v *variety) startLedgersAndQueues(count int) {
	for i := range count {
		g := &ledger{tag: fmt.Sprintf("{ledger%d}", i)}
		v.ledgers = append(v.ledgers, g)
		q := &queue{key: fmt.Sprint("queue", i), stream: i%2 == 0}
		v.queues = append(v.queues, q)
		if q.stream {
			v.insist(q.key, "ONCE", q.key, newToken(), "XGROUP", "CREATE", q.key, "all", "0", "MKSTREAM")
			v.repeat(i/2, 10*time.Millisecond, q.follow)
		}
		for way := range 3 {
			v.repeat(way, 25*time.Millisecond, func(c *caller) { g.step(c, v.load.fresh()) })
			v.repeat(way, time.Duration(40+8*i*i)*time.Millisecond, func(c *caller) { q.push(c, v.load.fresh()) })
			v.repeat(way, 20*time.Millisecond, q.pop)
		}
	}
	v.startScans()
}

// repeat has one more caller take steps until the load stops.
func (v *variety) repeat(way int, period time.Duration, step func(*caller)) {
	c := v.caller(way, random(v.rng.Uint64()))
	v.load.clients.Go(func() {
		defer c.hangUp()
		v.load.every(period, func() { step(c) })
	})
}

// startScans scans the keys and a set over and over, while others come and go around those that last. A failed step is repeated.
func (v *variety) startScans() {
	var lasting []string
	for i := range 400 {
		lasting = append(lasting, fmt.Sprintf("lasting:%03d", i))
	}
	each(len(lasting), func(i int) { v.insist(lasting[i], "SET", lasting[i], "1") })
	v.insist("set", append([]string{"SADD", "set"}, lasting...)...)
	v.repeat(0, 5*time.Millisecond, func(c *caller) {
		c.send("", []string{pick(c.rng, "SADD", "SREM"), "set", fmt.Sprint(c.rng.IntN(3000))})
	})
	for way, scan := range [][]string{{"SCAN"}, {"SCAN"}, {"SSCAN", "set"}} {
		cursor, found := "0", []string{}
		v.repeat(way, 10*time.Millisecond, func(c *caller) {
			got := words(c.send("", slices.Concat(scan, []string{cursor, "MATCH", "lasting:*", "COUNT", pick(c.rng, "7", "300")})).reply)
			if len(got) == 0 {
				return
			}
			cursor, found = got[0], append(found, got[1:]...)
			if cursor == "0" {
				slices.Sort(found)
				scanned.expect(slices.Equal(found, lasting), "%v found %d of %d", scan, len(found), len(lasting))
				found = nil
			}
		})
	}
}

// judgeBy holds the record against what a cluster has once the load has stopped.
func (v *variety) judgeBy(c *cluster) {
	redis := c.reference()
	defer redis.do("SHUTDOWN")
	for _, g := range v.ledgers {
		g.judge(c, redis)
	}
	each(len(v.queues), func(i int) { v.queues[i].judge(c) })
	for _, p := range []*promise{serial, likeRedis, watched, queued, followed, scanned, forwarded} {
		p.faults.Add(v.struck)
	}
}

func varied(size int, story func(a *attack, n []*node)) func() {
	return func() {
		v := startVariety(size)
		story(v.attack, v.nodes())
		v.net.heal()
		start(v.nodes()...)
		v.settle(v.doing)
		v.load.stop()
		v.judgeBy(v.cluster)
		v.conclude()
	}
}

// splits raises the number of groups three times, and strikes for as long as each takes.
func (a *attack) splits(n []*node) {
	for _, groups := range []int{15, 24, 37} {
		ended := make(chan int, 1)
		go func() {
			out, status := a.try("split", "--groups", fmt.Sprint(groups), n[0].addr)
			divided.expect(status == 0, "%s: %s", a.doing, out[max(0, len(out)-400):])
			ended <- status
		}()
		a.await("the split to begin", func(s status) bool { return len(ended) > 0 || len(s.Groups) >= groups })
		for strikes := 0; len(ended) == 0 && strikes < 6; strikes++ {
			a.strikeBriefly(n)
			divided.faults.Add(1)
			time.Sleep(time.Duration(300+a.rng.IntN(1500)) * time.Millisecond)
		}
		<-ended
		a.settle(a.doing)
	}
}

func (a *attack) strikeBriefly(n []*node) {
	victims := []*node{pick(a.rng, n...), pick(a.rng, n...)}
	pick(a.rng,
		func() { kill(victims...) },
		func() { kill(n...) },
		func() { signal(syscall.SIGSTOP, victims...) },
		func() { a.net.split(victims, n) })()
	time.Sleep(2 * time.Second)
	a.net.heal()
	signal(syscall.SIGCONT, n...)
	start(n...)
	a.struck++
}

// deaths kills two nodes of seven, and once they are replaced two more, which only repaired groups can all outlive.
func (a *attack) deaths(n []*node) {
	a.moved()
	a.admin("config", n[2].addr, "replace-after", "3s")
	a.admin("config", n[2].addr, "leader-zone", "c")
	for _, dead := range []*node{n[0], n[1]} {
		id := a.status().id(dead)
		kill(dead)
		a.await("a dead node to be replaced", func(s status) bool {
			for _, g := range s.Groups {
				if len(g.Voters) != 5 || g.Live != 5 || slices.Contains(g.Voters, id) {
					return false
				}
			}
			return len(s.Groups) > 0
		})
	}
	kill(n[2], n[5]) // all of zone c
	took, _ := a.serving([]*node{n[3], n[4], n[6]})
	a.judgeOutage(repaired, took)
	wipe(n[1])
	start(n...)
	a.struck += 5
	a.await("the dead to vote again", func(s status) bool {
		var voters []int
		for _, g := range s.Groups {
			voters = append(voters, g.Voters...)
		}
		return s.Unsettled == 0 && slices.Contains(voters, s.id(n[0])) && slices.Contains(voters, s.id(n[1]))
	})
	a.await("zone c to lead", func(s status) bool {
		led, could := 0, 0
		for _, m := range s.Nodes {
			if m.Name == n[2].name || m.Name == n[5].name {
				led += m.Leads
			}
		}
		for _, g := range s.Groups[1:] {
			if slices.Contains(g.Voters, s.id(n[2])) || slices.Contains(g.Voters, s.id(n[5])) {
				could++
			}
		}
		return led >= could
	})
	out, _ := a.try("config", n[0].addr, "replace-after")
	repaired.expect(strings.Contains(out, "3s"), "%s: the setting is now %s", a.doing, out)
}

// salvageCopies kills every node under load, and starts copies of their directories, which must serve nobody. It salvages those,
// and judges the whole record by the cluster that is restored from them. That one must refuse the name of the first.
func salvageCopies() {
	v := startVariety(5)
	n := v.nodes()
	v.cut(n[3:], n[:3])
	v.served(n[:3])
	kill(n...)
	v.net.reset()
	v.net.heal()
	time.Sleep(200 * time.Millisecond) // for the last replies to be read
	v.mustRefuse(n...)
	backup, args := filepath.Join(v.dir, "salvaged"), []string{"salvage"}
	for _, m := range n {
		replaceDir(m.dir+".copy", m.dir)
		check(os.Mkdir(m.witness+".copy", 0o700))
		m.args, args = append(m.args, "--dir", m.dir+".copy", "--witness-dir", m.witness+".copy"), append(args, m.dir+".copy")
	}
	start(n...)
	time.Sleep(8 * time.Second)
	seconds := v.load.stop()
	v.close()
	v.struck += 11
	out, status := tappet(append(slices.Delete(args, 1, 2), backup)...) // four of five must do
	salvaged.expect(status == 0, "%s", out)
	out, status = tappet("restore", "--verify", backup)
	salvaged.expect(status == 0, "%s", out)
	log.Print(out)

	spare := newCluster("restored", 3, 7)
	defer spare.close()
	spare.admin("restore", spare.nodes()[0].addr, backup)
	spare.refusesNames(v.id, "")
	v.judgeBy(spare)
	from := now()
	v.recordRestored(spare, from, from+1)
	judge(v.name, v.load.families(), seconds, v.struck)
}

func (c *cluster) refusesNames(ids ...string) {
	for _, n := range c.nodes() {
		for _, id := range ids {
			w := must((&cluster{}).dial(n, time.Second))
			if id != "" {
				w.do("AUTH", "app", id)
			}
			reply := w.do("GET", "lasting:000")
			oneCluster.expect(strings.HasPrefix(fmt.Sprint(reply), "READONLY"), "a client that names %q gets %v", id, reply)
			w.Close()
		}
	}
}
