package members

import (
	"encoding/json"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/harrowgate/tappet/internal/cluster/gossip"
	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/ops/admin"
	"github.com/harrowgate/tappet/internal/resp"
)

func TestANodeSaysOnceWhyItRefusesAnotherBuild(t *testing.T) {
	t.Parallel()
	n := e2e.StartCluster(t, lab.Config{Nodes: 1, Groups: 1}).Nodes[0]
	for range 10 {
		conn := e2e.Connect(t, n.Peer)
		var answer json.RawMessage
		e2e.NoError(t, gossip.WriteFrame(conn, map[string]any{"protocol": 1, "from_addr": "old:9001"}))
		e2e.NoError(t, gossip.ReadFrame(conn, &answer, 1<<10))
	}
	e2e.AwaitLog(t, &n.Process, "another peer protocol")
	log, err := os.ReadFile(n.Log)
	e2e.NoError(t, err)
	if strings.Count(string(log), `level=WARN msg="turned away a node that speaks another peer protocol`) != 1 || !strings.Contains(string(log), "old:9001") {
		t.Fatalf("the log is:\n%s", log)
	}
}

// A tool's write that a node does not know must be refused, and do no harm.
func TestARestoreOfALaterVersionStopsNoNode(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t, lab.Config{Nodes: 1, Groups: 1})
	intact, addr := e2e.PlantKeys(t, c), c.Nodes[0].Addr
	o, err := admin.Admin{}.Overview(t.Context(), addr)
	e2e.NoError(t, err)
	batch := map[string]any{"cluster": o.Cluster, "group": 1, "ops": []map[string]string{{"name": "restore-of-a-later-version"}}}
	var result struct{ Refusal command.Error }
	e2e.NoError(t, admin.Admin{}.Call(t.Context(), addr, "restore", batch, &result))
	if result.Refusal != command.Malformed {
		t.Errorf("got %v", result.Refusal)
	}
	intact()
}

// Go reports a container's limit just as it does this variable.
func TestANodeHeedsItsCPULimit(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t, lab.Config{Nodes: 1, Groups: 1, Prepare: func(n *lab.Node) { n.Env = []string{"GOMAXPROCS=1"} }})
	metrics, err := c.Nodes[0].Fetch(t.Context(), "/metrics")
	e2e.NoError(t, err)
	_, after, _ := strings.Cut(string(metrics), "\ngo_sched_gomaxprocs_threads ")
	if got, _, _ := strings.Cut(after, "\n"); got != "4" {
		t.Errorf("the node has %s processors, and needs only 4", got)
	}
}

func TestInfoCountsEachKeyOnce(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t, lab.Config{Nodes: 3, Groups: 6})
	e2e.PlantKeys(t, c)
	e2e.Eventually(t, func() error {
		return e2e.Attempt(t.Context(), resp.Dialer{}, e2e.LeaderOf(t, c, "hold").Addr, "SET", "hold", "ann", "EX", "3600")
	})
	e2e.Eventually(t, func() error {
		var keys, expiring int
		for _, n := range c.Nodes {
			conn, err := resp.Dialer{}.Dial(t.Context(), n.Addr)
			e2e.NoError(t, err)
			info, err := conn.Do(t.Context(), "INFO", "keyspace")
			conn.Close()
			e2e.NoError(t, err)
			var k, e int
			fmt.Sscanf(info.Text, "# Keyspace\r\ndb0:keys=%d,expires=%d,avg_ttl=0\r\n", &k, &e)
			keys, expiring = keys+k, expiring+e
		}
		if keys != 101 || expiring != 1 {
			return fmt.Errorf("%d keys, of which %d expire", keys, expiring)
		}
		return nil
	})
}
