package inside

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/resp"
)

func TestAProxyGivesTheFiguresThatDashboardsDraw(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t, lab.Config{Nodes: 3, Groups: 6})
	e2e.AwaitPreferredLeaders(t, c)
	watched, err := lab.FreeAddr(0)
	e2e.NoError(t, err)
	proxy, err := c.StartProxy(t.Context(), "--http", watched)
	e2e.NoError(t, err)
	t.Cleanup(proxy.Stop)
	conn := dial(t, resp.Dialer{}, proxy.Addr)
	var missedBefore int // The cluster's start has been awaited with reads.
	before := awaitText(t, answer(t, conn, "INFO"), "groups_counted:6/6", "keyspace_misses")
	_, err = fmt.Sscanf(before[strings.Index(before, "keyspace_misses"):], "keyspace_misses:%d", &missedBefore)
	e2e.NoError(t, err)
	var sent []byte
	commands := strings.Split("SET seat sold;SET a 1 PX 1;SET b 1 PX 1;HSET user name ann;GET seat;GET none;MGET seat {seat}none;HGET user absent;"+
		"HGETALL nobody;INCR seat;GET user;NONSENSE;GETDEL none", ";")
	for _, command := range commands {
		sent = resp.AppendCommand(sent, strings.Fields(command)...)
	}
	_, err = conn.Write(sent)
	for range commands {
		e2e.NoError(t, err)
		_, err = conn.Replies.Read()
	}

	awaitText(t, page(t, "http://"+watched+"/metrics"), `\ntappet_connections 1\n`, `\ntappet_command_calls_total\{command="get"\} 3\n`,
		`\ntappet_error_replies_total\{code="WRONGTYPE"\} 1\n`, `\ntappet_request_duration_seconds_count\{kind="write"\} 6\n`, `\ntappet_client_output_bytes_total [1-9]`)
	if status, _, err := fetch(t.Context(), "http://"+watched+"/healthz", resp.Dialer{}); status != http.StatusOK {
		t.Error(status, err)
	}
	figures := []string{`keyspace_hits:4\r`, fmt.Sprintf(`keyspace_misses:%d\r`, missedBefore+3), `expired_keys:2\r`, `total_error_replies:3\r`, `errorstat_ERR:count=2\r`, `errorstat_WRONGTYPE:count=1\r`}
	info := awaitText(t, answer(t, conn, "INFO"), figures...)
	var in, out int
	if _, err := fmt.Sscanf(info[strings.Index(info, "total_net_input"):], "total_net_input_bytes:%d\ntotal_net_output_bytes:%d", &in, &out); err != nil || in < len(sent) || out == 0 {
		t.Errorf("%d bytes were sent (%v):\n%s", len(sent), err, info)
	}
	awaitText(t, page(t, startTool(t, "prometheus-redis-exporter", "--redis.addr=redis://"+proxy.Addr, "--web.listen-address=")+"/metrics"),
		`\nredis_keyspace_hits_total 4\n`, `\nredis_keyspace_misses_total [1-9]`, `\nredis_expired_keys_total 2\n`, `\nredis_net_input_bytes_total [1-9]`, `\nredis_errors_total\{err="WRONGTYPE"\} 1\n`)

	c.Nodes[1].Kill()
	c.Nodes[2].Kill()
	awaitText(t, answer(t, conn, "INFO"), append(figures[:3:3], "groups_counted:0/")...) // The sums must not fall.
}

func TestTopNamesTheRemedyForAQueueThatSpansSlots(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t, lab.Config{Nodes: 1, Groups: 4})
	repeat(t, dial(t, resp.Dialer{}, startProxy(t, c)), "worker", 10*time.Millisecond, 1, func(int) []string {
		return []string{"EVAL", "return redis.call('incr', KEYS[1]) + redis.call('incr', KEYS[2])", "2", "bull:mail:id", "bull:mail:meta"}
	})
	awaitText(t, func() (string, error) {
		out, err := c.Tappet(t.Context(), "top", c.URL(c.Nodes[0].Addr))
		return string(out), err
	}, `ACROSS SLOTS.*\nbull +\d+\n.*numbered database`)
}
