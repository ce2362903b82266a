package e2e

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"

	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/internal/front/resp"
	"github.com/harrowgate/tappet/internal/lab"
)

func TestBadInputHarmsNobodyElse(t *testing.T) {
	c := startSteadyCluster(t, lab.Config{Nodes: 3, Groups: 1})
	store, err := client.Dial(t.Context(), c.ClientOptions())
	noError(t, err)
	defer store.Close()
	n := leaderOf(t, c, "big")
	big := strings.Repeat("v", 1<<20)
	noError(t, attempt(t.Context(), resp.Dialer{}, n.Addr, "SET", "big", big))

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
	for input, want := range map[string]string{
		"*1\r\n$x\r\n":                     "Protocol error: invalid bulk length",
		"*2\r\n$3\r\nDEL\r\n$2\r\nbig\r\n": "Protocol error: expected CRLF",
		"\x00\xff\x13 \"\r\n":              "Protocol error: unbalanced quotes",
		big:                                "an inline command may be at most 64 KiB",
		"*1000000\r\n":                     "at most 4096 arguments",
		"*1\r\n$536870912\r\n" + big:       "a command may be at most 8 MiB",
		encode("GET", big):                 "a key may be at most 4 KiB",
		encode("SET", "big", big+"v"):      "a value may be at most 1 MiB",
		encode("DEL", "big", "other"):      "CROSSSLOT",
		"FLUSHALL\r\n":                     "unknown command",
	} {
		conn := connect(t, n.Addr)
		io.WriteString(conn, input)
		if v, err := resp.NewReader(conn).Read(); v.Kind != resp.Error || !strings.Contains(v.Text, want) {
			t.Errorf("%.30q got %.80v, %v; want %s", input, v, err, want)
		}
	}

	// The largest command that is allowed must get through the log and to the followers.
	largest := []string{"MSET"}
	for i := range 8 {
		largest = append(largest, fmt.Sprint("{big}", i), big[100:])
	}
	noError(t, attempt(t.Context(), resp.Dialer{}, n.Addr, largest...))

	// This client asks for 20 GB, and reads none of it.
	go io.WriteString(connect(t, n.Addr), strings.Repeat("GET big\r\n", 20_000))
	awaitLog(t, &n.Process, "whose replies were not read")
	if held := n.Usage().MemoryBytes; held > 1<<30 {
		t.Errorf("the node holds %d MiB", held>>20)
	}

	runRefused(t, "unknown flag: --nosuch", "serve", "--nosuch")
	runRefused(t, "such as 1000000, 500MB or 2GiB", loneArgs(t, "--memory-bytes", "lots")...)
	runRefused(t, "give --listen a free HOST:PORT", loneArgs(t, "--listen", n.Addr)...)
	runRefused(t, "give --peer a free HOST:PORT", loneArgs(t, "--peer", n.Peer)...)
	runRefused(t, "another process is using "+n.Dir, loneArgs(t, "--dir", n.Dir)...)

	stop()
	want := fmt.Sprint(<-counted)
	c.Each((*lab.Node).Kill)
	for _, n := range c.Nodes {
		noError(t, n.Start())
	}
	for key, want := range map[string]string{"count": want, "big": big, "{big}7": big[100:]} {
		if got, _, err := store.Get(t.Context(), key); got != want {
			t.Errorf("after a restart %s is %.20q, %v", key, got, err)
		}
	}
}

func TestMemoryLimit(t *testing.T) {
	c := startSteadyCluster(t, lab.Config{Nodes: 3, Groups: 1, Prepare: func(n *lab.Node) { n.Env = append(n.Env, "TAPPET_MEMORY_BYTES=2MiB") }})
	conn, err := resp.Dialer{}.Dial(t.Context(), leaderOf(t, c, "k").Addr)
	noError(t, err)
	defer conn.Close()
	do := func(args ...string) error { _, err := conn.Do(t.Context(), args...); return err }

	once := []string{"ONCE", "sold", uuid.Must(uuid.NewV7()).String(), "INCR", "sold"}
	noError(t, do(once...))
	value, stored := strings.Repeat("v", 10<<10), 0
	for ; err == nil && stored < 2000; stored++ {
		err = do("SET", fmt.Sprint(stored), value)
	}
	if failWith(t, err, "OOM"); stored < 180 || stored > 300 {
		t.Errorf("2 MiB held %d values of 10 KiB", stored)
	}
	if v, err := conn.Do(t.Context(), "EXISTS", fmt.Sprint(stored-1)); err != nil || v.Int != 0 {
		t.Errorf("the refused write left %v, %v", v, err)
	}
	failWith(t, do("INCR", "n"), "OOM")
	if v, err := conn.Do(t.Context(), once...); err != nil || v.Int != 1 {
		t.Errorf("a repeat got %v, %v, and not its first reply", v, err)
	}
	noError(t, errors.Join(do("GET", "0"), do("EXPIRE", "0", "100")))
	for i := range stored / 2 {
		noError(t, do("DEL", fmt.Sprint(i)))
	}
	eventually(t, func() error { return do("SET", "again", value) })
}

func leaderOf(t testing.TB, c *lab.Cluster, key string) *lab.Node {
	for _, n := range c.Nodes {
		if attempt(t.Context(), resp.Dialer(c.Login), n.Addr, "EXISTS", key) == nil {
			return n
		}
	}
	t.Fatal("no node serves " + key)
	return nil
}

// loneArgs start a node on free ports, unless the flags say otherwise.
func loneArgs(t *testing.T, flags ...string) []string {
	const free = "127.0.0.1:0"
	return append([]string{"serve", "--dir", t.TempDir(), "--witness-dir", t.TempDir(), "--listen", free, "--peer", free, "--http", free}, flags...)
}

func startLoneNode(t *testing.T, env []string, flags ...string) *lab.Process {
	p := &lab.Process{Name: "lone", Log: filepath.Join(t.TempDir(), "log"), Argv: append([]string{binary}, loneArgs(t, flags...)...), Env: env}
	noError(t, p.Start())
	t.Cleanup(p.Kill)
	return p
}
