package inside

import (
	"bufio"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/resp"
)

func TestRedisToolsShowTrueFigures(t *testing.T) {
	t.Parallel()
	e2e.RequireTool(t, "redis-cli")
	c := e2e.StartCluster(t, lab.Config{Nodes: 3, Groups: 6, Plain: true})
	exporter := startTool(t, "prometheus-redis-exporter", "--redis.addr=", "--web.listen-address=")
	scrape := func(addr string) func() (string, error) { return page(t, exporter+"/scrape?target="+addr) }
	proxy := startProxy(t, c)
	conn := dial(t, resp.Dialer{}, proxy)
	for i := range 30 {
		awaitText(t, answer(t, conn, "SET", fmt.Sprint("seat:", i), "free", "EX", "1000"), "OK")
	}
	for _, command := range []string{"SET {t}a 1", "SET {t}b 1", "SELECT 3", "SET other 1", "SELECT 0"} {
		awaitText(t, answer(t, conn, strings.Fields(command)...), "OK")
	}

	for _, addr := range []string{proxy, c.Nodes[1].Plain} {
		awaitText(t, scrape(addr), `\nredis_up 1\n`, `redis_db_keys\{db="db0"\} 32\n`, `redis_db_keys_expiring\{db="db0"\} 30\n`, `redis_db_keys\{db="db3"\} 1\n`,
			`\nredis_memory_used_bytes [1-9]`, `\nredis_slowlog_length \d`, `redis_exporter_last_scrape_error\{err=""\} 0`)
		awaitText(t, func() (string, error) { return firstStatLine(t, addr) }, `^33 +[\d.]+M +\d+ +0 `)
		plain := dial(t, resp.Dialer{}, addr)
		awaitText(t, answer(t, plain, "CLUSTER", "COUNTKEYSINSLOT", "15891"), `^\{58  2 `)
		awaitText(t, answer(t, plain, "CLUSTER", "GETKEYSINSLOT", "15891", "9"), `\{t\}a`, `\{t\}b`)
		awaitText(t, answer(t, plain, "MEMORY", "USAGE", "{t}a"), `^\{58  [1-9]`)
	}
	awaitText(t, scrape(proxy), `redis_commands_total\{cmd="select"\} 2\n`)

	e2e.Eventually(t, func() error {
		var keys, sets int
		for _, n := range c.Nodes {
			metrics := awaitText(t, scrape(n.Addr), `\nredis_up 1\n`, `\nredis_memory_max_bytes [1-9]`, `\nredis_memory_used_dataset_bytes [1-9]`, `\nredis_cluster_slots_ok 16384\n`)
			keys += valueOf(metrics, `redis_db_keys{db="db0"}`)
			sets += valueOf(metrics, `redis_commands_total{cmd="set"}`)
		}
		if keys != 32 || sets < 33 { // A write may have been sent again.
			return fmt.Errorf("the nodes add up to %d keys and %d SETs", keys, sets)
		}
		return nil
	})

	// A count of some of the groups would look like a loss.
	c.Nodes[0].Kill()
	c.Nodes[1].Kill()
	awaitText(t, answer(t, conn, "INFO"), `groups_counted:0/6\r\n\r\n# Keyspace\r\n 0 `)
}

func valueOf(metrics, series string) int {
	_, rest, _ := strings.Cut(metrics, "\n"+series+" ")
	digits, _, _ := strings.Cut(rest, "\n")
	n, _ := strconv.Atoi(digits)
	return n
}

// firstStatLine returns the first figures of redis-cli --stat, which begin with the keys, the memory, the clients and those that are blocked.
func firstStatLine(t *testing.T, addr string) (string, error) {
	host, port, _ := net.SplitHostPort(addr)
	cli := exec.CommandContext(t.Context(), "stdbuf", "-oL", "redis-cli", "-h", host, "-p", port, "--stat")
	out, err := cli.StdoutPipe()
	e2e.NoError(t, err)
	e2e.NoError(t, cli.Start())
	defer cli.Wait()
	defer cli.Process.Kill()
	lines := bufio.NewScanner(out)
	for range 3 {
		lines.Scan()
	}
	return lines.Text(), lines.Err()
}

func TestAClusterWithUsersFillsTheDashboardAndGuardsTheRest(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t, lab.Config{Nodes: 3, Groups: 6, Plain: true, Secure: true})
	config := "scrape_configs: [{job_name: live, scrape_interval: 1s, static_configs: [{targets: [%q, %q, %q]}]}]"
	dir := t.TempDir()
	e2e.NoError(t, os.WriteFile(filepath.Join(dir, "config"), fmt.Appendf(nil, config, c.Nodes[0].HTTP, c.Nodes[1].HTTP, c.Nodes[2].HTTP), 0o600))
	prometheus := startTool(t, "prometheus", "--config.file="+filepath.Join(dir, "config"), "--storage.tsdb.path="+dir, "--web.listen-address=")
	admin, app, reader := e2e.LoginOf(t, c.Credentials, "admin"), e2e.LoginOf(t, c.Credentials, "app"), e2e.LoginOf(t, c.Credentials, "reader")
	at := func(as resp.Dialer) *resp.Conn { return dial(t, as, c.Nodes[0].Plain) }
	repeat(t, at(app), "till", 20*time.Millisecond, 2, func(i int) []string {
		return [][]string{{"INCR", "{secret}:n"}, {"GET", "{secret}:n"}}[i%2]
	})

	site := "http://" + c.Nodes[0].HTTP
	for _, try := range []struct {
		as   resp.Dialer
		path string
		want int
	}{
		{resp.Dialer{}, "heap", http.StatusUnauthorized}, {app, "heap", http.StatusUnauthorized}, {reader, "profile", http.StatusUnauthorized},
		{admin, "heap", http.StatusOK}, {admin, "profile?seconds=1", http.StatusOK}, {admin, "profile?seconds=999", http.StatusBadRequest},
	} {
		status, body, err := fetch(t.Context(), site+"/debug/pprof/"+try.path, try.as)
		if isProfile := strings.HasPrefix(body, "\x1f\x8b"); status != try.want || isProfile != (status == http.StatusOK) {
			t.Errorf("%s as %q: %d, %v, %.80q", try.path, try.as.Username, status, err, body)
		}
	}

	slow := at(app)
	e2e.Eventually(t, func() error {
		slow.Do(t.Context(), "EVAL", slowScript, "1", "{secret}:x") // It may pass its limit.
		if log, err := answer(t, slow, "SLOWLOG", "GET")(); !strings.Contains(log, "{secret}:x") {
			return fmt.Errorf("its own user's slow log is %s, %v", log, err)
		}
		return nil
	})
	awaitText(t, answer(t, at(admin), "SLOWLOG", "GET"), `\{secret\}:x`)
	seen := awaitText(t, answer(t, at(reader), "SLOWLOG", "GET"), `redacted`) + awaitText(t, answer(t, at(reader), "CLIENT", "LIST"), "user=reader")
	for _, n := range c.Nodes {
		seen += awaitText(t, page(t, "http://"+n.HTTP), "shows no part of a key")
	}
	if strings.Contains(seen, "secret") || strings.Contains(seen, "till") {
		t.Errorf("a reader or a stranger sees another user's work:\n%s", seen)
	}

	text, err := os.ReadFile("../../../../deploy/grafana.json")
	e2e.NoError(t, err)
	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	e2e.NoError(t, json.Unmarshal(text, &dashboard))
	if len(dashboard.Panels) == 0 {
		t.Fatal("the dashboard has no panels")
	}
	query := func(expr string) func() (string, error) {
		expr = strings.NewReplacer("$job", "live", "$__rate_interval", "1m").Replace(expr)
		return page(t, prometheus+"/api/v1/query?query="+url.QueryEscape(expr))
	}
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			awaitText(t, query(target.Expr), `"value":\[[\d.]+,"\d`)
		}
	}
	awaitText(t, query(`sum(rate(tappet_user_calls_total{user="app"}[1m])) > 0 and sum(tappet_command_calls_total{command="incr"}) > 0`), `"value"`)
}
