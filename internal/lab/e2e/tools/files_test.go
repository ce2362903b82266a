package tools

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/lab/e2e"
)

func TestToolsLeaveAloneFilesThatTheyDidNotMake(t *testing.T) {
	t.Parallel()
	const history = `{"client":1,"op":"set","keys":["k"],"values":["v"],"call":1,"return":2,"outcome":"ok"}` + "\n"
	dev := "dev --dir . --nodes 1 --groups 1 --port " + freePorts(t, 1)
	const bench = "bench --nodes 1 --groups 1 --seats 10 --rate 10 --warmup 0s --duration 100ms "
	for _, c := range []struct{ file, command string }{
		{"why.html", "torture --nodes 3 --html why.html"},
		{"tappet-demo.html", "demo"},
		{"run.jsonl", "check --html run.jsonl run.jsonl"},
		{"nodes.json", dev},
		{"nodes.json", "dev --dir ."},
		{"dev.json", "dev --dir ."},
		{"dev.json", bench + "--dir ."},
		{"run.jsonl", bench + "--history run.jsonl"},
		{"run-1.jsonl", bench + "--history run.jsonl --processes 2"},
		{"run.jsonl", bench + "--html run.jsonl"},
	} {
		path := filepath.Join(t.TempDir(), c.file)
		e2e.NoError(t, os.WriteFile(path, []byte(history), 0o600))
		ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second)
		defer cancel()
		cmd := exec.CommandContext(ctx, e2e.Binary, strings.Fields(c.command)...)
		cmd.Dir, cmd.Cancel = filepath.Dir(path), func() error { return cmd.Process.Signal(os.Interrupt) }
		said, _ := cmd.CombinedOutput()
		now, err := os.ReadFile(path)
		if left, _ := os.ReadDir(cmd.Dir); string(now) != history || len(left) != 1 || cmd.ProcessState.Success() {
			t.Errorf("%s: %s now has %.30q (%v), among %v; the command said %.100q", c.command, c.file, now, err, left, said)
		}
	}
}
