package imports

import (
	"strings"
	"testing"

	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/resp"
)

func TestKeysGoIntoTheDatabasesThatAreNamedForThem(t *testing.T) {
	t.Parallel()
	addr := e2e.StartRedisAs(t, valkey, "--databases", "20")
	source := connect(t, resp.Dialer{}, addr)
	c, target := startTarget(t, lab.Config{Nodes: 1})
	source.run("SET seat sold\nHSET bull:mail:meta a 1\nHSET bull:{tagged}:meta a 1\nSADD queues default\nSELECT 1\nSET own v\nSELECT 17\nSET far v")
	out, err := imports(t, c, addr, "--dry-run")
	wantFailureWith(t, out, err, "a job queue of BullMQ", "--into 'bull:*=1'", "a job queue of Sidekiq", "--into '0=1'", `db17 "far": `)
	mustImport(t, c, addr+"/0", "4 keys are verified")

	out, err = imports(t, c, addr, "--into", "bull:*=1", "--into", "17=3", "--prune")
	if err != nil || strings.Contains(out, "BullMQ") {
		t.Fatalf("%v:\n%s", err, out)
	}
	for db, want := range map[string]string{"0": "2", "1": "3", "3": "1"} {
		target.do("SELECT", db)
		target.await(want, "DBSIZE")
	}

	source.run("SET own other")
	out, err = imports(t, c, addr, "--into", "17=1", "--into", "0=0", "--dry-run", "--replace")
	wantFailureWith(t, out, err, `db1 "own": --into gives its place in database 1 to a key of database 17`)
	for _, wrong := range []string{"bull:=1", "0=16", "*=1", "1=", "a*b*=1"} {
		_, err := imports(t, c, addr, "--into", wrong)
		e2e.FailWith(t, err, "exit status 2: tappet: --into")
	}
}

// B1770.
func TestTheSourcesUserMayHaveItsPasswordBesideTheURL(t *testing.T) {
	t.Parallel()
	addr := e2e.StartRedisAs(t, valkey)
	connect(t, resp.Dialer{}, addr).run("SET seat sold\nACL SETUSER mover on >secret ~* +@read +info\nACL SETUSER default resetpass >other")
	c, _ := startTarget(t, lab.Config{Nodes: 1})
	mustImport(t, c, "redis://mover@"+addr, "1 keys are verified", "--source-password", "secret")
	mustImport(t, c, "redis://other@"+addr, "1 keys are verified")
}
