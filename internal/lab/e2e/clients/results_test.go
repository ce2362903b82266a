package clients

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/harrowgate/tappet/check"
	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/client/booking"
	"github.com/harrowgate/tappet/history"
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
)

// B810.
func TestOnlyAKeyThatExistsIsMadePermanent(t *testing.T) {
	t.Parallel()
	store := e2e.DialStore(t, e2e.StartCluster(t, lab.Config{Nodes: 1, Groups: 1}), client.Options{})
	expect := func(refused bool, n int64) {
		t.Helper()
		if r := store.Do(t.Context(), client.Command{Kind: client.Expire, Keys: []string{"k"}}); r.Err != nil || r.Refused != refused || r.N != n {
			t.Errorf("%+v", r)
		}
	}
	expect(true, 0)
	_, err := store.Send(t.Context(), "SET", "k", "v", "EX", 3600)
	e2e.NoError(t, err)
	expect(false, 1)
	expect(false, 0)
}

// B834.
func TestAHistoryThatLacksAScriptNeitherPassesNorBlamesTheStore(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "history.jsonl")
	out, err := history.Create(path)
	e2e.NoError(t, err)
	recorder := history.NewRecorder(out)
	desk := booking.NewDesk(e2e.DialStore(t, e2e.StartCluster(t, lab.Config{Nodes: 1, Groups: 1}), client.Options{Recorder: recorder}))
	hold, err := desk.HoldBest(t.Context(), "ann", time.Hour, booking.Train{Rows: [][]string{{"{t}a"}}}, 1)
	e2e.NoError(t, err)
	_, err = desk.Confirm(t.Context(), hold)
	e2e.NoError(t, err)
	e2e.FailWith(t, recorder.Close(), "incomplete")
	if r, err := check.Files(t.Context(), []string{path}, check.Options{}); err != nil || r.Verdict != check.Inconclusive {
		t.Errorf("%v, %v", r, err)
	}
}
