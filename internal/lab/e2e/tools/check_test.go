package tools

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
)

func TestCheckSaysItsVerdictInItsExitStatus(t *testing.T) {
	t.Parallel()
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
		{write, "--follow", "inconclusive", 3},         // its writer may have crashed
		{write + `{"watermark":9223372036854775807}`, "--follow", "valid", 0},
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

func TestAStreamOfManyKeysKeepsToItsMemory(t *testing.T) {
	t.Parallel()
	const limitMiB = 200
	cmd := exec.CommandContext(t.Context(), e2e.Binary, "check", "--follow", fmt.Sprint("--memory=", limitMiB, "MiB"), "--max-lag=0", "-")
	pipe, err := cmd.StdinPipe()
	e2e.NoError(t, err)
	e2e.NoError(t, cmd.Start())
	var peakBytes int64
	for i := 0; i < 1_500_000 && err == nil; i++ {
		_, err = fmt.Fprintf(pipe, `{"watermark":%d}
{"op":"set","keys":["%08[2]d"],"values":["%[2]d"],"call":%[1]d,"return":%[3]d,"outcome":"ok"}
{"op":"get","keys":["%08[2]d"],"saw":["%[2]d"],"call":%[4]d,"return":%[4]d,"outcome":"ok"}
`, 4*i, i, 4*i+1, 4*i+2)
		if i%2000 == 0 {
			peakBytes = max(peakBytes, lab.UsageOf(cmd.Process.Pid).MemoryBytes)
		}
	}
	pipe.Close()
	if _ = cmd.Wait(); cmd.ProcessState.ExitCode() != 3 || peakBytes>>20 > limitMiB {
		t.Errorf("it took %d MiB, and ended with %v", peakBytes>>20, cmd.ProcessState)
	}
}
