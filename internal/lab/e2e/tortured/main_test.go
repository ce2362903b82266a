// Package tortured runs real processes through faults, under load. These tests
// mostly wait, so they run beside those of package e2e and not after them.
package tortured

import (
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

// binary is the tappet command, built once for all tests.
var binary string

func TestMain(m *testing.M) {
	dir, err := os.MkdirTemp("", "tappet-tortured-")
	if err != nil {
		log.Fatal(err)
	}
	defer os.RemoveAll(dir)
	binary = filepath.Join(dir, "tappet")
	if out, err := exec.Command("go", "build", "-o", binary, "../../../../cmd/tappet").CombinedOutput(); err != nil {
		log.Panicf("building tappet: %v\n%s", err, out)
	}
	m.Run()
}

func noError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
