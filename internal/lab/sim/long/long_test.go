// Package long runs the scenarios that a plain run of package sim leaves out.
package long

import (
	"fmt"
	"io/fs"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/lab/sim"
)

func TestLongScenarios(t *testing.T) {
	// Go repeats an earlier pass unless something that the test has looked at has changed.
	if err := filepath.WalkDir("../../..", func(_ string, _ fs.DirEntry, err error) error { return err }); err != nil {
		t.Fatal(err)
	}
	var limit time.Duration
	if deadline, ok := t.Deadline(); ok {
		limit = time.Until(deadline) * 9 / 10
	}
	out, err := exec.Command("go", "test", "-count=1", fmt.Sprint("-v=", testing.Verbose()), fmt.Sprint("-timeout=", limit), "-run="+sim.LongScenarios, "..").CombinedOutput()
	if t.Logf("\n%s", out); err != nil {
		t.Fatal(err)
	}
}
