package lab

import (
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/harrowgate/tappet/check"
)

func TestAPageReplacesOnlyAPage(t *testing.T) {
	path := filepath.Join(t.TempDir(), "page.html")
	if err := CheckPage(path); err != nil || RequireEmpty(filepath.Dir(path)) != nil {
		t.Fatalf("a look at a new path failed, or left something there: %v", err)
	}
	for range 2 {
		if err := WritePage(path, check.Result{}.WriteHTML); err != nil {
			t.Fatal(err)
		}
	}
	page, _ := os.ReadFile(path)
	err := WritePage(path, func(io.Writer) error { return io.ErrUnexpectedEOF })
	if now, _ := os.ReadFile(path); err == nil || string(now) != string(page) {
		t.Errorf("a page that could not be made replaced the last: %v", err)
	}

	const foreign = "<!doctype html>\n<title>Timetable</title>\n"
	if err := os.WriteFile(path, []byte(foreign), 0o600); err != nil {
		t.Fatal(err)
	}
	err = WritePage(path, check.Result{}.WriteHTML)
	if now, _ := os.ReadFile(path); err == nil || string(now) != foreign {
		t.Errorf("another's page was replaced: %v", err)
	}
	if CheckPage(os.DevNull) != nil || CheckPage(filepath.Dir(path)) == nil || CheckPage(filepath.Join(t.TempDir(), "missing", "page")) == nil {
		t.Error("a device must be allowed, and neither a directory nor a place in one that is missing")
	}
}
