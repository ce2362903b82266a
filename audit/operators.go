package main

import (
	"crypto/tls"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"
)

// operatorCases use an operator's commands on nodes that have hundreds of busy connections, while nodes fail.
func operatorCases() []trial {
	return []trial{
		{"P126 operators look at a crowd while nodes fail", crowded(func(a *attack, n []*node) {
			for range 8 {
				time.Sleep(4 * time.Second)
				a.strikeBriefly(n)
			}
		})},
		{"P126 operators look at a crowd through splits", crowded((*attack).splits)},
		{"P127 an application tries an admin's commands", quiet("tls", 3, 3, (*attack).overstep)},
	}
}

func crowded(story func(a *attack, n []*node)) func() {
	return func() {
		x := startExchange(10)
		defer x.requireNoCrash()
		x.startBackups()
		n := x.nodes()
		for way, at := range []*node{x.forwarders[0], x.forwarders[2], n[0]} {
			(&throng{way: way, at: at}).start(x.variety)
		}
		x.startTools()
		story(x.attack, n)
		listed.faults.Add(x.struck)
		x.settle(x.doing)
		for _, tool := range []string{"status", "top", "config"} {
			out, status := x.try(tool, n[0].addr)
			commands.expect(status == 0, "after the faults, %s says %s", tool, out)
		}
		x.judge()
	}
}

var crashReport = regexp.MustCompile(`(?m)^(panic|fatal error): .*`)

// requireNoCrash reads the logs, since a story starts a node again without asking why it had ended.
func (c *cluster) requireNoCrash() {
	for _, n := range slices.Concat(c.forwarders, c.nodes()) {
		if n.dir == "" { // A plain address has its node's log.
			continue
		}
		crash := crashReport.Find(must(os.ReadFile(n.dir + ".log")))
		survives.expect(crash == nil, "%s: %s", n.dir, crash)
	}
}

// startTools runs the tools and reads the pages. During a fault they may fail, but not crash.
func (v *variety) startTools() {
	v.repeat(0, 500*time.Millisecond, func(c *caller) {
		addr := pick(c.rng, c.nodes()...).addr
		args := pick(c.rng, []string{"status", addr}, []string{"top", addr}, []string{"config", addr},
			[]string{"config", addr, "replace-after", fmt.Sprint(20+c.rng.IntN(20), "m")})
		out, status := c.try(args...)
		survives.expect(status == 0 || status == 1, "%v exits with %d: %s", args, status, out)
	})
	v.repeat(0, 100*time.Millisecond, func(c *caller) {
		pick(c.rng, c.nodes()...).says(pick(c.rng, "/", "/metrics", "/ok-to-stop", "/debug/pprof/goroutine"))
	})
}

// A throng is the connections of one address. The lasting ones count, and the doomed ones are killed in the middle of something.
type throng struct {
	way   int
	at    *node
	mu    sync.Mutex
	lists []clientList
}

// A clientList is the answer to one CLIENT LIST.
type clientList struct {
	from  int64
	names map[string]int
}

func (t *throng) start(v *variety) {
	repeat := func(period time.Duration, step func(*caller)) {
		v.repeat(t.way, period, func(c *caller) {
			if c.wire == nil {
				c.wire = c.dialDatabase(t.at, 0)
			}
			if c.wire != nil {
				step(c)
			}
		})
	}
	for i := range 300 {
		repeat(time.Second, t.counter(fmt.Sprint("count", t.way, ":", i), v.load))
	}
	for range 30 {
		repeat(200*time.Millisecond, awaitKill)
	}
	repeat(100*time.Millisecond, t.list)
	for range 2 {
		repeat(50*time.Millisecond, inspect)
	}
}

// ask returns nil and hangs up if the connection breaks. No fault here lasts long enough to excuse 30 s of silence, or touches the proxy.
func (c *caller) ask(args ...string) any {
	if c.wire == nil {
		return nil
	}
	from := time.Now()
	_ = c.wire.SetDeadline(from.Add(30 * time.Second))
	reply := c.wire.do(args...)
	if err, broken := reply.(error); broken {
		survives.expect(time.Since(from) < 30*time.Second && c.at != c.forwarders[0], "%.60q gets %v", args, err)
		c.hangUp()
		return nil
	}
	return reply
}

// counter gives the step of a lasting connection. Each list that was made wholly between two of its answers must name it once.
func (t *throng) counter(key string, l *load) func(*caller) {
	var (
		named               *wire
		name                string
		since, sure, unsure int64
		judged              int
	)
	return func(c *caller) {
		if named != c.wire {
			name = fmt.Sprint("lasting", l.fresh())
			if c.ask("CLIENT", "SETNAME", name) != "OK" {
				return
			}
			named, since = c.wire, now()
		}
		t.mu.Lock()
		lists := t.lists[judged:]
		t.mu.Unlock()
		judged += len(lists)
		reply := c.ask("INCR", key)
		if count, ok := reply.(int64); ok {
			exact.expect(count > sure && count <= sure+unsure+1, "%s is %d after %d, and %d in doubt", key, count, sure, unsure)
			sure, unsure = count, sure+unsure+1-count
		} else if reply == nil || strings.HasPrefix(fmt.Sprint(reply), "UNCERTAIN") {
			unsure++
		}
		for _, list := range lists {
			if reply != nil && list.from > since {
				listed.expect(list.names[name] == 1, "%s lists %s %d times", t.at.addr, name, list.names[name])
			}
		}
	}
}

var lastingName = regexp.MustCompile(` name=(lasting\S+)`)

func (t *throng) list(c *caller) {
	list := clientList{from: now(), names: map[string]int{}}
	text, ok := c.ask("CLIENT", "LIST").(string)
	if !ok {
		return
	}
	for _, found := range lastingName.FindAllStringSubmatch(text, -1) {
		list.names[strings.Clone(found[1])]++
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.lists = append(t.lists, list)
}

// awaitKill leaves a connection in the middle of something, and reads until it is closed.
func awaitKill(c *caller) {
	defer c.hangUp()
	key := fmt.Sprint("doomed", c.rng.IntN(50))
	_ = c.wire.SetDeadline(time.Now().Add(5 * time.Second))
	err := c.wire.send(append([][]string{{"CLIENT", "SETNAME", "doomed"}}, pick(c.rng,
		[][]string{{"BLPOP", key + "list", "0"}},
		[][]string{{"XREAD", "BLOCK", "0", "STREAMS", key + "stream", "$"}},
		[][]string{{"SUBSCRIBE", "doomed"}, {"PSUBSCRIBE", "d*"}},
		[][]string{{"WATCH", key}, {"MULTI"}, {"SET", key, "1"}},
		[][]string{{"MSET", key, "1", key + "other", "1"}, {"CLIENT", "LIST"}, {"CLIENT", "LIST"}, {"SLOWLOG", "GET"}},
	)...)...)
	for err == nil {
		_, err = c.wire.receive()
	}
}

var inspections = strings.Split("INFO,INFO everything,INFO keyspace,INFO commandstats,SLOWLOG GET 128,SLOWLOG LEN,SLOWLOG RESET,CLIENT INFO,"+
	"CLIENT LIST TYPE pubsub,CLIENT KILL NAME doomed,CLIENT KILL TYPE pubsub NAME doomed,CONFIG GET *,ROLE,COMMAND,DBSIZE,RANDOMKEY,"+
	"PUBSUB CHANNELS,PUBLISH doomed news,CLUSTER SLOTS,CLUSTER SHARDS,CLUSTER NODES,CLUSTER INFO", ",")

// inspect now and then sends a script that is slow enough for the slow log.
func inspect(c *caller) {
	if c.rng.IntN(100) == 0 {
		c.ask("EVAL", "for i = 1, 600000 do end", "1", fmt.Sprint("slow", c.rng.IntN(50)))
	}
	args := strings.Fields(pick(c.rng, inspections...))
	if args[0] == "CLUSTER" && !c.direct {
		return
	}
	text, _ := c.ask(args...).(serverError)
	slotsChanged := strings.HasPrefix(string(text), "ERR this node's slots have changed") && c.direct
	commands.expect(slotsChanged || !strings.HasPrefix(string(text), "ERR"), "%v gets %s", args, text)
}

// overstep has an admin leave a name and a slow request, which the user app may neither see nor remove.
func (a *attack) overstep([]*node) {
	app := a.leader("k")
	defer app.Close()
	admin := newWire(must(tls.Dial("tcp", app.RemoteAddr().String(), a.tls)))
	defer admin.Close()
	admin.do("AUTH", "admin", a.naming(a.secret("admin", "password")))
	admin.do("CLIENT", "SETNAME", "private")
	admin.do("EVAL", "while true do end", "1", "k", "private")
	for _, args := range [][]string{{"CLIENT", "KILL", "USER", "admin"}, {"SLOWLOG", "RESET"}} {
		reply := app.do(args...)
		guarded.expect(strings.HasPrefix(fmt.Sprint(reply), "NOPERM"), "%v gets %v", args, reply)
	}
	for _, args := range [][]string{{"CLIENT", "LIST"}, {"CLIENT", "LIST", "USER", "admin"}, {"SLOWLOG", "GET"}} {
		toApp, toAdmin := fmt.Sprint(app.do(args...)), fmt.Sprint(admin.do(args...))
		guarded.expect(!strings.Contains(toApp, "private") && strings.Contains(toAdmin, "private"), "%v shows %q, and to an admin %q", args, toApp, toAdmin)
	}
}
