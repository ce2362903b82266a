// Package resends imitates many kinds of client that resend after a timeout, and counts how often each one's write runs.
package resends

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/resp"
)

func TestMain(m *testing.M) { e2e.Main(m) }

// A manner is what a client does when a reply is late.
type manner struct {
	timeout time.Duration
	closes  bool
	resends string // This is "anew" on a new connection, "pooled" on an old one, or "in place" on the same one.
}

// A kind is a kind of client. It makes one call, which adds one to a counter of its own.
type kind struct {
	manner
	library  string
	spell    func(string) string
	database int
	call     []string      // Each KEY in these commands stands for the counter.
	pause    time.Duration // before each resend
}

// kinds crosses names, spellings, databases and manners, and deals out calls and pauses among them.
func kinds() (all []kind) {
	calls := [][]string{
		{"incr KEY"},
		{"get KEY", "incr KEY", "get {other}KEY"},
		{"multi", "incr KEY", "set {other}KEY sold", "exec"},
		{"eval return(redis.call('incr',KEYS[1])) 1 KEY {KEY}:stalled"},
		{"incr KEY", "blpop {KEY}empty 0.1"},
	}
	pauses := []time.Duration{0, 10 * time.Millisecond, 1500 * time.Millisecond, 2900 * time.Millisecond}
	for _, library := range []string{"", "go-redis(,go1.26)", "ioredis", "redis-py", "Lettuce"} {
		for _, spell := range []func(string) string{strings.ToLower, strings.ToUpper} {
			for database := range 2 {
				for _, m := range []manner{
					{time.Second, true, "anew"}, {time.Second, true, "pooled"}, {2 * time.Second, true, "anew"}, {3 * time.Second, true, "pooled"},
					{5 * time.Second, true, "anew"}, {3 * time.Second, false, "pooled"}, {3 * time.Second, false, "in place"},
				} {
					n := len(all)
					all = append(all, kind{m, library, spell, database, calls[n%len(calls)], pauses[n/len(calls)%len(pauses)]})
				}
			}
		}
	}
	return all
}

const attemptsMax = 4

// A client takes its addresses in turn, as a load balancer would give them.
type client struct {
	kind
	t     *testing.T
	addrs []string
	key   string
	pool  []*resp.Conn

	attempts int
	reply    string // This is the first error of the last attempt, or "done".
}

func (c *client) encode(commands ...string) (out []byte) {
	for _, command := range commands {
		words := strings.Fields(strings.ReplaceAll(strings.ReplaceAll(command, "KEYS", "\x00"), "KEY", c.key))
		for i := range words {
			words[i] = strings.ReplaceAll(words[i], "\x00", "KEYS")
		}
		words[0] = c.spell(words[0])
		out = resp.AppendCommand(out, words...)
	}
	return out
}

func (c *client) connect(attempt int) *resp.Conn {
	conn, err := resp.Dialer{}.Dial(c.t.Context(), c.addrs[attempt%len(c.addrs)])
	if err != nil {
		c.t.Error(err)
		return nil
	}
	c.t.Cleanup(func() { conn.Close() })
	greeting := []string{fmt.Sprint("select ", c.database)}
	if c.library != "" {
		greeting = append(greeting, "client setinfo lib-name "+c.library)
	}
	conn.Write(c.encode(greeting...))
	for range greeting {
		if v, err := conn.Replies.Read(); v.Text != "OK" {
			c.t.Errorf("a greeting got %q, %v", v.Text, err)
		}
	}
	return conn
}

func (c *client) prepare() {
	c.pool = []*resp.Conn{c.connect(0)}
	for c.resends == "pooled" && len(c.pool) < attemptsMax {
		c.pool = append(c.pool, c.connect(len(c.pool)))
	}
}

func (c *client) run() {
	conn, owed := c.pool[0], 0
	for c.attempts = 1; conn != nil; c.attempts++ {
		conn.SetDeadline(time.Now().Add(c.timeout))
		conn.Write(c.encode(c.call...))
		var err error
		for c.reply, owed = "done", owed+len(c.call); owed > 0; owed-- {
			var v resp.Value
			if v, err = conn.Replies.Read(); err != nil {
				break
			}
			if v.Kind == resp.Error && owed <= len(c.call) && c.reply == "done" {
				c.reply = v.Text
			}
		}
		if err != nil {
			c.reply = err.Error()
		}
		if !errors.Is(err, os.ErrDeadlineExceeded) || c.attempts == attemptsMax {
			return
		}
		if c.closes {
			conn.Close()
		}
		switch time.Sleep(c.pause); c.resends {
		case "anew":
			conn, owed = c.connect(c.attempts), 0
		case "pooled":
			conn, owed = c.pool[c.attempts], 0
		}
	}
}

// runs returns the client's counter, once its group serves again.
func (c *client) runs(conn *resp.Conn) (runs string) {
	e2e.Eventually(c.t, func() error {
		_, selectErr := conn.Do(c.t.Context(), "SELECT", fmt.Sprint(c.database))
		v, err := conn.Do(c.t.Context(), "GET", c.key)
		runs = v.Text
		return errors.Join(selectErr, err)
	})
	return runs
}

func TestNoKindOfClientRunsAWriteTwice(t *testing.T) {
	t.Parallel()
	cluster := e2e.StartSteadyCluster(t, lab.Config{Nodes: 5, Groups: 1, Plain: true})
	proxy, err := cluster.StartProxy(t.Context())
	e2e.NoError(t, err)
	defer proxy.Stop()
	observer, err := resp.Dialer{}.Dial(t.Context(), proxy.Addr)
	e2e.NoError(t, err)
	defer observer.Close()

	for round, stall := range []struct {
		of    string
		lasts time.Duration
	}{
		{"the majority", 1300 * time.Millisecond}, {"the majority", 3300 * time.Millisecond}, {"the majority", 8 * time.Second},
		{"the forwarders", 1300 * time.Millisecond}, {"the forwarders", 5 * time.Second},
	} {
		e2e.NoError(t, cluster.WaitServing(t.Context()))
		leader := e2e.LeaderOf(t, cluster, "k") // It goes on logging writes, which commit after the stall.
		others := slices.DeleteFunc(slices.Clone(cluster.Nodes), func(n *lab.Node) bool { return n == leader })
		stalled := []*lab.Process{&others[1].Process, &others[2].Process, &others[3].Process}
		if stall.of == "the forwarders" {
			stalled = []*lab.Process{&proxy.Process, &others[0].Process}
		}

		var clients []*client
		for _, addrs := range [][]string{{proxy.Addr}, {others[0].Plain}, {others[0].Plain, leader.Plain}} {
			for _, k := range kinds() {
				clients = append(clients, &client{kind: k, t: t, addrs: addrs, key: fmt.Sprint("sales:", round, ":", len(clients))})
				clients[len(clients)-1].prepare()
			}
		}
		for _, p := range stalled {
			p.Pause()
		}
		var calls sync.WaitGroup
		for _, c := range clients {
			calls.Go(c.run)
		}
		time.Sleep(stall.lasts)
		for _, p := range stalled {
			p.Resume()
		}
		calls.Wait()
		e2e.NoError(t, cluster.WaitServing(t.Context()))
		time.Sleep(time.Second) // A write that was given up may still be on its way.

		resent, ran := 0, 0
		for _, c := range clients {
			runs := c.runs(observer)
			if runs != "1" && (runs != "" || c.reply == "done") {
				t.Errorf("in a stall of %s for %v, a write ran %q times at %v after %d attempts, and got %q: %+v", stall.of, stall.lasts, runs, c.addrs, c.attempts, c.reply, c.kind)
			}
			resent, ran = resent+min(1, c.attempts-1), ran+min(1, len(runs))
		}
		t.Logf("%s stalled for %v: of %d clients %d resent, and the writes of %d ran", stall.of, stall.lasts, len(clients), resent, ran)
		if resent == 0 || ran == 0 {
			t.Error("that stall has shown nothing")
		}
	}
}
