package main

import (
	"flag"
	"fmt"
	"log"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"time"
)

var rounds = flag.Int("rounds", 6, "how many switches or promotions each case with a standby makes")

// siteCases try P149 and P150 on two sites that are 80 ms apart.
func siteCases() []trial {
	cases := []trial{
		{"P149 keepers, fields and functions through switches, splits and merges", func() { foundPair().keep((*pair).switchAndReshape) }},
		{"P149 keepers, fields and functions while the standby is recovered", func() { foundPair().keep((*pair).recoverEach) }},
		{"P149 a standby follows a primary that has been recovered", followRecovered},
		{"P149 queues, feeds and databases through switches, splits and merges", func() { foundPair("--leases").bustle((*pair).switchAndReshape) }},
		{"P150 promotions during splits and merges", promotions},
	}
	if *older != "" {
		cases = append(cases, trial{"P149 keepers, fields and functions in a pair that was upgraded", keepInUpgradedPair})
	}
	return cases
}

// A pair is two sites. Its users know it as one cluster, which has the nodes and plain addresses of both, and a proxy.
type pair struct {
	*variety
	primary, standby *attack
}

const oneWay = 40 * time.Millisecond

func foundPair(flags ...string) *pair {
	site := func(groups int) *attack {
		c := emptyCluster("case")
		c.foundWithPlainAddresses(3, groups, flags...)
		return &attack{cluster: c, rng: random(uint64(groups)), doing: *oneCase}
	}
	first, second := site(6), site(4)
	both := &cluster{name: "case", host: first.host, dir: first.dir, witnesses: first.witnesses, id: first.id, leases: slices.Contains(flags, "--leases")}
	all := func() []*node { return slices.Concat(first.nodes(), second.nodes()) }
	both.net.nodes, first.net.nodes, second.net.nodes = all, all, all
	both.remember(all()...)
	both.forwarders = slices.Concat([]*node{both.startProxy()}, first.forwarders, second.forwarders)
	p := &pair{&variety{attack: &attack{cluster: both, load: newLoad(both), rng: random(0), doing: *oneCase}}, first, second}
	p.setLink(oneWay)
	return p
}

func (p *pair) close() {
	p.primary.close()
	p.standby.close()
}

func (p *pair) setLink(delay time.Duration) {
	for _, site := range []*attack{p.primary, p.standby} {
		site.net.set(p.primary.nodes(), p.standby.nodes(), delay)
		site.net.set(p.standby.nodes(), p.primary.nodes(), delay)
	}
}

func (c *cluster) anyURL() string {
	return c.url(c.nodes()[max(0, slices.IndexFunc(c.nodes(), (*node).running))].addr)
}

// order runs a command again if it fails, as the manual allows, since a node may not have started yet.
func (p *pair) order(args ...string) (out string) {
	status := 1
	for try := 0; try < 3 && status != 0; try++ {
		if out, status = tappet(append([]string{"standby"}, args...)...); status != 0 {
			log.Printf("%v: %s", args, out)
			time.Sleep(time.Second)
		}
	}
	if paired.expect(status == 0, "%v: %s", args, out); status != 0 {
		panic("the sites cannot go on")
	}
	return out
}

func (p *pair) start() { p.order("start", p.primary.anyURL(), p.standby.anyURL()) }

func (p *pair) switchOver() {
	p.order("switch", p.primary.anyURL(), p.standby.anyURL())
	p.primary, p.standby = p.standby, p.primary
}

func (p *pair) settle() {
	start(p.nodes()...)
	p.primary.settle(p.doing)
	p.standby.settle(p.doing)
}

// switchThroughFault kills the command at any moment, and strikes at another.
func (p *pair) switchThroughFault() {
	within := func(limit time.Duration) time.Duration { return time.Duration(p.rng.Int64N(int64(limit))) }
	cmd := exec.Command(*program, "standby", "switch", p.primary.anyURL(), p.standby.anyURL())
	check(cmd.Start())
	time.AfterFunc(within(2*time.Second), func() { _ = cmd.Process.Kill() })
	time.Sleep(within(time.Second))
	one, other := pick(p.rng, p.primary.nodes()...), pick(p.rng, p.standby.nodes()...)
	pick(p.rng, func() { kill(one) }, func() { kill(other) }, func() { kill(one, other) }, func() { kill(p.primary.nodes()...) }, func() { kill(p.standby.nodes()...) },
		func() { signal(syscall.SIGSTOP, one, other) }, func() { p.setLink(stalled) })()
	time.Sleep(within(2 * time.Second))
	signal(syscall.SIGCONT, one, other)
	p.setLink(oneWay)
	_ = cmd.Wait()
	p.settle()
	p.switchOver()
	p.struck++
}

// beginSplit does not wait for the slots to move.
func (a *attack) beginSplit(groups int) {
	cmd := exec.Command(*program, "split", "--groups", fmt.Sprint(groups), a.anyURL())
	check(cmd.Start())
	defer time.AfterFunc(time.Second, func() { _ = cmd.Process.Kill() }).Stop()
	_ = cmd.Wait()
}

// reshape keeps the primary splitting or merging. Settings are not copied, so each site is told.
func (p *pair) reshape(round int) {
	s, addr := p.primary.status(), p.primary.nodes()[0].addr
	log.Printf("round %d begins with %d groups; merging: %v", round, len(s.Groups)-1, s.merging())
	if round%3 == 0 {
		p.primary.beginSplit(max(24, len(s.Groups)+2))
		return
	}
	p.primary.admin("config", addr, "merge-after", "1s")
	p.primary.admin("config", addr, "min-groups", "off")
	for from := time.Now(); time.Since(from) < 4*time.Second && !s.merging(); s = p.primary.status() {
	}
	if s.merging() {
		joined.ops.Add(1)
	}
}

func (p *pair) switchAndReshape() {
	p.start()
	for round := range *rounds {
		p.reshape(round)
		time.Sleep(time.Second)
		p.switchThroughFault()
	}
}

// recoverEach loses two of the standby's three nodes, and then switches. The primary has a copy of all that they had, so nothing may be missing.
func (p *pair) recoverEach() {
	p.start()
	for range 2 {
		time.Sleep(2 * time.Second)
		p.recoverFromOne(p.standby)
		p.start()
		p.switchOver()
	}
}

// followRecovered recovers the primary under load, which may lose writes that the standby has. The two must still end up the same.
func followRecovered() {
	p := foundPair()
	defer p.close()
	p.start()
	p.startReceipts(0) // In another database, a request would wait out the whole outage.
	for range 2 {
		time.Sleep(2 * time.Second)
		p.primary.net.set(p.primary.nodes()[1:], p.primary.nodes()[:1], stalled) // So the survivor is behind the standby.
		time.Sleep(3 * time.Second)
		kill(p.primary.nodes()[1:]...)
		p.primary.net.reset()
		p.primary.net.heal()
		p.setLink(oneWay)
		p.recoverFromOne(p.primary)
		p.start()
	}
	p.load.stop()
	time.Sleep(2 * time.Second)
	p.compareSites()
}

func (p *pair) recoverFromOne(site *attack) {
	lost := site.nodes()[1:]
	kill(lost...)
	for _, n := range lost {
		wipe(n)
	}
	start(lost...)
	out, status := "", 1
	for from := time.Now(); status != 0 && time.Since(from) < time.Minute; time.Sleep(time.Second) {
		out, status = site.try("recover", "--accept-loss", site.nodes()[0].addr)
	}
	recovered.expect(status == 0, "%s", out)
	p.struck += 2
	p.settle()
}

// narrow is for once the load has stopped. The judges then ask only the site that serves.
func (p *pair) narrow() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.members, p.forwarders = p.primary.nodes(), slices.Concat(p.forwarders[:1], p.primary.forwarders)
}

// compareSites reads all that each site has, by switching once more. It then salvages the one that has yielded.
func (p *pair) compareSites() {
	before := p.contentsAt(p.primary.forwarders[0])
	p.switchOver()
	before.requireSame(p.contentsAt(p.primary.forwarders[0]), "a switch")
	p.requireNoCrash()
	kill(p.standby.nodes()...)
	args, backup := []string{"salvage", "--fenced"}, filepath.Join(p.dir, "salvaged")
	for _, n := range p.standby.nodes() {
		args = append(args, n.dir)
	}
	out, status := tappet(append(args, backup)...)
	salvaged.expect(status == 0, "%s", out)
	spare := restoredFrom(backup)
	defer spare.close()
	before.requireSame(spare.contentsAt(spare.forwarders[0]), "a salvage of the standby")
	switched.faults.Add(p.struck)
	p.narrow()
}

func (p *pair) startDepot() *depot {
	for _, site := range []*attack{p.primary, p.standby} {
		site.admin("config", site.nodes()[0].addr, "scrub-every", "2s")
	}
	return &depot{variety: p.variety, keepers: p.startKeepers(4), gauges: p.startGauges()}
}

func (p *pair) keep(story func(*pair)) {
	defer p.close()
	d := p.startDepot()
	d.startNewestUsers()
	story(p)
	p.judgeDepot(d)
}

func (p *pair) judgeDepot(d *depot) {
	p.load.stop()
	p.primary.requireAlike()
	p.compareSites()
	d.readBack(must(p.dial(p.forwarders[0], 5*time.Second)))
	for _, promise := range []*promise{outlasting, gauged, fieldsLast, reloaded} {
		promise.faults.Add(p.struck)
	}
}

// keepInUpgradedPair has data of the older release in the primary, and upgrades each site before they are paired.
func keepInUpgradedPair() {
	newer := *program
	*program = *older
	p := foundPair()
	defer p.close()
	*program = newer
	both := p.forwarders
	p.forwarders, p.members = both[:1+3], p.primary.nodes() // The second cluster is not yet known by the first one's name.
	d := p.startDepot()
	time.Sleep(5 * time.Second)
	for _, site := range []*attack{p.standby, p.primary} {
		site.restartAs(newer, site.nodes()...)
		site.admin("upgrade", "finish", site.nodes()[0].addr)
	}
	p.remember(p.standby.nodes()...)
	time.Sleep(hearsay)
	kill(both[0])
	start(both[0])
	time.Sleep(time.Second)
	d.startNewestUsers()
	p.start()
	for range (*rounds + 1) / 2 {
		p.switchThroughFault()
	}
	p.judgeDepot(d)
}

func (p *pair) bustle(story func(*pair)) {
	defer p.close()
	p.load = startLightLoad(p.cluster, p.rng)
	b := &bustle{variety: p.variety}
	b.startLedgersAndQueues(4)
	b.startChanging()
	story(p)
	p.load.stop()
	time.Sleep(4 * time.Second) // The last holds end, and the last items are given back.
	p.compareSites()
	b.judge(b.closeBooks(), 0, 0)
}
