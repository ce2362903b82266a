package disk

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/disk/wal"
	"github.com/harrowgate/tappet/internal/wire"
)

// An operator must not be sent to look for a file that the node has deleted.
func TestAStartNamesTheMissingFileAndNotTheHollow(t *testing.T) {
	r := newRig(t)
	d, _ := r.start()
	r.must(store(d, 1, 2))
	r.must(store(d, 2, 2))
	r.must(store(d, 2, 3))
	r.Groups = []placement.GroupID{1, 2}
	r.must(os.Rename(r.segment(2), r.root+"/away"))
	r.must(os.Remove(r.segment(1)))

	d, _ = r.start()
	for index := uint64(4); index < 10; index++ {
		r.must(store(d, 2, index))
		d.Hollow(d.LastBatch())
	}
	if _, err := os.Stat(r.segment(6)); err == nil {
		t.Fatal("there is no hollow")
	}
	r.logs.Reset()
	if got := r.standings(); got != "2:sound" || !strings.Contains(r.logs.String(), r.segment(1)) {
		t.Errorf("it has %q, and logs %s", got, &r.logs)
	}
	r.must(os.Rename(r.root+"/away", r.segment(2)))
	if got := r.standings(); got != "1:sound 2:sound" {
		t.Errorf("with the file back, it has %q", got)
	}
}

// A later file is moved away while the node waits for the first, and both are put back.
func TestAFileMayBePutBackIntoAHollow(t *testing.T) {
	r := newRig(t)
	d, _ := r.start()
	r.must(errors.Join(store(d, 1, 2), store(d, 2, 2), store(d, 2, 3)))
	r.Groups = []placement.GroupID{1, 2}
	r.must(errors.Join(os.Rename(r.segment(2), r.root+"/needed"), os.Remove(r.segment(1))))

	d, _ = r.start()
	for index := uint64(4); index < 14; index++ {
		r.must(store(d, 2, index))
		if d.who.Newest == 9 {
			r.must(os.Rename(r.segment(9), r.root+"/later"))
		}
		d.Hollow(d.LastBatch())
	}
	r.must(os.Rename(r.root+"/needed", r.segment(2)))
	r.must(os.Rename(r.root+"/later", r.segment(9)))
	if got := r.standings(); got != "1:sound 2:sound" {
		t.Errorf("with both files back, it has %q", got)
	}
}

// An only node asks for one while a vouch waits for its snapshot, and the log is then all that it has.
func TestOnlyAStartThatKeepsItsLogMakesAHollow(t *testing.T) {
	for _, sole := range []bool{false, true} {
		r := newRig(t)
		d, _ := r.start()
		r.must(store(d, 1, 2))
		if r.Sole = sole; sole {
			r.must(d.witness.write(wal.Mark{Batch: 99}))
		}
		d, _ = r.start()
		for index := uint64(2); index < 8; index++ {
			r.must(store(d, 2, index))
			d.Hollow(d.LastBatch())
		}
		if logs, _ := filepath.Glob(r.path("*.log")); d.Incomplete() != sole || uint64(len(logs)) != d.who.Newest {
			t.Errorf("sole: %v; of %d files it has %d", sole, d.who.Newest, len(logs))
		}
	}
}

// The next frame's summary fits such a gap too, but does not say who was dropped.
func TestAHollowOfOneFrameBringsNoReplicaBack(t *testing.T) {
	r := newRig(t)
	d, _ := r.start()
	for id := range placement.GroupID(3) {
		r.must(store(d, id, 2))
	}
	r.damage("0-2.snapshot")

	d, _ = r.start()
	r.must(d.Append(d.LastBatch()+1, wire.AppendBytes(nil, consensus.DropRecord(1))))
	r.must(store(d, 2, 3))
	d.Hollow(d.LastBatch())
	r.must(store(d, 2, 4))
	if _, err := os.Stat(r.segment(5)); err == nil {
		t.Fatal("there is no hollow")
	}
	if got := r.standings(); got != "2:sound" {
		t.Errorf("it has %q", got)
	}
}

// The cluster has since shrunk to this node. Its witness exposes a rollback, and it is restarted before it is vouched for (B85).
func TestAnOldHollowDoesNotKeepASoleNodeFromStarting(t *testing.T) {
	for _, story := range []string{"the end is gone", "the end is put back", "a file that it needs is gone too"} {
		r := newRig(t)
		d, _ := r.start()
		r.must(errors.Join(store(d, 1, 2), store(d, 2, 2)))
		r.damage("1-2.snapshot")
		d, _ = r.start()
		for index := uint64(3); index < 7; index++ {
			r.must(store(d, 2, index))
			d.Hollow(d.LastBatch())
		}
		r.must(store(d, 1, 3))
		needed := r.segment(int(d.who.Newest))
		if _, err := os.Stat(r.segment(4)); err == nil {
			t.Fatal("there is no hollow")
		}
		r.must(errors.Join(store(d, 2, 7), store(d, 2, 8)))
		newest := r.segment(int(d.who.Newest))
		end, err := os.ReadFile(newest)
		r.must(errors.Join(err, os.Truncate(newest, 0)))

		r.Sole, r.Groups = true, []placement.GroupID{1, 2}
		r.start()
		switch story {
		case "the end is put back":
			r.must(os.WriteFile(newest, end, 0o600))
		case "a file that it needs is gone too":
			r.must(os.Remove(needed))
			if _, _, err := Open(r.Config); err == nil {
				t.Error("it starts without a group")
			}
			continue
		}
		if got := r.standings(); got != "1:amnesiac 2:amnesiac" {
			t.Errorf("%s: it has %q", story, got)
		}
	}
}

// The file may be the first of the hollow, whose first frame has no bridge. A group that wrote in the hollow is not spared.
func TestAnyFileOfAHollowMayComeBack(t *testing.T) {
	for later := 6; later < 12; later++ {
		r := newRig(t)
		d, _ := r.start()
		r.must(errors.Join(store(d, 1, 2), store(d, 3, 2), store(d, 2, 2), store(d, 2, 3)))
		d.log.Keep()
		for index := uint64(4); index < 14; index++ {
			if index == 7 {
				r.must(store(d, 3, index))
			} else {
				r.must(store(d, 2, index))
			}
			if int(d.who.Newest) == later {
				r.must(os.Rename(r.segment(later), r.root+"/later"))
			}
			d.Hollow(d.LastBatch())
		}
		r.must(os.Rename(r.root+"/later", r.segment(later)))
		if got := r.standings(); got != "1:sound 2:sound 3:amnesiac" {
			t.Errorf("with file %d back, it has %q", later, got)
		}
	}
}
