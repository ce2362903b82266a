package tools

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/harrowgate/tappet/internal/lab/e2e"
)

func TestCheckSaysItsVerdictInItsExitStatus(t *testing.T) {
	const (
		write = `{"op":"set","keys":["k"],"values":["v"],"call":1,"return":2,"outcome":"ok"}` + "\n"
		stale = `{"op":"get","keys":["k"],"call":3,"return":4,"outcome":"ok","saw":[null]}` + "\n"
	)
	for _, c := range []struct {
		history, flag, verdict string
		status                 int
	}{
		{write, "--format=jsonl", "valid", 0},
		{write + stale, "--timeout=1m", "invalid", 1},
		{write + stale, "--clock-error=1ns", "valid", 0},
		{write + stale[:30], "--timeout=1m", "", 2},
		{write, "--format=xml", "", 2},
		{strings.Replace(stale, "null", `"old"`, 1), "--initial=any", "valid", 0},
		{write + `{"watermark":3}` + "\n" + stale[:30], "--follow", "", 2},
		{write + stale + `{"watermark":9223372036854775807}`, "--follow", "invalid", 1},
		{write + stale, "--follow", "inconclusive", 3}, // a delete may have been in flight
		{write, "--follow", "valid", 0},
		{write, "--memory=10", "inconclusive", 3},
	} {
		page := filepath.Join(t.TempDir(), "page.html")
		cmd := exec.CommandContext(t.Context(), e2e.Binary, "check", "--json", "--html", page, c.flag, "-")
		cmd.Stdin = strings.NewReader(c.history)
		out, err := cmd.Output()
		var result struct {
			Verdict string
			Core    []struct{ Line int }
		}
		_ = json.Unmarshal(out, &result) // there is none for unusable input
		if cmd.ProcessState.ExitCode() != c.status || result.Verdict != c.verdict {
			t.Errorf("%s: %v\n%s%s", c.flag, err, c.history, out)
		}
		if html, _ := os.ReadFile(page); c.status == 1 && (len(result.Core) != 2 || result.Core[1].Line != 2 || !strings.Contains(string(html), "as absent")) {
			t.Errorf("the counterexample is %s\n%s", out, html)
		}
	}
}
