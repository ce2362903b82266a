package disk

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/disk/wal"
	"github.com/harrowgate/tappet/internal/wire"
)

const snapshotName = "%d-%d.snapshot"

// SaveSnapshot makes a group's state at an index durable. All replicas have the
// same state at an index, so it does no harm to save one twice.
func (d *Disk) SaveSnapshot(group placement.GroupID, index uint64, state io.WriterTo) error {
	name := fmt.Sprintf(snapshotName, group, index)
	return wal.WriteFile(d.FS, filepath.Join(d.Dir, name), fmt.Sprint(".", d.saves.Add(1)), func(w io.Writer) error {
		return wire.WriteChecked(w, name, state)
	})
}

// DiscardSnapshots deletes a group's snapshots from before the index.
func (d *Disk) DiscardSnapshots(group placement.GroupID, index uint64) error {
	names, err := d.FS.List(d.Dir)
	for _, name := range names {
		var g placement.GroupID
		var i uint64
		if _, _ = fmt.Sscanf(name, snapshotName, &g, &i); name == fmt.Sprintf(snapshotName, g, i) && g == group && i < index {
			err = errors.Join(err, d.FS.Remove(filepath.Join(d.Dir, name)))
		}
	}
	return err
}

// loadStates gives each replica its snapshot and the writes since. It leaves out
// one whose snapshot is damaged, so that the node rejoins only that group.
func (d *Disk) loadStates(replicas []*consensus.Stored) ([]*group.Stored, error) {
	groups := make([]*group.Stored, len(replicas))
	var loaders errgroup.Group
	loaders.SetLimit(d.Loaders)
	for i, s := range replicas {
		loaders.Go(func() error {
			state, err := d.loadSnapshot(s)
			if state != nil {
				groups[i] = group.Load(s, state)
			}
			return err
		})
	}
	if err := loaders.Wait(); err != nil {
		return nil, err
	}
	return slices.DeleteFunc(groups, func(s *group.Stored) bool { return s == nil }), nil
}

// loadSnapshot returns no state, and no error, if the file is damaged and other nodes may have the group.
func (d *Disk) loadSnapshot(s *consensus.Stored) (state *kv.State, err error) {
	index, ok := s.SnapshotIndex()
	if !ok {
		return kv.New(), nil
	}
	name := fmt.Sprintf(snapshotName, s.Group, index)
	path := filepath.Join(d.Dir, name)
	err = wal.ReadFile(d.FS, path, func(r *io.SectionReader) (err error) {
		state, err = kv.Load(wire.ReadChecked(r, name))
		return err
	})
	if errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf("%w: it is missing", wire.ErrDamaged)
	}
	if err == nil {
		return state, nil
	}
	if d.Sole || !errors.Is(err, wire.ErrDamaged) {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	d.Log.Error("a snapshot cannot be read; the node will copy that group from the others. "+putBackAdvice,
		"group", s.Group, "file", path, "reason", err)
	return nil, nil
}
