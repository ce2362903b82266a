package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	goclient "github.com/harrowgate/tappet/client"
)

var withPlain = []string{"--plain", "127.0.0.1:0", "--advertise-plain", "127.0.0.1"}

func goClientCases() []trial {
	return []trial{
		{"B5 the network repeats the Go client's requests", loaded(3, 2, (*attack).echoes)},
		{"B48 the network slows after short silences", quiet("case", 1, 1, (*attack).slowAfterSilences)},
		{"B58 the only client cannot reach one node", quiet("case", 5, 6, (*attack).unreached, withPlain...)},
		{"B58 the Go client cannot reach one node, which others do", loaded(5, 6, (*attack).unreached, withPlain...)},
		{"B58 one node's address for clients leads nowhere", quiet("case", 5, 6, (*attack).misaddressed)},
		{"B23 calls are started from Finished", quiet("case", 1, 1, (*attack).chainedCalls)},
		{"B23 a long session is closed", quiet("case", 1, 1, (*attack).longSession)},
	}
}

func (c *cluster) goClient(dial func(context.Context, string) (net.Conn, error)) *goclient.Client {
	options := goclient.Options{Addrs: addrs(c.nodes()), Password: c.id, Dial: dial}
	if c.tls != nil {
		check(options.Login(filepath.Join(c.dir, "secrets/logins/app")))
	}
	return must(goclient.Dial(context.Background(), options))
}

var (
	kinds      = map[string]goclient.Kind{"get": goclient.Get, "set": goclient.Set, "del": goclient.Del, "incr": goclient.Incr, "expire": goclient.Expire}
	conditions = map[string]goclient.Condition{"absent": goclient.IfAbsent, "present": goclient.IfPresent, "equals": goclient.IfEquals, "differs": goclient.IfDiffers}
)

// call has the Go client carry out an op, and records what it says became of it.
func (l *load) call(store *goclient.Client, patience time.Duration, o *op) error {
	command := goclient.Command{Kind: kinds[o.Op], Keys: o.Keys, Values: o.Values, Expect: o.Expect, By: o.By,
		TTL: time.Duration(o.TTL) * time.Millisecond, KeepTTL: o.KeepTTL}
	if o.Op != "expire" {
		command.If = conditions[o.If]
	}
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	o.Call = now()
	r := store.Do(ctx, command)
	o.Return, o.Outcome, o.resent = now(), "ok", r.Attempts > 1
	notDone, unknown := errors.Is(r.Err, goclient.ErrNotDone), errors.Is(r.Err, goclient.ErrUnknown)
	goCalls.expect(notDone == (r.Outcome == goclient.NotDone) && unknown == (r.Outcome == goclient.Unknown), "%v with %v", r.Outcome, r.Err)
	switch {
	case unknown:
		o.Return, o.Outcome = 0, "unknown"
	case notDone:
		o.Outcome = "failed"
	case r.Refused:
		o.Outcome = "refused"
	case o.Op == "incr":
		o.Saw = []*string{new(fmt.Sprint(r.N))}
	case o.Op == "get":
		o.Saw = make([]*string, len(r.Saw))
		for i, v := range r.Saw {
			if v.Found {
				o.Saw[i] = &v.Data
			}
		}
	}
	l.keep(o)
	return r.Err
}

// count is an increment of a counter that nothing else touches, so nothing else can explain it.
func (l *load) count(tag int) *op {
	return &op{Op: "incr", Keys: []string{fmt.Sprintf("{%d}own:%s/0", tag, l.fresh())}, By: 1}
}

// An echo is a network that keeps a copy of all that clients send.
type echo struct {
	mu     sync.Mutex
	copies [][]byte
}

type echoed struct {
	net.Conn
	*echo
}

func (e *echo) dial(ctx context.Context, addr string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
	return echoed{conn, e}, err
}

func (c echoed) Write(p []byte) (int, error) {
	c.mu.Lock()
	c.copies = append(c.copies, slices.Clone(p))
	c.mu.Unlock()
	return c.Conn.Write(p)
}

// repeat delivers every copy to every node.
func (e *echo) repeat(nodes []*node) (count int64) {
	e.mu.Lock()
	defer e.mu.Unlock()
	each(len(nodes), func(i int) {
		conn := must(net.Dial("tcp", nodes[i].addr))
		defer conn.Close()
		_ = conn.SetDeadline(time.Now().Add(2 * time.Second))
		go conn.Write(bytes.Join(e.copies, nil))
		_, _ = io.Copy(io.Discard, conn)
	})
	return int64(len(e.copies))
}

// echoes has calls turned away for 7 s. Some give up, and others are then done. Copies of all their attempts follow.
func (a *attack) echoes(n []*node) {
	network := new(echo)
	var stores []*goclient.Client
	for range 32 {
		stores = append(stores, a.goClient(network.dial))
	}
	kill(n[1:]...)
	time.Sleep(3 * time.Second)
	var calls sync.WaitGroup
	for tag, store := range stores {
		patience := pick(a.rng, 300*time.Millisecond, 2500*time.Millisecond, 6*time.Second, 25*time.Second)
		calls.Go(func() { a.load.call(store, patience, a.load.count(tag)) })
	}
	time.Sleep(7 * time.Second)
	start(n...)
	calls.Wait()
	a.settle(a.doing)
	a.struck += 2 + network.repeat(n)
}

// slowAfterSilences starts 500 calls a second, where 1,250 could be answered. The node is silent for 400 ms of every 1,400, and
// the network comes to take 500 ms longer. Each client has that happen at another point of the cycle.
func (a *attack) slowAfterSilences(n []*node) {
	const ms = time.Millisecond
	a.ask("SET", "{e}k", strings.Repeat("v", 1000))
	var all sync.WaitGroup
	finished := func(call *goclient.Call) {
		goCalls.expect(!errors.Is(call.Err, goclient.ErrOverloaded), "%s: %v", a.doing, call.Err)
		all.Done()
	}
	from := time.Now()
	for slowsAt := 3200 * ms; slowsAt < 4600*ms; slowsAt += 100 * ms {
		far, user := new(network), []*node{{}}
		far.narrow(n, user, 1250*1000)
		far.set(user, n, 100*ms)
		time.AfterFunc(slowsAt, func() { far.set(user, n, 600*ms) })
		store := a.goClient(func(ctx context.Context, addr string) (net.Conn, error) {
			out, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
			near, in := net.Pipe()
			if err == nil {
				go far.carry(link{user[0], n[0]}, in, out)
				go far.carry(link{n[0], user[0]}, out, in)
			}
			return near, err
		})
		all.Go(func() {
			for i := int(time.Since(from) / (2 * ms)); time.Since(from) < 15*time.Second; time.Sleep(5 * ms) {
				for ; i < int(time.Since(from)/(2*ms)); i++ {
					all.Add(1)
					store.Go(&goclient.Call{Command: goclient.Command{Kind: goclient.Get, Keys: []string{"{e}k"}}, Finished: finished})
				}
			}
		})
	}
	for at := 2400 * ms; at < 15*time.Second; at += 1400 * ms {
		time.Sleep(time.Until(from.Add(at)))
		signal(syscall.SIGSTOP, n...)
		time.Sleep(400 * ms)
		signal(syscall.SIGCONT, n...)
		goCalls.faults.Add(1)
	}
	all.Wait()
}

// unreached gives a client that has yet to meet the cluster no way to one node, which its peers do reach.
func (a *attack) unreached(n []*node) {
	a.allLead()
	lost := a.byLeading()[0]
	a.callsEverywhere(a.goClient(func(ctx context.Context, addr string) (net.Conn, error) {
		if addr == lost.addr {
			return nil, syscall.EHOSTUNREACH
		}
		return new(net.Dialer).DialContext(ctx, "tcp", addr)
	}))
}

func (a *attack) misaddressed([]*node) {
	lost := a.byLeading()[0]
	kill(lost)
	lost.args = append(lost.args, "--advertise-client", a.host+":21400")
	start(lost)
	time.Sleep(20 * time.Second) // Its peers must have noticed by then.
	others := slices.DeleteFunc(a.byLeading(), func(n *node) bool { return n == lost })
	for _, n := range others {
		goCalls.expect(n.metric("tappet_peers_unreachable") == 1, "%s: %s raises no alert", a.doing, n.name)
	}
	kill(lost) // The manual says to stop it.
	a.reached(others)
}

func (a *attack) callsEverywhere(store *goclient.Client) {
	a.struck++
	goCalls.faults.Add(1)
	var calls sync.WaitGroup
	for tag := range tags {
		calls.Go(func() {
			err := a.load.call(store, 5*time.Second, a.load.count(tag))
			goCalls.expect(err == nil, "%s: %v", a.doing, err)
		})
	}
	calls.Wait()
}

// chainedCalls keeps just as many calls in progress as PendingMax allows.
func (a *attack) chainedCalls(n []*node) {
	const callers, total = 4, 1000
	store := must(goclient.Dial(context.Background(), goclient.Options{Addrs: addrs(n), Password: a.id, PendingMax: callers}))
	defer store.Close()
	var done atomic.Int64
	var all sync.WaitGroup
	again := func(call *goclient.Call) {
		if call.Outcome == goclient.Done && done.Add(1) >= total {
			all.Done()
		} else {
			store.Go(call)
		}
	}
	for range callers {
		all.Add(1)
		store.Go(&goclient.Call{Command: goclient.Command{Kind: goclient.Incr, Keys: []string{"k"}}, Finished: again})
	}
	all.Wait()
	goCalls.ops.Add(done.Load())
	goCalls.expect(a.ask("GET", "k") == fmt.Sprint(done.Load()), "%s: the counter is not %d", a.doing, done.Load())
}

// longSession queues as many calls as the default allows, for a node that has fallen silent.
func (a *attack) longSession(n []*node) {
	const calls = 1_000_000
	store := must(goclient.Dial(context.Background(), goclient.Options{Addrs: addrs(n), Password: a.id, Timeout: time.Hour}))
	signal(syscall.SIGSTOP, n...)
	var ended atomic.Int64
	session, command, count := store.Session(), goclient.Command{Kind: goclient.Get, Keys: []string{"k"}}, func(*goclient.Call) { ended.Add(1) }
	for range calls {
		session.Go(&goclient.Call{Command: command, Finished: count})
	}
	store.Close()
	goCalls.faults.Add(1)
	goCalls.ops.Add(calls)
	goCalls.expect(ended.Load() == calls, "%s: Finished was called %d times", a.doing, ended.Load())
}
