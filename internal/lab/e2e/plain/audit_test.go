package plain

import (
	"encoding/json"
	"fmt"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/net/auditlog"
	"github.com/harrowgate/tappet/internal/resp"
)

// awaitEvents waits until an audit log has each of the events, as "kind user command", and returns its text.
func awaitEvents(t *testing.T, path string, wanted ...string) (text string) {
	t.Helper()
	e2e.Eventually(t, func() error {
		raw, err := os.ReadFile(path)
		seen := map[string]bool{}
		for line := range strings.Lines(string(raw)) {
			var e auditlog.Event
			if json.Unmarshal([]byte(line), &e) == nil && strings.HasPrefix(e.Address, "127.0.0.1") {
				seen[strings.TrimSpace(fmt.Sprint(e.Kind, " ", e.User, " ", e.Command))] = true
			}
		}
		for _, want := range wanted {
			if !seen[want] {
				return fmt.Errorf("the log lacks %q: %v\n%s", want, err, raw)
			}
		}
		text = string(raw)
		return nil
	})
	return text
}

func TestNeitherBackupsNorMonitoringNeedAnAdmin(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	nodeLog, proxyLog, backups := filepath.Join(dir, "node.jsonl"), filepath.Join(dir, "proxy.jsonl"), filepath.Join(dir, "backup")
	c := e2e.StartCluster(t, lab.Config{Nodes: 1, Groups: 2, Secure: true, MustBeNamed: true, Flags: []string{"--audit-log", nodeLog}})
	proxy := startProxy(t, c, "--audit-log", proxyLog, "--certificate", c.Credentials.NodeDir()+"/node.pem")
	editUsers(t, c, "user", "oncall", "monitor")
	editUsers(t, c, "user", "cron", "backup")
	awaitLogin(t, c, "cron")
	cluster := c.URL(c.Nodes[0].Addr)
	as := func(name string, args ...string) []string {
		return append(args, "--login", c.Credentials.LoginDir(name))
	}
	run := func(args []string) string {
		t.Helper()
		cmd := exec.CommandContext(t.Context(), e2e.Binary, args...)
		var complaint strings.Builder
		cmd.Stderr = &complaint
		out, err := cmd.Output()
		if err != nil {
			t.Fatalf("%v: %v: %s", args, err, &complaint)
		}
		return strings.TrimSpace(string(out))
	}
	dialerOf := func(name string) resp.Dialer {
		printed, err := url.Parse(run(as(name, "credentials", "url", cluster)))
		e2e.NoError(t, err)
		password, _ := printed.User.Password()
		return resp.Dialer{TLS: c.Login.TLS, Username: printed.User.Username(), Password: password}
	}

	app := dialerOf("app")
	connect(t, app, proxy.Addr).expect("SET seat VALUE", "OK", "FLUSHALL", "-NOPERM", "AUTH admin GUESS", "-WRONGPASS", "AUTH GUESS admin", "-WRONGPASS")
	run(as("oncall", "status", cluster))
	run(as("oncall", "top", cluster))
	run(as("cron", "backup", cluster, backups))
	e2e.RunRefused(t, "NOPERM", as("app", "status", cluster)...)
	e2e.RunRefused(t, "every key", as("oncall", "changes", "--cursor", filepath.Join(dir, "cursor"), cluster)...)
	e2e.RunRefused(t, "--login is missing", "status", cluster)
	for _, name := range []string{"oncall", "cron"} {
		e2e.RunRefused(t, "NOPERM", as(name, "split", "--groups", "4", cluster)...)
		connect(t, dialerOf(name), c.Nodes[0].Addr).expect("GET seat", noKey, "KEYS *", "[]", "SET seat x", "-NOPERM", "FLUSHALL", "-NOPERM", "SUBSCRIBE news", noChannel,
			"TAPPET restore {}", "-NOPERM", `TAPPET relay '{"verb":"restore","arg":{}}'`, "-NOPERM", "ACL LOG RESET", "-NOPERM", "ACL LOG 0", "[]", "CLIENT KILL USER app", "-NOPERM")
	}
	connect(t, dialerOf("oncall"), c.Nodes[0].Addr).expect("TAPPET backup {}", "-NOPERM", `TAPPET relay '{"verb":"backup","arg":{}}'`, "-NOPERM")
	connect(t, resp.Dialer(c.Login), proxy.Addr).expect("ACL DRYRUN oncall tappet top", "OK",
		"ACL DRYRUN oncall tappet split", "User oncall has no permissions to run the 'tappet|split' command", "FLUSHALL", "OK", "SELECT 1", "OK", `EVAL "return redis.call('flushdb')" 0`, "OK", "SLOWLOG RESET", "OK")

	logs := awaitEvents(t, proxyLog, "login app", "refused app flushall", "login-failed (unknown)", "flush admin flushall", "admin admin slowlog|reset") +
		awaitEvents(t, nodeLog, "admin admin tappet|found", "login-failed admin", "admin oncall tappet|overview", "admin cron tappet|backup", "refused cron tappet|split",
			"refused oncall get", "flush admin slots-flush", "flush admin flushdb", "admin admin slowlog|reset")
	for _, secret := range []string{"VALUE", "GUESS", e2e.LoginOf(t, c.Credentials, "app").Password} {
		if strings.Contains(logs, secret) {
			t.Errorf("the logs have %s:\n%s", secret, logs)
		}
	}
}
