package standby

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
)

// B3225, B3222 and B3221. Of the primary, only a node that has missed the last sale is left.
func TestAnOldSurvivorNeitherErasesNorHidesASale(t *testing.T) {
	t.Parallel()
	p := pairOf(t, e2e.StartCluster(t, lab.Config{Nodes: 3, Groups: 1, MustBeNamed: true}), startSingle(t))
	p.start()
	store, old := p.dial(), p.primary.Nodes[0]
	e2e.AwaitLog(t, &old.Process, "role=primary")
	old.Stop()
	e2e.Eventually(t, func() error { return store.Set(t.Context(), "seat", "ann", 0) })
	p.awaitCut()
	kill(p.primary)
	e2e.NoError(t, old.Start())
	for _, n := range p.primary.Nodes[1:] {
		e2e.NoError(t, n.Wipe())
		e2e.NoError(t, n.Start())
	}
	e2e.Eventually(t, func() error {
		out, err := p.primary.Tappet(t.Context(), "recover", "--accept-loss", p.primary.URL(old.Addr))
		if err == nil {
			t.Fatalf("the primary was recovered: %s", out)
		} else if strings.Contains(fmt.Sprint(string(out), err), "a recovery would erase them") {
			return nil
		}
		return err
	})

	p.standby.Nodes[0].Stop()
	out, err := p.standby.Tappet(t.Context(), "salvage", "--fenced", p.standby.Nodes[0].Dir, filepath.Join(t.TempDir(), "backup"))
	if !strings.Contains(string(out), "unproven: it is of a standby") {
		t.Fatalf("the standby's backup is not called unproven: %s, %v", out, err)
	}

	kill(p.primary)
	p.restart(p.standby)
	e2e.Eventually(t, func() error { return ask(t.Context(), p.standby, p.standby.Nodes[0], "TAPPET", "site") })
	p.run("promote", "--primary-is-stopped", urlOf(p.standby))
	if value, _, err := store.Get(t.Context(), "seat"); value != "ann" {
		t.Fatal("the seat is", value, err)
	}
	p.swap()
	e2e.NoError(t, old.Start())
	p.recoverFromOne(p.standby)
	p.wantClosed(p.standby, "is fenced")
	p.refuses("is incomplete, so nothing was erased", "rejoin", "--lost", filepath.Join(t.TempDir(), "lost.jsonl"), urlOf(p.primary), urlOf(p.standby))
}
