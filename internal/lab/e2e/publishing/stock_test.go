package publishing

import (
	"bufio"
	"context"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/resp"
)

// Each library has its default settings. It subscribes to ping, and publishes what it gets on echo, behind its own name.
func TestStockClientsPublishAndSubscribeThroughAKilledLeader(t *testing.T) {
	t.Parallel()
	if _, err := os.Stat("../plain/testdata/node_modules"); err != nil {
		e2e.Missing(t, fmt.Errorf("%w; run npm install in ../plain/testdata", err))
	}
	if err := exec.Command("/usr/bin/python3", "-c", "import redis").Run(); err != nil {
		e2e.Missing(t, fmt.Errorf("redis-py: %w", err))
	}
	e2e.RequireTool(t, "redis-cli")
	s := startSite(t, lab.Config{Nodes: 3, Groups: 6})
	victim, survivor := e2e.LeaderOf(t, s.Cluster, "ping"), s.Nodes[0]
	if survivor == victim {
		survivor = s.Nodes[1]
	}
	var echoes []string
	expect := func(name string, kinds ...string) string {
		for _, kind := range kinds {
			echoes = append(echoes, name+"/"+kind)
		}
		return name
	}
	for mode, addr := range map[string]string{"cluster": survivor.Addr, "plain": s.proxy.Addr} {
		echoWithGoRedis(t, mode, addr, expect("go-redis:"+mode, "channel", "pattern", "shard"))
		echoWithRedisCLI(t, addr, s.proxy.Addr, expect("redis-cli:"+mode, "channel"))
		defer e2e.StartProgram(t, "node", "testdata/echo.mjs", "ioredis", mode, addr, expect("ioredis:"+mode, "channel", "pattern", "shard"))()
		defer e2e.StartProgram(t, "/usr/bin/python3", "testdata/echo.py", mode, addr, expect("redis-py:"+mode, "channel", "pattern"))()
	}
	defer e2e.StartProgram(t, "node", "testdata/echo.mjs", "node-redis", "plain", s.proxy.Addr, expect("node-redis:plain", "channel", "pattern", "shard"))()

	awaitEchoes(t, s.proxy.Addr, "before", echoes)
	victim.Kill()
	awaitEchoes(t, s.proxy.Addr, "after", echoes)
}

// awaitEchoes publishes a text until it has come back from everybody.
func awaitEchoes(t *testing.T, addr, text string, names []string) {
	sub, pub := connect(t, addr).send("SUBSCRIBE echo").expect("subscribe echo 1"), connect(t, addr)
	defer sub.Close()
	missing, began := map[string]bool{}, time.Now()
	for _, name := range names {
		missing[name+" "+text] = true
	}
	e2e.Eventually(t, func() error {
		pub.send("PUBLISH ping "+text, "SPUBLISH ping "+text).read()
		pub.read()
		for v := sub.send("PING").read(); v.Items[0].Text == "message"; v = sub.read() {
			delete(missing, v.Items[2].Text)
		}
		if len(missing) > 0 {
			return fmt.Errorf("these have not come: %v", missing)
		}
		return nil
	})
	t.Logf("%s: %d echoes within %v", text, len(names), time.Since(began))
}

func echoWithGoRedis(t *testing.T, mode, addr, name string) {
	var store redis.UniversalClient
	if mode == "cluster" {
		store = redis.NewClusterClient(&redis.ClusterOptions{Addrs: []string{addr}})
	} else {
		store = redis.NewClient(&redis.Options{Addr: addr})
	}
	t.Cleanup(func() { store.Close() })
	ctx := t.Context()
	for kind, sub := range map[string]*redis.PubSub{"channel": store.Subscribe(ctx, "ping"), "pattern": store.PSubscribe(ctx, "p?ng"), "shard": store.SSubscribe(ctx, "ping")} {
		t.Cleanup(func() { sub.Close() })
		go func() {
			for m := range sub.Channel() {
				store.Publish(ctx, "echo", name+"/"+kind+" "+m.Payload)
			}
		}()
	}
}

func echoWithRedisCLI(t *testing.T, addr, echoAddr, name string) {
	cli := exec.CommandContext(t.Context(), "redis-cli", "-u", "redis://"+addr, "--csv", "SUBSCRIBE", "ping")
	out, err := cli.StdoutPipe()
	e2e.NoError(t, err)
	e2e.NoError(t, cli.Start())
	t.Cleanup(func() { cli.Wait() })
	go func() {
		for lines := bufio.NewScanner(out); lines.Scan(); {
			if text, ok := strings.CutPrefix(lines.Text(), `"message","ping",`); ok {
				e2e.Attempt(context.Background(), resp.Dialer{}, echoAddr, "PUBLISH", "echo", name+"/channel "+strings.Trim(text, `"`))
			}
		}
	}()
}
