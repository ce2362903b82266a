package disks

import (
	"errors"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
)

// A copy of a vouch that was right arrives after a later rollback, for which nobody has vouched (B11).
func TestALateCopyOfAVouchCountsForNothing(t *testing.T) {
	t.Parallel()
	for _, story := range []string{"no copy (control)", "a copy"} {
		t.Run(story, func(t *testing.T) {
			c := e2e.StartCluster(t, lab.Config{Nodes: 3, Groups: 2})
			n1, n2, n3 := c.Nodes[0], c.Nodes[1], c.Nodes[2]
			var mu sync.Mutex
			var copies [][]string
			addr := e2e.RelayTo(t, n1.Addr, func(args []string) {
				mu.Lock()
				defer mu.Unlock()
				copies = append(copies, args)
			})
			e2e.SetEverywhere(t, c, time.Minute, "free")
			n3.Kill()
			e2e.NoError(t, errors.Join(n1.Reboot(), n1.Start()))
			e2e.Eventually(t, func() error {
				_, err := c.Tappet(t.Context(), "node", "vouch", addr) // rightly
				return err
			})
			e2e.NoError(t, errors.Join(n3.Start(), c.WaitServing(t.Context())))

			n1.Kill()
			old := filepath.Join(t.TempDir(), "old")
			e2e.NoError(t, errors.Join(os.CopyFS(old, os.DirFS(n1.Dir)), n1.Start(), c.WaitServing(t.Context())))
			time.Sleep(2 * time.Second)
			n3.Kill()
			e2e.SetEverywhere(t, c, time.Minute, "sold")
			n2.Kill()
			e2e.NoError(t, errors.Join(n1.Reboot(), n1.RollBack(old), n1.Start(), n3.Start()))
			time.Sleep(2 * time.Second)
			mu.Lock()
			defer mu.Unlock()
			for _, args := range copies {
				if story == "a copy" {
					e2e.AskNode(t, n1.Addr, args...)
				}
			}
			e2e.ReadEverywhere(t, c, 5*time.Second, "sold")
		})
	}
}
