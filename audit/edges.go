package main

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/google/uuid"
)

// leader connects to the node that answers for a key.
func (c *cluster) leader(key string) *wire {
	for range 100 {
		for _, n := range c.nodes() {
			if w, err := c.dial(n, time.Second); err == nil {
				_ = w.SetDeadline(time.Now().Add(time.Minute))
				if _, ok := w.do("EXISTS", key).(int64); ok {
					return w
				}
				w.Close()
			}
		}
		time.Sleep(100 * time.Millisecond)
	}
	panic("no node answers for " + key)
}

// leaderOf waits for groups to reach their preferred leaders first.
func (c *cluster) leaderOf(key string) *node {
	time.Sleep(hearsay)
	w := c.leader(key)
	defer w.Close()
	return c.nodes()[slices.Index(addrs(c.nodes()), w.RemoteAddr().String())]
}

// ask sends one command on the tag {e}, again if it was certainly not applied because leadership moved.
func (c *cluster) ask(args ...string) (reply string) {
	for range 10 {
		w := c.leader("{e}")
		reply = fmt.Sprint(w.do(args...))
		if w.Close(); !strings.HasPrefix(reply, "MOVED") && !strings.HasPrefix(reply, "TRYAGAIN") {
			break
		}
	}
	return reply
}

func tokenAt(t time.Time) string {
	id := must(uuid.NewV7())
	for i := range 6 {
		id[i] = byte(t.UnixMilli() >> (40 - 8*i))
	}
	return id.String()
}

// edges tries the corners of docs/commands.md, before any fault. Each line gives the first word of the reply.
func (a *attack) edges() {
	words := strings.NewReplacer("$token", newToken(), "$other", newToken(), "$v4", uuid.NewString(), "$", "{e}",
		"@past", tokenAt(time.Now().Add(-time.Hour)), "@future", tokenAt(time.Now().Add(time.Hour)),
		"@key", strings.Repeat("k", 4<<10), "@value", strings.Repeat("v", 1<<20+1))
	for line := range strings.Lines(`ONCE $n $token INCR $n = 1
		ONCE $n $token INCR $n = 1
		ONCE $n $token INCRBY $n 2 = ERR
		ONCE $m $token INCR $m = ERR
		ONCE $n @past INCR $n = UNCERTAIN
		ONCE $n @future INCR $n = ERR
		ONCE $n $v4 INCR $n = ERR
		GET $n = 1
		SET $a x NX ONCE $other = OK
		DEL $a $a = 1
		SET $a x NX ONCE $other = OK
		EXISTS $a $m = 0
		SET $n 9223372036854775807 = OK
		INCR $n = ERR
		DECRBY $n -9223372036854775808 = ERR
		SET $a x PX 9223372036854775807 = ERR
		SET $a x EX 9223372036854775 = ERR
		SET $a x PX 0 = ERR
		SET $a x NX XX = ERR
		SET $a @value = ERR
		SET $@key x = ERR
		MSET $a x $b @value = ERR
		MSET $a x elsewhere @value = ERR
		EXISTS $a $b = 0
		MSETEX 2 $a h $b h NX PX 600000 = 1
		MSETEX 2 $b i $c i NX PX 600000 = 0
		MSETEX 2 $b s $c s IFEQ h = 0
		MDELIFEQ 2 $b $c h = 0
		PEXPIRE $a 1 GT = 0
		PEXPIRE $a 9223372036854775807 = ERR
		MSETEX 2 $a s $b s IFEQ h = 1
		TTL $a = -1
		DELEX $c IFNE s = 0
		DELIFEQ $a h = 0
		EXISTS $a $b $c = 2
		CLIENT TRACKING ON = ERR`) {
		command, want, _ := strings.Cut(strings.TrimSpace(line), " = ")
		got := a.ask(strings.Fields(words.Replace(command))...)
		commands.expect(strings.HasPrefix(got+" ", want+" "), "%s got %s, not %s", command, got, want)
	}

	w := a.leader("{e}")
	defer w.Close()
	for _, refused := range [][]string{{"NOSUCHCOMMAND"}, {"SET", "{another slot}", "x"}} {
		w.do("MULTI")
		w.do("SET", "{e}multi", "x")
		w.do(refused...)
		got := fmt.Sprint(w.do("EXEC"))
		commands.expect(strings.HasPrefix(got, "EXECABORT") && a.ask("EXISTS", "{e}multi") == "0", "a transaction with %v got %s, or ran", refused, got)
	}
	if a.tls != nil {
		w.do("AUTH", "reader", a.secret("reader", "password"))
		for _, args := range [][]string{{"DEL", "{e}a"}, {"GETDEL", "{e}a"}, {"ONCE", "{e}a", newToken(), "DEL", "{e}a"}, {"TAPPET", "status"}} {
			got := fmt.Sprint(w.do(args...))
			commands.expect(strings.HasPrefix(got, "NOPERM"), "a reader's %v got %s", args, got)
		}
	}
	_, status := a.try("init", a.nodes()[0].addr)
	commands.expect(a.ask("GET", "{e}a") == "s", "a second init, with status %d, changed the data", status)

	for range 5 {
		a.ask("SET", "{e}hold", "x", "PX", "100")
		time.Sleep(1100 * time.Millisecond)
		punctual.expect(a.ask("EXISTS", "{e}hold") == "0", "%s: the hold is still there", a.name)
	}
}

// auditMemoryLimit fills a node, and repeats writes from before. OOM would tell the client that they were not applied.
func auditMemoryLimit() {
	c := newCluster("memory", 1, 7)
	defer c.close()
	expect := func(want string, args ...string) {
		got := c.ask(args...)
		commands.expect(strings.HasPrefix(got+" ", want+" "), "memory limit: %v got %s, not %s", args, got, want)
	}
	increment := []string{"ONCE", "{e}n", newToken(), "INCR", "{e}n"}
	hold := []string{"SET", "{e}seat", "ann", "NX", "ONCE", newToken()}
	expect("1", increment...)
	expect("OK", hold...)
	for i := 0; i < 500 && c.ask("SET", fmt.Sprint("{e}", i), strings.Repeat("v", 64<<10)) == "OK"; i++ {
		time.Sleep(10 * time.Millisecond)
	}
	// New writes are refused before and after, so the repeats did meet the limit.
	expect("OOM", "ONCE", "{e}n", newToken(), "INCR", "{e}n")
	expect("1", increment...)
	expect("OK", hold...)
	expect("OOM", "INCR", "{e}n")
	expect("1", "GET", "{e}n")
	time.Sleep(leadersWord)
	c.exitStatus(1, c.nodes())
	c.signal(true, c.nodes(), "/readyz")
	c.exhaust()
}

// exhaust has 400 clients ask for far more than a node may hold, and read none of it. Another must still be served.
func (c *cluster) exhaust() {
	const clients = 400
	n := c.nodes()[0]
	greedy := append([]string{"MGET"}, slices.Repeat([]string{"{e}0"}, 200)...) // 12.5 MiB
	unfinished := "*3\r\n$3\r\nSET\r\n$1\r\nk\r\n$8000000\r\n" + strings.Repeat("v", 7<<20)
	for i := range clients {
		w := must(c.dial(n, time.Second))
		defer w.Close()
		if i%2 == 0 {
			go w.send(slices.Repeat([][]string{greedy}, 100)...)
		} else {
			go io.WriteString(w, unfinished)
		}
	}
	bounded.faults.Add(clients)
	for from := time.Now(); time.Since(from) < 5*time.Second; time.Sleep(20 * time.Millisecond) {
		sent := time.Now()
		got := c.ask("GET", "{e}n")
		bounded.expect(got == "1" && time.Since(sent) < 5*time.Second, "another client got %s after %v", got, time.Since(sent))
	}
	n.expectWithin(1 << 20)
}

// backUp copies the cluster while a node is killed, and restores the copy into one of another shape. What that holds
// enters the record as reads made during the backup, so the checkers decide whether it is fresh and whole.
func (a *attack) backUp(n []*node) {
	dir, token := filepath.Join(a.dir, "backup"), newToken()
	a.ask("ONCE", "{e}once", token, "INCR", "{e}once")
	heldFrom := time.Now()
	a.ask("SET", "{e}held", "x", "PX", "600000")
	killed := make(chan struct{})
	time.AfterFunc(30*time.Millisecond, func() { kill(n[1]); close(killed) })
	from := now()
	out, status := a.try("backup", n[0].addr, dir)
	to := now()
	<-killed
	start(n[1])
	backups.faults.Add(1)
	if backups.expect(status == 0, "%s: %s", a.doing, out); status != 0 {
		return
	}
	spare := newCluster("restored", 1, 7)
	defer spare.close()
	restore := func() (string, int) { return spare.try("restore", spare.nodes()[0].addr, dir) }

	victim := pick(a.rng, must(filepath.Glob(dir+"/*"))...)
	intact := must(os.ReadFile(victim))
	flipBit(a.rng, victim)
	backups.faults.Add(1)
	_, status = restore()
	backups.expect(status != 0, "%s was damaged, and restored", victim)
	check(os.WriteFile(victim, intact, 0o600))
	out, status = restore()
	backups.expect(status == 0, "%s: %s", a.doing, out)
	_, status = restore()
	backups.expect(status != 0, "restored over a cluster that has keys")

	var left time.Duration
	_, _ = fmt.Sscan(spare.ask("PTTL", "{e}held"), &left)
	backups.expect(left*time.Millisecond >= 10*time.Minute-time.Since(heldFrom), "a hold was cut to %d ms", left)
	again := spare.ask("ONCE", "{e}once", token, "INCR", "{e}once")
	backups.expect(strings.HasPrefix(again, "UNCERTAIN"), "a token from before the backup got %s", again)
	a.recordRestored(spare, from, to)
}

// recordRestored enters what a restored cluster holds as reads made while its backup was taken.
func (a *attack) recordRestored(spare *cluster, from, to int64) {
	for _, o := range a.load.readAll(&router{cluster: spare}) {
		if !strings.Contains(o.Keys[0], "party") { // short holds have rightly ended since
			backups.expect(o.Outcome == "ok", "%v cannot be read after the restore", o.Keys)
			o.Call, o.Return = from, to
			a.load.keep(o)
		}
	}
}
