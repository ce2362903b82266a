package main

import (
	"errors"
	"fmt"
	"os"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	goclient "github.com/harrowgate/tappet/client"
)

// slowCases make every disk or link slow, or a link thin, and then ask for the five seconds.
func slowCases() []trial {
	const ms = time.Millisecond
	return []trial{
		{"B33 the Go client in a split, with far links", loaded(5, 60, func(a *attack, n []*node) { a.net.set(n, n, 125*ms); a.goThroughSplit() })},
		{"B33 the Go client in a split, with slow disks", loaded(5, 60, func(a *attack, n []*node) { a.slowDisks(200 * ms); a.goThroughSplit() })},
		{"B33 an election on far links is no overload", quiet("case", 5, 60, (*attack).electionUnderCalls)},
		{"B34 a follower returns to a busy group", quiet("case", 5, 1, (*attack).busyReturn, "--log-bytes", "64MiB")},
		{"B35 two laggards are needed on far links", loaded(5, 60, (*attack).laggards, "--log-bytes", "4MiB")},
		{"P32 two go deaf on far links", loaded(5, 60, func(a *attack, n []*node) {
			a.failOvers(func() { a.net.set(n, n, 150*ms) }, func(n []*node) { a.net.set(n[2:], n[:2], stalled) })
		})},
		{"P7 two die, with round trips of 400 ms", loaded(5, 60, func(a *attack, n []*node) {
			a.failOvers(func() { a.net.set(n, n, 200*ms) }, func(n []*node) { kill(n[:2]...) })
		})},
		{"B37 two die, with syncs of 400 ms", loaded(5, 60, func(a *attack, n []*node) {
			a.slowDisks(400 * ms)
			a.failOvers(func() {}, func(n []*node) { kill(n[:2]...) })
			quickDisks(n)
		})},
		{"B37 the power fails, with syncs of 200 ms", loaded(5, 60, func(a *attack, n []*node) { a.slowPowerCut(n, 200*ms) })},
		{"B67 the power fails, with syncs of 300 ms", loaded(5, 60, func(a *attack, n []*node) {
			a.slowPowerCut(n, 300*ms)
			a.allLive()
			quickDisks(n)
		})},
		{"B65 three restart on far links, and two are behind", loaded(5, 60, (*attack).farRestart, "--log-bytes", "1MiB")},
		{"B59 a node's large packets are lost", quiet("case", 5, 12, (*attack).wrongMTU)},
		{"B39 a follower returns over a link with room", quiet("case", 5, 12, (*attack).thinReturn, "--log-bytes", "64MiB")},
		{"B40 a large write on thin links", quiet("case", 5, 5, (*attack).thinLargeWrite)},
		{"P35 a far node rests before it leads again", loaded(5, 60, (*attack).rests)},
		{"P36 all links are far", loaded(5, 60, func(a *attack, n []*node) {
			a.undisturbed(func() { a.net.set(n, n, 50*ms); time.Sleep(15 * time.Second) })
		})},
		{"P37 a node returns from a split", loaded(5, 1, (*attack).returns)},
	}
}

// slowSyncs has strace delay every sync of these nodes from their next start. It denies them asynchronous writes, whose
// ends it could not delay. It also stops each thread at every call until its first sync, which tells on a busy machine (B119).
func slowSyncs(delay time.Duration, nodes ...*node) {
	for _, n := range nodes {
		n.wrapper = traced("-e", "trace=io_setup,fsync,fdatasync",
			"-e", "inject=io_setup:error=ENOSYS", "-e", fmt.Sprintf("inject=fsync,fdatasync:delay_exit=%dms", delay.Milliseconds()))
	}
}

func traced(flags ...string) []string {
	return append([]string{"strace", "-D", "-f", "--seccomp-bpf", "-qq", "-o", os.DevNull}, flags...)
}

func (a *attack) slowDisks(delay time.Duration) {
	kill(a.nodes()...)
	slowSyncs(delay, a.nodes()...)
	start(a.nodes()...)
	a.allLive()
	a.struck += 5
	from := time.Now()
	if a.ask("SET", "{e}slow", "x") == "OK" && time.Since(from) < delay {
		panic("the disks are not slow")
	}
}

// quickDisks stops nodes, and ends their slowness.
func quickDisks(nodes []*node) {
	kill(nodes...)
	for _, n := range nodes {
		n.wrapper = nil
	}
}

func (a *attack) slowPowerCut(n []*node, delay time.Duration) {
	kill(n...)
	reboot(n...)
	slowSyncs(delay, n...)
	start(n...)
	a.struck += 5
	a.reached(n)
}

// failOvers takes the two nodes that lead most away from the other three, three times.
func (a *attack) failOvers(slow func(), takeTwo func([]*node)) {
	for range 3 {
		n := a.byLeading()
		slow()
		time.Sleep(3 * time.Second)
		takeTwo(n)
		a.struck += 2
		a.reached(n[2:])
		a.net.heal()
		start(n...)
		if n[0].wrapper == nil {
			a.settle(a.doing)
		} else { // its syncs are slow
			a.allLive()
		}
	}
}

// allLive stands in for settle. A voter that needs a second to store what it is sent is rightly not ready, though it votes.
func (a *attack) allLive() {
	time.Sleep(hearsay)
	a.await("every voter to be live", func(s status) bool {
		for _, g := range s.Groups {
			if g.Live < min(5, len(a.nodes())) {
				return false
			}
		}
		return len(s.Groups) > 0
	})
}

// goThroughSplit requires that, well into a split, every call of the Go client is done within 5 s.
func (a *attack) goThroughSplit() {
	store := a.goClient(nil)
	n := a.byLeading()
	a.cut(n[:2], n[2:])
	a.struck++
	time.Sleep(6 * time.Second)
	var calls sync.WaitGroup
	for i := range 600 {
		calls.Go(func() {
			err := a.load.call(store, 5*time.Second, a.load.count(i%tags))
			goCalls.expect(err == nil, "%s: %v", a.doing, err)
		})
		time.Sleep(10 * time.Millisecond)
	}
	calls.Wait()
}

// electionUnderCalls has four clients start 1,000 calls a second each, a small part of what the cluster can do.
func (a *attack) electionUnderCalls(n []*node) {
	a.net.set(n, n, 125*time.Millisecond)
	time.Sleep(3 * time.Second)
	var all sync.WaitGroup
	finished := func(call *goclient.Call) {
		goCalls.expect(!errors.Is(call.Err, goclient.ErrOverloaded), "%s: %v", a.doing, call.Err)
		all.Done()
	}
	from := time.Now()
	for range 4 {
		store := a.goClient(nil)
		all.Go(func() {
			for i := 0; time.Since(from) < 9*time.Second; time.Sleep(5 * time.Millisecond) {
				for ; i < int(time.Since(from).Milliseconds()); i++ {
					all.Add(1)
					store.Go(&goclient.Call{Command: goclient.Command{Kind: goclient.Incr, Keys: []string{fmt.Sprint(i % 1000)}}, Finished: finished})
				}
			}
		})
	}
	time.Sleep(2 * time.Second)
	a.net.split(n[:2], n[2:])
	goCalls.faults.Add(1)
	all.Wait()
}

// trickle rewrites a value of 1,000 bytes for every tag, each period, until stop is called.
func (a *attack) trickle(period time.Duration) (stop func()) {
	var over atomic.Bool
	var writers sync.WaitGroup
	for tag := range tags {
		writers.Go(func() {
			c := a.load.client(time.Second)
			defer c.close()
			time.Sleep(period * time.Duration(tag) / tags)
			for tick := time.Tick(period); !over.Load(); <-tick {
				c.perform(tag, 0, &op{Op: "set", Keys: []string{fmt.Sprintf("{%d}ballast", tag)}, Values: []string{strings.Repeat("v", 1000)}, blind: true})
			}
		})
	}
	return func() { over.Store(true); writers.Wait() }
}

// laggards has two nodes miss some writes, and return just as two others fail. The data is under 2 MB.
func (a *attack) laggards(n []*node) {
	kill(n[3:]...)
	stop := a.trickle(25 * time.Millisecond)
	time.Sleep(8 * time.Second)
	stop()
	a.net.set(n, n, 100*time.Millisecond)
	kill(n[:2]...)
	start(n[3:]...)
	a.struck += 4
	a.reached(n[2:])
}

// farRestart leaves one node of three with the log, which must send the others a snapshot of every group: 16 MB in all.
func (a *attack) farRestart(n []*node) {
	kill(n[3:]...)
	each(tags, func(tag int) {
		key, c := fmt.Sprintf("{%d}ballast", tag), a.load.client(time.Second)
		defer c.close()
		c.perform(tag, 10*time.Second, &op{Op: "set", Keys: []string{key}, Values: []string{strings.Repeat("v", 125_000)}, token: newToken(), blind: true})
	})
	time.Sleep(2 * time.Second) // for the log to be replaced by snapshots
	kill(n...)
	a.net.set(n, n, 125*time.Millisecond)
	start(n[2:]...)
	a.struck += 5
	a.reached(n[2:])
}

// wrongMTU loses a node's large packets. Once its groups have gone, so do the large writes, but it must rest all the same.
func (a *attack) wrongMTU(n []*node) {
	a.allLead()
	stop, from := a.trickle(time.Second), time.Now()
	a.net.mtus.Store(n[0], 900)
	yields.faults.Add(1)
	for n[0].leading() > 0 && time.Since(from) < hearsay {
		time.Sleep(50 * time.Millisecond)
	}
	stop()
	lost := time.Now()
	yields.expect(n[0].leading() == 0, "%s: it keeps its groups", a.doing)
	for ; time.Since(lost) < 22*time.Second; time.Sleep(200 * time.Millisecond) {
		yields.expect(n[0].leading() == 0, "%s: it leads again after %v", a.doing, time.Since(lost))
	}
}

// leading counts the groups with keys that a node itself says that it leads.
func (n *node) leading() (groups int) {
	return len(regexp.MustCompile(`(?m)^tappet_replica_leading\{group="[1-9]\d*"\} 1`).FindAllString(n.metrics(), -1))
}

// thinReturn writes 300 kB a second, of which one node misses 10 s. Each link to it carries twice its share.
func (a *attack) thinReturn(n []*node) {
	defer a.trickle(tags * time.Second / 300)()
	kill(n[4])
	time.Sleep(10 * time.Second)
	a.net.narrow(n, n[4:], 180_000)
	start(n[4])
	unaided.faults.Add(2)
	time.Sleep(hearsay)
	a.settle(a.doing)
}

// busyReturn wipes a node of a group that holds 12 MB, and takes 1.3 MB a second. Its link carries 3.
func (a *attack) busyReturn(n []*node) {
	for i := range 12 {
		a.ask("SET", fmt.Sprint("{e}", i), strings.Repeat(newToken(), 28_000))
	}
	defer a.trickle(100 * time.Millisecond)()
	last := a.byLeading()[4:]
	kill(last...)
	wipe(last[0])
	a.net.narrow(n, last, 3_000_000)
	start(last...)
	unaided.faults.Add(2)
	a.settle(a.doing)
}

// thinLargeWrite stores a value that needs 2 s on any link. Other groups must go on meanwhile.
func (a *attack) thinLargeWrite(n []*node) {
	a.net.narrow(n, n, 500_000)
	goCalls.faults.Add(1)
	a.unbroken(n, func() {
		err := a.load.call(a.goClient(nil), 25*time.Second, &op{Op: "set", Keys: []string{"{0}plan"}, Values: []string{strings.Repeat("x", 1<<20)}})
		goCalls.expect(err == nil, "%s: %v", a.doing, err)
	})
}

// rests counts from the fault's start, which is before the node gave the last of its groups away.
func (a *attack) rests(n []*node) {
	var from time.Time
	a.givesWay(n, func(m *node) func() { from = time.Now(); return a.slowLinks(m) })
	yields.expect(time.Since(from) >= 25*time.Second, "%s: it led again after %v", a.doing, time.Since(from))
	a.struck++
}

// undisturbed requires that no group has an election meanwhile.
func (a *attack) undisturbed(meanwhile func()) {
	terms := func() (sum int) {
		for _, g := range a.status().Groups {
			sum += g.Term
		}
		return sum
	}
	before := terms()
	for last := 0; last != before; last, before = before, terms() { // until groups have been handed to where they belong
		time.Sleep(2 * time.Second)
	}
	meanwhile()
	a.struck++
	steady.faults.Add(1)
	elections := terms() - before
	steady.expect(elections == 0, "%s: %d elections", a.doing, elections)
}

// returns cuts off a node that leads nothing, for long enough to have stood many times.
func (a *attack) returns([]*node) {
	n := a.byLeading()
	a.undisturbed(func() {
		a.cut(n[4:], n[:4])
		time.Sleep(6 * time.Second)
		a.net.heal()
		time.Sleep(2 * time.Second)
		kill(n[4])
		start(n[4])
		a.settle(a.doing)
	})
}
