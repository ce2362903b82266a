package memory

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"

	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/resp"
)

// atOneLeader runs steps that must leave the lead where it is. A redirection fails the test, unless the nodes were
// short of CPU meanwhile: reading 8 MiB can then keep a leader silent until it is replaced, and the test is skipped.
func atOneLeader(t *testing.T, c *lab.Cluster, steps func(*lab.Node) error) *lab.Node {
	t.Helper()
	starved := func() (sum time.Duration) {
		for _, n := range c.Nodes {
			sum += n.Starved()
		}
		return sum
	}
	n, before := e2e.LeaderOf(t, c, "big"), starved()
	if err := steps(n); err != nil {
		end, waited := t.Fatalf, starved()-before
		if strings.HasPrefix(err.Error(), "MOVED") && waited >= 250*time.Millisecond {
			end = t.Skipf
		}
		end("%v, and the nodes waited %v for a CPU", err, waited)
	}
	return n
}

// askAndStall asks for 20 GB, and reads one byte, to see that it is not sent elsewhere.
func askAndStall(t *testing.T, n *lab.Node) error {
	conn, first := e2e.Connect(t, n.Addr), make([]byte, 1)
	t.Cleanup(func() {
		if t.Failed() {
			conn.SetDeadline(time.Now().Add(2 * time.Second))
			rest, err := io.ReadAll(io.LimitReader(conn, 100<<20))
			t.Logf("the unread connection from %v had %d bytes, which end with %q: %v", conn.LocalAddr(), len(rest), rest[max(0, len(rest)-200):], err)
		}
	})
	go io.WriteString(conn, strings.Repeat("GET big\r\n", 20_000))
	if _, err := conn.Read(first); err != nil || first[0] == '$' {
		return err
	}
	line, _ := bufio.NewReader(conn).ReadString('\n')
	conn.Close()
	return errors.New(line)
}

// Input that deposes a leader may starve the nodes itself, and may do so only once in a process. So each try has a new cluster.
func TestBadInputHarmsNobodyElse(t *testing.T) {
	for range 10 {
		skipped := false
		passed := t.Run("try", func(t *testing.T) {
			defer func() { skipped = t.Skipped() }()
			sendBadInput(t)
		})
		if !passed || !skipped {
			return
		}
	}
	t.Error("the input deposed the leader of every cluster")
}

func sendBadInput(t *testing.T) {
	c := e2e.StartSteadyCluster(t, lab.Config{Nodes: 3, Groups: 1})
	store, err := client.Dial(t.Context(), c.ClientOptions())
	e2e.NoError(t, err)
	defer store.Close()
	big := strings.Repeat("v", 1<<20)

	// A bystander counts throughout, and must never be refused or miscount.
	ctx, stop := context.WithCancel(t.Context())
	counted := make(chan int64)
	defer func() { stop(); <-counted }()
	go func() {
		defer close(counted)
		var count int64
		for ; ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
			count++
			if r := store.Do(t.Context(), client.Command{Kind: client.Incr, Keys: []string{"count"}, By: 1}); r.Outcome != client.Done || r.N != count {
				t.Errorf("the bystander's count of %d got %+v", count, r)
				break
			}
		}
		counted <- count
	}()

	encode := func(args ...string) string { return string(resp.AppendCommand(nil, args...)) }
	refusals := map[string]string{
		"*1\r\n$x\r\n":                       "Protocol error: invalid bulk length",
		"*2\r\n$3\r\nDEL\r\n$2\r\nbig\r\n":   "Protocol error: expected CRLF",
		"\x00\xff\x13 \"\r\n":                "Protocol error: unbalanced quotes",
		big:                                  "an inline command may be at most 64 KiB",
		"*1000000\r\n":                       "at most 131072 arguments",
		"*1\r\n$536870912\r\n" + big:         "a command may be at most 8 MiB",
		encode("GET", big):                   "a key may be at most 4 KiB",
		encode("SET", "big", big+"v"):        "a value may be at most 1 MiB",
		encode("BLPOP", "big", "other", "1"): "CROSSSLOT",
		"SHUTDOWN\r\n":                       "unknown command",
	}
	// The largest command that is allowed must get through the log and to the followers.
	largest := []string{"MSET"}
	for i := range 8 {
		largest = append(largest, fmt.Sprint("{big}", i), big[100:])
	}
	n := atOneLeader(t, c, func(n *lab.Node) error {
		if err := e2e.Attempt(t.Context(), resp.Dialer{}, n.Addr, "SET", "big", big); err != nil {
			return err
		}
		for input, want := range refusals {
			conn := e2e.Connect(t, n.Addr)
			io.WriteString(conn, input)
			if v, err := resp.NewReader(conn).Read(); v.Kind != resp.Error || !strings.Contains(v.Text, want) {
				t.Errorf("%.30q got %.80v, %v; want %s", input, v, err, want)
			}
		}
		if err := e2e.Attempt(t.Context(), resp.Dialer{}, n.Addr, largest...); err != nil {
			return err
		}
		return askAndStall(t, n)
	})
	e2e.AwaitLog(t, &n.Process, "whose replies were not read")
	if held := n.Usage().MemoryBytes; held > 1<<30 {
		t.Errorf("the node holds %d MiB", held>>20)
	}

	e2e.RunRefused(t, "unknown flag: --nosuch", "serve", "--nosuch")
	e2e.RunRefused(t, "such as 1000000, 500MB or 2GiB", e2e.LoneArgs(t, "--memory-bytes", "lots")...)
	e2e.RunRefused(t, "give --listen a free HOST:PORT", e2e.LoneArgs(t, "--listen", n.Addr)...)
	e2e.RunRefused(t, "give --peer a free HOST:PORT", e2e.LoneArgs(t, "--peer", n.Peer)...)
	e2e.RunRefused(t, "another process is using "+n.Dir, e2e.LoneArgs(t, "--dir", n.Dir)...)

	stop()
	want := fmt.Sprint(<-counted)
	c.Each((*lab.Node).Kill)
	for _, n := range c.Nodes {
		e2e.NoError(t, n.Start())
	}
	for key, want := range map[string]string{"count": want, "big": big, "{big}7": big[100:]} {
		if got, _, err := store.Get(t.Context(), key); got != want {
			t.Errorf("after a restart %s is %.20q, %v", key, got, err)
		}
	}
}

func TestMemoryLimit(t *testing.T) {
	c := e2e.StartSteadyCluster(t, lab.Config{Nodes: 3, Groups: 1, Prepare: func(n *lab.Node) { n.Env = append(n.Env, "TAPPET_MEMORY_BYTES=2MiB") }})
	conn, err := resp.Dialer{}.Dial(t.Context(), e2e.LeaderOf(t, c, "k").Addr)
	e2e.NoError(t, err)
	defer conn.Close()
	do := func(args ...string) error { _, err := conn.Do(t.Context(), args...); return err }

	once := []string{"ONCE", "sold", uuid.Must(uuid.NewV7()).String(), "INCR", "sold"}
	e2e.NoError(t, do(once...))
	value, stored := strings.Repeat("v", 10<<10), 0
	for ; err == nil && stored < 2000; stored++ {
		err = do("SET", fmt.Sprint(stored), value)
	}
	if e2e.FailWith(t, err, "OOM"); stored < 180 || stored > 300 {
		t.Errorf("2 MiB held %d values of 10 KiB", stored)
	}
	if v, err := conn.Do(t.Context(), "EXISTS", fmt.Sprint(stored-1)); err != nil || v.Int != 0 {
		t.Errorf("the refused write left %v, %v", v, err)
	}
	e2e.FailWith(t, do("INCR", "n"), "OOM")
	if v, err := conn.Do(t.Context(), once...); err != nil || v.Int != 1 {
		t.Errorf("a repeat got %v, %v, and not its first reply", v, err)
	}
	e2e.NoError(t, errors.Join(do("GET", "0"), do("EXPIRE", "0", "100")))
	for i := range stored / 2 {
		e2e.NoError(t, do("DEL", fmt.Sprint(i)))
	}
	e2e.Eventually(t, func() error { return do("SET", "again", value) })
}
