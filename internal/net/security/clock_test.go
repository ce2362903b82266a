package security

import (
	"path/filepath"
	"testing"
	"testing/synctest"

	"github.com/harrowgate/tappet/internal/lab/known"
)

// "Wall clocks decide only which tokens are taken, and where EXAT ends", and fewer than half that are wrong have no
// effect. The bubble's clock says 2000, as a machine's may after its battery has died.
func TestANodeWithAWrongClockLoadsItsCredentials(t *testing.T) {
	known.Bug(t, 49, `x509: certificate`)
	set := Set(filepath.Join(t.TempDir(), "secrets"))
	if err := set.Create("localhost"); err != nil {
		t.Fatal(err)
	}
	synctest.Test(t, func(t *testing.T) {
		if _, err := OpenNode(set.NodeDir()); err != nil {
			t.Fatal(err)
		}
	})
}
