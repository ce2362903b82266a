package disk

import (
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
