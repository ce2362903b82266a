package imports

import (
	"fmt"
	"maps"
	"strings"
	"testing"

	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/resp"
)

func exports(t *testing.T, c *lab.Cluster, target string, flags ...string) (string, error) {
	out, err := c.Tappet(t.Context(), append([]string{"export", c.URL(c.Nodes[0].Addr), target}, flags...)...)
	return string(out), err
}

func mustExport(t *testing.T, c *lab.Cluster, target, want string, flags ...string) {
	t.Helper()
	if out, err := exports(t, c, target, flags...); err != nil || !strings.Contains(out, want) {
		t.Fatalf("want %q, got %v:\n%s", want, err, out)
	}
}

func wantFailureWith(t *testing.T, out string, err error, wants ...string) {
	t.Helper()
	for _, want := range wants {
		if err == nil || !strings.Contains(out, want) {
			t.Fatalf("want a failure and %q, got %v:\n%s", want, err, out)
		}
	}
}

func TestEveryTypeIsExportedToEachKindOfServer(t *testing.T) {
	t.Parallel()
	c, cluster := startTarget(t, lab.Config{Nodes: 1})
	addr := e2e.StartRedisAs(t, valkey)
	original := connect(t, resp.Dialer{}, addr)
	original.do("EVAL", large, "0")
	original.do("HSET", "\x00\xff\r\n", "", strings.Repeat("v", 1<<20))
	original.run(everyType + "\nSELECT 15" + everyType)
	mustImport(t, c, addr, "24 keys are verified")
	for _, program := range []string{"redis-server", redis8, valkey} {
		t.Log(program)
		addr := e2e.StartRedisAs(t, program)
		out := connect(t, resp.Dialer{}, addr)
		mustExport(t, c, addr, "24 keys can be copied", "--dry-run")
		out.await("0", "DBSIZE")
		mustExport(t, c, "redis://"+addr, "24 keys are verified to be equal, and 0 could not be copied. It took 24 writes")
		wantSameIn(t, cluster, out, "15", "0")
		mustExport(t, c, addr, "It took 0 writes")
	}
}

func TestAnExportOverwritesNothingUnasked(t *testing.T) {
	t.Parallel()
	c, cluster := startTarget(t, lab.Config{Nodes: 1})
	addr := e2e.StartRedisAs(t, valkey, "--databases", "2")
	target := connect(t, resp.Dialer{}, addr)
	cluster.run("SET seat free\nHSET train 4A held\nSET fine v\nSELECT 5\nSET far v\nSELECT 0")
	target.run("SET seat sold\nHSETEX train EX 900 FIELDS 1 4A held\nSET own v")
	out, err := exports(t, c, addr)
	wantFailureWith(t, out, err, `"seat": the target has another`, `"train": the target has another`, `db5 "far": the target has no database 5`, "also has 1 keys")
	target.await("sold", "GET", "seat")
	mustExport(t, c, addr, "4 keys are verified", "--replace", "--prune", "--into", "5=1")
	wantSame(t, cluster.dump(), target.dump())
	target.await("-1", "HTTL", "train", "FIELDS", "1", "4A")
}

// Both keys change in the cluster after the first pass, and one is sold in the target just before the export would mend it.
func TestAnExportMendsItsOwnCopiesOnly(t *testing.T) {
	t.Parallel()
	c, cluster := startTarget(t, lab.Config{Nodes: 1})
	addr := e2e.StartRedisAs(t, valkey)
	target := connect(t, resp.Dialer{}, addr)
	cluster.run("SET seat free\nSET count 1")
	out, err := exports(t, c, stepping(t, addr, func(_ int, args []string) {
		switch command := strings.Join(args, " "); command {
		case "SET seat free NX", "SET count 1 NX":
			cluster.do("SET", args[1], "newer")
		case "SET seat newer":
			target.run("SET seat sold")
		}
	}))
	wantFailureWith(t, out, err, `"seat": the target has another`, "was written to during the check")
	target.await("sold newer", "MGET", "seat", "count")
}

func TestAnExportFailsIfItsTargetEvicts(t *testing.T) {
	t.Parallel()
	c, cluster := startTarget(t, lab.Config{Nodes: 1})
	for i := range 300 {
		cluster.do("SET", fmt.Sprint(i), strings.Repeat("v", 20000))
	}
	_, err := exports(t, c, e2e.StartRedisAs(t, valkey, "--maxmemory", "4mb", "--maxmemory-policy", "allkeys-lru"))
	e2e.FailWith(t, err, "the target has evicted keys")
}

func TestAnExportFillsEachShardOfACluster(t *testing.T) {
	t.Parallel()
	nodes, addrs := startShards(t)
	c, cluster := startTarget(t, lab.Config{Nodes: 1})
	cluster.run(everyType)
	mustExport(t, c, "redis://default@"+addrs[1], "9 keys are verified", "--prune", "--target-password", "p@ss")
	both := nodes[0].dump()
	maps.Copy(both, nodes[1].dump())
	wantSame(t, cluster.dump(), both)
}
