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

// A release before 1.0 may have grown the cluster from a copy of this directory.
func TestASingleNodeDoubtsADirectoryFromBeforeTheFirstLevel(t *testing.T) {
	for _, sole := range []bool{true, false} {
		r := newSoleRig(t)
		r.Sole = sole
		before := r.standings()
		d, _ := r.start()
		d.who.Format = oldestFormat
		r.must(d.writeJSON(identityFile, d.who))
		d.Close()
		for start := range 2 {
			if after := r.standings(); (after != before) != sole {
				t.Errorf("alone: %v; the replicas were %s, and at start %d are %s", sole, before, start, after)
			}
		}
	}
}
