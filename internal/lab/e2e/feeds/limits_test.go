package feeds

import (
	"strings"
	"testing"

	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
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
