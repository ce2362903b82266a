// Package open shows the bugs that are still open, on real processes, by the scripts with which they were found.
//
// Each script makes network, mount and process namespaces of its own, so it needs root on Linux. It exits 1 if its bug
// shows, 0 if the promise held, and 2 if it could not set its case up. With CONTROL=1 it leaves out the trigger, and must pass.
// A fix replaces its bug's script with a test at the lowest level that shows the bug.
package open

import (
	"errors"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"testing"

	"github.com/harrowgate/tappet/internal/lab/e2e"
)

// The scripts take over half an hour on two cores, and crowd any tests that run beside them. CI gives them a stage of their own.
var enabled = flag.Bool("open", false, "run the scripts of the open bugs, which needs root")

func TestMain(m *testing.M) { e2e.Main(m) }

// showed is the symptom of every bug here, since each script tells its own bug from other failures.
const showed = "the script showed its bug"

// begin comes before a test's mark.
func begin(t *testing.T) {
	if !*enabled {
		t.Skip("this needs -open=true")
	}
	t.Parallel()
}

const project = "../../../.."

func play(t *testing.T, name string, env ...string) {
	root, err := filepath.Abs(project)
	e2e.NoError(t, err)
	script := exec.CommandContext(t.Context(), "/usr/bin/python3", "-B", filepath.Join("testdata", name+".py"))
	script.Env = slices.Concat(os.Environ(), env, []string{"TAPPET=" + e2e.Binary, "PROJECT=" + root})
	out, err := script.CombinedOutput()
	exit, _ := errors.AsType[*exec.ExitError](err)
	switch {
	case exit != nil && exit.ExitCode() == 1 && verdict.Match(out):
		t.Errorf("%s:\n%s", showed, out)
	case exit != nil && exit.ExitCode() == 2:
		t.Skipf("the script could not tell:\n%s", out)
	case err != nil:
		t.Errorf("the script failed (%v):\n%s", err, out)
	}
}

// Python itself also exits 1, as when it lacks a module.
var verdict = regexp.MustCompile(`FAIL: `)
