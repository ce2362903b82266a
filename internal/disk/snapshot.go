package disk

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/disk/wal"
	"github.com/harrowgate/tappet/internal/wire"
)

const (
	snapshotName = "%d-%d.snapshot"
	// The last snapshot to be discarded is written over by the next. To free its blocks
	// and allocate others would hold up the log. Like any temporary file, a start deletes it.
	spareName = "spare.tmp"
)

// snapshots knows the files of each group. To list the directory for each discard would take a round of many groups too long.
type snapshots struct {
	saves atomic.Uint64
	// damaged means that one has gone bad since the start. Its blocks may stay bad, and the file system may hand them out again.
	damaged atomic.Bool

	mutex   sync.Mutex
	indexes map[placement.GroupID][]uint64
}

// note takes in a file that may exist, if it is a snapshot.
func (s *snapshots) note(name string) {
	var group placement.GroupID
	var index uint64
	if _, _ = fmt.Sscanf(name, snapshotName, &group, &index); name != fmt.Sprintf(snapshotName, group, index) {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !slices.Contains(s.indexes[group], index) {
		s.indexes[group] = append(s.indexes[group], index)
	}
}

// takeBefore forgets a group's files from before the index, and returns their names.
func (s *snapshots) takeBefore(group placement.GroupID, index uint64) (names []string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.indexes[group] = slices.DeleteFunc(s.indexes[group], func(i uint64) bool {
		if i < index {
			names = append(names, fmt.Sprintf(snapshotName, group, i))
		}
		return i < index
	})
	return names
}

// SaveSnapshot makes a group's state at an index durable. It replaces any file
// of that index, so it is only for what the engine has asked to have saved.
func (d *Disk) SaveSnapshot(group placement.GroupID, index uint64, state io.WriterTo) error {
	name := fmt.Sprintf(snapshotName, group, index)
	temporary := filepath.Join(d.Dir, fmt.Sprint(name, ".", d.saves.Add(1), ".tmp"))
	err := d.FS.Rename(filepath.Join(d.Dir, spareName), temporary)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	reused := err == nil
	defer d.snapshots.note(name)
	err = wal.WriteOver(d.FS, temporary, filepath.Join(d.Dir, name), func(w io.Writer) error {
		if reused { // if a crash brought its old name back, it would be discarded a second time
			if err := wal.SyncDir(d.FS, d.Dir); err != nil {
				return err
			}
		}
		return wire.WriteChecked(w, name, state)
	})
	if err == nil && d.snapshots.damaged.Load() { // What it replaces is about to be given up.
		err = d.rereader(name)(func(int) error { return nil })
	}
	return err
}

// DiscardSnapshots does away with a group's snapshots from before the index.
func (d *Disk) DiscardSnapshots(group placement.GroupID, index uint64) (err error) {
	for _, name := range d.snapshots.takeBefore(group, index) {
		if failure := d.discard(filepath.Join(d.Dir, name)); failure != nil && !errors.Is(failure, fs.ErrNotExist) {
			d.snapshots.note(name)
			err = errors.Join(err, failure)
		}
	}
	return err
}

func (d *Disk) discard(path string) error {
	if d.incomplete || d.snapshots.damaged.Load() { // the file may have a bad sector
		return d.FS.Remove(path)
	}
	return d.FS.Rename(path, filepath.Join(d.Dir, spareName))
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
	err := loaders.Wait()
	if groups = slices.DeleteFunc(groups, func(s *group.Stored) bool { return s == nil }); err != nil {
		for _, s := range groups {
			s.State.Close()
		}
		return nil, err
	}
	return groups, nil
}

// LoadSnapshot reads what SaveSnapshot has written. The state must be closed.
func (d *Disk) LoadSnapshot(group placement.GroupID, index uint64) (state *kv.State, err error) {
	name := fmt.Sprintf(snapshotName, group, index)
	err = wal.ReadFile(d.FS, filepath.Join(d.Dir, name), func(r *io.SectionReader) (err error) {
		state, err = kv.Load(wire.ReadChecked(r, name))
		return err
	})
	if err != nil && state != nil {
		state.Close()
		return nil, err
	}
	return state, err
}

// loadSnapshot returns no state, and no error, if the file is damaged and other nodes may have the group.
func (d *Disk) loadSnapshot(s *consensus.Stored) (state *kv.State, err error) {
	index, ok := s.SnapshotIndex()
	if !ok {
		return kv.New(), nil
	}
	path := filepath.Join(d.Dir, fmt.Sprintf(snapshotName, s.Group, index))
	state, err = d.LoadSnapshot(s.Group, index)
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
