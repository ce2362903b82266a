// Package e2e is what the tests on real processes share. They test the tappet binary from outside, on loopback,
// and are in the packages below this one. The tests of one package run one after another, and packages side by side.
package e2e

import (
	"flag"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

// Binary is the tappet command, built once for all of a package's tests.
var Binary string

// Main is every package's TestMain.
func Main(m *testing.M) {
	flag.StringVar(&Binary, "against", "", "another build of tappet to test or measure")
	if flag.Parse(); Binary == "" {
		dir, err := os.MkdirTemp("", "tappet-e2e-")
		if err != nil {
			log.Panic(err)
		}
		defer os.RemoveAll(dir)
		Binary = filepath.Join(dir, "tappet")
		if out, err := exec.Command("go", "build", "-o", Binary, "github.com/harrowgate/tappet/cmd/tappet").CombinedOutput(); err != nil {
			log.Panicf("building tappet: %v\n%s", err, out)
		}
	}
	m.Run()
}
