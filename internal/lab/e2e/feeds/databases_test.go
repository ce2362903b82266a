package feeds

import (
	"cmp"
	"errors"
	"os"
	"strings"
	"testing"

	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/resp"
)

// The feeds have one name, so only their databases tell them apart, in the lines and in the cursor.
func TestTheLedgerFollowsEveryDatabase(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t, lab.Config{Nodes: 1, Groups: 2, Plain: true})
	store, l := e2e.DialStore(t, c, client.Options{}), newLedger(t)
	in := func(database uint8, words string) {
		result := store.Do(t.Context(), client.Command{Kind: client.Other, Database: database, Keys: []string{"{t}"}, Args: strings.Fields(words)})
		e2e.NoError(t, cmp.Or(result.Err, result.Reply.Err))
	}
	var want []string
	databases := []uint8{0, 1, 2, 15}
	for _, key := range []string{"{t}:a", "{t}:b"} {
		l.start(c)
		for _, database := range databases {
			in(database, "FEED {t}:feed PREFIX {t}")
			in(database, "SET "+key+" 1")
			want = append(want, "set "+key)
			l.await(strings.Join(want, ", "))
		}
		e2e.NoError(t, errors.Join(l.cmd.Process.Signal(os.Interrupt), l.cmd.Wait()))
	}
	if text, _ := os.ReadFile(l.file); strings.Count(string(text), "\n") != len(want) {
		t.Errorf("lines were repeated after a clean stop:\n%s", text)
	}
	for i, got := range l.lines() {
		if got.DB != int(databases[i%len(databases)]) || got.Feed != "{t}:feed" {
			t.Errorf("line %d is %+v", i, got)
		}
	}

	in(15, "SET only-here 1")
	conn, err := resp.Dialer{}.Dial(t.Context(), c.Nodes[0].Plain)
	e2e.NoError(t, err)
	defer conn.Close()
	_, err = conn.Do(t.Context(), "SELECT", "15")
	e2e.NoError(t, err)
	e2e.Eventually(t, func() error {
		got, err := conn.Do(t.Context(), "GET", "only-here")
		if err == nil && got.Text != "1" {
			t.Error("the Go client's database 15 is not the plain address's")
		}
		return err
	})
}
