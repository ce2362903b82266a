package backups

import (
	"fmt"
	"strings"
	"testing"

	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
)

// The backups in testdata were taken by the releases that wrote formats 1 and 2, after "SET seat:N sold:N" for N from 0 to 99.
func TestAnEarlierReleasesBackupIsUnprovenAndRestores(t *testing.T) {
	t.Parallel()
	for _, dir := range []string{"testdata/unproven-1", "testdata/unproven-2"} {
		t.Run(dir, func(t *testing.T) {
			c := e2e.StartCluster(t, lab.Config{Nodes: 3, Groups: 4})
			_, err := c.Tappet(t.Context(), "restore", "--verify", dir)
			e2e.FailWith(t, err, "exit status 3")
			e2e.FailWith(t, err, "the backup is unproven")

			said, err := c.Tappet(t.Context(), "restore", c.Nodes[0].Addr, dir)
			e2e.FailWith(t, err, "exit status 3") // B3046
			if !strings.Contains(string(said), "Restored 100 keys") || !strings.Contains(err.Error(), "unproven") {
				t.Fatalf("the restore said %q, %v", said, err)
			}
			for i := range 100 {
				if got := e2e.AskLeader(t, c, "GET", seatName(i)).Text; got != fmt.Sprint("sold:", i) {
					t.Errorf("%s is %q", seatName(i), got)
				}
			}

			fresh := t.TempDir()
			_, err = c.Tappet(t.Context(), "backup", c.Nodes[0].Addr, fresh)
			e2e.NoError(t, err)
			if said, err := c.Tappet(t.Context(), "restore", "--verify", fresh); err != nil || !strings.Contains(string(said), "Verified 100 keys") {
				t.Errorf("verifying a new backup said %q, %v", said, err)
			}
		})
	}
}
