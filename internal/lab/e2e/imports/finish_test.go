package imports

import (
	"fmt"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/resp"
)

// These tests are about copies that would end with the status 0, and yet not be what their operator takes them for.

func TestAWriterIsNoticedEvenIfItsKeyEndsUpTheSame(t *testing.T) {
	t.Parallel()
	for key, script := range map[string]string{
		"queue": "redis.call('rpush', 'queue', 'job') redis.call('lpop', 'queue')",
		"lock":  "redis.call('set', 'lock', 'ann', 'ex', 5400)",
	} {
		t.Run(key, func(t *testing.T) {
			t.Parallel()
			addr := e2e.StartRedisAs(t, valkey)
			c, _ := startTarget(t, lab.Config{Nodes: 1})
			writer := connect(t, resp.Dialer{}, addr)
			for database := 15; database >= 0; database-- { // B3075: a key could expire once in each.
				writer.run(fmt.Sprintf("SELECT %d\nSET seat sold", database))
			}
			var stopped atomic.Bool
			f := follow(t, c, stepping(t, addr, func(_ int, args []string) {
				if args[0] == "PING" && !stopped.Load() {
					_, _ = writer.Do(t.Context(), "EVAL", script, "0") // The import must name its key.
				}
			}))
			fmt.Fprintln(f.input)
			f.await(fmt.Sprintf("still being written to, as at %q", key))
			stopped.Store(true)
			e2e.NoError(t, f.wait())
		})
	}
}

func TestAFollowerNoticesThatItsTargetWasEmptied(t *testing.T) {
	t.Parallel()
	addr := e2e.StartRedisAs(t, valkey)
	source := connect(t, resp.Dialer{}, addr)
	c, target := startTarget(t, lab.Config{Nodes: 1})
	source.run("SELECT 3\nSET seat sold\nSELECT 0" + everyType)
	f := follow(t, c, addr)
	target.run("SELECT 3\nFLUSHDB")
	e2e.FailWith(t, f.finish(), `db3 "seat": the target has another value`)

	f = follow(t, c, addr, "--replace")
	target.run("FLUSHALL")
	e2e.NoError(t, f.finish())
	wantSameIn(t, source, target, "0", "3")
}

func TestAFollowerTellsOfCopiesThatExpireLater(t *testing.T) {
	t.Parallel()
	addr := e2e.StartRedisAs(t, valkey)
	source := connect(t, resp.Dialer{}, addr)
	c, target := startTarget(t, lab.Config{Nodes: 1})
	source.run("SET hold ann EX 900\nSET sold bob EX 900")
	target.run("SET hold ann EX 5400\nSET sold bob EX 5400")
	f := follow(t, c, addr)
	source.run("PERSIST sold")
	e2e.NoError(t, f.finish())
	f.await("1 keys have equal values but expire later")
}

func TestAnExportSaysIfItsLoginCannotReadEveryKey(t *testing.T) {
	t.Parallel()
	c, cluster := startTarget(t, lab.Config{Nodes: 1, Secure: true})
	cluster.run("SET crm:ann 1\nSET hr:bob 2")
	addr := e2e.StartRedisAs(t, valkey)
	exportAs := func(name string, rights ...string) (string, error) {
		_, err := c.Tappet(t.Context(), append([]string{"credentials", "user", string(c.Credentials), name}, rights...)...)
		e2e.NoError(t, err)
		e2e.Eventually(t, func() error {
			return e2e.Attempt(t.Context(), e2e.LoginOf(t, c.Credentials, name), c.Nodes[0].Addr, "PING")
		})
		out, err := exec.CommandContext(t.Context(), e2e.Binary, "export", c.URL(c.Nodes[0].Addr), addr, "--login", c.Credentials.LoginDir(name)).CombinedOutput()
		return string(out), err
	}
	if out, err := exportAs("cron", "backup"); err == nil || !strings.Contains(out, "may read no key") {
		t.Errorf("a backup user's export gave %v:\n%s", err, out)
	}
	if out, err := exportAs("crm", "read-only", "--keys", "crm:*"); err != nil || !strings.Contains(out, "The login is read-only ~crm:*, so any other keys are left out.\n1 keys are verified") {
		t.Errorf("a limited user's export gave %v:\n%s", err, out)
	}
}

// An outage of the target leaves its copies as these EXPIREs do.
func TestReplaceAlsoDeletesACopyThatOnlyExpiresLater(t *testing.T) {
	t.Parallel()
	addr := e2e.StartRedisAs(t, valkey)
	source := connect(t, resp.Dialer{}, addr)
	c, target := startTarget(t, lab.Config{Nodes: 1})
	source.run("SET released ann EX 900\nSET resold bob EX 900")
	f := follow(t, c, addr, "--replace")
	target.run("EXPIRE released 960\nSET resold eve EX 960")
	source.run("DEL released resold")
	e2e.FailWith(t, f.finish(), "and 1 could not be copied")
	target.await("resold", "KEYS", "*")
}
