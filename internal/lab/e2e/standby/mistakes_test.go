package standby

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/harrowgate/tappet/internal/lab/e2e"
)

// B2241 and B2242
func TestAnOldPrimaryCannotDropItsPromotedStandbyAndListsFieldsByName(t *testing.T) {
	t.Parallel()
	p := pairOf(t, startSingle(t), startSingle(t))
	p.start()
	store := p.dial()
	p.cutLink(true)
	send(t, store, []any{"HSETEX", "booking", "EX", 600, "FIELDS", 1, "buyer", "ann"})
	send(t, store, []any{"SADD", "waiting", "bob"})
	p.run("promote", "--primary-is-stopped", urlOf(p.standby))
	p.refuses("--standby-is-gone", "stop", urlOf(p.primary))
	p.cutLink(false)
	p.swap()
	e2e.AwaitLog(t, &p.standby.Nodes[0].Process, "role=fenced") // It was never stopped, so it serves until the first contact.
	p.wantClosed(p.standby, "is fenced")

	list := filepath.Join(t.TempDir(), "lost.jsonl")
	p.run("rejoin", "--lost", list, urlOf(p.primary), urlOf(p.standby))
	text, err := os.ReadFile(list)
	e2e.NoError(t, err)
	for _, want := range []string{
		`"op":"put","key":"booking","name":"buyer","value":"ann"`, `"op":"expire-field","key":"booking","name":"buyer"`, `"op":"put","key":"waiting","name":"bob"`,
	} {
		if !strings.Contains(string(text), want) {
			t.Errorf("the list lacks %s:\n%s", want, text)
		}
	}

	kill(p.standby)
	p.run("stop", "--standby-is-gone", urlOf(p.primary))
	e2e.NoError(t, store.Set(t.Context(), "seat", "ann", 0))
}
