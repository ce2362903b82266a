package check_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/harrowgate/tappet/check"
)

// The Jepsen histories that Porcupine and Knossos test with are other people's data, and are not
// kept here. TAPPET_HISTORIES names a folder of folders, each with a verdicts.tsv of file, model
// and verdict.
func TestRecordedJepsenHistories(t *testing.T) {
	tables, _ := filepath.Glob(filepath.Join(os.Getenv("TAPPET_HISTORIES"), "*", "verdicts.tsv"))
	if len(tables) == 0 && os.Getenv("CI") == "" {
		t.Skip("TAPPET_HISTORIES names no histories")
	}
	count := 0
	for _, table := range tables {
		text, err := os.ReadFile(table)
		if err != nil {
			t.Fatal(err)
		}
		for _, row := range strings.Split(strings.TrimSpace(string(text)), "\n")[1:] {
			fields := strings.Split(row, "\t")
			result, err := check.Files(t.Context(), []string{filepath.Join(filepath.Dir(table), fields[0])}, unhurried)
			if err != nil || result.Verdict.String() != fields[2] || result.Verdict == check.Invalid && !result.Minimal {
				t.Errorf("%s should be %s: %v\n%s", fields[0], fields[2], err, result)
			}
			count++
		}
	}
	if t.Logf("%d histories", count); count == 0 {
		t.Error("TAPPET_HISTORIES names no histories")
	}
}

// Porcupine's own key-value histories come with its module. Their names end in their verdicts.
func TestPorcupinesHistoriesOfAppends(t *testing.T) {
	dir, err := exec.Command("go", "list", "-m", "-f", "{{.Dir}}", "github.com/anishathalye/porcupine").Output()
	paths, _ := filepath.Glob(filepath.Join(strings.TrimSpace(string(dir)), "test_data", "kv", "*.txt"))
	if len(paths) == 0 {
		t.Fatal("they are not there: ", err)
	}
	for _, path := range paths {
		want := map[bool]check.Verdict{true: check.Valid, false: check.Invalid}[strings.HasSuffix(path, "-ok.txt")]
		if result, err := check.Files(t.Context(), []string{path}, unhurried); result.Verdict != want {
			t.Errorf("%s should be %s: %v\n%s", path, want, err, result)
		}
	}
}
