// Package e2e is what the tests on real processes share. They test the tappet binary from outside, on loopback,
// and are in the packages below this one.
//
// A test begins with t.Parallel, since a cluster mostly waits. Those that flood a node do not: they are
// in the packages memory and strangers, where they run one at a time.
package e2e

import (
	"flag"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"testing"
)

// CoresPerTest decides how many of a package's tests run at once. A test uses about a third of a core, but some
// sixteen packages run side by side. This leaves half of the machine free for the moments when they need more.
var CoresPerTest = 16

// Binary is the tappet command under test.
var Binary string

// Main is every package's TestMain.
func Main(m *testing.M) {
	flag.StringVar(&Binary, "against", os.Getenv("E2E_BINARY"), "a build of tappet to test or measure, in place of a new one")
	// This is only the default: the command line is parsed afterwards.
	if err := flag.Set("test.parallel", strconv.Itoa(max(1, runtime.GOMAXPROCS(0)/CoresPerTest))); err != nil {
		log.Panic(err)
	}
	flag.Parse()
	if Binary == "" {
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
