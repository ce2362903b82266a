package plain

import (
	"path/filepath"
	"regexp"
	"testing"

	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/resp"
)

func TestAScriptsFlushIsRecordedWithItsDatabaseAndClient(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "node.jsonl")
	c := e2e.StartCluster(t, lab.Config{Nodes: 1, Groups: 2, Secure: true, Plain: true, Flags: []string{"--audit-log", path}})
	connect(t, resp.Dialer(c.Login), c.Nodes[0].Plain).expect("SELECT 4", "OK", `EVAL "return redis.call('flushdb')" 0`, "OK")
	want := regexp.MustCompile(`"client":"127.0.0.1:\d+","command":"flushdb","database":4,"context":"lua"`)
	if text := awaitEvents(t, path, "flush admin flushdb"); !want.MatchString(text) {
		t.Errorf("the log lacks %s:\n%s", want, text)
	}
}
