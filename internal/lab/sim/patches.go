package sim

import (
	"bytes"

	"github.com/harrowgate/tappet/internal/core/engine"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/disk/wal"
)

// saveCheckpoint reads each patch back with all that it rests on, since few runs would restart the node at the moment at which a wrong one shows.
func (p *process) saveCheckpoint(s *engine.Snapshot) (err error) {
	if s.PatchBytes, err = p.disk.SaveCheckpoint(s.Group, s.Index, s.State, s.Patch, wal.AtOnce); err != nil || s.PatchBytes == 0 {
		return err
	}
	p.sim.marks["patch saved"]++
	if !p.engine.Map.Level.HasPatches() {
		p.sim.violated("%v has saved a patch that release 1.1 cannot read", p)
	}
	if p.undoRot != nil || p.rollbacks > 0 {
		return nil
	}
	loaded, err := p.disk.LoadSnapshot(s.Group, s.Index)
	if err != nil {
		p.sim.violated("%v cannot read the patch that it has just saved: %v", p, err)
		return nil
	}
	defer loaded.Close()
	var got, want bytes.Buffer
	_, _ = loaded.WriteTo(&got) // A buffer takes everything.
	_, _ = s.State.WriteTo(&want)
	if !bytes.Equal(got.Bytes(), want.Bytes()) {
		p.sim.violated("%v has saved a patch of group %d at %d that gives another state", p, s.Group, s.Index)
	}
	return nil
}

// snapshotToSend ends the state.
func snapshotToSend(state *kv.Frozen) []byte {
	defer state.End()
	var snapshot bytes.Buffer
	_, _ = state.WriteTo(&snapshot) // A buffer takes everything.
	return snapshot.Bytes()
}
