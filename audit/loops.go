package main

import (
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"
)

// loopCases give each process several loops for each address, and helpers for its engine. They try what must hold across those threads.
func loopCases() []trial {
	return []trial{
		{"P131 connections, scripts and values on many threads while nodes fail", threaded("case", (*attack).mixEverything)},
		{"P131 connections, scripts and values on many threads while nodes fail, with TLS", threaded("tls", (*attack).mixEverything)},
		{"P132 clients resend while one node freezes", threaded("case", (*attack).freezeOne)},
		{"P132 clients resend while most nodes or the proxy freeze", threaded("case", (*attack).freezeMost)},
	}
}

// threaded tells a story on five nodes with plain addresses. Without TLS there is a proxy too, which is the last forwarder.
func threaded(name string, story func(a *attack, n []*node)) func() {
	return func() {
		*cores = max(*cores, 8)
		c := emptyCluster(name)
		defer c.close()
		c.foundWithPlainAddresses(5, 20, "--log-bytes", "4MiB")
		if c.tls == nil {
			c.forwarders = append(c.forwarders, c.startProxy())
		}
		a := &attack{cluster: c, load: newLoad(c), rng: random(0), doing: *oneCase}
		story(a, c.nodes())
		c.requireNoCrash()
	}
}

// foundWithPlainAddresses starts nodes whose plain addresses become the forwarders.
func (c *cluster) foundWithPlainAddresses(size, groups int, flags ...string) {
	for i := range size {
		plain := fmt.Sprintf("%s:%d", c.host, 21401+i)
		c.add(append([]string{"--plain", plain}, flags...)...)
		c.forwarders = append(c.forwarders, &node{addr: plain})
	}
	c.found(groups)
}

func (a *attack) mixEverything(n []*node) {
	checkMirrors := a.startMirrors(24)
	a.load.spawn(a.rng, 16, func(rng *rand.Rand) {
		a.load.every(30*time.Millisecond, func() { a.wander(rng) })
	})
	a.load.spawn(a.rng, 1, func(rng *rand.Rand) {
		a.load.every(4*time.Second, func() { a.clearBacklog(rng) })
	})
	time.Sleep(3 * time.Second)
	for _, each := range n {
		// Each loop has a set of its own, and the node has two addresses.
		acrossLoops.expect(busyPollSets(each) >= 5, "%s serves its clients from %d poll sets", each.name, busyPollSets(each))
	}
	for i := range 8 {
		if i%4 == 3 {
			stopped := pick(a.rng, n...)
			signal(syscall.SIGTERM, stopped)
			survives.expect(stopped.endsWithin(30*time.Second), "%s does not stop", stopped.name)
			start(stopped)
			a.struck++
		} else {
			a.strikeBriefly(n)
		}
		a.settle(a.doing)
		time.Sleep(3 * time.Second)
	}
	a.load.stop()
	a.requireNoneLeft()
	kill(n...)
	start(n...)
	a.settle(a.doing)
	checkMirrors()
	acrossLoops.faults.Add(a.struck)
	mirrored.faults.Add(a.struck + 1)
}

// busyPollSets counts the process's epoll sets that watch more than the few files with which one is woken.
func busyPollSets(n *node) (sets int) {
	for _, path := range must(filepath.Glob(fmt.Sprintf("/proc/%d/fdinfo/*", n.pid.Load()))) {
		if info, _ := os.ReadFile(path); strings.Count(string(info), "tfd:") > 2 {
			sets++
		}
	}
	return sets
}

// requireNoneLeft is for once every client has gone. A forwarder that has gone round a leader may keep a connection of its own.
func (a *attack) requireNoneLeft() {
	for _, at := range a.forwarders {
		var list string
		for from := time.Now(); strings.Count(list, "lib-name=audit") != 1 && time.Since(from) < 10*time.Second; time.Sleep(100 * time.Millisecond) {
			if w := a.dialAdmin(at); w != nil {
				list = fmt.Sprint(w.do("CLIENT", "LIST"))
				w.Close()
			}
		}
		acrossLoops.expect(strings.Count(list, "lib-name=audit") == 1, "%s still lists %s", at.addr, list)
	}
}

// hangsAfter is far longer than any of these faults and the recovery from it.
const hangsAfter = 20 * time.Second

// dialAdmin returns a connection that may be used until hangsAfter, or nil.
func (c *cluster) dialAdmin(at *node) *wire {
	conn, err := net.DialTimeout("tcp", at.addr, time.Second)
	if err != nil {
		return nil
	}
	user, secret := "app", ""
	if c.tls != nil {
		conn, user, secret = tls.Client(conn, c.tls), "admin", c.secret("admin", "password")
	}
	w := newWire(conn)
	if _ = w.SetDeadline(time.Now().Add(hangsAfter)); w.do("AUTH", user, c.naming(secret)) != "OK" || w.do("CLIENT", "SETINFO", "LIB-NAME", "audit") != "OK" {
		w.Close()
		return nil
	}
	return w
}

// take reads so many replies. It returns nil if the connection fails, or if a fault refuses one of the commands.
func (w *wire) take(count int) (replies []any) {
	for range count {
		reply, err := w.receive()
		if w.requireNoHang(err); err != nil || isPassing(reply) {
			return nil
		}
		replies = append(replies, reply)
	}
	return replies
}

func (w *wire) requireNoHang(err error) {
	survives.expect(!errors.Is(err, os.ErrDeadlineExceeded), "%s leaves %s without a reply", w.RemoteAddr(), w.LocalAddr())
}

// pipe sends commands together, and takes one reply for each.
func (w *wire) pipe(commands ...[]string) []any {
	if w.send(commands...) != nil {
		return nil
	}
	return w.take(len(commands))
}

// wander uses one connection for a watch, a subscription, a transaction and a blocking pop, until an admin kills it.
// A subscription moves it to another loop, with all that it has. It gives up at the first sign of a fault.
func (a *attack) wander(rng *rand.Rand) {
	at := pick(rng, a.forwarders...)
	own, beside, far := a.dialAdmin(at), a.dialAdmin(at), a.dialAdmin(pick(rng, a.forwarders...))
	wires := []*wire{own, beside, far}
	for _, w := range wires {
		if w != nil {
			defer w.Close()
		}
	}
	if slices.Contains(wires, nil) {
		return
	}
	name, database := a.load.fresh(), []string{"SELECT", pick(rng, "0", "3")}
	expect := func(got []any, want ...any) bool {
		if got != nil {
			same := slices.EqualFunc(got, want, func(x, y any) bool { return fmt.Sprint(x) == fmt.Sprint(y) })
			acrossLoops.expect(same, "%s at %s got %.200v, and not %.200v", name, at.addr, got, want)
		}
		return got != nil
	}
	opened := own.pipe(database, []string{"CLIENT", "SETNAME", name}, []string{"WATCH", name}, strings.Fields("CLIENT ID"))
	if opened == nil || far.pipe(database) == nil {
		return
	}
	id := fmt.Sprint(opened[3])
	answers := func() bool { return own.pipe([]string{"PING"}) != nil }
	killAsItMoves := func() {
		_ = own.send([]string{"SUBSCRIBE", name})
		if killed := beside.pipe([]string{"CLIENT", "KILL", "ID", id}); killed != nil {
			acrossLoops.expect(own.take(1) == nil || !answers(), "%s at %s outlives CLIENT KILL, which said %v", name, at.addr, killed)
		}
	}
	if rng.IntN(6) == 0 {
		killAsItMoves()
		return
	}
	isChanged := rng.IntN(2) == 0
	if isChanged && far.pipe([]string{"SET", name, "theirs", "EX", "60"}) == nil {
		return
	}

	// Input lies before and behind the command that moves the connection, and an admin looks for it meanwhile.
	before, behind := filler(rng, name), filler(rng, name)
	_ = own.send([]string{"SET", name + ":own", before, "EX", "60"}, []string{"GETDEL", name + ":own"}, []string{"SUBSCRIBE", name}, []string{"PING", behind})
	list := beside.pipe([]string{"CLIENT", "LIST", "ID", id})
	if !expect(own.take(4), "OK", before, []any{"subscribe", name, 1}, []any{"pong", behind}) {
		return
	}
	if list != nil && answers() {
		listed.expect(strings.Count(fmt.Sprint(list), "name="+name+" ") == 1, "%s is listed at %s as %v", name, at.addr, list)
	}
	if pick(rng, beside, far).pipe([]string{"PUBLISH", name, "one"}, []string{"PUBLISH", name, behind}) == nil {
		return
	}
	_ = own.send([]string{"UNSUBSCRIBE"}, strings.Fields("CLIENT GETNAME"))
	if !expect(own.take(3), []any{"message", name, "one"}, []any{"message", name, behind}, []any{"unsubscribe", name, 0}) || !expect(own.take(1), name) {
		return
	}

	ran := own.pipe([]string{"MULTI"}, []string{"SET", name, "mine", "EX", "60"}, []string{"EXEC"}, []string{"GETDEL", name})
	if ran == nil {
		return
	} else if isChanged {
		expect(ran, "OK", "QUEUED", nil, "theirs")
	} else if ran[2] != nil { // A watch may also end with its leader.
		expect(ran, "OK", "QUEUED", []any{"OK"}, "mine")
	}

	_ = own.send([]string{"BLPOP", name + ":jobs", "0"})
	if far.pipe([]string{"RPUSH", name + ":jobs", before}) != nil && expect(own.take(1), []any{name + ":jobs", before}) {
		killAsItMoves()
	}
}

// clearingScript removes the keys that a list names, and counts those that had the right value.
const clearingScript = `local right = 0
	for _, key in ipairs(redis.call('LRANGE', KEYS[1], 0, -1)) do
		if redis.call('GETDEL', key) == key then right = right + 1 end
	end
	redis.call('DEL', KEYS[1])
	return right`

// clearBacklog runs a script that is too long for one turn. It pauses with values in hand, while its node goes on serving.
func (a *attack) clearBacklog(rng *rand.Rand) {
	w := a.dialAdmin(pick(rng, a.forwarders...))
	if w == nil {
		return
	}
	defer w.Close()
	const parts, partKeys = 25, 1000
	list := "{" + a.load.fresh() + "}"
	exist := []string{"EXISTS", list}
	for part := range parts {
		set, push := []string{"MSET"}, []string{"RPUSH", list}
		for i := range partKeys {
			key := fmt.Sprint(list, part*partKeys+i)
			set, push = append(set, key, key), append(push, key)
		}
		if exist = append(exist, pick(rng, push[2:]...)); w.pipe(set, push) == nil {
			return
		}
	}
	_ = w.SetDeadline(time.Now().Add(hangsAfter))
	reply := w.do("EVAL", clearingScript, "1", list)
	if count, ran := reply.(int64); ran {
		cleared.expect(count == parts*partKeys, "%s had %d right values", list, count)
	}
	if left := w.pipe(exist); left != nil {
		_, ran := reply.(int64)
		cleared.expect(left[0] == int64(0) || !ran && left[0] == int64(1+parts), "%s has %v of its sample left, after %v", list, left, reply)
	}
}

// filler returns a value that names its owner throughout. Most are small, and some are large enough for each other way in which one is sent or kept.
func filler(rng *rand.Rand, owner string) string {
	size := rng.IntN(pick(rng, 12, 12, 60, 60, 60, 300, 300, 300, 1200, 1200, 5000))
	if rng.IntN(60) == 0 {
		size = rng.IntN(200_000)
	}
	unit := fmt.Sprintf("%s.%x;", owner, rng.Uint32())
	return strings.Repeat(unit, size/len(unit)+1)[:size]
}
