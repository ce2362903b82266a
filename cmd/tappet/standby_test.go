package main

import (
	"io"
	"os"
	"path/filepath"
	"testing"
)

// B2244: a command that is killed must not leave what looks like a whole list.
func TestAListOfLostWritesAppearsOnlyWhenItIsWhole(t *testing.T) {
	name := filepath.Join(t.TempDir(), "lost.jsonl")
	err := saveList(name, func(w io.Writer) error {
		if _, err := os.Stat(name); err == nil {
			t.Error("the file is there before it has been written")
		}
		_, err := io.WriteString(w, "{}\n")
		return err
	})
	if text, _ := os.ReadFile(name); err != nil || string(text) != "{}\n" {
		t.Fatalf("it has %q: %v", text, err)
	}
}
