package disk

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/harrowgate/tappet/internal/disk/wal"
)

func TestAnotherProgramsDirectoryIsRefusedAndLeftAlone(t *testing.T) {
	for _, names := range [][]string{{"payments.db"}, {"payments.tmp"}, {"000003.log"}, {"identity", "keys", "spare.tmp"}} {
		r := newRig(t)
		r.must(os.MkdirAll(r.Dir, 0o700))
		for _, name := range names {
			r.damage(name)
		}
		_, looking := Look(r.FS, r.Dir)
		_, _, opening := Open(r.Config)
		left, _ := wal.OS{}.List(r.Dir)
		if looking == nil || opening == nil || !strings.Contains(opening.Error(), "not Tappet's") || !slices.Equal(left, names) {
			t.Errorf("of %v it left %v: %v; %v", names, left, looking, opening)
		}
	}
}

func TestFilesThatTappetDidNotMakeAreNeverDeleted(t *testing.T) {
	r := newRig(t)
	r.start()
	r.damage("identity")
	r.start()
	aside, _ := filepath.Glob(r.Dir + setAside + "*")
	r.must(os.CopyFS(aside[0]+".kept", os.DirFS(aside[0])))
	theirs := []string{r.path("notes.tmp"), aside[0] + "/notes", aside[0] + ".kept/identity"}
	r.must(errors.Join(os.WriteFile(theirs[0], nil, 0o600), os.WriteFile(theirs[1], nil, 0o600)))
	d, _ := r.start()
	_, _ = d.DeleteSetAside() // which cannot finish
	for _, path := range theirs {
		if _, err := os.Stat(path); err != nil {
			t.Error(err)
		}
	}
	if left, _ := (wal.OS{}).List(aside[0]); len(left) != 1 {
		t.Errorf("it left %v", left)
	}
}

func TestWhatAnEarlierClusterSetAsideIsKept(t *testing.T) {
	r := newRig(t)
	r.start()
	r.damage("identity")
	r.start()
	r.must(os.RemoveAll(r.Dir))
	r.Cluster = "later"
	d, _ := r.start()
	if deleted, err := d.DeleteSetAside(); deleted != nil || err != nil {
		t.Errorf("it deleted %v: %v", deleted, err)
	}
}
