package check_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/harrowgate/tappet/check"
)

// If the last line were skipped, the read would have no answer, and the history would pass.
func TestAStaleReadInALogIsNotSkippedForItsSpelling(t *testing.T) {
	const prefix = "INFO  jepsen.util - "
	for last, isRead := range map[string]bool{
		"0 \x1b[01;31m\x1b[K:ok\x1b[m\x1b[K :read nil": true,
		"\x1b[32m0 :ok :read nil\x1b[0m":               true,
		"0 :OK :read nil":                              false,
		"0 ok :read nil":                               false,
		"0\u00a0:ok\u00a0:read\u00a0nil":               false,
	} {
		path := filepath.Join(t.TempDir(), "jepsen.log")
		events := []string{"0 :invoke :write 1", "0 :ok :write 1", "0 :invoke :read nil", last}
		if err := os.WriteFile(path, []byte(prefix+strings.Join(events, "\n"+prefix)+"\n"), 0o600); err != nil {
			t.Fatal(err)
		}
		result, err := check.Files(t.Context(), []string{path}, unhurried)
		if refused := err != nil && strings.Contains(err.Error(), "looks like an operation"); isRead == refused || isRead && (err != nil || result.Verdict != check.Invalid) {
			t.Errorf("%q: %v, %v", last, result, err)
		}
	}
}

// B450. Each is the answer to a stale read.
func TestALogDoesNotPassIfASkippedLineMayBeAnAnswer(t *testing.T) {
	const prefix = "INFO  jepsen.util - "
	for last, isRefused := range map[string]bool{"0 :o k :read nil": true, "0 :0k :read nil": true, "O ok read nil": true, "0:ok": true, "Tearing down": false} {
		path := filepath.Join(t.TempDir(), "jepsen.log")
		events := []string{"0 :invoke :write 1", "0 :ok :write 1", "0 :invoke :read nil", last}
		if err := os.WriteFile(path, []byte(prefix+strings.Join(events, "\n"+prefix)+"\n"), 0o600); err != nil {
			t.Fatal(err)
		}
		if result, err := check.Files(t.Context(), []string{path}, unhurried); (err != nil) != isRefused {
			t.Errorf("%q: %v, %v", last, result, err)
		}
	}
}
