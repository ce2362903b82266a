package main

import (
	"bufio"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/anishathalye/porcupine"
)

// limitCases go to the documents' figures.
func limitCases() []trial {
	return []trial{
		{"P8 counterexamples are minimal", minimalCores},
		{"P34 a leader whose writes wait 100 ms gives way", loaded(5, 60, (*attack).yieldsInTime)},
		{"P50 three nodes each cannot read a snapshot", loaded(5, 6, (*attack).unreadable, "--log-bytes", "1MiB")},
		{"P62 one client takes all the connections that it can", quiet("case", 1, 2, (*attack).allConnections)},
		{"P64 HTTP beyond loopback is guarded", quiet("tls", 1, 2, (*attack).outerDoor)},
		{"P66 histories that outgrow the limit of memory", outgrow},
		{"P68 a stream that is too hard does not hold up its writer", lagging},
	}
}

// minimalCores leaves out each operation of a core in turn. Porcupine must then find an order, given what checker.md
// grants: the keys may begin with anything, and other writes are free. It has no counters or expiries, whose starts are endless.
func minimalCores() {
	each(6000, func(i int) {
		rng := random(1<<35 + uint64(i))
		ops := mutate(rng, mutate(rng, invent(rng)))
		if len(ops) > 12 || slices.ContainsFunc(ops, func(o *op) bool { return o.Op == "incr" || o.Op == "expire" || o.TTL > 0 }) {
			return
		}
		path := writeHistory(historyFile(""), ops)
		out, status := tappet("check", "--json", path)
		if status != invalid {
			return
		}
		var result struct{ Core []struct{ Line int } }
		check(json.NewDecoder(strings.NewReader(out)).Decode(&result))
		for _, left := range result.Core {
			var core []*op
			for _, c := range result.Core {
				if c != left {
					core = append(core, ops[c.Line-1])
				}
			}
			if found := search(granted(core, ops), time.Second); found != porcupine.Unknown {
				complete.expect(found == porcupine.Ok, "the core of %s needs no line %d", path, left.Line)
			}
		}
	})
}

// granted returns a core, with writes that may give its keys any start, and the history's other writes made optional.
func granted(core, all []*op) []*op {
	starts := map[[2]string]bool{}
	ops := slices.Clone(core)
	for _, o := range all {
		for i, key := range o.Keys {
			starts[[2]string{key, "other"}], starts[[2]string{key, o.Expect}] = true, true
			if o.Saw != nil && o.Saw[i] != nil {
				starts[[2]string{key, *o.Saw[i]}] = true
			}
		}
		if !slices.Contains(core, o) && o.Op != "get" && (o.Outcome == "ok" || o.Outcome == "unknown") {
			ops = append(ops, &op{Op: o.Op, Keys: o.Keys, Values: o.Values, Call: o.Call, Return: o.Return, Outcome: o.Outcome, optional: true})
		}
	}
	at := int64(0)
	for start := range starts {
		at += 2
		ops = append(ops, &op{Op: "set", Keys: start[:1], Values: start[1:], Call: at, Return: at, Outcome: "ok", optional: true})
	}
	return ops
}

// yieldsInTime takes "about 2 s" to be under 3.
func (a *attack) yieldsInTime([]*node) {
	time.Sleep(5 * time.Second)
	n := a.byLeading()
	a.net.set(n[:1], n, 50*time.Millisecond)
	a.net.set(n, n[:1], 50*time.Millisecond)
	from := time.Now()
	for n[0].leading() > 0 && time.Since(from) < 30*time.Second {
		time.Sleep(50 * time.Millisecond)
	}
	a.struck++
	log.Printf("%s: after %v", a.doing, time.Since(from))
	yields.expect(time.Since(from) < 3*time.Second, "%s: after %v", a.doing, time.Since(from))
}

// unreadable fails every read of one file on each of three nodes. Each is of another group, so none may stop.
func (a *attack) unreadable(n []*node) {
	a.fillLogs(5 * time.Second)
	kill(n...)
	for i, m := range n[:3] {
		flags := []string{"-e", "trace=read,pread64", "-e", "inject=read,pread64:error=EIO"}
		files := must(filepath.Glob(fmt.Sprintf("%s/store/%d-*.snapshot", m.dir, i+1)))
		contained.expect(len(files) > 0, "%s has no snapshot of group %d", m.name, i+1)
		for _, file := range files {
			flags = append(flags, "-P", file)
		}
		m.wrapper = traced(flags...)
		a.struck++
	}
	start(n...)
	a.reached(n)
	for _, m := range n[:3] {
		contained.expect(strings.Contains(string(must(os.ReadFile(m.dir+".log"))), syscall.EIO.Error()), "%s does not say that a read failed", m.name)
	}
}

// allConnections gives a node 2,048 files. The client must be told no, others let in, and none dropped for being idle.
func (a *attack) allConnections(n []*node) {
	kill(n...)
	n[0].wrapper = []string{"prlimit", "--nofile=2048"}
	start(n...)
	a.settle(a.doing)
	var held []*wire
	var reply any
	for len(held) < 2048 {
		w := newWire(must(net.Dial("tcp", n[0].addr)))
		defer w.Close()
		_ = w.SetDeadline(time.Now().Add(time.Minute))
		if reply = w.do("AUTH", a.id); reply != "OK" {
			break
		}
		held = append(held, w)
	}
	refused, _ := reply.(serverError)
	bounded.faults.Add(1)
	bounded.expect(strings.HasPrefix(string(refused), "ERR") && len(held) >= 480, "after %d connections: %v", len(held), reply)
	other := must(a.logIn(must((&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 66)}}).Dial("tcp", n[0].addr)), 3*time.Second))
	defer other.Close()
	_ = other.SetDeadline(time.Now().Add(3 * time.Second))
	reply = other.do("SET", "k", "v")
	bounded.expect(reply == "OK", "another client got %v", reply)
	time.Sleep(25 * time.Second)
	for _, w := range held {
		reply = w.do("GET", "k")
		bounded.expect(reply == "v", "an idle connection got %v", reply)
	}
}

// outerDoor has the HTTP port listen on every address.
func (a *attack) outerDoor(n []*node) {
	kill(n...)
	n[0].args = append(n[0].args, "--http", ":21601") // which no other case uses, at any address
	start(n...)
	a.ask("SET", "k", "v")
	client := &http.Client{Timeout: 3 * time.Second, Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: a.tls.RootCAs}}}
	for _, path := range []string{"/", "/metrics", "/healthz"} {
		user := "https://reader:" + a.secret("reader", "password") + "@"
		for _, way := range []string{"http://", "http" + user[len("https"):], "https://", "https://reader:wrong@", user} {
			reply, err := client.Get(way + a.host + ":21601" + path)
			if err == nil {
				reply.Body.Close()
			}
			want := way == user || path == "/healthz" && strings.HasPrefix(way, "https")
			guarded.expect((err == nil && reply.StatusCode == http.StatusOK) == want, "%.20s%s: %v, %v", way, path, reply, err)
		}
	}
}

// outgrow has three million operations, on one key or on many, and a stale read at the end.
func outgrow() {
	const rounds, limit = 1_500_000, 200 << 20
	for _, keys := range []int{1, 1000, rounds} {
		for _, follow := range []bool{false, true} {
			cmd := exec.Command(*program, "check", "--memory", fmt.Sprint(limit), fmt.Sprint("--follow=", follow), "-")
			in := must(cmd.StdinPipe())
			go func() {
				defer in.Close()
				out := bufio.NewWriter(in)
				defer out.Flush()
				const line = `{"op":%q,"keys":["k%d"],%q:["%d"],"call":%d,"return":%d,"outcome":"ok"}` + "\n"
				for i := range rounds {
					fmt.Fprintf(out, `{"recorder":"r","watermark":%d}`+"\n"+line, 4*i, "set", i%keys, "values", i, 4*i, 4*i+1)
					fmt.Fprintf(out, line, "get", i%keys, "saw", i-keys*(i/(rounds-1)), 4*i+2, 4*i+3)
				}
				fmt.Fprint(out, lastWatermark)
			}()
			_, status := outcome(cmd)
			held := cmd.ProcessState.SysUsage().(*syscall.Rusage).Maxrss << 10
			log.Printf("%d keys, following %v: exit %d, in %d MiB", keys, follow, status, held>>20)
			thrifty.ops.Add(2*rounds - 1)
			thrifty.expect((status == invalid || status == inconclusive) && (!follow || held < limit*11/10),
				"%d keys, following %v: it exits with %d, in %d MiB", keys, follow, status, held>>20)
		}
	}
}

// lagging streams a count that 200 clients move up and down, which checker.md says is beyond it.
func lagging() {
	const lag = 2 * time.Second
	cmd := exec.Command(*program, "check", "--follow", "--max-lag", lag.String(), "-")
	in, longest := must(cmd.StdinPipe()), make(chan time.Duration)
	go func() {
		rng, count, slowest := random(0), int64(0), time.Duration(0)
		for at, err := int64(200), error(nil); at < 3_000_000 && err == nil; at++ {
			o := &op{Op: "incr", Keys: []string{"k"}, By: pick[int64](rng, -5, -2, -1, 1, 2, 5), Call: at - rng.Int64N(200), Return: at + rng.Int64N(200), Outcome: "ok"}
			count += o.By
			if o.Saw = []*string{new(fmt.Sprint(count))}; rng.IntN(20) == 0 {
				o.Saw, o.Outcome = nil, "unknown"
			}
			from := time.Now()
			_, err = io.WriteString(in, fmt.Sprintf(`{"recorder":"r","watermark":%d}`+"\n%s\n", at-200, must(json.Marshal(o))))
			slowest = max(slowest, time.Since(from))
			thrifty.ops.Add(1)
		}
		in.Close()
		longest <- slowest
	}()
	out, status := outcome(cmd)
	waited := <-longest
	log.Printf("exit %d; the writer waited up to %v: %.300s", status, waited, out)
	thrifty.expect((status == valid || status == inconclusive) && waited < lag+lag/4, "it exits with %d, and its writer waited %v", status, waited)
}
