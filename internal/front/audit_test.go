package front

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/net/auditlog"
)

func newAuditedRig(t *testing.T, rights map[string]string) (_ *guardedRig, _ *auditlog.Log, path string) {
	path = filepath.Join(t.TempDir(), "audit")
	log, err := auditlog.Open(path, slog.New(slog.DiscardHandler))
	must(t, err)
	t.Cleanup(log.Close)
	return newGuardedRig(t, Config{Audit: log}, rights), log, path
}

func forwarded(label string, words ...string) []string {
	b := command.New(words[0], words[1:]...)
	return []string{"BATCH", "{t}", "0 " + label, string(b.Encoded())}
}

var flushing = [][]string{{"FLUSHALL"}, {"EVAL", "redis.pcall('FLUSHDB')", "1", "{t}"}}

// B3083
func TestAFlushIsInTheAuditLogBeforeItIsAcknowledged(t *testing.T) {
	g, _, path := newAuditedRig(t, nil)
	root := g.as("root")
	for before := 0; before < 20; {
		for _, flush := range flushing {
			reply := root.askAll(flush)[0]
			text, err := os.ReadFile(path)
			must(t, err)
			lines := strings.Count(string(text), `"event":"flush"`)
			if lines <= before || reply != "OK" && reply != "nil" {
				t.Fatalf("%s got %s, and the log has:\n%s", flush, reply, text)
			}
			before = lines
		}
	}
}

func TestAFlushThatCannotBeRecordedIsNotAcknowledged(t *testing.T) {
	g, log, path := newAuditedRig(t, nil)
	root := g.as("root")
	must(t, log.Sync(t.Context()))
	must(t, os.Remove(path))
	must(t, os.Mkdir(path, 0o700))
	// B3401, B3402. A forwarder repeats what is UNCERTAIN, and passes an ERR on.
	once := fmt.Sprintf("%08x-%04x-7000-8000-000000000001", g.wall>>16, g.wall&0xffff)
	script := []string{"ONCE", "{t}", once, "EVAL", "redis.pcall('FLUSHDB') redis.call('SET', KEYS[1], 1)", "1", "{t}"}
	for _, step := range []struct {
		words []string
		want  string
	}{
		{script, "UNCERTAIN"}, {script, "UNCERTAIN"}, {[]string{"FLUSHALL"}, "ERR"},
		{[]string{"EVAL", "return redis.pcall('FLUSHDB')", "1", "{t}"}, "ERR"}, {forwarded("", "flushdb"), "ERR"},
	} {
		if reply := strings.TrimPrefix(root.askRaw(step.words), "-"); !strings.HasPrefix(reply, step.want) || !strings.Contains(reply, "audit log") {
			t.Errorf("%q got %q", step.words, reply)
		}
	}
	root.play("EVAL \"return 1\" 1 {t} -> 1")
	must(t, os.Remove(path))
	root.play("FLUSHALL -> OK")
}

// B3085
func TestWhatTheStoreRefusesIsRecordedWithAForwardersClient(t *testing.T) {
	g, log, _ := newAuditedRig(t, map[string]string{"crm": "read-write ~{t}a", "reader": "read-only"})
	for name, words := range map[string][]string{"crm": {"sort", "{t}a", "get", "{t}b*"}, "reader": {"eval", "redis.call('SET', KEYS[1], 1)", "1", "{t}a"}} {
		log.ForgetRefusals()
		g.as(name).askRaw(forwarded("10.0.0.7:51844", words...))
		if got := log.Refusals(); len(got) != 1 || got[0].User != name || got[0].Client != "10.0.0.7:51844" {
			t.Errorf("the refusals of %s are %+v", name, got)
		}
	}
}
