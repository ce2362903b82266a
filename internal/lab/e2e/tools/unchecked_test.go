package tools

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/harrowgate/tappet/internal/lab/e2e"
)

// B835.
func TestBenchFailsARunInWhichNothingWasWritten(t *testing.T) {
	t.Parallel()
	addr := e2e.StartRedis(t)
	_, err := e2e.AskNode(t, addr, "ACL", "SETUSER", "default", "-@scripting")
	e2e.NoError(t, err)
	if r, _, status := runBench(t, addr); status != 1 || !strings.Contains(strings.Join(r.Problems, "\n"), "refunds was answered") {
		t.Errorf("exit status %d\n%v", status, &r)
	}
}

// B843.
func TestBadFlagsAreNotTakenForAFaultOfTheStore(t *testing.T) {
	t.Parallel()
	addr := e2e.StartRedis(t)
	for _, args := range []string{
		"bench --driver tapet " + addr, "bench --scripts 0.5 " + addr, "bench --event kill " + addr, "bench --capacity --processes 2 " + addr,
		"bench --seats 64 --rate inf " + addr, "torture --groups 20000", "torture --watching 7",
		"bench --nodes 2", "bench --binary absent", "bench --seats 64 --start-at 1 " + addr, "bench --capacity --html a.html " + addr, // B1196.
		"bench --against-nothing --html a.html", "bench --seats 64 --capacity --within 0 " + addr,
		"bench --clients 99999999999999 " + addr, "bench --against-nothing --connections 99999999999999", "bench --seats 64 --rate 1e-300 " + addr,
	} {
		cmd := exec.CommandContext(t.Context(), e2e.Binary, strings.Fields(args)...)
		cmd.Dir = t.TempDir()
		if out, _ := cmd.CombinedOutput(); cmd.ProcessState.ExitCode() != 2 || strings.Contains(string(out), "panic") {
			t.Fatalf("%s: %v\n%.300s", args, cmd.ProcessState, out)
		}
	}
}
