package scripts

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/lab/known"
	"github.com/harrowgate/tappet/internal/resp"
)

const endless = "while true do end"

// floods has the n'th request of each flood.
var floods = map[string]func(n int) []byte{
	"endless scripts": func(int) []byte { return encode("EVAL", endless, "1", "k") },
	"with no keys":    func(int) []byte { return encode("EVAL", endless, "0") },
	"of 20 ms":        func(int) []byte { return encode("EVAL", "while os.clock() < 0.02 do end", "1", "k") },
	"quick by turns":  func(n int) []byte { return encode("EVAL", "while ARGV[1] == '1' do end", "1", "k", fmt.Sprint(n%2)) },
	"slow to compile": func(n int) []byte {
		return encode("EVAL", fmt.Sprint("local a = ", n, strings.Repeat(" or a", 2000), strings.Repeat(" a=a+a", 15_000), " ", endless), "1", "k")
	},
	"in transactions": func(int) []byte {
		return slices.Concat(encode("MULTI"), bytes.Repeat(encode("EVAL", endless, "1", "k"), 100), encode("EXEC"))
	},
	"costly commands": func(int) []byte { return encode("SINTERCARD", "2", "{k}set", "{k}set") },
}

func encode(words ...string) []byte { return resp.AppendCommand(nil, words...) }

func TestAFloodOfSlowRequestsMovesNoLeaderAndFailsNobodyElse(t *testing.T) {
	for name, request := range floods {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := e2e.StartSteadyCluster(t, lab.Config{Nodes: 3, Groups: 6})
			for i := range 50 {
				e2e.AskLeader(t, c, "EVAL", "for i = 1, 1000 do redis.call('sadd', KEYS[1], i * 50 + ARGV[1]) end", "1", "{k}set", fmt.Sprint(i))
			}
			store, script, before := e2e.DialStore(t, c, client.Options{}), client.NewScript(increment), terms(t, c)

			until := time.Now().Add(6 * time.Second)
			defer flood(t, e2e.LeaderOf(t, c, "k").Addr, request, until)()
			var waits []time.Duration
			for began := time.Now(); began.Before(until); began = time.Now() {
				_, err := store.Eval(t.Context(), script, []string{"k"})
				e2e.NoError(t, err)
				waits = append(waits, time.Since(began))
			}
			slices.Sort(waits)
			t.Logf("another client's %d scripts took %v at the median, and %v at most", len(waits), waits[len(waits)/2], slices.Max(waits))
			if after := terms(t, c); !slices.Equal(before, after) {
				t.Errorf("the terms went from %v to %v", before, after)
			}
		})
	}
}

// flood has eight connections pipeline requests as fast as the node reads them.
func flood(t *testing.T, addr string, request func(int) []byte, until time.Time) (wait func()) {
	var flooding sync.WaitGroup
	for i := range 8 {
		conn := e2e.Connect(t, addr)
		e2e.NoError(t, conn.SetDeadline(until))
		flooding.Go(func() { _, _ = io.Copy(io.Discard, conn) })
		flooding.Go(func() {
			for n, err := i<<20, error(nil); err == nil; n++ {
				_, err = conn.Write(request(n))
			}
		})
	}
	return flooding.Wait
}

func terms(t *testing.T, c *lab.Cluster) (terms []uint64) {
	for _, g := range e2e.AwaitStatus(t, c.Nodes[0], e2e.SettledOn(len(c.Nodes))).Groups {
		terms = append(terms, g.Term)
	}
	return terms
}

// slowIfAsked never ends if it has an argument.
const slowIfAsked = "while ARGV[1] do end"

func TestAFloodOfSlowScriptsFailsNoOtherCommandOfItsForwarder(t *testing.T) {
	repeatBesideAFlood(t, "INCR", "k")
}

func TestAFloodOfSlowScriptsFailsNoQuickScriptOfItsForwarder(t *testing.T) {
	repeatBesideAFlood(t, "EVAL", slowIfAsked, "1", "k")
}

func TestAFloodOfNewScriptsFailsNoQuickScriptOfItsForwarder(t *testing.T) {
	repeatBesideAFloodOf(t, func(n int) string { return fmt.Sprint(slowIfAsked, " -- ", n) }, "EVAL", slowIfAsked, "1", "k")
}

func TestACrowdOfSlowCallsFailsNoCallOfAnotherScript(t *testing.T) {
	repeatBesideACrowd(t, "return 1")
}

func TestACrowdOfSlowCallsFailsNoQuickCallOfTheSameScript(t *testing.T) {
	known.Sometimes(t, 924, "UNCERTAIN|TRYAGAIN")
	repeatBesideACrowd(t, slowIfAsked)
}

// Each of the forty waits for its reply before it calls again, just as the quick caller does.
func repeatBesideACrowd(t *testing.T, script string) {
	c := e2e.StartSteadyCluster(t, lab.Config{Nodes: 3, Groups: 1})
	proxy, err := c.StartProxy(t.Context())
	e2e.NoError(t, err)
	defer proxy.Stop()
	dial := func() *resp.Conn {
		conn, err := resp.Dialer{}.Dial(t.Context(), proxy.Addr)
		e2e.NoError(t, err)
		t.Cleanup(func() { conn.Close() })
		return conn
	}
	var crowd sync.WaitGroup
	defer crowd.Wait()
	quick, until := dial(), time.Now().Add(4*time.Second)
	for i := range 40 {
		conn := dial()
		crowd.Go(func() {
			time.Sleep(time.Duration(i) * 25 * time.Millisecond)
			for time.Now().Before(until) {
				_, _ = conn.Do(t.Context(), "EVAL", slowIfAsked, "1", fmt.Sprint(i), "slow")
			}
		})
	}
	for time.Now().Before(until) {
		_, err := quick.Do(t.Context(), "EVAL", script, "1", "k")
		e2e.NoError(t, err)
	}
}

func repeatBesideAFlood(t *testing.T, command ...string) {
	repeatBesideAFloodOf(t, func(int) string { return slowIfAsked }, command...)
}

func repeatBesideAFloodOf(t *testing.T, script func(n int) string, command ...string) {
	c := e2e.StartSteadyCluster(t, lab.Config{Nodes: 3, Groups: 6, Plain: true})
	addr, until := c.Nodes[0].Plain, time.Now().Add(4*time.Second)
	other, err := resp.Dialer{}.Dial(t.Context(), addr)
	e2e.NoError(t, err)
	defer other.Close()
	defer flood(t, addr, func(n int) []byte { return encode("EVAL", script(n), "1", fmt.Sprint(n%100), "slow") }, until)()
	for time.Now().Before(until) {
		_, err := other.Do(t.Context(), command...)
		e2e.NoError(t, err)
	}
}

func TestTheLongestTimeThatScriptsMayBeGivenMovesNoLeader(t *testing.T) {
	t.Parallel()
	const lengthy = "while os.clock() < 0.14 do end return 1"
	c := e2e.StartSteadyCluster(t, lab.Config{Nodes: 3, Groups: 6})
	url, leader := c.URL(c.Nodes[0].Addr), e2e.LeaderOf(t, c, "k").Addr
	for _, bad := range []string{"201ms", "19ms", "off", "100"} {
		e2e.Refuses(t, c, "from 20ms to 200ms", "config", url, "script-time", bad)
	}
	_, err := c.Tappet(t.Context(), "config", url, "script-time", "200ms")
	e2e.NoError(t, err)
	for _, keys := range []string{"0", "1"} {
		e2e.Eventually(t, func() error { return e2e.Attempt(t.Context(), resp.Dialer{}, leader, "EVAL", lengthy, keys, "k") })
	}

	before := terms(t, c)
	flood(t, leader, floods["endless scripts"], time.Now().Add(4*time.Second))()
	if after := terms(t, c); !slices.Equal(before, after) {
		t.Errorf("the terms went from %v to %v", before, after)
	}
}
