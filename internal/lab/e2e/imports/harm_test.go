package imports

import (
	"fmt"
	"net"
	"strings"
	"sync"
	"testing"

	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/resp"
)

// stepping returns an address for the source, and calls before ahead of each command, one at a time. The first pass is 1.
func stepping(t *testing.T, addr string, before func(pass int, args []string)) string {
	var mu sync.Mutex
	var pass int
	return e2e.RelayTo(t, addr, func(args []string) {
		mu.Lock()
		defer mu.Unlock()
		if args[0] == "SCAN" {
			pass++
		}
		before(pass, args)
	})
}

// B796.
func TestAnImportDoesNotMakeItsSourceEvict(t *testing.T) {
	t.Parallel()
	addr := e2e.StartRedisAs(t, valkey, "--maxmemory", "190mb", "--maxmemory-policy", "volatile-lru")
	source := connect(t, resp.Dialer{}, addr)
	c, _ := startTarget(t, lab.Config{Nodes: 1})
	source.do("EVAL", "for i = 1, 256 * 32 do redis.call('rpush', i % 256, string.rep('x', 20000)) end", "0")
	source.run("SET hold ann EX 5400")
	mustImport(t, c, addr, "257 keys can be copied", "--dry-run")
	if source.do("EXISTS", "hold").Int != 1 {
		t.Error("the source has evicted its hold")
	}
}

// B1023. The longer collections are not weighed.
func TestLargeItemsAfterSmallOnesDoNotMakeTheSourceEvict(t *testing.T) {
	t.Parallel()
	addr := e2e.StartRedisAs(t, valkey, "--maxmemory", "60mb", "--maxmemory-policy", "volatile-lru")
	source := connect(t, resp.Dialer{}, addr)
	c, _ := startTarget(t, lab.Config{Nodes: 1})
	for _, add := range []string{"'rpush', 'jobs'", "'xadd', 'jobs', '*', 'job'"} {
		for _, small := range []string{"400", "2400"} {
			source.run("FLUSHALL SYNC\nSET hold ann EX 5400")
			fill := "for i = 1, ARGV[1] do redis.call(" + add + ", string.rep('x', ARGV[2])) end"
			source.do("EVAL", fill, "0", small, "5")
			source.do("EVAL", fill, "0", "400", "100000")
			mustImport(t, c, addr, "2 keys can be copied", "--dry-run")
			if source.do("EXISTS", "hold").Int != 1 {
				t.Errorf("the source has evicted its hold after %s small items of %s", small, add)
			}
		}
	}
}

// B1123. A list is compressed, and a stream's entries share the name of their field.
func TestPackedItemsDoNotMakeTheSourceEvict(t *testing.T) {
	t.Parallel()
	addr := e2e.StartRedisAs(t, valkey, "--maxmemory", "30mb", "--maxmemory-policy", "volatile-lru", "--list-compress-depth", "1", "--stream-node-max-bytes", "0")
	source := connect(t, resp.Dialer{}, addr)
	c, _ := startTarget(t, lab.Config{Nodes: 1})
	for _, add := range []string{"'rpush', 'jobs', text", "'xadd', 'jobs', '*', text, 1"} {
		source.run("FLUSHALL SYNC\nSET hold ann EX 5400")
		fill := "local text = string.rep('x', ARGV[1]) for i = 1, 400 do redis.call(" + add + ") end"
		source.do("EVAL", fill, "0", "5")
		source.do("EVAL", fill, "0", "100000")
		mustImport(t, c, addr, "2 keys can be copied", "--dry-run")
		if source.do("EXISTS", "hold").Int != 1 {
			t.Errorf("the source has evicted its hold after %s", add)
		}
	}
}

// B796.
func TestTheCopyOfAnEvictedKeyStays(t *testing.T) {
	t.Parallel()
	addr := e2e.StartRedisAs(t, valkey, "--maxmemory-policy", "volatile-lru")
	source := connect(t, resp.Dialer{}, addr)
	c, target := startTarget(t, lab.Config{Nodes: 1})
	source.run("SET hold ann EX 5400\nSET sale bob")
	_, err := imports(t, c, stepping(t, addr, func(pass int, args []string) {
		if pass == 2 && args[0] == "SCAN" {
			source.run("CONFIG SET maxmemory 1\nPING\nCONFIG SET maxmemory 0")
		}
	}))
	if target.do("GET", "hold").Text != "ann" {
		t.Error("the hold is on neither side")
	}
	e2e.FailWith(t, err, "has evicted keys")
}

// B797.
func TestOnlyPruneDeletesTheTargetsOwnKey(t *testing.T) {
	t.Parallel()
	addr := e2e.StartRedisAs(t, valkey)
	source := connect(t, resp.Dialer{}, addr)
	c, target := startTarget(t, lab.Config{Nodes: 1})
	source.run("SET seat held")
	target.run("SET seat sold")
	mustImport(t, c, stepping(t, addr, func(pass int, args []string) {
		if pass == 2 && args[0] == "TYPE" {
			source.run("DEL seat")
		}
	}), "also has 1 keys", "--replace")
	if target.do("GET", "seat").Text != "sold" {
		t.Error("the sale has gone")
	}
}

// startReplica returns a master, and the address of a replica that has what the commands have written.
func startReplica(t *testing.T, commands string) (master side, addr string) {
	addr = e2e.StartRedisAs(t, valkey, "--repl-diskless-sync-delay", "0", "--repl-ping-replica-period", "1")
	master = connect(t, resp.Dialer{}, addr)
	master.run(commands)
	host, port, _ := net.SplitHostPort(addr)
	addr = e2e.StartRedisAs(t, valkey)
	connect(t, resp.Dialer{}, addr).do("REPLICAOF", host, port)
	awaitInfo(t, addr, "master_link_status:up")
	return master, addr
}

func awaitInfo(t *testing.T, addr, text string) {
	source := connect(t, resp.Dialer{}, addr)
	e2e.Eventually(t, func() error {
		if !strings.Contains(source.do("INFO").Text, text) {
			return fmt.Errorf("its INFO lacks %s", text)
		}
		return nil
	})
}

// B1190.
func TestTheCopyOfAKeyThatAReplicasMasterEvictsStays(t *testing.T) {
	t.Parallel()
	for _, flags := range [][]string{nil, {"--prune"}} {
		master, addr := startReplica(t, "SET hold ann EX 5400\nSET sale bob")
		c, target := startTarget(t, lab.Config{Nodes: 1})
		if flags != nil {
			mustImport(t, c, addr, "2 keys are verified")
		}
		out, err := imports(t, c, stepping(t, addr, func(pass int, args []string) {
			if pass == 2 && args[0] == "SCAN" {
				master.run("CONFIG SET maxmemory-policy volatile-lru\nCONFIG SET maxmemory 1\nPING\nCONFIG SET maxmemory 0")
				awaitInfo(t, addr, "db0:keys=1,")
			}
		}), flags...)
		if target.do("GET", "hold").Text != "ann" || err == nil || !strings.Contains(out, `"hold": it has gone`) {
			t.Errorf("with %v, the hold must stay, and be listed: %v\n%s", flags, err, out)
		}
	}
}

// B802.
func TestAReplicaIsASourceOnlyWhileItHearsFromItsMaster(t *testing.T) {
	t.Parallel()
	master, addr := startReplica(t, "SET seat held")
	c, _ := startTarget(t, lab.Config{Nodes: 1})
	mustImport(t, c, addr, "1 keys are verified")
	master.run("CONFIG SET requirepass rotated\nCLIENT KILL TYPE replica\nSET seat sold")
	awaitInfo(t, addr, "master_link_status:down")
	_, err := imports(t, c, addr)
	e2e.FailWith(t, err, "does not hear from its master")
}

// B1420. A master that restarts with an old file looks the same to its replica as another one.
func TestAReplicaThatTakesOverOlderKeysHarmsNoCopy(t *testing.T) {
	t.Parallel()
	_, addr := startReplica(t, "SET seat sold\nSET sale bob")
	takeOverOlderKeys(t, addr)
}

// B1460.
func TestAMasterThatIsDemotedHarmsNoCopy(t *testing.T) {
	t.Parallel()
	addr := e2e.StartRedisAs(t, valkey)
	connect(t, resp.Dialer{}, addr).run("SET seat sold\nSET sale bob")
	takeOverOlderKeys(t, addr)
}

func takeOverOlderKeys(t *testing.T, addr string) {
	older := e2e.StartRedisAs(t, valkey, "--repl-diskless-sync-delay", "0", "--repl-ping-replica-period", "1")
	connect(t, resp.Dialer{}, older).run("SET seat held")
	c, target := startTarget(t, lab.Config{Nodes: 1})
	mustImport(t, c, addr, "2 keys are verified")
	copies := target.dump()
	_, err := imports(t, c, stepping(t, addr, func(pass int, args []string) {
		if pass == 2 && args[0] == "SCAN" {
			host, port, _ := net.SplitHostPort(older)
			connect(t, resp.Dialer{}, addr).do("REPLICAOF", host, port)
			awaitInfo(t, addr, "db0:keys=1,")
			awaitInfo(t, addr, "master_link_status:up")
		}
	}), "--replace", "--prune")
	e2e.FailWith(t, err, "its master has restarted")
	wantSame(t, copies, target.dump())
}

// B1421.
func TestAReplicaWhoseMasterFallsSilentMidwayVerifiesNothing(t *testing.T) {
	t.Parallel()
	for silentFrom := 1; silentFrom <= 2; silentFrom++ {
		t.Run(fmt.Sprint("in pass ", silentFrom), func(t *testing.T) {
			t.Parallel()
			master, addr := startReplica(t, "SET seat held")
			c, _ := startTarget(t, lab.Config{Nodes: 1})
			_, err := imports(t, c, stepping(t, addr, func(pass int, args []string) {
				if pass == silentFrom && args[0] == "SCAN" {
					master.run("CONFIG SET repl-ping-replica-period 3600\nSET sale bob")
					awaitInfo(t, addr, "db0:keys=2,")
				}
			}))
			e2e.FailWith(t, err, "does not hear from its master")
		})
	}
}

// B1463.
func TestManyTinyKeysDoNotMakeTheSourceEvict(t *testing.T) {
	t.Parallel()
	addr := e2e.StartRedisAs(t, valkey, "--maxmemory-policy", "allkeys-lru", "--latency-tracking", "no")
	source := connect(t, resp.Dialer{}, addr)
	for i := range 4000 {
		source.do("SET", fmt.Sprint("seat:", i), "sold")
	}
	c, _ := startTarget(t, lab.Config{Nodes: 1})
	var used int
	_, err := fmt.Sscanf(source.do("INFO", "memory").Text, "# Memory\nused_memory:%d", &used)
	e2e.NoError(t, err)
	source.do("CONFIG", "SET", "maxmemory", fmt.Sprint(used+160_000))
	mustImport(t, c, addr, "4,000 keys are verified")
}

// B807.
func TestTheFirstPassShowsNoListWithHoles(t *testing.T) {
	t.Parallel()
	addr := e2e.StartRedisAs(t, valkey)
	source := connect(t, resp.Dialer{}, addr)
	c, target := startTarget(t, lab.Config{Nodes: 1})
	source.do("EVAL", "for i = 1, 300 do redis.call('rpush', 'queue', i) end", "0")
	mustImport(t, c, stepping(t, addr, func(pass int, args []string) {
		if pass == 1 && args[0] == "LRANGE" {
			source.run("LPOP queue")
		} else if pass == 2 && args[0] == "SCAN" && target.do("EXISTS", "queue").Int != 0 {
			t.Error("clients can see a list that the source never had")
		}
	}), "1 keys are verified")
	wantSame(t, source.dump(), target.dump())
}

// B813.
func TestAHugeElementCostsOnlyItsKey(t *testing.T) {
	t.Parallel()
	addr := e2e.StartRedisAs(t, valkey)
	source := connect(t, resp.Dialer{}, addr)
	c, _ := startTarget(t, lab.Config{Nodes: 1})
	source.do("HSET", "reports", "yearly", strings.Repeat("x", 65<<20))
	source.run("SET seat sold")
	if out, err := imports(t, c, addr); err == nil || !strings.Contains(out, `"reports": it has a value`) || !strings.Contains(out, "1 keys are verified") {
		t.Errorf("%v:\n%s", err, out)
	}
}

// B858.
func TestADraftThatHasExpiredIsBegunAgain(t *testing.T) {
	t.Parallel()
	addr := e2e.StartRedisAs(t, valkey)
	source := connect(t, resp.Dialer{}, addr)
	c, target := startTarget(t, lab.Config{Nodes: 1})
	source.do("EVAL", "for i = 1, 3000 do redis.call('rpush', 'orders', i) end", "0")
	mustImport(t, c, stepping(t, addr, func(pass int, args []string) {
		if pass == 1 && args[0] == "LRANGE" {
			for _, draft := range target.do("KEYS", "tappet-import:*").Items {
				target.do("DEL", draft.Text)
			}
		}
	}), "1 keys are verified")
	wantSame(t, source.dump(), target.dump())
}

// B859.
func TestARefundDuringASecondImportStands(t *testing.T) {
	t.Parallel()
	addr := e2e.StartRedisAs(t, valkey)
	connect(t, resp.Dialer{}, addr).run("SET seat sold")
	c, target := startTarget(t, lab.Config{Nodes: 1})
	target.run("SET seat sold")
	out, err := imports(t, c, stepping(t, addr, func(pass int, args []string) {
		if pass == 2 && args[0] == "SCAN" {
			target.run("DEL seat")
		}
	}))
	if err == nil || !strings.Contains(out, `"seat": the target`) || target.do("EXISTS", "seat").Int != 0 {
		t.Errorf("%v:\n%s", err, out)
	}
}

// B954.
func TestPruneSparesAKeyThatIsWrittenWhileItIsJudged(t *testing.T) {
	t.Parallel()
	addr := e2e.StartRedisAs(t, valkey)
	connect(t, resp.Dialer{}, addr).run("SET other 1")
	c, target := startTarget(t, lab.Config{Nodes: 1})
	target.run("SET seat held\nSET stale 1")
	out, err := imports(t, c, stepping(t, addr, func(_ int, args []string) {
		if args[0] == "TYPE" && args[1] == "seat" {
			target.run("SET seat sold")
		}
	}), "--prune")
	if target.do("GET", "seat").Text != "sold" || target.do("EXISTS", "stale").Int != 0 || err == nil {
		t.Errorf("the sale must stay, and be listed: %v\n%s", err, out)
	}
}

// B956. The first pass's scan is sent back to its start once, so it gives a page of keys twice.
func TestAKeyThatIsListedTwiceIsStillTheImportsOwn(t *testing.T) {
	t.Parallel()
	addr := e2e.StartRedisAs(t, valkey)
	source := connect(t, resp.Dialer{}, addr)
	c, _ := startTarget(t, lab.Config{Nodes: 1})
	setAll := func(value string) {
		source.do("EVAL", "for i = 1, 1500 do redis.call('set', i, ARGV[1]) end", "0", value)
	}
	setAll("held")
	mustImport(t, c, stepping(t, addr, func(scans int, args []string) {
		if args[0] == "SCAN" && scans == 2 {
			args[1] = "0"
		} else if args[0] == "SCAN" && scans > 2 && args[1] == "0" {
			setAll("sold")
		}
	}), "1,500 keys are verified")
}
