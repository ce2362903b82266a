package disk

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/harrowgate/tappet/internal/kv"
	"github.com/harrowgate/tappet/internal/placement"
	"github.com/harrowgate/tappet/internal/replica"
	"github.com/harrowgate/tappet/internal/wal"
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

// loadStates gives each replica its snapshot and the writes since. It gives up
// one whose snapshot is damaged, so that the node rejoins only that group.
func (d *Disk) loadStates(replicas []*replica.Stored) ([]*replica.Stored, error) {
	var loaders errgroup.Group
	loaders.SetLimit(d.Loaders)
	for _, s := range replicas {
		loaders.Go(func() error {
			err := d.loadSnapshot(s)
			if err == nil && s.State != nil {
				s.ReplayWrites()
			}
			return err
		})
	}
	if err := loaders.Wait(); err != nil {
		return nil, err
	}
	var drops []byte
	replicas = slices.DeleteFunc(replicas, func(s *replica.Stored) bool {
		if s.State == nil {
			drops = replica.AppendDropRecord(drops, s.Group)
		}
		return s.State == nil
	})
	if len(drops) > 0 {
		return replicas, d.Append(d.LastBatch()+1, drops)
	}
	return replicas, nil
}

func (d *Disk) loadSnapshot(s *replica.Stored) error {
	index, ok := s.SnapshotIndex()
	if !ok {
		return nil
	}
	name := fmt.Sprintf(snapshotName, s.Group, index)
	path := filepath.Join(d.Dir, name)
	err := wal.ReadFile(d.FS, path, func(r *io.SectionReader) (err error) {
		s.State, err = kv.Load(wire.ReadChecked(r, name))
		return err
	})
	if errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf("%w: it is missing", wire.ErrDamaged)
	}
	if err == nil {
		return nil
	}
	if d.Sole || !errors.Is(err, wire.ErrDamaged) {
		return fmt.Errorf("%s: %w", path, err)
	}
	d.Log.Error("a snapshot cannot be trusted; the node will copy that group from the others, and the old file can then be deleted",
		"group", s.Group, "reason", err, "old_file", path+".set-aside")
	s.State = nil
	if err := d.FS.Rename(path, path+".set-aside"); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
