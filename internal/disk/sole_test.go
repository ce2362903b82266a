package disk

import (
	"os"
	"testing"

	"github.com/harrowgate/tappet/internal/core/placement"
)

func newSoleRig(t *testing.T) *rig {
	r := newRigAt(t, Home{})
	r.Sole, r.Groups = true, []placement.GroupID{1, 2}
	return r
}

func TestASingleNodeNamesTheLogFileThatIsCutShort(t *testing.T) {
	r := newSoleRig(t)
	r.must(os.Truncate(r.segment(2), 0))
	r.wantRefusal(r.segment(2))
}

func TestASingleNodeWithADamagedSnapshotWritesNothingAfterAReboot(t *testing.T) {
	r := newSoleRig(t)
	r.Boot = "another"
	r.damage("1-2.snapshot")
	r.wantRefusal("1-2.snapshot")
}
