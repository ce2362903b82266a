package plain

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/resp"
)

const increment = `"return redis.call('INCR', KEYS[1])"`

func TestAScriptThatWasLoadedOnceIsThereForEverySlot(t *testing.T) {
	t.Parallel()
	atBoth(t, lab.Config{}, func(t *testing.T, c *lab.Cluster, addr string) {
		s := connect(t, resp.Dialer{}, addr)
		run, unknown := "EVALSHA "+s.pipeline("SCRIPT LOAD " + increment)[0]+" 1 ", strings.Repeat("0", 40)+" 1 n"
		s.expect("EVALSHA "+unknown, "-NOSCRIPT")
		s.expect("INCR n", "1", "EVALSHA "+unknown, "-NOSCRIPT", run+"n", "2", "EVALSHA_RO "+unknown, "-NOSCRIPT", "GET n", "2")
		for _, want := range []string{"1", "2"} {
			for _, key := range e2e.KeysOfGroups(6) {
				s.expect(run+key, want)
			}
			c.Nodes[2].Kill()
		}
	})
}

func TestAWatchGuardsOnlyItsOwnTransaction(t *testing.T) {
	t.Parallel()
	atBoth(t, lab.Config{}, func(t *testing.T, c *lab.Cluster, addr string) {
		e2e.AwaitPreferredLeaders(t, c)
		s, other := connect(t, resp.Dialer{}, addr), connect(t, resp.Dialer{}, addr)
		for _, write := range []string{"INCR n", "EVAL " + increment + " 1 n"} {
			s.expect("SET n 0", "OK", "WATCH n", "OK", "GET n", "0", "MULTI", "OK", write, "QUEUED", "EXEC", "[1]", "WATCH n", "OK")
			other.expect("INCR n", "2")
			s.expect("INCRBY {n}before 0", "0", "MULTI", "OK", write, "QUEUED", "EXEC", "nil", "INCR n", "3")
		}
	})
}

// At one for each round trip, these would run out of time.
func TestALongPipelineOfScriptsAndTransactionsForOneSlot(t *testing.T) {
	t.Parallel()
	atBoth(t, lab.Config{}, func(t *testing.T, _ *lab.Cluster, addr string) {
		var dialogue []string
		for n := 0; n < 30_000; n += 3 {
			dialogue = append(dialogue, "EVAL "+increment+" 1 n", fmt.Sprint(n+1),
				"MULTI", "OK", "INCR n", "QUEUED", "INCR n", "QUEUED", "EXEC", fmt.Sprint([]int{n + 2, n + 3}))
		}
		connect(t, resp.Dialer{}, addr).expect(dialogue...)
	})
}

func TestAScriptThatRunsTooLongFailsOnlyItself(t *testing.T) {
	t.Parallel()
	atBoth(t, lab.Config{}, func(t *testing.T, _ *lab.Cluster, addr string) {
		s, endless := connect(t, resp.Dialer{}, addr), []string{`EVAL "while true do end" 1 n`, "-ERR"}
		quick := func(want string) []string { return []string{"EVAL " + increment + " 1 n", want} }
		s.expect(slices.Concat(quick("1"), endless)...) // Scripts that have yet to be compiled go alone.
		s.expect(slices.Concat(quick("2"), endless, quick("3"), quick("4"))...)
	})
}

// Each of these is well within the limits on writes and replies, but together they are not.
func TestPipelinedScriptsDoNotShareTheLimitsOfOneRequest(t *testing.T) {
	t.Parallel()
	atBoth(t, lab.Config{}, func(t *testing.T, _ *lab.Cluster, addr string) {
		s := connect(t, resp.Dialer{}, addr)
		write := []string{`EVAL "return redis.call('SET', KEYS[1], ('x'):rep(1e6))" 1 n`, "OK"}
		read := []string{`EVAL "return redis.call('GET', KEYS[1])" 1 n`, strings.Repeat("x", 1e6)}
		s.expect(slices.Concat(write, read)...) // Scripts that have yet to be compiled go alone.
		s.expect(slices.Repeat(write, 10)...)
		s.expect(slices.Repeat(read, 17)...)
	})
}

// Each of these scripts runs for at least 100 ms. A client that waited for them all would time out, and might resend its pipeline.
func TestAPipelineThatHadToBeSplitGetsNoMoreTime(t *testing.T) {
	t.Parallel()
	const endless, sent, fitMax = `EVAL "while true do end" 1 n`, 40, 18
	s := connect(t, resp.Dialer{}, e2e.StartCluster(t, lab.Config{Nodes: 1, Groups: 1, Plain: true}).Nodes[0].Plain)
	s.pipeline(endless) // Scripts that have yet to be compiled go alone.
	ran := 0
	for _, got := range s.pipeline(slices.Repeat([]string{endless}, sent)...) {
		if strings.Contains(got, "ran out of time") {
			ran++
		} else if !strings.HasPrefix(got, "-NOTDONE") && !strings.HasPrefix(got, "-UNCERTAIN") {
			t.Error(got)
		}
	}
	if ran > fitMax {
		t.Errorf("%d scripts ran, which takes over 1.8 s", ran)
	}
}
