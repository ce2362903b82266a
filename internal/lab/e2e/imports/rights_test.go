package imports

import (
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/resp"
)

// rulesAfter returns all the ACL rules in the manual's sentence that has some words.
func rulesAfter(t *testing.T, words string) (rules string) {
	manual, err := os.ReadFile("../../../../docs/importing.md")
	e2e.NoError(t, err)
	_, rest, _ := strings.Cut(string(manual), words)
	sentence, _, _ := strings.Cut(rest, ". ")
	return strings.Join(regexp.MustCompile(`\+[@\w|]+`).FindAllString(sentence, -1), " ")
}

// B3073.
func TestTheManualsRulesAreEnough(t *testing.T) {
	t.Parallel()
	from, to := e2e.StartRedisAs(t, valkey), e2e.StartRedisAs(t, valkey)
	source, last := connect(t, resp.Dialer{}, from), connect(t, resp.Dialer{}, to)
	c, _ := startTarget(t, lab.Config{Nodes: 1})
	user := "ACL SETUSER mover on >secret ~* " + rulesAfter(t, "Its user needs the ACL rules")
	source.run("SELECT 1\nSET seat sold\nSELECT 0" + everyType + "\n" + user)
	last.run(user + " " + rulesAfter(t, "its user needs a source's rules"))
	mustImport(t, c, "redis://mover:secret@"+from, "keys are verified")
	mustExport(t, c, "redis://mover:secret@"+to, "keys are verified")
	wantSameIn(t, source, last, "1", "0")
}

// B3074.
func TestACollectionIsListedIfItsLoginMayNotPutItTogether(t *testing.T) {
	t.Parallel()
	addr := e2e.StartRedisAs(t, valkey)
	connect(t, resp.Dialer{}, addr).run("SET crm:count 1\nHSET crm:ann mail ann@example.com")
	c, target := startTarget(t, lab.Config{Nodes: 1, Secure: true})
	_, err := c.Tappet(t.Context(), "credentials", "user", string(c.Credentials), "crm", "read-write", "--keys", "crm:*")
	e2e.NoError(t, err)
	e2e.Eventually(t, func() error {
		return e2e.Attempt(t.Context(), e2e.LoginOf(t, c.Credentials, "crm"), c.Nodes[0].Addr, "PING")
	})
	for _, dryRun := range []string{"--dry-run=true", "--dry-run=false"} {
		out, err := exec.CommandContext(t.Context(), e2e.Binary, "import", addr, c.URL(c.Nodes[0].Addr), dryRun, "--login", c.Credentials.LoginDir("crm")).CombinedOutput()
		if err == nil || !strings.Contains(string(out), `"crm:ann": it is a collection`) {
			t.Errorf("%s gave %v:\n%s", dryRun, err, out)
		}
	}
	target.await("1", "GET", "crm:count")
}
