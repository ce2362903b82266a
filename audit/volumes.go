package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"time"
)

// volumeCases change what a node finds at its path, and require that it destroys nothing.
func volumeCases() []trial {
	return []trial{
		{"B1 volumes are mounted under running nodes", loaded(7, 12, (*attack).lateVolumes, "--log-bytes", "1MiB")},
		{"B1 init meets volumes that came late", loaded(5, 6, (*attack).initOverVolumes)},
		{"B7 a file is missing while its groups move away", loaded(5, 6, (*attack).missingWhileMoving, "--log-bytes", "1MiB")},
		{"P51 a file is missing, and the maps are old", quiet("case", 6, 12, (*attack).missingAmongOldMaps, "--log-bytes", "1MiB")},
		{"B42 a disk is damaged beside one that hangs", mendedDisk((*attack).besideAHungDisk)},
		{"B42 a disk is damaged, and a quorum lasts for one commit", mendedDisk((*attack).forOneCommit)},
		{"B13 the power fails during a start", quiet("case", 1, 2, (*attack).tornStart)},
		{"P39 a sole node reboots", quiet("case", 1, 2, (*attack).soleReboot)},
		{"B15 the directory has another program's store", quiet("case", 3, 2, (*attack).foreignStore)},
		{"B15 tools are pointed at files that they did not make", foreignFiles},
		{"B21 another user made the witness directory", quiet("case", 1, 2, (*attack).foreignWitness)},
		{"B43 a sole node is started without its store", quiet("case", 1, 2, (*attack).soleWithoutStore)},
	}
}

// unmount leaves stopped nodes with no directory.
func unmount(nodes ...*node) {
	for _, n := range nodes {
		check(os.Rename(n.dir, n.dir+".volume"))
	}
}

// mount does to a path what mounting its volume would, between two system calls of the node.
func mount(nodes ...*node) {
	for _, n := range nodes {
		signal(syscall.SIGSTOP, n)
		time.Sleep(100 * time.Millisecond)
		check(os.Rename(n.dir, n.dir+".covered"))
		check(os.Rename(n.dir+".volume", n.dir))
		signal(syscall.SIGCONT, n)
	}
}

// lateVolumes starts three of seven nodes without their volumes. Only those can bring back the groups that are on all three.
func (a *attack) lateVolumes(n []*node) {
	s := a.status()
	var late []*node
	for _, g := range s.Groups[1:] {
		inMap := func(id int) int { return slices.Index(s.Groups[0].Members, id) }
		slices.SortStableFunc(g.Members, func(x, y int) int { return inMap(x) - inMap(y) })
		if inMap(g.Members[0]) < 0 { // so group 0 keeps its majority, and admits the empty directories
			late = slices.DeleteFunc(slices.Clone(n), func(m *node) bool { return !slices.Contains(g.Members[:3], s.id(m)) })
		}
	}
	kill(late...)
	unmount(late...)
	start(late...)
	a.await("the empty directories to be admitted", func(s status) bool { return len(s.Nodes) > 0 && s.Nodes[len(s.Nodes)-1].ID == 10 })
	time.Sleep(3 * time.Second)
	mount(late...)
	a.fillLogs(3 * time.Second)
	signal(syscall.SIGTERM, late...)
	for _, m := range late {
		m.endsWithin(10 * time.Second)
	}
	kill(late...)
	a.struck += 6
}

// fillLogs writes large values to every group that takes them, so that nodes begin new files and take snapshots.
func (a *attack) fillLogs(length time.Duration) {
	from, value := time.Now(), strings.Repeat("v", 30_000)
	each(4, func(int) {
		c := a.load.client(100 * time.Millisecond)
		defer c.close()
		for tag := 0; time.Since(from) < length; tag = (tag + 1) % tags {
			c.perform(tag, 0, &op{Op: "set", Keys: []string{fmt.Sprintf("{%d}ballast", tag)}, Values: []string{value}, blind: true})
			time.Sleep(10 * time.Millisecond)
		}
	})
}

// initOverVolumes has five machines boot, mount their volumes just after their nodes have started, and run init.
func (a *attack) initOverVolumes(n []*node) {
	kill(n...)
	unmount(n...)
	start(n...)
	for _, m := range n {
		m.await("/healthz")
	}
	time.Sleep(500 * time.Millisecond)
	mount(n...)
	a.try(append([]string{"init", "--groups", "6", "--timeout", "5s"}, addrs(n)...)...)
	kill(n...)
	a.struck += 5
}

// missingWhileMoving begins to remove a node that is down. Two others then die, and it starts without its snapshots.
// Once those are put back, three of five voters are up with all their files.
func (a *attack) missingWhileMoving(n []*node) {
	a.fillLogs(3 * time.Second)
	time.Sleep(time.Second)
	kill(n[2])
	successor := a.add()
	a.await("the successor to join", func(s status) bool { return len(s.Nodes) == 6 })
	signal(syscall.SIGSTOP, successor) // so the moves do not end
	removal := exec.Command(*program, "node", "remove", a.url(n[3].addr), n[2].name)
	check(removal.Start())
	a.await("moves to begin", func(s status) bool { return s.Unsettled > 2 })
	time.Sleep(time.Second)
	_ = removal.Process.Kill()
	_ = removal.Wait()
	kill(n[:2]...)
	hidden := must(filepath.Glob(n[2].dir + "/store/*.snapshot"))
	putBack := a.hide(hidden)
	start(n[2])
	time.Sleep(4 * time.Second)
	kill(n[2])
	putBack()
	start(n[2])
	_, ok := a.serving(n[2:])
	contained.expect(ok && len(hidden) > 0, "%s: %d files were put back, and three of five do not serve", a.doing, len(hidden))
	a.struck += 5
	signal(syscall.SIGCONT, successor)
	start(n...)
	a.await("the node to leave the map", func(s status) bool { return len(s.Nodes) == 5 })
	a.forget(n[2])
}

// missingAmongOldMaps takes the small files of three nodes back to before a removal gave them more groups. One also starts
// without those groups' snapshots, and takes writes for the rest. Once all is put back, three of five have all their files.
func (a *attack) missingAmongOldMaps(n []*node) {
	swap := func(from, to string) {
		for _, m := range n[:3] {
			for _, name := range []string{"member", "store/identity"} {
				aside := filepath.Join(a.dir, m.name+"-"+filepath.Base(name))
				check(os.WriteFile(aside+to, must(os.ReadFile(filepath.Join(m.dir, name))), 0o600))
				if from != "" {
					check(os.WriteFile(filepath.Join(m.dir, name), must(os.ReadFile(aside+from)), 0o600))
				}
			}
		}
	}
	before := a.status()
	swap("", ".old")
	a.remove([]*node{n[5], n[4], n[3], n[2], n[1], n[0]}, func() {})
	a.fillLogs(2 * time.Second)
	sold := a.sellEverywhere()
	kill(n...)
	swap(".old", ".new")
	var hidden []string
	for id, g := range before.Groups {
		if !slices.Contains(g.Members, before.id(n[0])) {
			hidden = append(hidden, must(filepath.Glob(fmt.Sprintf("%s/store/%d-*.snapshot", n[0].dir, id)))...)
		}
	}
	putBack := a.hide(hidden)
	start(n[:3]...)
	time.Sleep(3 * time.Second)
	a.fillLogs(6 * time.Second)
	kill(n...)
	putBack()
	start(n[:4]...)
	contained.faults.Add(4)
	a.net.split(n[2:3], n) // the fourth has the map, and the first is needed
	_, ok := a.serving([]*node{n[0], n[1], n[3]})
	contained.expect(ok && len(hidden) > 0, "%s: %d files were put back, and three of five do not serve", a.doing, len(hidden))
	a.stillSold(contained, sold, time.Second, n[:2]...)
}

func (a *attack) hide(paths []string) (putBack func()) {
	for _, path := range paths {
		check(os.Rename(path, filepath.Join(a.dir, filepath.Base(path))))
	}
	return func() {
		for _, path := range paths {
			check(os.Rename(filepath.Join(a.dir, filepath.Base(path)), path))
		}
	}
}

// mendedDisk has one follower of three run with a bad bit for a while. The other then dies, and the bit is put right.
// The two that are left have every byte, so they must serve with no operator.
func mendedDisk(run func(a *attack, leader, damaged, other *node)) func() {
	return quiet("case", 3, 1, func(a *attack, n []*node) {
		value, leader := newToken(), a.leaderOf("{e}")
		n = slices.DeleteFunc(slices.Clone(n), func(m *node) bool { return m == leader })
		for _, v := range []string{value, "later", "last"} {
			a.ask("SET", "{e}seat", v)
			time.Sleep(300 * time.Millisecond)
		}
		kill(n[0])
		mend := flipIn(n[0], value)
		run(a, leader, n[0], n[1])
		kill(n...)
		mend()
		start(n[0])
		contained.faults.Add(3)
		_, ok := a.serving(a.nodes())
		contained.expect(ok, "%s: two of three have every byte, and do not serve", a.doing)
	})
}

func (a *attack) besideAHungDisk(_, damaged, other *node) {
	defer hang(other)()
	time.Sleep(hearsay)
	start(damaged)
	time.Sleep(hearsay)
	signal(syscall.SIGKILL, other)
}

func (a *attack) forOneCommit(leader, damaged, other *node) {
	applied := func() float64 { return leader.metric(`tappet_replica_applied_index{group="1"}`) }
	a.net.set([]*node{other}, []*node{leader}, 250*time.Millisecond)
	before := applied()
	start(damaged)
	for from := time.Now(); applied() == before && time.Since(from) < hearsay; {
		time.Sleep(10 * time.Millisecond)
	}
	a.net.split([]*node{other}, []*node{leader})
	time.Sleep(200 * time.Millisecond)
}

var logWrite = regexp.MustCompile(`pwrite64\(\d+<.*/(store/[^/]*\.log)>, .*, \d+, (\d+)|aio_fildes=\d+<.*/(store/[^/]*\.log)>.*aio_offset=(\d+)`)

// tornStart sees where a start first writes to the log. It then goes back to the disk as it was, and tears that write.
func (a *attack) tornStart(n []*node) {
	sole, trace := n[0], filepath.Join(a.dir, "trace")
	time.Sleep(2 * time.Second)
	sold := a.sellEverywhere()
	last := a.load.sale(0)
	a.load.client(time.Second).perform(0, 0, last)
	sold[0] = last.Keys
	kill(sole)
	copyDisk(sole)
	reboot(sole)
	sole.wrapper = []string{"strace", "-D", "-f", "-y", "-s1", "-o", trace, "-e", "trace=pwrite64,io_submit"}
	start(sole)
	a.vouch(n[:1]) // see soleReboot
	sole.await("/readyz")
	kill(sole)
	sole.wrapper = nil
	deceive(sole)
	first := logWrite.FindStringSubmatch(string(must(os.ReadFile(trace))))
	var offset int64
	must(fmt.Sscan(first[2]+first[4], &offset))
	if file, err := os.OpenFile(filepath.Join(sole.dir, first[1]+first[3]), os.O_WRONLY, 0); err == nil { // unless the start made it
		must(file.WriteAt([]byte("neither the old contents nor the new"), offset))
		check(file.Close())
	}
	kept.faults.Add(2)
	start(sole)
	a.vouch(n[:1])
	if !a.settle(a.doing) {
		return
	}
	for tag, keys := range sold {
		o := &op{Op: "get", Keys: keys}
		a.load.client(time.Second).perform(tag, 0, o)
		kept.expect(o.Outcome == "ok" && !slices.Contains(o.Saw, nil), "%s: %s is lost", a.doing, keys[0])
	}
}

// soleReboot requires that a sole node needs no operator, as P39 says. It does need one, which is the cost of B2,
// so the case fails. It goes on to require that a vouch is enough.
func (a *attack) soleReboot(n []*node) {
	kill(n...)
	reboot(n...)
	start(n...)
	unaided.faults.Add(1)
	if !a.settle(a.doing) {
		a.vouch(n)
		a.settle(a.doing + ", and is vouched for")
	}
}

const foreignText = `{"client":1,"op":"set","keys":["k"],"values":["v"],"call":1,"return":2,"outcome":"ok"}` + "\n"

func plant(path string) string {
	check(os.MkdirAll(filepath.Dir(path), 0o700))
	check(os.WriteFile(path, []byte(foreignText), 0o600))
	spared.faults.Add(1)
	return path
}

func unharmed(path string) {
	text, err := os.ReadFile(path)
	spared.expect(string(text) == foreignText, "%s now has %.30q (%v)", path, text, err)
}

// foreignStore starts a replacement twice on a directory that is not empty. It may well refuse.
func (a *attack) foreignStore(n []*node) {
	kill(n[2])
	wipe(n[2])
	defer unharmed(plant(n[2].dir + "/store/payments.db"))
	for range 2 {
		start(n[2])
		n[2].endsWithin(12 * time.Second)
		kill(n[2])
	}
}

func foreignFiles() {
	for name, args := range map[string][]string{
		"why.html":   {"torture", "--nodes", "3", "--html", "why.html"},
		"run.jsonl":  {"check", "--html", "run.jsonl", "run.jsonl"},
		"nodes.json": {"dev", "--dir", ".", "--nodes", "1", "--groups", "1", "--port", "21500"},
	} {
		path := plant(filepath.Join(scratch, args[0], name))
		cmd := exec.Command("timeout", append([]string{"-sINT", "4", *program}, args...)...)
		cmd.Dir = filepath.Dir(path)
		outcome(cmd)
		unharmed(path)
	}
}

// foreignWitness leaves links in a witness directory that anybody may write to.
func (a *attack) foreignWitness(n []*node) {
	kill(n[0])
	victim := plant(a.dir + "/victim")
	check(os.Chmod(n[0].witness, 0o777))
	for _, note := range must(filepath.Glob(n[0].witness + "/*")) {
		check(os.RemoveAll(note))
		check(os.Symlink(victim, note))
	}
	start(n[0])
	n[0].endsWithin(2 * time.Second)
	unharmed(victim)
}

func (a *attack) soleWithoutStore(n []*node) {
	sold, store := a.sellEverywhere(), n[0].dir+"/store"
	time.Sleep(2 * time.Second)
	kill(n[0])
	check(os.Rename(store, a.dir+"/store"))
	start(n[0])
	contained.faults.Add(1)
	ended := n[0].endsWithin(5 * time.Second)
	made := must(filepath.Glob(store + "/*"))
	contained.expect(ended && len(made) == 0, "%s: it has made %d files (ended: %v)", a.doing, len(made), ended)
	kill(n[0])
	replaceDir(store, a.dir+"/store")
	start(n[0])
	a.settle(a.doing)
	a.stillSold(contained, sold, time.Second, n[0])
}
