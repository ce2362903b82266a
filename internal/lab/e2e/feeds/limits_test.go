package feeds

import (
	"strings"
	"testing"

	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/lab/known"
)

// The ledger also logs in as a user who may only read.
func TestAFullNodeReportsDeletesAndExpiries(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t, lab.Config{Nodes: 1, Groups: 1, Secure: true, Flags: []string{"--memory-bytes", "16MiB"}})
	store, l := e2e.DialStore(t, c, c.ClientOptions()), newLedger(t)
	_, err := store.Send(t.Context(), "FEED", "{t}:feed", "PREFIX", "{t}", "MAXBYTES", 20<<20)
	e2e.FailWith(t, err, "OOM")
	send(t, store, "FEED", "{t}:feed", "PREFIX", "{t}", "MAXBYTES", 8<<20)
	send(t, store, "MSET", "{t}:a", "1", "{t}:b", "2")
	values := 0
	for err = nil; err == nil; values++ {
		err = store.Set(t.Context(), strings.Repeat("k", 1+values), strings.Repeat("v", 1<<20), 0)
	}
	if e2e.FailWith(t, err, "OOM"); values > 12 {
		t.Errorf("%d MiB were stored beside the feed's room", values-1)
	}
	send(t, store, "PEXPIRE", "{t}:b", 1)
	l.start(c, "--login", c.Credentials.LoginDir("reader"))
	l.await("set {t}:a, set {t}:b, expired {t}:b")
	send(t, store, "DEL", "{t}:a")
	l.await("set {t}:a, set {t}:b, expired {t}:b, del {t}:a")
	l.kill()
}

func TestFeedsThatAreDeclaredTogetherDoNotFillANode(t *testing.T) {
	t.Parallel()
	known.Bug(t, 1367, "both feeds found room")
	c := e2e.StartCluster(t, lab.Config{Nodes: 1, Groups: 1, Flags: []string{"--memory-bytes", "16MiB"}})
	feed := func(name string) []string { return []string{"FEED", name, "PREFIX", "{t}seat", "MAXBYTES", "10000000"} }
	both := client.Command{Kind: client.Transaction, Keys: []string{"{t}a", "{t}b"}, Queued: [][]string{feed("{t}a"), feed("{t}b")}}
	result := e2e.DialStore(t, c, c.ClientOptions()).Do(t.Context(), both)
	if e2e.NoError(t, result.Err); result.Reply.Items[1].Err == nil {
		t.Error("both feeds found room, though they need more than the node has")
	}
}
