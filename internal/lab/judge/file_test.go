package judge

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/harrowgate/tappet/check"
	"github.com/harrowgate/tappet/history"
)

func TestEvidenceIsDroppedWhenItGrowsAndThenNoLineIsNamed(t *testing.T) {
	for size, kept := range map[int]bool{1000: true, 1001: false} {
		path := filepath.Join(t.TempDir(), "history.jsonl")
		f, err := create(path, 1000)
		if err != nil {
			t.Fatal(err)
		}
		for range size {
			if err := f.write([]byte{'\n'}); err != nil {
				t.Fatal(err)
			}
		}
		if err := f.close(); err != nil {
			t.Fatal(err)
		}
		read := history.Op{Kind: history.Get, Keys: []string{"k"}, Saw: []history.Value{history.Some("x")}, Outcome: history.OK}
		result, _ := check.Ops(t.Context(), []history.Op{read}, check.Options{})
		f.place(&result)
		text, _ := os.ReadFile(path)
		if bytes.Equal(text, bytes.Repeat([]byte{'\n'}, size)) != kept || (text != nil) != kept || strings.Contains(result.String(), ":1") != kept {
			t.Errorf("of %d bytes, %d are kept:\n%s", size, len(text), result)
		}
	}
}
