package plain

import (
	"bytes"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/redis/rueidis"

	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/resp"
)

func TestItLooksLikeOneStandaloneRedis(t *testing.T) {
	t.Parallel()
	atBoth(t, lab.Config{}, func(t *testing.T, _ *lab.Cluster, addr string) {
		s := connect(t, resp.Dialer{}, addr)
		about := fmt.Sprint(s.pipeline("HELLO 3", "INFO", "COMMAND INFO get"))
		for _, want := range []string{"mode standalone", "redis_mode:standalone", "cluster_enabled:0", "[get 2 "} {
			if !strings.Contains(about, want) {
				t.Errorf("there is no %q in %s", want, about)
			}
		}
		s.expect("PING", "PONG", "SELECT 0", "OK", "CLUSTER SLOTS", "-ERR This instance has cluster support disabled",
			"MSET a 1 b 2", "OK", "DEL a b", "2", "RPUSH a x", "1", "BRPOPLPUSH a b 1", "x", "DEL b", "1",
			"BLPOP a b 1", "-CROSSSLOT", "TAPPET overview", "-ERR")
		for i := range 100 {
			key := fmt.Sprint(" k", i)
			s.expect("GET"+key, "nil", "SET"+key+" x", "OK", "INCR"+key, "-ERR value is not", "MGET"+key+key, "[x x]", "DEL"+key, "1")
		}

		stock, err := rueidis.NewClient(rueidis.ClientOption{InitAddress: []string{addr}, DisableCache: true})
		e2e.NoError(t, err)
		defer stock.Close()
		e2e.NoError(t, stock.Do(t.Context(), stock.B().Incr().Key("n").Build()).Error())
	})
}

func TestTransactionsAndTokensPassThrough(t *testing.T) {
	t.Parallel()
	atBoth(t, lab.Config{}, func(t *testing.T, c *lab.Cluster, addr string) {
		token := uuid.Must(uuid.NewV7()).String()
		const ancient = "00000000-0001-7000-8000-000000000000"
		connect(t, resp.Dialer{}, addr).expect(
			"INCR n", "1", "MULTI", "OK", "INCR n", "QUEUED", "GET n", "QUEUED", "EXEC", "[2 2]", "INCR n", "3",
			"ONCE n "+token+" INCR n", "4", "ONCE n "+token+" INCR n", "4", "ONCE n "+token+" DECR n", "-ERR this token was used",
			"MULTI", "OK", "INCR n", "QUEUED", "INCR", "-ERR", "EXEC", "-EXECABORT", "GET n", "4",
			"ONCE n "+ancient+" INCR n", "-UNCERTAIN this token is too old")
		if again := e2e.AskLeader(t, c, "ONCE", "n", token, "INCR", "n"); again.Int != 4 {
			t.Errorf("at the cluster address, the same token gave %v", again)
		}
	})
}

// Together the replies are more than one request may have, but the client did not ask for them to be one.
func TestPipelinedCommandsDoNotShareALimit(t *testing.T) {
	t.Parallel()
	atBoth(t, lab.Config{}, func(t *testing.T, _ *lab.Cluster, addr string) {
		s, large := connect(t, resp.Dialer{}, addr), strings.Repeat("x", 1<<20)
		_, err := s.Do(t.Context(), "SET", "{a}large", large)
		e2e.NoError(t, err)
		s.expect(slices.Concat([]string{"INCR a", "1"}, slices.Repeat([]string{"GET {a}large", large}, 20), []string{"INCR a", "2"})...)
	})
}

func TestAClientThatReadsNothingHoldsBoundedMemory(t *testing.T) {
	c := e2e.StartCluster(t, lab.Config{Nodes: 3, Groups: 6})
	proxy := startProxy(t, c)
	s := connect(t, resp.Dialer{}, proxy.Addr)
	var reads []byte
	for i := range 64 {
		_, err := s.Do(t.Context(), "SET", fmt.Sprint(i), strings.Repeat("x", 1<<20))
		e2e.NoError(t, err)
		reads = resp.AppendCommand(reads, "GET", fmt.Sprint(i))
	}
	for range 32 { // Together they ask for 2 GiB.
		_, err := e2e.Connect(t, proxy.Addr).Write(reads)
		e2e.NoError(t, err)
	}
	time.Sleep(2 * time.Second) // By then every read has its reply or its error.
	s.expect("INCR n", "1")
	if held := proxy.PeakMemoryBytes(); held > 768<<20 {
		t.Errorf("the proxy has held %d MiB", held>>20)
	}
}

func TestRedisCLILoadsTwoMillionSeatsThroughOneAddress(t *testing.T) {
	e2e.RequireTool(t, "redis-cli")
	const seats = 2_000_000
	c := e2e.StartCluster(t, lab.Config{Plain: true, MustBeNamed: true})
	var commands []byte
	for i := range seats {
		commands = resp.AppendCommand(commands, "SET", fmt.Sprintf("{train:%d}:seat:%d", i/1000, i%1000), "free")
	}
	cli := exec.CommandContext(t.Context(), "redis-cli", "-u", c.URL(c.Nodes[0].Plain), "--pipe")
	cli.Stdin = bytes.NewReader(commands)
	if out, err := cli.CombinedOutput(); err != nil || !strings.Contains(string(out), fmt.Sprint("errors: 0, replies: ", seats)) {
		t.Fatalf("%v: %.1000s", err, out)
	}
	connect(t, resp.Dialer(c.Login), c.Nodes[1].Plain).expect("DBSIZE", fmt.Sprint(seats))
}

func TestTheGoClientNeedsOnlyAPlainAddress(t *testing.T) {
	t.Parallel()
	atBoth(t, lab.Config{MustBeNamed: true}, func(t *testing.T, c *lab.Cluster, addr string) {
		store, err := client.Dial(t.Context(), client.Options{Addrs: []string{c.URL(addr)}})
		e2e.NoError(t, err)
		defer store.Close()
		for _, key := range e2e.KeysOfGroups(6) {
			if n, err := store.Incr(t.Context(), key); n != 1 {
				t.Errorf("%s became %d: %v", key, n, err)
			}
		}
	})
}

func TestAThrowawayClusterNeedsOnePort(t *testing.T) {
	t.Parallel()
	addr, err := lab.FreeAddr(0)
	e2e.NoError(t, err)
	node, err := lab.FreeAddr(0)
	e2e.NoError(t, err)
	dev := &lab.Process{Name: "dev", Log: t.TempDir() + "/log", Env: []string{"TAPPET_WITNESS_DIR=" + e2e.WitnessDir(t)}, Argv: []string{
		e2e.Binary, "dev", "--dir", t.TempDir(), "--nodes", "1", "--groups", "1", "--port", strings.Split(node, ":")[1], "--proxy", addr,
	}}
	e2e.NoError(t, dev.Start())
	defer dev.Stop()
	e2e.AwaitLog(t, dev, "Starting the cluster")
	connect(t, resp.Dialer{}, addr).expect("INCR n", "1")
}

func TestTheGoClientScansThroughAPlainAddress(t *testing.T) {
	t.Parallel()
	atBoth(t, lab.Config{}, func(t *testing.T, _ *lab.Cluster, addr string) {
		store, err := client.Dial(t.Context(), client.Options{Addrs: []string{addr}})
		e2e.NoError(t, err)
		defer store.Close()
		var found []string
		for _, key := range e2e.KeysOfGroups(6) {
			connect(t, resp.Dialer{}, addr).expect("INCR "+key, "1")
		}
		for key, err := range store.Scan(t.Context(), "*") {
			e2e.NoError(t, err)
			found = append(found, key)
		}
		if len(found) != 6 {
			t.Errorf("of six keys, the scan found %q", found)
		}
	})
}

func TestAProxyIsNotPutBehindAnother(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t, lab.Config{Nodes: 1, Groups: 1})
	e2e.Refuses(t, c, "is a proxy", "proxy", "--listen", "127.0.0.1:0", startProxy(t, c).Addr)
}
