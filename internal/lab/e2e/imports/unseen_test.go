package imports

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/resp"
)

// These tests are about events that neither side tells an import of.

// B1860. The source has been reset before, so the mere sign of a reset proves nothing.
func TestAResetOfTheStatisticsHidesNoEviction(t *testing.T) {
	t.Parallel()
	const evict = "CONFIG SET maxmemory 1\nPING\nCONFIG SET maxmemory 0\nCONFIG RESETSTAT"
	for name, program := range map[string]string{"Redis 7": "redis-server", "Valkey": valkey} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			addr := e2e.StartRedisAs(t, program, "--maxmemory-policy", "volatile-lru")
			source := connect(t, resp.Dialer{}, addr)
			c, target := startTarget(t, lab.Config{Nodes: 1})
			source.run("SET hold ann EX 5400\nSET sale bob\nCONFIG RESETSTAT")
			_, err := imports(t, c, stepping(t, addr, func(pass int, args []string) {
				if pass == 2 && args[0] == "SCAN" {
					source.run(evict)
				}
			}))
			if target.do("GET", "hold").Text != "ann" {
				t.Fatal("the hold is on neither side")
			}
			e2e.FailWith(t, err, "CONFIG RESETSTAT")

			source.run("SET hold ann EX 5400")
			var isDue atomic.Bool
			f := follow(t, c, stepping(t, addr, func(_ int, args []string) {
				if args[0] == "PING" && isDue.Swap(false) {
					source.run(evict)
				}
			}), "--replace")
			isDue.Store(true)
			e2e.FailWith(t, f.finish(), "CONFIG RESETSTAT")
			target.await("ann", "GET", "hold")
		})
	}
}

// B1861.
func TestAFollowerNoticesAChangeToOneCopy(t *testing.T) {
	t.Parallel()
	for name, change := range map[string][]string{
		"set":    {"SET", "seat:7", "resold"},
		"del":    {"DEL", "seat:7"},
		"script": {"EVAL", "redis.call('append', KEYS[1], '!')", "1", "seat:7"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			addr := e2e.StartRedisAs(t, valkey)
			source := connect(t, resp.Dialer{}, addr)
			c, target := startTarget(t, lab.Config{Nodes: 1})
			source.do("EVAL", "for i = 1, 500 do redis.call('set', 'seat:' .. i, 'sold') end", "0")
			f := follow(t, c, addr)
			target.do(change...)
			e2e.FailWith(t, f.finish(), "\ndb0 \"seat:7\": the target has another value")

			f = follow(t, c, addr, "--replace")
			target.do(change...)
			e2e.NoError(t, f.finish())
			wantSame(t, source.dump(), target.dump())
		})
	}
}

func TestAFollowerComparesAllKeysAgainOnlyForOthersWrites(t *testing.T) {
	t.Parallel()
	addr := e2e.StartRedisAs(t, valkey)
	source := connect(t, resp.Dialer{}, addr)
	c, target := startTarget(t, lab.Config{Nodes: 1})
	source.run("SET refund sold")
	finishesWithout := func(f *follower) {
		t.Helper()
		if err := f.finish(); err != nil || strings.Contains(f.said(), "comparing all keys again") {
			t.Errorf("%v:\n%s", err, f.said())
		}
	}
	f := follow(t, c, addr)
	source.run(everyType + "\nDEL refund")
	source.do("EVAL", large, "0")
	target.await("0", "EXISTS", "refund")
	finishesWithout(f)

	f = follow(t, c, addr, "--shared-target")
	target.run("INCR own")
	finishesWithout(f)

	// A target that is never still does not keep the import from finishing.
	var stopped atomic.Bool
	defer stopped.Store(true)
	f = follow(t, c, stepping(t, addr, func(_ int, args []string) {
		if args[0] == "PING" && !stopped.Load() {
			target.run("INCR own")
		}
	}))
	f.await("--shared-target")
	e2e.NoError(t, f.finish())
}

// B1862.
func TestAConsumerThatHasOnlyBlockedIsFollowed(t *testing.T) {
	t.Parallel()
	addr := e2e.StartRedisAs(t, valkey)
	source, worker := connect(t, resp.Dialer{}, addr), connect(t, resp.Dialer{}, addr)
	c, target := startTarget(t, lab.Config{Nodes: 1})
	source.run("XGROUP CREATE jobs mail $ MKSTREAM")
	f := follow(t, c, addr)
	_, err := worker.Write(resp.AppendCommand(nil, "XREADGROUP", "GROUP", "mail", "ann", "BLOCK", "0", "STREAMS", "jobs", ">"))
	e2e.NoError(t, err)
	awaitInfo(t, addr, "blocked_clients:1")
	worker.Close()
	e2e.NoError(t, f.finish())
	wantSame(t, source.dump(), target.dump())
}

// B1863.
func TestAWriterIsNoticedInTheDatabaseThatTheURLNamesAndInNoOther(t *testing.T) {
	t.Parallel()
	addr := e2e.StartRedisAs(t, valkey)
	c, _ := startTarget(t, lab.Config{Nodes: 1})
	writer := connect(t, resp.Dialer{}, addr)
	writer.run("SELECT 2\nSET seat sold\nACL SETUSER mover on >secret ~* +@read +info +select +client|id +client|tracking +subscribe +ping &__redis__:invalidate")
	_, err := imports(t, c, "redis://mover:secret@"+addr+"/2", "--follow")
	e2e.FailWith(t, err, "+watch +multi +exec")
	writer.run("ACL SETUSER mover +watch +multi +exec")

	const work = "redis.call('select', ARGV[1]) redis.call('rpush', 'queue', 'job') redis.call('lpop', 'queue')"
	var database atomic.Int64
	database.Store(2)
	f := follow(t, c, "redis://mover:secret@"+stepping(t, addr, func(_ int, args []string) {
		if args[0] == "PING" {
			_, _ = writer.Do(t.Context(), "EVAL", work, "0", fmt.Sprint(database.Load())) // The import must name its key.
		}
	})+"/2")
	fmt.Fprintln(f.input)
	f.await(`still being written to, as at "queue"`)
	database.Store(3)
	e2e.NoError(t, f.wait())
}

// B1864.
func TestARuleThatFitsNoKeyIsRefused(t *testing.T) {
	t.Parallel()
	addr := e2e.StartRedisAs(t, valkey)
	c, target := startTarget(t, lab.Config{Nodes: 1})
	connect(t, resp.Dialer{}, addr).run("SET bull:mail:id 1\nSELECT 2\nSET seat sold")
	for rule, url := range map[string]string{"bul:*=1": addr, "2/bull:*=1": addr, "3=1": addr, "2=1": addr + "/0"} {
		_, err := imports(t, c, url, "--into", "bull:*=4", "--into", rule)
		e2e.FailWith(t, err, fmt.Sprintf("--into %q fits no key", rule))
	}
	target.await("0", "DBSIZE")
}

// Keys of several slots are watched on one connection.
func TestAWriterIsNoticedInTheDatabaseOfARedisCluster(t *testing.T) {
	t.Parallel()
	nodes, addrs := startShards(t)
	c, _ := startTarget(t, lab.Config{Nodes: 1})
	f := follow(t, c, "redis://:p%40ss@"+addrs[0]+"/0")
	fmt.Fprintln(f.input)
	for !strings.Contains(f.said(), "other keys") {
		for i := range 200 {
			_, _ = nodes[0].Do(t.Context(), "EVAL", "redis.call('set', KEYS[1], 1) redis.call('del', KEYS[1])", "1", fmt.Sprint("lock:", i)) // Half are the other shard's.
		}
		select {
		case <-f.ended:
			t.Fatal(f.said())
		default:
		}
	}
	e2e.NoError(t, f.wait())
}

// B3072.
func TestAnImportKeepsClaimsThatWereRenewedOrHandedBack(t *testing.T) {
	t.Parallel()
	addr := e2e.StartRedisAs(t, valkey)
	source := connect(t, resp.Dialer{}, addr)
	c, target := startTarget(t, lab.Config{Nodes: 1})
	source.run("XADD jobs 1-1 job a\nXADD jobs 2-1 job b\nXGROUP CREATE jobs g 0\nXREADGROUP GROUP g w STREAMS jobs >")
	handBack := func(id, renewed string) {
		source.run("XCLAIM jobs g w 0 " + id + " IDLE 7200000 JUSTID\nXCLAIM jobs g w 0 " + renewed + " JUSTID")
	}
	wantIdle := func(id string) {
		t.Helper()
		if idle := target.do("XPENDING", "jobs", "g", "IDLE", "3600000", "-", "+", "9").Items; len(idle) != 1 || idle[0].Items[0].Text != id {
			t.Errorf("only %s should be idle in the target, but it has %v", id, idle)
		}
	}
	handBack("1-1", "2-1")
	f := follow(t, c, addr)
	handBack("2-1", "1-1")
	e2e.NoError(t, f.finish())
	wantIdle("2-1")

	handBack("1-1", "2-1")
	_, err := imports(t, c, addr, "--replace")
	e2e.NoError(t, err)
	wantIdle("1-1")
}
