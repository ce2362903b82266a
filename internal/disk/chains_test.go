package disk

import (
	"errors"
	"fmt"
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
	frozen := r.state.FreezeAsCheckpoint(r.index)
	defer frozen.End()
	patchBytes, err := r.disk.SaveCheckpoint(1, r.index, frozen, frozen.Patch(), wal.AtOnce)
	r.must(errors.Join(err, r.disk.DiscardSnapshots(1, r.index)))
	return patchBytes > 0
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
	r.disk.Loaders = 32
	for files, want := range map[int]int{100: 1, 1024: 4, 131072: 32} {
		if r.disk.OpenFilesMax = files; r.disk.loadersMax() != want {
			t.Errorf("with %d files, a start loads %d groups at once", files, r.disk.loadersMax())
		}
	}
}
