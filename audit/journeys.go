package main

import (
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"time"
)

// journeyCases fail nodes under a load of requests across groups, while backups are taken and nodes scrub every second.
func journeyCases() []trial {
	under := func(faults func(*attack) []fault, flags ...string) func() {
		return travelling(10, func(a *attack, _ []*node) { a.run(faults(a)) }, flags...)
	}
	cases := []trial{
		{"P117 journeys and transfers while processes fail", under((*attack).processFaults)},
		{"P117 journeys and transfers while the network fails", under((*attack).networkFaults)},
		{"P117 journeys and transfers while the network fails, with leases", under((*attack).networkFaults, "--leases")},
		{"P117 journeys and transfers while disks deceive", under((*attack).diskFaults)},
		{"P117 journeys and transfers through splits", travelling(10, (*attack).splits)},
		{"P121 requests that cannot span groups", overreach},
		{"P123 groups merge while nodes fail", mergeAmidFaults},
		{"P124 files rot on every node", travelling(10, (*attack).rot, "--log-bytes", "1MiB")},
		{"P111 a cell is lost while keys are lent", recoverLoans},
		{"P115 a partial backup after merges", quiet("case", 10, 46, (*attack).backUpPart)},
	}
	if *newer != "" {
		cases = append(cases, trial{"P112 nodes are upgraded, rolled back and upgraded", travelling(10, (*attack).roll)})
	}
	return cases
}

// An exchange is the light load, with banks and with ledgers whose keys have no tag.
type exchange struct {
	*variety
	banks []*bank
	saved []int64 // when each backup that succeeded began
}

func travelling(groups int, story func(a *attack, n []*node), flags ...string) func() {
	return func() {
		x := startExchange(groups, flags...)
		x.startBackups()
		story(x.attack, x.nodes())
		x.judge()
	}
}

func startExchange(groups int, flags ...string) *exchange {
	c, rng := forwardedCluster(5, groups, flags...), random(0)
	x := &exchange{variety: &variety{attack: &attack{cluster: c, load: startLightLoad(c, rng), rng: rng, doing: *oneCase}}}
	c.admin("config", c.nodes()[0].addr, "scrub-every", "1s")
	for i, database := range []int{0, 0, 0, 0, 0, 0, 1, 15} {
		b := &bank{name: fmt.Sprint("bank", i%6), database: database}
		x.banks = append(x.banks, b)
		b.open(c)
		for way := range 3 - min(database, 1) { // The cluster addresses have only database 0.
			for _, step := range []func(*caller){b.deal, b.deal, b.travel} {
				x.repeat(way, 50*time.Millisecond, func(c *caller) {
					c.database = database
					step(c)
				})
			}
		}
	}
	for i := range 3 {
		g := &ledger{tag: fmt.Sprint("spread", i, ":")}
		x.ledgers = append(x.ledgers, g)
		for way := range 3 {
			x.repeat(way, 80*time.Millisecond, func(c *caller) { g.step(c, x.load.fresh()) })
		}
	}
	x.repeat(0, time.Millisecond, func(c *caller) { c.keepBooks(time.Duration(200+c.rng.IntN(6000)) * time.Millisecond) })
	x.repeat(0, time.Second, func(*caller) { x.requireAlike() })
	time.Sleep(3 * time.Second)
	return x
}

// requireAlike looks at what the replicas' comparisons of their digests have found.
func (a *attack) requireAlike() {
	for _, g := range a.status().Groups {
		compared.expect(len(g.Odd)+len(g.Disputed) == 0, "%+v", g)
	}
}

func (x *exchange) startBackups() {
	x.repeat(0, 2*time.Second, func(c *caller) {
		from := now()
		if _, status := c.try("backup", pick(c.rng, c.nodes()...).addr, x.backupOf(from)); status == 0 {
			x.saved = append(x.saved, from)
		}
	})
}

func (x *exchange) backupOf(from int64) string {
	return filepath.Join(x.dir, fmt.Sprint("backup-", from))
}

// judge brings every node back, ends the load, and judges the record.
func (x *exchange) judge() {
	x.net.heal()
	start(x.nodes()...)
	x.settle(x.doing)
	x.load.stop()
	x.keepBooks(5 * time.Second)
	var final []logs
	for _, b := range x.banks {
		final = append(final, b.judge(x.cluster))
		for account := range accountsInBank { // Each of these fails if its key is still lent.
			for _, name := range []string{"log", "balance", "held", "sold"} {
				x.insistIn(b.database, "SET", b.key(account, name), "")
			}
		}
	}
	x.rng.Shuffle(len(x.saved), reflect.Swapper(x.saved))
	backups.expect(len(x.saved) > 0, "no backup succeeded")
	each(min(len(x.saved), 8), func(i int) { x.judgeBackup(x.saved[i], final) })
	for _, p := range []*promise{spanned, travelled, compared, backups} {
		p.faults.Add(x.struck)
	}
	x.judgeBy(x.cluster)
	x.conclude()
}

func (x *exchange) judgeBackup(from int64, final []logs) {
	spare := emptyCluster("restored")
	defer spare.close()
	plain := &node{addr: spare.host + ":21401"}
	spare.forwarders = []*node{nil, plain}
	spare.add("--plain", plain.addr)
	spare.found(3)
	spare.admin("restore", spare.nodes()[0].addr, x.backupOf(from))
	for i, b := range x.banks {
		saved := b.stored(spare)
		b.requireWhole(backups, saved, from)
		for account, log := range saved {
			whole := final[i][account]
			backups.expect(slices.Equal(log, whole[:min(len(log), len(whole))]), "%s has another %s", x.backupOf(from), b.key(account, "log"))
		}
	}
}

// mergeAmidFaults lets the groups fall to the 20 that five nodes keep, and strikes meanwhile. It then splits them and begins again,
// this time with backups. Those put off further merges, so that round need not end.
func mergeAmidFaults() {
	x := startExchange(40)
	n, merged := x.nodes(), func(s status) bool { return len(s.Groups) == 1+20 }
	mergeAndStrike := func(meanwhile func()) {
		x.admin("config", n[0].addr, "min-groups", "off")
		x.await("a merge", status.merging)
		meanwhile()
		for range 4 {
			x.strikeBriefly(n)
			joined.faults.Add(1)
			time.Sleep(time.Duration(500+x.rng.IntN(1500)) * time.Millisecond)
		}
		x.settle(x.doing)
	}
	x.admin("config", n[0].addr, "merge-after", "1s")
	mergeAndStrike(func() {})
	joined.expect(merged(x.await("the merges to end", merged)), "%s: too many groups are left", x.doing)
	x.admin("split", "--groups", "30", n[0].addr)
	mergeAndStrike(x.startBackups)
	x.judge()
}

// rot damages or deletes the files of every running node. Once all have said that they replaced them, all are killed, and must serve from those files.
func (a *attack) rot(n []*node) {
	for range 3 {
		time.Sleep(4 * time.Second)
		for _, m := range a.status().Nodes {
			scrubbed.expect(m.Scrub.Found == 0, "nothing was damaged, but %+v", m)
		}
		for _, m := range n {
			for _, path := range must(filepath.Glob(m.dir + "/store/*")) {
				a.spoilInPlace(path)
			}
		}
		a.struck += int64(len(n))
		before := a.status()
		a.await("the files to be replaced", func(s status) bool {
			for i, m := range s.Nodes {
				if m.Scrub.Found == 0 || len(m.Scrub.Damaged) > 0 || m.Scrub.Passes < before.Nodes[i].Scrub.Passes+2 {
					return false
				}
			}
			return len(s.Nodes) == len(n)
		})
		kill(n...)
		start(n...)
		scrubbed.expect(a.settle(a.doing), "the files that were replaced do not serve")
	}
}

// spoilInPlace deletes a snapshot or a log, or flips a bit near its start. Its node may have deleted it first.
func (a *attack) spoilInPlace(path string) {
	if ext := filepath.Ext(path); ext != ".log" && ext != ".snapshot" {
		return
	}
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return
	}
	defer file.Close()
	scrubbed.faults.Add(1)
	head := make([]byte, 4096)
	if size, _ := file.Read(head); size > 0 && a.rng.IntN(4) > 0 {
		at := a.rng.IntN(size)
		must(file.WriteAt([]byte{head[at] ^ 1}, int64(at)))
	} else {
		_ = os.Remove(path)
	}
}

// overreach sends what the manual says is too large to borrow, which must change nothing and leave nothing locked.
func overreach() {
	c := forwardedCluster(3, 10)
	defer c.close()
	large, write, read := string(make([]byte, 1<<20)), []string{"MSET", "a", "new"}, []string{"MGET", "a"}
	for i := range 6 {
		key := fmt.Sprint("{b}", i)
		c.insist(key, "SET", key+"large", large)
		write, read = append(write, key, large), append(read, key+"large")
	}
	c.insist("{b}", append([]string{"RPUSH", "{b}list"}, slices.Repeat([]string{"x"}, 8000)...)...)
	for range 4 {
		c.insist("{b}", "RPUSH", "{b}list", large)
	}
	each(200, func(i int) { c.insistIn(0, "SET", fmt.Sprint("link", i), fmt.Sprint("link", i+1)) })
	direct := c.caller(2, random(0))
	defer direct.hangUp()
	for _, args := range [][]string{write, read,
		{"EVAL", "redis.call('SET', KEYS[1], 'new') return redis.pcall('LPOP', '{b}list')", "1", "a"},
		{"EVAL", "redis.call('SET', KEYS[1], 'new') local key = 'link0' while key do key = redis.call('GETDEL', key) end", "1", "a"},
	} {
		reply := direct.send("", args).reply
		commands.expect(fmt.Sprintf("%.4s", reply) == "ERR ", "%.90q gets %.200v", args[:2], reply)
		for _, key := range []string{"a", "{b}0"} {
			commands.expect(c.insist(key, "DEL", key) == int64(0), "%.90q wrote %s", args[:2], key)
		}
		commands.expect(c.insist("{b}", "LLEN", "{b}list") == int64(8004) && c.insistIn(0, "GET", "link0") == "link1", "%.90q removed something", args[:2])
	}
}

// recoverLoans loses three nodes of one cell in the midst of transfers with another cell. The last transfers may be left half done,
// but earlier ones must be whole, none may run twice, and no key may stay lent.
func recoverLoans() {
	c, rng := forwardedCluster(10, 20), random(0)
	defer c.close()
	defer c.requireNoCrash()
	v := &variety{attack: &attack{cluster: c, load: newLoad(c), rng: rng, doing: *oneCase}}
	banks := make([]*bank, 8)
	for i := range banks {
		banks[i] = &bank{name: fmt.Sprint("bank", i)}
		banks[i].open(c)
		for range 4 {
			v.repeat(2, 10*time.Millisecond, banks[i].deal)
		}
	}
	time.Sleep(5 * time.Second)
	replicated := now()
	time.Sleep(5 * time.Second) // Readiness may be that old.
	c.settle(v.doing)
	s := v.status()
	voters := pick(rng, s.Groups[1:]...).Voters
	lost := slices.DeleteFunc(slices.Clone(c.nodes()), func(n *node) bool { return !slices.Contains(voters[:3], s.id(n)) })
	survivors := slices.DeleteFunc(slices.Clone(c.nodes()), func(n *node) bool { return !slices.Contains(voters[3:], s.id(n)) })
	c.net.split(lost, survivors) // so that the other cell knows of loans that the survivors do not
	time.Sleep(300 * time.Millisecond)
	kill(lost...)
	for _, n := range lost {
		c.forget(n)
	}
	c.net.reset()
	c.net.heal()
	time.Sleep(6 * time.Second)
	out, status := c.try("backup", "--partial", survivors[0].addr, filepath.Join(c.dir, "partial"))
	backups.expect(status == 3, "a partial backup exits with %d: %s", status, out[max(0, len(out)-400):])
	out, status = c.try("recover", "--accept-loss", survivors[0].addr)
	recovered.faults.Add(3)
	recovered.expect(status == 0, "%s", out)
	c.settle(v.doing)
	resumed := now()
	time.Sleep(5 * time.Second)
	v.load.stop()
	for _, b := range banks {
		final := b.stored(c)
		for account, log := range final {
			recovered.expect(len(slices.Compact(slices.Sorted(slices.Values(log)))) == len(log), "a transfer is twice in %s", b.key(account, "log"))
			c.insistIn(0, "DEL", b.key(account, "log"), b.key(account, "balance"))
		}
		b.dealings = slices.DeleteFunc(b.dealings, func(d *dealing) bool { return d.to > replicated && d.from < resumed })
		b.requireWhole(recovered, final, now())
	}
}
