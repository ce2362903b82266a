package disk

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"testing"

	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/disk/wal"
	"github.com/harrowgate/tappet/internal/wire"
)

// A chainRig is group 1 of a disk, with a checkpoint of 1,000 keys and two patches.
type chainRig struct {
	*rig
	disk  *Disk
	state *kv.State
	index uint64
}

func newChainRig(t *testing.T) *chainRig {
	r := &chainRig{rig: newRig(t), state: kv.New(), index: 1}
	t.Cleanup(r.state.Close)
	r.disk, _ = r.start()
	for _, keys := range []int{1000, 20, 30} {
		r.write(keys)
		r.checkpoint()
	}
	if got := r.files(); got != "1-2.snapshot 1-3.snapshot 1-4.snapshot identity" {
		t.Fatalf("it has %s", got)
	}
	return r
}

func (r *chainRig) write(keys int) {
	overlay := kv.NewOverlay(r.state)
	overlay.Stamp(r.state.Now() + 1)
	draft := overlay.Draft(r.state.Now() + 1)
	for i := range keys {
		draft.Tx(uint16(i%7)).Put(fmt.Append(nil, i), fmt.Appendf(nil, "%50d", r.state.Now()), kv.Never)
	}
	draft.Admit()
	r.state.Apply(overlay.Seal())
}

// checkpoint reports whether it has saved a patch.
func (r *chainRig) checkpoint() bool {
	r.index++
	frozen := r.state.Freeze()
	defer frozen.End()
	r.state.NoteChangesSince(r.index)
	patchBytes, err := r.disk.SaveCheckpoint(1, r.index, frozen, frozen.Patch(), wal.AtOnce)
	r.must(errors.Join(err, r.disk.DiscardSnapshots(1, r.index)))
	return patchBytes > 0
}

func contentsOf(state io.WriterTo) (string, error) {
	var b bytes.Buffer
	_, err := state.WriteTo(&b)
	return b.String(), err
}

func TestAnUnloadedCopyHoldsNoPagesAndOutlastsItsFiles(t *testing.T) {
	r := newChainRig(t)
	r.write(10)
	want, _ := contentsOf(r.state)
	open, first := r.open, NewCopy(1, r.state.Freeze())
	second := first.Share()
	if !r.disk.Unload(first) || r.state.Holders() != 1 {
		t.Fatalf("the state has %d holders", r.state.Holders())
	}
	first.End()
	for range 3 { // These would write over the copy's snapshot, if that became the spare.
		if r.write(1000); r.checkpoint() {
			t.Fatal("a change to every key was saved as a patch")
		}
	}
	if got, err := contentsOf(second); got != want || err != nil {
		t.Errorf("it has %d bytes, which are not the state's %d: %v", len(got), len(want), err)
	}
	if second.End(); r.open != open {
		t.Errorf("it has left %d files open", r.open-open)
	}
}

func TestAfterACopyHasFoundDamageTheGroupIsReadFromMemory(t *testing.T) {
	r := newChainRig(t)
	r.damage("1-3.snapshot")
	first, second := NewCopy(1, r.state.Freeze()), NewCopy(1, r.state.Freeze())
	defer first.End()
	defer second.End()
	r.disk.Unload(first)
	if _, err := contentsOf(first); !errors.Is(err, wire.ErrDamaged) {
		t.Errorf("the first gave %v", err)
	}
	if r.disk.Unload(second) {
		t.Error("the second would read the same files")
	}
	if r.write(1); r.checkpoint() || strings.Contains(r.files(), "1-3") {
		t.Errorf("the damaged chain goes on: %s", r.files())
	}
}

func TestAChainHasABoundedNumberOfFiles(t *testing.T) {
	r := newChainRig(t)
	patches := 2
	for r.write(1); r.checkpoint(); r.write(1) {
		patches++
	}
	if got, want := r.files(), fmt.Sprintf("1-%d.snapshot identity spare.tmp", r.index); patches != chainFilesMax-1 || got != want {
		t.Errorf("after %d patches it has %s", patches, got)
	}
}

// An old copy of a directory may have a file of the same name from another history.
func TestAPatchOnAnotherParentIsDamage(t *testing.T) {
	r, other := newChainRig(t), newChainRig(t)
	other.write(5)
	other.must(other.disk.SaveSnapshot(1, 3, other.state))
	r.must(os.Rename(other.path("1-3.snapshot"), r.path("1-3.snapshot")))
	if _, err := r.disk.LoadSnapshot(1, 4); !errors.Is(err, wire.ErrDamaged) || !strings.Contains(err.Error(), "1-4.snapshot") {
		t.Errorf("it gave %v", err)
	}
}

// B3202.
func TestChainsTakeOnlyAPartOfTheOpenFiles(t *testing.T) {
	r := newChainRig(t)
	r.disk.OpenFilesMax, r.disk.Loaders = 7*borrowedFilesParts, 32
	open, copies := r.open, []*Copy{NewCopy(1, r.state.Freeze()), NewCopy(1, r.state.Freeze()), NewCopy(1, r.state.Freeze())}
	for _, c := range copies {
		defer c.End()
		r.disk.Unload(c)
	}
	if r.open != open+6 {
		t.Errorf("three copies of three files each have %d open, where 7 are allowed", r.open-open)
	}
	if copies[0].End(); !r.disk.Unload(copies[2]) {
		t.Error("the files of a copy that has ended are not free")
	}
	for files, want := range map[int]int{100: 1, 1024: 4, 131072: 32} {
		if r.disk.OpenFilesMax = files; r.disk.loadersMax() != want {
			t.Errorf("with %d files, a start loads %d groups at once", files, r.disk.loadersMax())
		}
	}
}
