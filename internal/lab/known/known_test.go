package known

import (
	"os"
	"os/exec"
	"strings"
	"testing"
)

func TestAMarkExcusesOnlyItsOwnSymptom(t *testing.T) {
	stale := func(t *testing.T) { t.Error("a stale read") }
	other := func(t *testing.T) { t.Error("no such file") }
	for name, c := range map[string]struct {
		mark func(*testing.T, int, string)
		body func(*testing.T)
		want string
	}{
		"shows":             {Bug, stale, "known bug B1: stale"},
		"crashes":           {Bug, func(*testing.T) { panic("stale") }, "known bug B1: stale"},
		"shows_in_subtests": {Bug, func(t *testing.T) { t.Run("a", stale); t.Run("b", stale) }, "known bug B1: stale"},
		"is_gone":           {Bug, func(*testing.T) {}, "no longer shows"},
		"hides":             {Sometimes, func(*testing.T) {}, "did not show this time"},
		"breaks":            {Sometimes, other, "failed otherwise"},
		"breaks_beside_it":  {Bug, func(t *testing.T) { t.Run("a", stale); t.Run("b", other) }, "failed otherwise"},
	} {
		t.Run(name, func(t *testing.T) {
			if os.Getenv("MARKED") != "" {
				c.mark(t, 1, "stale")
				c.body(t)
				return
			}
			cmd := again(t)
			cmd.Args, cmd.Env = append(cmd.Args, "-test.v"), append(os.Environ(), "MARKED=1", variable+"=")
			out, err := cmd.CombinedOutput()
			_, failed := err.(*exec.ExitError)
			if excused := strings.Contains(string(out), "known bug"); !strings.Contains(string(out), c.want) || failed == excused {
				t.Errorf("want %q, got %v:\n%s", c.want, err, out)
			}
		})
	}
}
