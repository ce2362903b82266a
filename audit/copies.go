package main

import (
	"encoding/binary"
	"fmt"
	"io"
	"math/bits"
	"net"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/google/uuid"
)

// copyCases deliver requests twice, late, or under another's token.
func copyCases() []trial {
	return []trial{
		{"B6 a token is reused with a colliding hash", loaded(5, 5, (*attack).collide)},
		{"B8 each request of a backup is repeated in turn", repeatInBackups},
		{"B8 two backups are given one directory", twoBackups},
		{"B11 a copy of a vouch comes after a rollback", loaded(3, 2, (*attack).lateVouch)},
		{"B60 a copy of a removal comes after the name is reused", loaded(6, 6, (*attack).lateRemoval)},
		{"P57 two nodes fall silent during backups", loaded(5, 12, (*attack).silenceInBackups)},
		{"P58 copies of a restore come after sales", lateRestore},
	}
}

// A relay leads to a node's client port, and shows an operator's commands to see before it passes them on.
type relay struct {
	addr, target string
	see          atomic.Pointer[func(args []string)]
	login        atomic.Pointer[[]string] // the last that has passed
}

func newRelay(target string) *relay {
	host, _, _ := strings.Cut(target, ":")
	listener := must(net.Listen("tcp", host+":0"))
	r := &relay{addr: listener.Addr().String(), target: target}
	r.watch(func([]string) {})
	go func() {
		for {
			go r.pass(must(listener.Accept()))
		}
	}()
	return r
}

func (r *relay) watch(see func(args []string)) { r.see.Store(&see) }

func (r *relay) pass(caller net.Conn) {
	defer caller.Close()
	conn, err := net.Dial("tcp", r.target)
	if err != nil {
		return
	}
	defer conn.Close()
	go func() { _, _ = io.Copy(caller, conn); caller.Close() }()
	for in := newWire(caller); ; {
		command, err := in.receive()
		if err != nil {
			return
		}
		var args []string
		for _, arg := range command.([]any) {
			args = append(args, arg.(string))
		}
		if args[0] == "TAPPET" {
			(*r.see.Load())(args)
		} else if args[0] == "AUTH" {
			r.login.Store(&args)
		}
		_ = newWire(conn).send(args) // the copying sees a broken connection too
	}
}

// deliver sends a copy of a command on a connection of its own.
func (r *relay) deliver(args []string) {
	if conn, err := net.Dial("tcp", r.target); err == nil {
		defer conn.Close()
		_ = conn.SetDeadline(time.Now().Add(3 * time.Second))
		w := newWire(conn)
		w.do(*r.login.Load()...)
		w.do(args...)
	}
}

// keepCopies returns what delivers all commands again that have passed by then.
func (r *relay) keepCopies() (repeat func() int) {
	var mu sync.Mutex
	var copies [][]string
	r.watch(func(args []string) {
		mu.Lock()
		defer mu.Unlock()
		copies = append(copies, args)
	})
	return func() int {
		mu.Lock()
		defer mu.Unlock()
		for _, args := range copies {
			r.deliver(args)
		}
		return len(copies)
	}
}

// relayedNode founds a cluster of one, which sends everybody through a relay.
func relayedNode(groups int) (*cluster, *relay) {
	c := emptyCluster("relayed")
	r := newRelay(c.host + ":21001")
	c.add("--advertise-client", r.addr)
	c.found(groups)
	return c, r
}

const coaches = 40

// coach returns 500 seats and their values. All are of one size, so that a backup with a gap still parses.
func coach(number int, word string) (seats, values []string) {
	for i := range 500 {
		seats, values = append(seats, fmt.Sprintf("{%02d}seat:%05d", number, i)), append(values, fmt.Sprintf("%s:%041d", word, i))
	}
	return seats, values
}

func (c *cluster) stock(word string) {
	w := c.leader("k")
	defer w.Close()
	for number := range coaches {
		args := []string{"MSET"}
		seats, values := coach(number, word)
		for i := range seats {
			args = append(args, seats[i], values[i])
		}
		backups.expect(w.do(args...) == "OK", "the seats cannot be stocked")
	}
}

func (c *cluster) expectStock(word, after string) {
	w := c.leader("k")
	defer w.Close()
	for number := range coaches {
		seats, values := coach(number, word)
		for i, got := range w.do(append([]string{"MGET"}, seats...)...).([]any) {
			backups.expect(got == values[i], "after %s, %s is %v", after, seats[i], got)
		}
	}
}

// restorable requires that a backup which said that it was saved gives every seat back.
func restorable(dir, word string) {
	spare := newCluster("restored", 1, 2)
	defer spare.close()
	out, status := spare.try("restore", spare.nodes()[0].addr, dir)
	if backups.expect(status == 0, "%s was saved, and now: %s", dir, out); status == 0 {
		spare.expectStock(word, "restoring "+dir)
	}
}

// repeatInBackups takes backups until the request to repeat is past the last. One that fails loses nothing.
func repeatInBackups() {
	c, r := relayedNode(1)
	defer c.close()
	c.stock("sold")
	for turn := int64(1); ; turn++ {
		var seen atomic.Int64
		r.watch(func(args []string) {
			if seen.Add(1) == turn {
				backups.faults.Add(1)
				r.deliver(args)
			}
		})
		dir := filepath.Join(c.dir, fmt.Sprint("backup-", turn))
		out, status := c.try("backup", r.addr, dir)
		if status == 0 {
			restorable(dir, "sold")
		}
		if seen.Load() < turn {
			backups.expect(status == 0, "with no request repeated: %s", out)
			return
		}
	}
}

// twoBackups holds one backup up at its first request while another is saved. It is interrupted near its end.
func twoBackups() {
	c, r := relayedNode(8)
	defer c.close()
	c.stock("held")
	var requests atomic.Int64
	r.watch(func([]string) { requests.Add(1) })
	c.admin("backup", r.addr, filepath.Join(c.dir, "sunday"))
	most := requests.Load() * 3 / 4

	dir, asked, goOn := filepath.Join(c.dir, "monday"), make(chan struct{}), make(chan struct{})
	wait, far := sync.OnceFunc(func() { close(asked); <-goOn }), newRelay(r.target)
	far.watch(func([]string) { wait() })
	slow := exec.Command(*program, "backup", c.url(far.addr), dir)
	check(slow.Start())
	<-asked
	_, status := c.try("backup", r.addr, dir)
	c.stock("sold")
	requests.Store(0)
	r.watch(func([]string) {
		if requests.Add(1) >= most {
			time.Sleep(200 * time.Millisecond)
			_ = slow.Process.Kill()
		}
	})
	close(goOn)
	backups.faults.Add(1)
	if err := slow.Wait(); status == 0 {
		restorable(dir, "held")
	} else if err == nil {
		restorable(dir, "sold")
	}
}

func lateRestore() {
	c := newCluster("case", 1, 4)
	defer c.close()
	c.stock("held")
	dir := filepath.Join(c.dir, "backup")
	c.admin("backup", c.nodes()[0].addr, dir)
	spare, r := relayedNode(2)
	defer spare.close()
	repeat := r.keepCopies()
	spare.admin("restore", r.addr, dir)
	spare.stock("sold")
	backups.faults.Add(int64(repeat()))
	spare.expectStock("sold", "copies of the restore's requests")
}

// silenceInBackups freezes two nodes, at several moments of a backup, until that has ended.
func (a *attack) silenceInBackups(n []*node) {
	a.net.set(n, n, 20*time.Millisecond) // so that it has moments
	for i, after := range []time.Duration{0, 30 * time.Millisecond, 80 * time.Millisecond} {
		a.allLead()
		silence := time.AfterFunc(after, func() { signal(syscall.SIGSTOP, n[1:3]...) })
		out, status := a.try("backup", n[0].addr, filepath.Join(a.dir, fmt.Sprint("backup-", i)))
		backups.expect(status == 0, "%s: %s", a.doing, out)
		silence.Stop()
		signal(syscall.SIGCONT, n...)
		a.struck += 2
		a.settle(a.doing)
	}
}

// lateVouch vouches rightly for a node that has rebooted. A later rollback is one for which nobody has vouched.
func (a *attack) lateVouch(n []*node) {
	r := newRelay(n[0].addr)
	repeat := r.keepCopies()
	kill(n[2], n[0])
	reboot(n[0])
	start(n[0])
	a.vouch([]*node{{addr: r.addr, http: n[0].http}})
	start(n[2])
	a.settle(a.doing)

	copyDisk(n[0])
	kill(n[2])
	sold := a.sellEverywhere()
	kill(n[:2]...)
	deceive(n[0])
	start(n[0], n[2])
	time.Sleep(2 * time.Second)
	copies := repeat()
	catchesUp.expect(copies > 0, "%s: nobody vouched", a.doing)
	catchesUp.faults.Add(1)
	a.struck += 5 + int64(copies)
	a.stillSold(catchesUp, sold, 5*time.Second, n[0], n[2])
}

// lateRemoval removes a node, whose machine then joins again under its name.
func (a *attack) lateRemoval(n []*node) {
	r := newRelay(n[0].addr)
	repeat := r.keepCopies()
	a.admin("node", "remove", r.addr, n[5].name)
	kill(n[5])
	wipe(n[5])
	start(n[5])
	a.moved()
	a.struck += int64(repeat())
	membership.expect(!n[5].endsWithin(10*time.Second), "%s: the new node was removed", a.doing)
}

// collide reuses tokens for other commands, with and without GET. Each must get an error, and no node may end.
func (a *attack) collide(n []*node) {
	for _, get := range [][]string{nil, {"GET"}, {"GET"}} {
		token := must(uuid.NewV7())
		w := a.leader("k")
		first := w.do("SET", "k", "v", "ONCE", token.String())
		second := w.do(slices.Concat([]string{"SET", "k", twin(token, get != nil)}, get, []string{"ONCE", token.String()})...)
		_, refused := second.(serverError)
		once.expect(first != "OK" || refused, "%s: the second command got %v", a.doing, second)
		w.Close()
		a.struck++
		time.Sleep(time.Second)
	}
	for _, m := range n {
		once.expect(m.running(), "%s: %s has ended", a.doing, m.dir)
	}
}

// twin is a value whose SET had the same XXH64 as that of "v", as 8d8a9ea encoded them. An attacker can read the
// source, so this one function does too. Every step of the hash can be undone, so there is no search.
func twin(token uuid.UUID, get bool) string {
	const p1, p2, p3, p4 = 11400714785074694791, 14029467366897019727, 1609587929392839161, 9650029242287828579
	over := func(n, odd uint64) uint64 {
		inverse := odd
		for range 5 {
			inverse *= 2 - odd*inverse
		}
		return n * inverse
	}
	beforeLastWord := func(value string, get bool) uint64 {
		header := "\x08\x00\x00\x02"
		if get {
			header = "\x08\x00\x00\x03"
		}
		h := xxhash.Sum64String(fmt.Sprintf("%s%s\x00\x00\x00\x01\x01k%c%s", header, token[:], len(value), value))
		h = over(h^h>>32, p3)
		h = over(h^h>>29^h>>58, p2)
		return bits.RotateLeft64(over((h^h>>33)-p4, p1), -27)
	}
	const stem = "other" // which makes 40 bytes, of which the last 8 are free
	round := beforeLastWord(stem+strings.Repeat("\x00", 8), get) ^ beforeLastWord("v", false)
	return string(binary.LittleEndian.AppendUint64([]byte(stem), over(bits.RotateLeft64(over(round, p1), -31), p2)))
}
