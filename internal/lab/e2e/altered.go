package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// An Alteration replaces the first Old in a source file, whose path is from the root of the repository.
type Alteration struct{ File, Old, New string }

// BuildAltered builds the tappet command with the alterations, and leaves the source as it is.
func BuildAltered(t *testing.T, alterations ...Alteration) (binary string) {
	t.Helper()
	root, err := filepath.Abs("../../../..")
	NoError(t, err)
	dir, copies := t.TempDir(), map[string]string{}
	for _, a := range alterations {
		original := filepath.Join(root, a.File)
		from, altered := copies[original]
		if !altered {
			from, copies[original] = original, filepath.Join(dir, fmt.Sprint(len(copies), ".go"))
		}
		text, err := os.ReadFile(from)
		NoError(t, err)
		if !strings.Contains(string(text), a.Old) {
			t.Fatalf("%s no longer has %q: write the alteration anew", a.File, a.Old)
		}
		NoError(t, os.WriteFile(copies[original], []byte(strings.Replace(string(text), a.Old, a.New, 1)), 0o600))
	}
	overlay, binary := filepath.Join(dir, "overlay.json"), filepath.Join(dir, "tappet")
	text, err := json.Marshal(map[string]any{"Replace": copies})
	NoError(t, err)
	NoError(t, os.WriteFile(overlay, text, 0o600))
	if out, err := exec.Command("nice", "go", "build", "-overlay", overlay, "-o", binary, filepath.Join(root, "cmd/tappet")).CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	return binary
}
