package check_test

import (
	"os"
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
			result, err := check.Files(t.Context(), []string{filepath.Join(filepath.Dir(table), fields[0])}, check.Options{})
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
