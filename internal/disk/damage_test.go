package disk

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/core/recovery"
	"github.com/harrowgate/tappet/internal/disk/wal"
	"github.com/harrowgate/tappet/internal/wire"
)

// recordsOf returns records that change nothing, one for each group.
func recordsOf(groups ...placement.GroupID) (records []byte) {
	const recordStanding = 3
	for _, g := range groups {
		records = wire.AppendBytes(records, wire.AppendUints(nil, recordStanding, uint64(g), uint64(recovery.Sound), 0))
	}
	return records
}

func TestADamagedFrameCostsTheGroupsThatItHeldEvenAcrossARestart(t *testing.T) {
	r := newRig(t)
	d, _ := r.start()
	r.must(errors.Join(store(d, 1, 2), store(d, 2, 2), store(d, 3, 2), d.Append(d.LastBatch()+1, recordsOf(3, 1, 3))))
	logs, _ := filepath.Glob(r.path("*.log")) // a frame in each
	d, _ = r.start()
	if !slices.Equal(d.head.before.groups, []placement.GroupID{1, 3}) {
		t.Errorf("the summary is %v", d.head.before)
	}
	r.must(d.Append(d.LastBatch()+1, recordsOf(2)))
	r.damage(filepath.Base(slices.Max(logs)))

	r.Sole, r.Groups = true, []placement.GroupID{1, 2, 3}
	if _, _, err := Open(r.Config); !errors.Is(err, wire.ErrDamaged) {
		t.Errorf("the only copy gave %v", err)
	}
	r.Sole = false
	_, groups := r.start()
	var interrupted []bool
	for _, g := range groups {
		interrupted = append(interrupted, g.Interrupted())
	}
	if logged := r.logs.String(); fmt.Sprint(interrupted) != "[true false true]" || !strings.Contains(logged, "synced data is missing") {
		t.Errorf("interrupted: %v; it logged %s", interrupted, logged)
	}
}

func TestARecordThatMakesNoSenseIsDamage(t *testing.T) {
	r := newRig(t)
	d, _ := r.start()
	r.must(errors.Join(store(d, 1, 2), d.Append(d.LastBatch()+1, wire.AppendBytes(nil, wire.AppendUints(nil, 99, 1)))))
	r.Sole = true
	if _, _, err := Open(r.Config); !errors.Is(err, wire.ErrDamaged) {
		t.Error(err)
	}
}

func TestAFrameWithoutASummaryIsRefused(t *testing.T) {
	if err := new(reading).Frame(wal.Mark{Batch: 1}, nil); err == nil {
		t.Error("it was taken for an empty one")
	}
}

func TestOnlyWhatThisDiskSetAsideIsDeleted(t *testing.T) {
	for failing := 0; ; failing++ {
		r := newRig(t)
		r.start()
		r.damage("identity")
		d, _ := r.start()
		r.must(store(d, 1, 2))
		r.damage("../other" + setAside)
		r.calls, r.failing = nil, failing
		deleted, err := d.DeleteSetAside()
		if failing > len(r.calls) {
			return
		}
		if failing > 0 {
			if listing := strings.HasPrefix(r.calls[failing-1], "List") && strings.Contains(r.calls[failing-1], setAside); !listing && !errors.Is(err, errInjected) {
				t.Errorf("%s failed, and the error was: %v", r.calls[failing-1], err)
			}
			continue
		}
		beside, _ := wal.OS{}.List(filepath.Dir(r.Dir))
		if err != nil || len(deleted) != 1 || r.files() != "1-2.snapshot identity" || !slices.Equal(beside, []string{"other" + setAside, "store"}) {
			t.Fatalf("it deleted %v, and left %s and %v: %v", deleted, r.files(), beside, err)
		}
	}
}

// One half of a mirror is behind, say.
func TestAnEndThatIsKnownToBeGoneIsNotWrittenOver(t *testing.T) {
	r := threeGroups(t)
	whole, _ := os.ReadFile(r.segment(1))
	r.must(os.Truncate(r.segment(1), 1536))
	d, _ := r.start()
	if short, _ := os.ReadFile(r.segment(1)); !d.Incomplete() || len(short) != 1536 {
		t.Errorf("incomplete: %v; the file has %d bytes", d.Incomplete(), len(short))
	}
	r.must(os.WriteFile(r.segment(1), whole, 0o600))
	if got := r.standings(); got != "1:amnesiac 2:amnesiac 3:amnesiac" {
		t.Error(got)
	}
}

// With frames packed more tightly than the disk's blocks, one bad block took several, and so cost every group.
func TestABadBlockCostsOneFrame(t *testing.T) {
	for block, want := range []string{"1:sound 2:sound 3:sound", "2:sound 3:sound", "1:sound 3:sound"} {
		r := newRig(t)
		r.SegmentBytes, r.BlockBytes = 16<<20, wal.BlockBytes
		d, _ := r.start()
		r.must(errors.Join(store(d, 1, 2), store(d, 2, 2), store(d, 3, 2)))
		log, _ := os.ReadFile(r.segment(1))
		clear(log[block*4096:][:4096])
		r.must(os.WriteFile(r.segment(1), log, 0o600))
		if got := r.standings(); got != want {
			t.Errorf("without block %d it has %s", block, got)
		}
	}
}

// The disk fills as a file is begun, so that file stays empty, and later it is missing. Nothing was in it.
func TestAMissingEmptyFileCostsNothing(t *testing.T) {
	r := newRig(t)
	r.Groups = append(r.Groups, 7)
	r.Sole = true
	d, _ := r.start()
	r.must(store(d, 7, 5))
	probe := len(r.calls)
	r.must(d.Append(d.LastBatch()+1, nil))
	write := 0
	for i, call := range r.calls[probe:] {
		if write == 0 && call[:5] == "Write" && call[len(call)-4:] == ".log" {
			write = i + 1
		}
	}
	r.failing = len(r.calls) + write
	if d.Append(d.LastBatch()+1, nil) == nil {
		t.Fatal("the script is stuck")
	}
	if info, err := os.Stat(r.segment(4)); err != nil || info.Size() != 0 {
		t.Fatal("the script is stuck", info, err)
	}
	r.must(os.Remove(r.segment(4)))
	d, _ = r.start()
	r.must(d.Append(d.LastBatch()+1, nil))
	if _, groups := r.start(); groups[0].Standing() != recovery.Sound {
		t.Errorf("the second start found standing %d", groups[0].Standing())
	}
}

// The process ends between a frame's sync and its note. The next does without that frame's file, which is then put back (B103).
func TestAFrameThatWasNeverAcknowledgedMayBePutBack(t *testing.T) {
	for _, story := range []string{"sole", "one of several", "it was acknowledged"} {
		r := newRig(t)
		d, _ := r.start()
		r.must(errors.Join(store(d, 1, 2), store(d, 2, 2)))
		witnessed := d.log.Last()
		r.must(store(d, 3, 2))
		want := "1:sound 2:sound 4:sound"
		if story == "it was acknowledged" {
			witnessed, want = d.log.Last(), "1:amnesiac 2:amnesiac 3:amnesiac 4:sound"
		}
		newest := r.segment(int(d.who.Newest))
		r.must(errors.Join(d.witness.write(witnessed), os.Rename(newest, r.root+"/away")))

		r.Sole, r.Groups = story == "sole", []placement.GroupID{1, 2}
		d, _ = r.start()
		r.must(errors.Join(store(d, 4, 2), os.Rename(r.root+"/away", newest)))
		if got := r.standings(); got != want {
			t.Errorf("%s: it has %q", story, got)
		}
	}
}

// Files have been given more room, so the acknowledged frame would fit into the older one. No witness is left to say which it is.
func TestAFrameThatIsPutBackSupersedesNoLaterOne(t *testing.T) {
	for noted, want := range map[bool]string{true: "1:suspect 3:suspect", false: "1:amnesiac 2:amnesiac 3:suspect"} {
		r := newRig(t)
		d, _ := r.start()
		r.must(store(d, 1, 2))
		witnessed := d.log.Last()
		r.must(store(d, 2, 2))
		newest := r.segment(int(d.who.Newest))
		r.must(errors.Join(d.witness.write(witnessed), os.Rename(newest, r.root+"/away")))

		r.SegmentBytes *= 4
		d, _ = r.start()
		r.must(errors.Join(store(d, 3, 2), os.Rename(r.root+"/away", newest)))
		if !noted {
			d.who.Passed = nil
			r.must(d.writeJSON(identityFile, d.who))
		}
		r.Boot = "another"
		for start := range 2 {
			if got := r.standings(); got != want {
				t.Errorf("noted: %v; at start %d it has %q", noted, start, got)
			}
		}
	}
}

// An earlier release went on in the older file, so there the acknowledged frame comes first.
func TestAFrameThatIsPutBackSupersedesNoneInAnOlderFile(t *testing.T) {
	r := newRig(t)
	d, _ := r.start()
	r.must(store(d, 1, 2))
	witnessed, who := d.log.Last(), d.who
	r.must(store(d, 2, 2))
	newest := r.segment(int(d.who.Newest))
	r.must(errors.Join(d.witness.write(witnessed), os.Rename(newest, r.root+"/away"), d.writeJSON(identityFile, who)))

	r.SegmentBytes *= 4
	d, _ = r.start()
	r.must(errors.Join(store(d, 3, 2), os.Rename(r.root+"/away", newest)))
	r.Boot = "another"
	for start := range 2 {
		if got := r.standings(); !strings.Contains(got, "3:amnesiac") {
			t.Errorf("at start %d it has %q", start, got)
		}
	}
}

// The directory has run beside another witness, so the file may have acknowledged frames after all.
func TestAFileWithSeveralFramesIsNeverPassedOver(t *testing.T) {
	r := newRig(t)
	r.SegmentBytes *= 4
	d, _ := r.start()
	r.must(store(d, 1, 2))
	witnessed := d.log.Last()
	d.log.Fork()
	r.must(errors.Join(store(d, 1, 3), store(d, 1, 4)))
	newest := r.segment(int(d.who.Newest))
	r.must(errors.Join(d.witness.write(witnessed), os.Rename(newest, r.root+"/away")))
	r.start()
	r.must(os.Rename(r.root+"/away", newest))
	if got := r.standings(); got != "1:amnesiac" {
		t.Errorf("it has %q", got)
	}
}

// No witness is left to say so, and no file is missing.
func TestALogThatHasBeenEmptiedIsDamage(t *testing.T) {
	r := threeGroups(t)
	r.must(os.Truncate(r.segment(1), 0))
	r.Sole, r.Boot = true, "another"
	if _, _, err := Open(r.Config); !errors.Is(err, wire.ErrDamaged) {
		t.Errorf("the only copy gave %v", err)
	}
}

// The engine then keeps the log. And a file with a bad sector must not be written over by the next snapshot.
func TestAStartThatMissesAnythingIsIncomplete(t *testing.T) {
	for file, at := range map[string]int{"1-2.snapshot": 0, "0000000000000001.log": 512} {
		r := threeGroups(t)
		r.FS = &badSector{r.FS, r.path(file), at, always}
		d, _ := r.start()
		if r.must(d.DiscardSnapshots(1, 3)); !d.Incomplete() || strings.Contains(r.files(), spareName) {
			t.Errorf("%s: incomplete: %v; it has %s", file, d.Incomplete(), r.files())
		}
	}
}

// An earlier build of this format kept the version of a map there.
func TestAnIdentityWithAnotherFieldIsRead(t *testing.T) {
	r := newRig(t)
	d, _ := r.start()
	r.must(store(d, 1, 2))
	r.must(d.writeJSON(identityFile, struct {
		identity
		Map int `json:"map"`
	}{d.who, 7}))
	if d, stored := r.start(); d.Incomplete() || len(stored) != 1 {
		t.Errorf("it has %d groups; incomplete: %v", len(stored), d.Incomplete())
	}
}
