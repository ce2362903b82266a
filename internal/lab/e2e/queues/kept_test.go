package queues

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/resp"
)

// addThousand is a script that adds so many entries, each with the given value.
const addThousand = "for i = 1, 1000 do redis.call('xadd', KEYS[1], '*', i, ARGV[1]) end"

func TestAStreamOutlastsSnapshotsRestartsAndRestores(t *testing.T) {
	t.Parallel()
	s := site{Cluster: e2e.StartSteadyCluster(t, lab.Config{Nodes: 3, Groups: 1, Flags: []string{"--log-bytes", "1MiB"}}), t: t}
	absent := s.leader()
	absent.Kill()
	for range 10 {
		e2e.AskLeader(t, s.Cluster, "EVAL", addThousand, "1", "{q}s", "v")
		e2e.AskLeader(t, s.Cluster, "XADD", "{q}wide", "MAXLEN", "3", "*", strings.Repeat("f", 1<<20-10), strings.Repeat("v", 1<<20))
	}
	for line := range strings.SplitSeq("XGROUP CREATE {q}s g 0, XREADGROUP GROUP g ann STREAMS {q}s >, XAUTOCLAIM {q}s g bob 0 0,"+
		"XTRIM {q}s MAXLEN 9000, EXPIRE {q}s 3600, XADD {q}empty 7 f v, XDEL {q}empty 7", ",") {
		s.ask(line)
	}
	contents := func(s site) (all string) {
		for _, key := range []string{"{q}s", "{q}wide", "{q}empty"} {
			all += fmt.Sprint(s.ask("XINFO STREAM "+key+" FULL COUNT 0"), s.ask("TTL "+key) == "-1")
		}
		return all
	}
	want := contents(s)
	intact := func(s site, after string) {
		if contents(s) != want {
			t.Fatal("a stream has changed after", after)
		}
	}

	e2e.NoError(t, absent.Start())
	e2e.AwaitPreferredLeaders(t, s.Cluster)
	intact(s, "a node that was far behind has come to lead")

	s.Each((*lab.Node).Kill)
	e2e.Restart(t, s.Cluster)
	intact(s, "a restart of all nodes")

	dir, fresh := filepath.Join(t.TempDir(), "backup"), site{Cluster: e2e.StartCluster(t, lab.Config{Nodes: 3, Groups: 2}), t: t}
	_, err := s.Tappet(t.Context(), "backup", s.Nodes[0].Addr, dir)
	e2e.NoError(t, err)
	_, err = fresh.Tappet(t.Context(), "restore", fresh.Nodes[0].Addr, dir)
	e2e.NoError(t, err)
	intact(fresh, "a restore")
}

func TestStreamsAndTheirReadersKeepToTheBoundOnMemory(t *testing.T) {
	const limitBytes, readers = 16 << 20, 1000
	c, withinBound := e2e.StartLimited(t, limitBytes, lab.Config{Nodes: 1, Groups: 1, Plain: true})
	s, large := site{Cluster: c, t: t}, strings.Repeat("v", 1<<20)
	answers := make(chan error, readers)
	for range readers {
		send := s.over(c.Nodes[0].Plain)
		go func() { // Together the replies are far more than a node will hold at one time.
			_, err := send(t.Context(), "XREAD BLOCK 0 STREAMS {q}s 0")
			answers <- err
		}()
	}
	s.awaitBlocked(readers)
	s.ask("XADD {q}s * f " + large)
	for range readers {
		e2e.NoError(t, <-answers)
	}
	withinBound("a large entry has woken many readers")

	var err error
	for n := 0; err == nil && n < 2*limitBytes; n += 100_000 {
		err = e2e.Attempt(t.Context(), resp.Dialer{}, c.Nodes[0].Addr, "EVAL", addThousand, "1", "{q}s", large[:100])
	}
	e2e.FailWith(t, err, "OOM")
	withinBound("filling a stream")
	e2e.NoError(t, e2e.Attempt(t.Context(), resp.Dialer{}, c.Nodes[0].Addr, "XTRIM", "{q}s", "MAXLEN", "10"))
}
