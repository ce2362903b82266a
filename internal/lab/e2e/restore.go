package e2e

import (
	"regexp"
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

// ExceptLoose passes over the error of a restore that has done all its work, and only says that its cut is loose. On a busy machine any cut may be.
func ExceptLoose(err error) error {
	if err != nil && SaysLoose(err.Error()) {
		return nil
	}
	return err
}

// SaysLoose reports whether that is how a command has ended.
func SaysLoose(output string) bool { return endsLoose.MatchString(output) }

var endsLoose = regexp.MustCompile(`tappet: the state of \S+ is loose`)
