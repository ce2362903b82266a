package imports

import (
	"context"
	"fmt"
	"maps"
	"net"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/net/security"
	"github.com/harrowgate/tappet/internal/resp"
)

const everyType = `
	SET plain text
	SET hold ann EX 5400
	HSET hash a 1 b 2
	SADD set 1 2 x
	EXPIRE set 9000
	ZADD zset 0.1 a -inf b inf c 1e300 d 5e-324 e 9007199254740993 f
	RPUSH list a b a
	XGROUP CREATE empty g $ MKSTREAM
	XADD jobs 1-1 f 1
	XADD jobs 2-1 f 2
	XADD jobs 3-1 f 3 f 3
	XADD jobs 4-1 f 4
	XADD jobs 5-1 f 5
	XADD jobs 6-1 f 6
	XGROUP CREATE jobs mail 0
	XGROUP CREATE jobs late 2-1
	XGROUP CREATECONSUMER jobs late idle
	XREADGROUP GROUP mail ann COUNT 4 STREAMS jobs >
	XREADGROUP GROUP mail bob STREAMS jobs >
	XREADGROUP GROUP late cat COUNT 2 STREAMS jobs >
	XCLAIM jobs mail bob 0 3-1 IDLE 5400000 RETRYCOUNT 7
	XACK jobs mail 2-1
	XTRIM jobs MAXLEN 5
	XDEL jobs 4-1 6-1
	EXPIRE jobs 5400
	XADD trimmed 7-7 f v
	XGROUP CREATE trimmed g 0
	XREADGROUP GROUP g ann STREAMS trimmed >
	XTRIM trimmed MAXLEN 0`

// large makes a collection of each type that takes many writes.
const large = `
	for i = 1, 3000 do
		redis.call('hset', 'big:hash', i, i) redis.call('sadd', 'big:set', 'm' .. i) redis.call('zadd', 'big:zset', i / 7, i)
		redis.call('rpush', 'big:list', i % 10) redis.call('xadd', 'big:stream', '*', 'n', i)
	end
	redis.call('xgroup', 'create', 'big:stream', 'g', 0) redis.call('xreadgroup', 'group', 'g', 'c', 'count', 1200, 'streams', 'big:stream', '>')
	redis.call('expire', 'big:zset', 5400)`

func TestEveryTypeIsCopiedFromEachKindOfServer(t *testing.T) {
	t.Parallel()
	for name, program := range map[string]string{"Redis 7": "redis-server", "Redis 8": redis8, "Valkey": valkey} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			addr := e2e.StartRedisAs(t, program)
			source := connect(t, resp.Dialer{}, addr)
			c, target := startTarget(t, lab.Config{Nodes: 1})
			source.run(everyType)
			source.do("EVAL", large, "0")
			for _, odd := range []string{"", "\x00\xff\r\n", "a}b", "{}", "{a", strings.Repeat("k", 4096), "{" + strings.Repeat("t", 4090) + "}"} {
				source.do("HSET", odd, odd, odd)
			}
			source.do("SET", "nothing", "")
			source.do("RPUSH", "wide", "x", strings.Repeat("a", 1<<20), strings.Repeat("b", 1<<20))
			source.run("SELECT 15" + everyType)

			mustImport(t, c, addr, "32 keys can be copied, and 0 cannot", "--dry-run")
			if n := target.do("DBSIZE").Int; n != 0 {
				t.Fatalf("a dry run wrote %d keys", n)
			}
			mustImport(t, c, "redis://"+addr, "32 keys are verified to be equal, and 0 could not be copied. It took 32 writes")
			for _, db := range []string{"15", "0"} {
				source.do("SELECT", db)
				target.do("SELECT", db)
				wantSame(t, source.dump(), target.dump())
			}
			mustImport(t, c, addr, "32 keys are verified to be equal, and 0 could not be copied. It took 0 writes")
		})
	}
}

// B345.
func TestAPendingEntryWithTheHighestIDIsCopiedAfterItsRemoval(t *testing.T) {
	t.Parallel()
	addr := e2e.StartRedisAs(t, valkey)
	source := connect(t, resp.Dialer{}, addr)
	c, target := startTarget(t, lab.Config{Nodes: 1})
	source.run(`
		XADD jobs 18446744073709551615-18446744073709551615 f v
		XGROUP CREATE jobs g 0
		XREADGROUP GROUP g ann STREAMS jobs >
		XTRIM jobs MAXLEN 0`)
	mustImport(t, c, addr, "1 keys are verified to be equal")
	if n := target.do("XPENDING", "jobs", "g").Items[0].Int; n != 1 {
		t.Errorf("%d entries are pending", n)
	}
}

func TestWhatCannotMoveIsListedAndNothingIsOverwrittenUnasked(t *testing.T) {
	t.Parallel()
	addr := e2e.StartRedisAs(t, redis8, "--databases", "20")
	source := connect(t, resp.Dialer{}, addr)
	c, target := startTarget(t, lab.Config{Nodes: 1})
	source.do("SET", "long", strings.Repeat("v", 1<<20+1))
	source.do("SET", strings.Repeat("k", 4097), "v")
	source.do("EVAL", "for i = 1, 1000 do redis.call('rpush', 'tail', i) end redis.call('rpush', 'tail', string.rep('v', 2^20 + 1))", "0")
	source.run(`
		HSET fields a 1 b 2
		HEXPIRE fields 1000 FIELDS 1 b
		PFADD visitors ann
		SET seat free
		SADD party ann
		SELECT 17
		SET far v`)
	target.run("SET seat sold\nRPUSH party bob\nSET own v")
	for _, flags := range [][]string{{"--dry-run"}, nil} {
		out, err := imports(t, c, addr, flags...)
		for _, want := range []string{
			`db0 "long": it has a value`, `db0 "tail": it has a value`, "longer than 4 KiB", `db17 "far": `,
			`db0 "seat": the target has another`, `db0 "party": the target has another`, "1 of the strings are HyperLogLogs", "also has 1 keys", ", and 6 c",
		} {
			if err == nil || !strings.Contains(out, want) {
				t.Fatalf("%v: want a failure and %q, got %v:\n%s", flags, want, err, out)
			}
		}
	}
	if got := slices.Sorted(maps.Keys(target.dump())); !slices.Equal(got, []string{"fields", "own", "party", "seat", "visitors"}) || target.do("GET", "seat").Text != "sold" {
		t.Errorf("the target has %q", got)
	}

	source.run("SELECT 0\nDEL long tail " + strings.Repeat("k", 4097))
	_, err := imports(t, c, addr+"/1", "--prune")
	e2e.FailWith(t, err, "the source has no keys")
	mustImport(t, c, addr+"/0", "also has 1 keys", "--replace")
	mustImport(t, c, addr+"/0", "others, such as 17, are left out", "--prune")
	wantSame(t, source.dump(), target.dump())
}

// Between the two passes, the source changes, and so does the target.
func TestChangesAtTheSourceAreMendedButNeverOverTheTargetsOwn(t *testing.T) {
	t.Parallel()
	addr := e2e.StartRedisAs(t, valkey)
	source := connect(t, resp.Dialer{}, addr)
	c, target := startTarget(t, lab.Config{Nodes: 1})
	source.run(everyType + "\nSET sold free\nSET refunded sold\nSET fleeting v")
	var scans int
	var mu sync.Mutex
	secondPass, goOn := make(chan struct{}), make(chan struct{})
	relay := e2e.RelayTo(t, addr, func(args []string) {
		mu.Lock()
		defer mu.Unlock()
		if args[0] == "SCAN" {
			if scans++; scans == 2 {
				close(secondPass)
				<-goOn
			}
		}
	})
	var out string
	var err error
	done := make(chan struct{})
	go func() {
		defer close(done)
		out, err = imports(t, c, relay)
	}()
	select {
	case <-secondPass:
	case <-done:
		t.Fatal(out, err)
	}
	source.run("SET plain newer\nPERSIST hold\nDEL hash list\nSET list retyped\nXADD jobs 9-1 f 9\nSADD fresh x\nPEXPIRE fleeting 1\nEXPIRE zset 5400")
	target.run("SET sold ann\nDEL refunded")
	close(goOn)
	<-done
	if err == nil || !strings.Contains(out, `"sold": the target has`) || !strings.Contains(out, `"refunded": the target has`) || !strings.Contains(out, ", and 2 could not") {
		t.Errorf("%v:\n%s", err, out)
	}
	source.run("SET sold ann\nDEL refunded")
	wantSame(t, source.dump(), target.dump())
}

func TestAListThatNeverHoldsStillIsNotLeftAsAMix(t *testing.T) {
	t.Parallel()
	addr := e2e.StartRedisAs(t, valkey)
	source := connect(t, resp.Dialer{}, addr)
	c, target := startTarget(t, lab.Config{Nodes: 1})
	source.do("EVAL", "for i = 1, 300 do redis.call('rpush', 'queue', i) end", "0")
	var mu sync.Mutex
	out, err := imports(t, c, e2e.RelayTo(t, addr, func(args []string) {
		mu.Lock()
		defer mu.Unlock()
		if args[0] == "LRANGE" {
			source.Do(t.Context(), "LMOVE", "queue", "queue", "LEFT", "RIGHT")
		}
	}))
	if n := target.do("LLEN", "queue").Int; err == nil || !strings.Contains(out, `"queue": it kept changing`) || n != 0 {
		t.Errorf("the target has %d items after %v:\n%s", n, err, out)
	}
}

func TestAnImportOutlivesANodeAndCanBeInterrupted(t *testing.T) {
	t.Parallel()
	addr := e2e.StartRedisAs(t, valkey)
	source := connect(t, resp.Dialer{}, addr)
	c, target := startTarget(t, lab.Config{Nodes: 3})
	source.do("EVAL", large+" for i = 1, 600 do redis.call('rpush', 'list:' .. i, 1, 2) end", "0")
	// halfway calls back when the importer has read half of the large list.
	halfway := func(then func()) string {
		var once sync.Once
		return e2e.RelayTo(t, addr, func(args []string) {
			if args[0] == "LRANGE" && args[1] == "big:list" && len(args[2]) == 4 {
				once.Do(then)
			}
		})
	}
	ctx, kill := context.WithCancel(t.Context())
	defer kill()
	if out, err := c.Tappet(ctx, "import", halfway(kill), c.Nodes[0].Addr); ctx.Err() == nil {
		t.Fatalf("it was not interrupted: %v\n%s", err, out)
	}
	if n := target.do("LLEN", "big:list").Int; n != 0 && n != 3000 {
		t.Errorf("clients see %d items of a list that is being copied", n)
	}
	target.do("DEL", "big:list")

	mustImport(t, c, halfway(c.Nodes[1].Kill), "605 keys are verified to be equal")
	if c.Nodes[1].Running() {
		t.Error("no node was killed")
	}
	copied := target.dump()
	maps.DeleteFunc(copied, func(key, value string) bool { // The killed import's drafts expire within minutes.
		return strings.HasPrefix(key, "tappet-import:") && !strings.Contains(value, " for 0 hours")
	})
	wantSame(t, source.dump(), copied)
}

// startShards starts a source that is a cluster of two masters, with three keys.
func startShards(t *testing.T) (nodes []side, addrs []string) {
	var buses []string
	for _, slots := range []string{"0 8000", "8001 16383"} {
		bus, err := lab.FreeAddr(0)
		e2e.NoError(t, err)
		_, port, _ := net.SplitHostPort(bus)
		addr := e2e.StartRedisAs(t, valkey, "--cluster-enabled", "yes", "--cluster-port", port, "--enable-debug-command", "yes")
		nodes, addrs, buses = append(nodes, connect(t, resp.Dialer{}, addr)), append(addrs, addr), append(buses, port)
		nodes[len(nodes)-1].run("CONFIG SET requirepass p@ss\nAUTH p@ss\nCLUSTER ADDSLOTSRANGE " + slots)
	}
	nodes[0].run("CLUSTER MEET " + strings.Replace(addrs[1], ":", " ", 1) + " " + buses[1])
	nodes[0].run("SET {b}seat ann\nSADD {b}party ann") // These wait until the cluster is up.
	nodes[1].run("RPUSH {a}queue 1 2")
	return nodes, addrs
}

func TestAShardThatRestartsEmptyDoesNotTakeItsCopiesWithIt(t *testing.T) {
	t.Parallel()
	nodes, addrs := startShards(t)
	c, target := startTarget(t, lab.Config{Nodes: 1})
	var surveys atomic.Int32
	copied, done := make(chan struct{}), make(chan struct{})
	restarting, restarted := context.WithCancel(t.Context())
	defer restarted()
	relay := e2e.RelayTo(t, addrs[0], func(args []string) {
		if args[0] == "CLUSTER" && surveys.Add(1) == 2 {
			close(copied)
			<-restarting.Done()
		}
	})
	var out string
	var err error
	go func() {
		defer close(done)
		out, err = imports(t, c, "redis://:p%40ss@"+relay)
	}()
	select {
	case <-copied:
	case <-done:
		t.Fatal(out, err)
	}
	nodes[1].Do(t.Context(), "DEBUG", "CRASH-AND-RECOVER")
	e2e.Eventually(t, func() error { return e2e.Attempt(t.Context(), resp.Dialer{}, addrs[1], "TYPE", "{a}queue") })
	connect(t, resp.Dialer{}, addrs[1]).run("CONFIG SET requirepass p@ss")
	restarted()
	<-done
	if n := target.do("LLEN", "{a}queue").Int; n != 2 || !strings.Contains(fmt.Sprint(out, err), "has restarted") {
		t.Errorf("the target has %d items after %v:\n%s", n, err, out)
	}
}

// B1417. The other master stands in for a replica that lacks the keys.
func TestAShardThatIsTakenOverWithoutItsKeysLeavesItsCopies(t *testing.T) {
	t.Parallel()
	nodes, addrs := startShards(t)
	c, target := startTarget(t, lab.Config{Nodes: 1})
	var surveys atomic.Int32
	out, err := imports(t, c, "redis://:p%40ss@"+e2e.RelayTo(t, addrs[0], func(args []string) {
		if args[0] == "CLUSTER" && surveys.Add(1) == 2 {
			nodes[0].do("CLUSTER", "FORGET", nodes[1].do("CLUSTER", "MYID").Text)
			nodes[0].run("CLUSTER ADDSLOTSRANGE 8001 16383\nTYPE {a}queue")
		}
	}))
	if n := target.do("LLEN", "{a}queue").Int; n != 2 || !strings.Contains(fmt.Sprint(out, err), "been replaced") {
		t.Errorf("the target has %d items after %v:\n%s", n, err, out)
	}
}

func TestAClusterIsCopiedFromAnyOfItsNodes(t *testing.T) {
	t.Parallel()
	nodes, addrs := startShards(t)
	c, target := startTarget(t, lab.Config{Nodes: 1})
	target.run("SET {a}stale v\nSET {b}stale v")

	mustImport(t, c, "redis://:p%40ss@"+addrs[1], "3 keys are verified", "--prune")
	both := nodes[0].dump()
	maps.Copy(both, nodes[1].dump())
	wantSame(t, both, target.dump())
}

func TestBothSidesMayNeedTLSAndPasswords(t *testing.T) {
	t.Parallel()
	set := security.Set(filepath.Join(t.TempDir(), "secrets"))
	e2e.NoError(t, set.Create("127.0.0.1"))
	pem, authority := filepath.Join(set.NodeDir(), "node.pem"), filepath.Join(set.NodeDir(), "ca.crt")
	secure, err := lab.FreeAddr(0)
	e2e.NoError(t, err)
	_, port, _ := net.SplitHostPort(secure)
	source := connect(t, resp.Dialer{}, e2e.StartRedis(t, "--tls-port", port, "--tls-cert-file", pem, "--tls-key-file", pem, "--tls-ca-cert-file", authority))
	source.run(everyType + "\nACL SETUSER mover on >hunter2 ~* +@read +info\nACL SETUSER default resetpass >other")
	c, target := startTarget(t, lab.Config{Nodes: 1, Secure: true, MustBeNamed: true})

	for _, wrong := range [][]string{
		{"rediss://mover:hunter2@" + secure}, {"rediss://mover:hunter3@" + secure, "--source-ca", authority, "--source-certificate", pem},
		{"rediss://" + secure, "--source-ca", authority, "--source-certificate", pem}, {"redis://mover:hunter2@" + secure}, {"redis://mover:hunter2%@" + secure},
	} {
		if out, err := imports(t, c, wrong[0], wrong[1:]...); err == nil || strings.Contains(fmt.Sprint(out, err), "hunter") {
			t.Errorf("%v: want an error without the password, got %v:\n%s", wrong, err, out)
		} else {
			t.Log(err)
		}
	}
	mustImport(t, c, "rediss://mover:hunter2@"+secure, "9 keys are verified", "--source-ca", authority, "--source-certificate", pem)
	wantSame(t, source.dump(), target.dump())
}
