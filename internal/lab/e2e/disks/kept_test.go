package disks

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
)

// A node that starts without a file keeps its log until it has read the map from group 0 (B7). The simulator only stands in for that read.
func TestALogThatWasKeptIsReleased(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t, lab.Config{Nodes: 3, Groups: 1, Flags: []string{"--log-bytes", "64KiB"}})
	n := c.Nodes[2]
	files := func(pattern string) []string {
		names, _ := filepath.Glob(filepath.Join(n.Dir, "store", pattern))
		return names
	}
	writeUntil := func(what string, holds func() bool) {
		e2e.Eventually(t, func() error {
			if e2e.SetEverywhere(t, c, time.Minute, strings.Repeat("x", 32<<10)); !holds() {
				return fmt.Errorf("%s: it has %v", what, files("*"))
			}
			return nil
		})
	}
	first := files("*.log")[0]
	gone := func(path string) func() bool {
		return func() bool { _, err := os.Stat(path); return errors.Is(err, os.ErrNotExist) }
	}
	writeUntil("it has needed no snapshot", gone(first))
	n.Kill()
	for _, name := range files("1-*.snapshot") {
		e2e.Hide(t, name)
	}
	log := files("*.log")
	e2e.NoError(t, n.Start())
	writeUntil("it still keeps its log", gone(log[len(log)-1]))
}
