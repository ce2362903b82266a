package e2e

import (
	"testing"

	"github.com/harrowgate/tappet/internal/lab"
)

// Restore fills the cluster from a backup that may be unproven. The command must exit with 3 if verifying does, and otherwise with 0.
func Restore(t *testing.T, c *lab.Cluster, addr, backup string) {
	t.Helper()
	_, unproven := c.Tappet(t.Context(), "restore", "--verify", backup)
	_, err := c.Tappet(t.Context(), "restore", addr, backup)
	if unproven == nil {
		NoError(t, err)
		return
	}
	FailWith(t, unproven, "exit status 3")
	FailWith(t, err, "exit status 3")
}
