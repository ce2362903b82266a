package main

import (
	"fmt"
	"slices"
	"time"
)

// changeCases fail nodes under a load of feeds, numbered databases and channels.
func changeCases() []trial {
	under := func(faults func(*attack) []fault) func() {
		return changing(10, func(a *attack, _ []*node) { a.run(faults(a)) })
	}
	return []trial{
		{"P103 feeds, databases and channels while processes fail", under((*attack).processFaults)},
		{"P103 feeds, databases and channels while the network fails", under((*attack).networkFaults)},
		{"P103 feeds, databases and channels while disks deceive", under((*attack).diskFaults)},
		{"P103 feeds, databases and channels in a flood, with leases", changing(10, (*attack).floods, "--leases")},
		{"P103 feeds, databases and channels through splits", changing(10, (*attack).splits)},
		{"P110 a second cell joins while nodes fail", changing(4, (*attack).growUnaided)},
		{"P111 three of five are lost, and their groups recovered", recoverLost},
	}
}

// A bustle is the light load, with the users of feeds, numbered databases and channels beside it.
type bustle struct {
	*variety
	trains   []*train
	channels []*channel
}

func startBustle(groups int, flags ...string) *bustle {
	c, rng := forwardedCluster(5, groups, flags...), random(0)
	b := &bustle{variety: &variety{attack: &attack{cluster: c, load: startLightLoad(c, rng), rng: rng, doing: *oneCase}}}
	b.startChanging()
	return b
}

func (b *bustle) startChanging() {
	for i := range 8 {
		t := &train{tag: fmt.Sprintf("{train%d}", i), writes: map[string]sale{}}
		b.trains = append(b.trains, t)
		b.insist(t.feed(), "FEED", t.feed(), "PREFIX", t.tag+"seat:", "MAXBYTES", fmt.Sprint(32<<20))
		b.repeat(i, 10*time.Millisecond, t.follow)
		b.repeat(i+1, 50*time.Millisecond, t.look)
		for way := range 3 {
			b.repeat(way, 30*time.Millisecond, func(c *caller) { t.write(c, b.load.fresh()) })
		}
	}
	b.repeat(0, time.Millisecond, func(c *caller) { c.keepBooks(time.Duration(200+c.rng.IntN(6000)) * time.Millisecond) })
	for _, database := range []int{1, 2, 7, 8, 14, 15} {
		g := &ledger{database: database} // With no tag, they all use the same keys.
		b.ledgers = append(b.ledgers, g)
		for way := range 4 {
			b.repeat(way%2, 25*time.Millisecond, func(c *caller) {
				c.database = database
				g.step(c, b.load.fresh())
			})
		}
	}
	for i := range 6 {
		ch := &channel{name: fmt.Sprint("news", i)}
		b.channels = append(b.channels, ch)
		b.repeat(i, 20*time.Millisecond, ch.publish)
		for way := range 3 {
			subscribe := pick(b.rng, []string{"SUBSCRIBE", ch.name}, []string{"PSUBSCRIBE", fmt.Sprint("ne*", i)})
			b.repeat(way, 100*time.Millisecond, func(c *caller) { ch.listen(b.load, c.at, subscribe...) })
		}
	}
}

// calm lets the load run with no fault. It returns when that began and ended, or no time at all if leaders kept changing.
func (b *bustle) calm() (from, to int64) {
	terms := func() (all []int) {
		for _, g := range b.status().Groups {
			all = append(all, g.Term)
		}
		return all
	}
	for range 4 {
		before := terms()
		time.Sleep(time.Second)
		from = now()
		time.Sleep(2 * time.Second)
		to = now()
		time.Sleep(time.Second)
		if slices.Equal(before, terms()) {
			return from, to
		}
	}
	return 0, 0
}

// closeBooks stops the load, and returns each train's feed once the holds have ended and `tappet changes` has had time to catch up.
func (b *bustle) closeBooks() (feeds [][]change) {
	b.load.stop()
	b.keepBooks(5 * time.Second)
	books := b.books()
	for _, t := range b.trains {
		all := t.stored(b.cluster)
		feeds = append(feeds, all)
		booked.ops.Add(int64(len(all)))
		booked.expect(slices.Equal(books[t.feed()], all), "it has %d changes of %s, which are not the feed's %d", len(books[t.feed()]), t.tag, len(all))
	}
	return feeds
}

func (b *bustle) judge(feeds [][]change, calmFrom, calmTo int64) {
	for i, t := range b.trains {
		t.judge(b.cluster, feeds[i])
	}
	for _, ch := range b.channels {
		ch.judge(calmFrom, calmTo)
	}
	fed.faults.Add(b.struck)
	published.faults.Add(b.struck)
	b.judgeBy(b.cluster)
	b.conclude()
}

func changing(groups int, story func(a *attack, n []*node), flags ...string) func() {
	return func() {
		b := startBustle(groups, flags...)
		from, to := b.calm()
		story(b.attack, b.nodes())
		b.net.heal()
		start(b.nodes()...)
		b.settle(b.doing)
		b.judge(b.closeBooks(), from, to)
	}
}

// growUnaided doubles a cluster that has too few groups for that, and strikes until it has added some, and a little longer.
func (a *attack) growUnaided(n []*node) {
	before := len(a.status().Groups)
	for i := range 5 {
		a.add("--zone", string(rune('a'+(i+2)%3)))
	}
	a.await("more groups", func(s status) bool { return len(s.Groups) > before })
	for range 6 {
		a.strikeBriefly(a.nodes())
		divided.faults.Add(1)
		time.Sleep(time.Duration(1000+a.rng.IntN(2000)) * time.Millisecond)
	}
	a.moved()
	divided.ops.Add(int64(len(a.status().Groups) - before))
}

// recoverLost loses three nodes at a time when the other two have every write, so that nothing may be missing afterwards.
func recoverLost() {
	b := startBustle(10)
	from, to := b.calm()
	n := b.nodes()
	b.strikeBriefly(n)
	b.settle(b.doing)
	time.Sleep(2 * time.Second)
	feeds := b.closeBooks()
	for _, lost := range n[2:] {
		b.forget(lost)
		b.add("--zone", lost.flag("--zone"))
	}
	b.struck += 3
	b.await("the newcomers to answer", func(status) bool { return b.nodes()[4].says("/healthz") })
	time.Sleep(5 * time.Second)
	out, _ := b.try("recover", n[0].addr)
	b.stillRefuses(n[0], out)
	out, status := b.try("recover", "--accept-loss", n[0].addr)
	recovered.faults.Add(3)
	recovered.expect(status == 0, "%s", out)
	b.settle(b.doing)
	for i, t := range b.trains {
		all := t.stored(b.cluster)
		last, before := all[len(all)-1], feeds[i][len(feeds[i])-1]
		recovered.expect(last.Op == "restored" && eraOf(last) != eraOf(before), "the feed of %s ends with %+v, after %+v", t.tag, last, before)
	}
	b.remember(n[2:]...)
	start(n[2:]...)
	for _, lost := range n[2:] {
		recovered.expect(lost.endsWithin(20*time.Second), "%s was given up, but goes on", lost.name)
		b.forget(lost)
	}
	b.judge(feeds, from, to)
}

// stillRefuses requires that a mere plan has changed nothing.
func (c *cluster) stillRefuses(n *node, plan string) {
	w := must(c.dial(n, time.Second))
	defer w.Close()
	_, refused := w.do("GET", "any").(serverError)
	recovered.expect(refused, "%s serves after the plan %s", n.name, plan)
}
