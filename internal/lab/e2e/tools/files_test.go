package tools

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/lab/known"
)

// Commands that refuse to run, or that only read, still destroy a file.
func TestToolsDestroyFilesThatTheyDidNotMake(t *testing.T) {
	known.Bug(t, 15, `now has`)
	for name, args := range map[string][]string{
		"why.html":   {"torture", "--nodes", "3", "--html", "why.html"}, // as root, --html /dev/null deletes that too
		"run.jsonl":  {"check", "--html", "run.jsonl", "run.jsonl"},
		"nodes.json": {"dev", "--dir", ".", "--nodes", "1", "--groups", "1", "--port", freePorts(t, 1)},
	} {
		t.Run(args[0], func(t *testing.T) {
			const text = `{"client":1,"op":"set","keys":["k"],"values":["v"],"call":1,"return":2,"outcome":"ok"}` + "\n"
			path := filepath.Join(t.TempDir(), name)
			e2e.NoError(t, os.WriteFile(path, []byte(text), 0o600))
			ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second)
			defer cancel()
			cmd := exec.CommandContext(ctx, e2e.Binary, args...)
			cmd.Dir, cmd.Cancel = filepath.Dir(path), func() error { return cmd.Process.Signal(os.Interrupt) }
			said, _ := cmd.CombinedOutput()
			if now, err := os.ReadFile(path); string(now) != text {
				t.Errorf("%s now has %.30q (%v); the command said %.100q", name, now, err, said)
			}
		})
	}
}
