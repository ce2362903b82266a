package main

import (
	"fmt"
	"log"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// checkpointCases have keepers, gauges, holders of fields and changing functions at once, on nodes that save patches. They try P142 to P148.
func checkpointCases() []trial {
	cases := []trial{
		{"P142 patches, trials and fields while nodes die in their checkpoints", keeping(nil, (*depot).killSavers)},
		{"P142 patches, trials and fields while the network fails, with leases", keeping(nil, (*depot).cutAndDelay, "--leases")},
		// A node that is short of memory reads its transfers and backups from its files.
		{"P142 patches, trials and fields while patches are spoilt and nodes rebuilt", keeping([]string{"env", "GOMEMLIMIT=48MiB"}, (*depot).spoilPatches)},
		{"P142 patches, trials and fields through splits and merges", keeping(nil, (*depot).splitAndMerge)},
		{"P142 patches, trials and fields while memory and disks are full", keeping(nil, (*depot).fillUp, "--memory-bytes", "96MiB")},
	}
	if *older != "" {
		cases = append(cases, trial{"P142 patches, trials and fields through a rolling upgrade", keepThroughUpgrade})
	}
	return cases
}

// A depot is a cluster with those four kinds of users.
type depot struct {
	*variety
	keepers []*keeper
	gauges  []*gauge
	holders []*holder
	merges  atomic.Bool // No more backups are taken under load, since each would put those off.
}

func keeping(wrapper []string, story func(d *depot, n []*node), flags ...string) func() {
	return func() {
		d := startDepot(foundDepot(wrapper, flags...))
		defer d.close()
		d.startNewestUsers()
		story(d, d.nodes())
		d.judge()
	}
}

func foundDepot(wrapper []string, flags ...string) *cluster {
	*cores = max(*cores, 6)
	c := emptyCluster("case")
	c.flags, c.wrapper = flags, wrapper
	c.foundWithPlainAddresses(5, 10, "--log-bytes", "1MiB")
	c.forwarders = slices.Insert(c.forwarders, 0, c.startProxy())
	c.admin("config", c.nodes()[0].addr, "scrub-every", "2s")
	return c
}

func startDepot(c *cluster) *depot {
	d := &depot{variety: &variety{attack: &attack{cluster: c, load: newLoad(c), rng: random(0), doing: *oneCase}}}
	d.keepers, d.gauges = d.startKeepers(8), d.startGauges()
	d.repeat(0, time.Second, func(*caller) { d.requireAlike() })
	d.repeat(0, 8*time.Second, func(c *caller) {
		if d.merges.Load() {
			return
		}
		dir := filepath.Join(c.dir, "backup-"+d.load.fresh())
		if _, status := c.try("backup", pick(c.rng, c.nodes()...).addr, dir); status == 0 {
			out, status := tappet("restore", "--verify", dir)
			backups.expect(status == 0, "%s", out)
		}
		check(os.RemoveAll(dir))
	})
	return d
}

// startNewestUsers is for a cluster at format level 13.
func (d *depot) startNewestUsers() {
	d.holders = d.startHolders()
	d.startReloading()
}

// judge restarts every node, and reads everything back. It then does so from a backup.
func (d *depot) judge() {
	n := d.nodes()
	d.settle(d.doing)
	d.load.stop()
	patches := 0
	kill(n...)
	for _, m := range n {
		patches += len(m.patches())
	}
	outlasting.expect(patches > 0, "no node rests on a patch, so this has tested too little")
	start(n...)
	d.struck++
	d.settle(d.doing)
	d.readBack(must(d.dial(d.forwarders[1], 5*time.Second)))
	d.admin("backup", n[0].addr, d.dir+"/backup")
	spare := newCluster("restored", 1, 3)
	defer spare.close()
	spare.admin("restore", spare.nodes()[0].addr, d.dir+"/backup")
	for _, h := range d.holders { // The backup may have been taken before those had gone.
		h.holds = slices.DeleteFunc(h.holds, func(f *fieldHold) bool { return f.gone })
	}
	d.readBack(must(spare.dial(spare.nodes()[0], 5*time.Second)))
	d.requireAlike()
	d.requireNoCrash()
	log.Printf("%s: the nodes came back from %d patches", d.doing, patches)
	for _, p := range []*promise{outlasting, gauged, fieldsLast, reloaded, compared} {
		p.faults.Add(d.struck)
	}
}

func (d *depot) readBack(w *wire) {
	defer w.Close()
	for _, k := range d.keepers {
		k.compareAll(w)
	}
	for _, g := range d.gauges {
		g.judge(w)
	}
	for _, h := range d.holders {
		h.judge(w)
	}
}

// patches returns the paths of the node's checkpoints that begin with a patch's version, behind the header of their first chunk.
func (n *node) patches() []string {
	const headerBytes, patchVersion = 8, 8
	return slices.DeleteFunc(must(filepath.Glob(n.dir+"/store/*.snapshot")), func(path string) bool {
		data, _ := os.ReadFile(path)
		return len(data) <= headerBytes || data[headerBytes] != patchVersion
	})
}

// killSavers kills one node or all at a moment when one has an unfinished checkpoint.
func (a *attack) killSavers(n []*node) {
	for from := time.Now(); time.Since(from) < time.Minute; time.Sleep(3 * time.Second) {
		saver := pick(a.rng, n...)
		for looking := time.Now(); len(must(filepath.Glob(saver.dir+"/store/*.snapshot.*.tmp"))) == 0 && time.Since(looking) < 5*time.Second; {
			time.Sleep(200 * time.Microsecond)
		}
		kill(saver)
		kill(pick(a.rng, nil, nil, []*node{pick(a.rng, n...)}, n)...)
		start(n...)
		a.struck++
		a.settle(a.doing)
	}
}

func (a *attack) cutAndDelay(n []*node) {
	for from := time.Now(); time.Since(from) < time.Minute; time.Sleep(2 * time.Second) {
		n = slices.Concat(n[2:], n[:2])
		pick(a.rng, func() { a.net.set(n, n, 40*time.Millisecond) }, func() { a.net.split(n[:2], n[2:]) }, func() { a.net.set(n[2:], n[:2], stalled) },
			func() { // They wake cut off, so nothing tells them that they are deposed.
				signal(syscall.SIGSTOP, n[:2]...)
				time.Sleep(2 * time.Second)
				a.net.split(n[:2], n[2:])
				signal(syscall.SIGCONT, n[:2]...)
			})()
		time.Sleep(2500 * time.Millisecond)
		a.net.heal()
		a.struck++
	}
}

// spoilPatches harms a stopped node's patch, or wipes the node. The others then have to send it whole groups.
func (a *attack) spoilPatches(n []*node) {
	for i, from := 0, time.Now(); time.Since(from) < time.Minute; i++ {
		time.Sleep(5 * time.Second)
		victim := n[i%len(n)]
		kill(victim)
		if patches := victim.patches(); len(patches) == 0 || i%3 == 2 {
			wipe(victim)
		} else {
			pick(a.rng, flipBit, halve, remove)(a.rng, pick(a.rng, patches...))
		}
		start(victim)
		a.struck++
		a.settle(a.doing)
	}
}

func (d *depot) splitAndMerge(n []*node) {
	time.Sleep(5 * time.Second)
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		out, status := d.try("split", "--groups", "28", n[0].addr)
		divided.expect(status == 0, "%s: %s", d.doing, out[max(0, len(out)-400):])
	}()
	strike := func() {
		for range 3 {
			time.Sleep(time.Duration(1500+d.rng.IntN(2000)) * time.Millisecond)
			d.strikeBriefly(n)
		}
		d.settle(d.doing)
	}
	d.await("the split to begin", func(s status) bool { return len(s.Groups) > 1+10 })
	d.merges.Store(true)
	strike()
	<-ended
	d.admin("config", n[0].addr, "merge-after", "1s")
	d.admin("config", n[0].addr, "min-groups", "off")
	d.await("a merge", status.merging)
	strike()
	time.Sleep(10 * time.Second)
}

// fillUp writes until the nodes refuse, and restarts some while they are full. Then two of them can write no file.
func (a *attack) fillUp(n []*node) {
	junk := strings.Repeat("x", 200<<10)
	for round := range 2 {
		time.Sleep(5 * time.Second)
		var keys []string
		for c := a.caller(0, a.rng); ; {
			if keys = append(keys, fmt.Sprint("junk", len(keys))); isFull(c.send("", []string{"SET", keys[len(keys)-1], junk}).reply) {
				c.hangUp()
				break
			}
		}
		time.Sleep(2 * time.Second)
		kill(n[:2+3*round]...)
		start(n...)
		a.settle(a.doing)
		w := must(a.dial(a.forwarders[0], 5*time.Second))
		for _, key := range keys {
			w.insist([]string{"DEL", key})
		}
		w.Close()

		victims := n[round:][:2]
		for _, m := range victims {
			check(unix.Prlimit(int(m.pid.Load()), unix.RLIMIT_FSIZE, &unix.Rlimit{}, nil))
		}
		time.Sleep(4 * time.Second)
		kill(victims...)
		start(n...)
		a.settle(a.doing)
		a.struck += 3
	}
	time.Sleep(10 * time.Second)
}

// keepThroughUpgrade begins on the older release. Two nodes go back to that after they have saved checkpoints, and its proxy serves to the end.
func keepThroughUpgrade() {
	newer := *program
	*program = *older
	c := foundDepot(nil)
	defer c.close()
	*program = newer
	d, n := startDepot(c), c.nodes()
	d.restartAs(newer, n[:3]...)
	time.Sleep(14 * time.Second)
	d.restartAs(*older, n[:2]...)
	d.restartAs(newer, n[0], n[1], n[3], n[4])
	for _, m := range n {
		upgraded.expect(len(m.patches()) == 0, "%s has saved a patch before the upgrade was finished", m.name)
	}
	d.admin("upgrade", "finish", n[1].addr)
	time.Sleep(hearsay)
	d.startNewestUsers()
	for range 4 {
		d.strikeBriefly(n)
		time.Sleep(4 * time.Second)
	}
	upgraded.faults.Add(d.struck)
	d.judge()
}
