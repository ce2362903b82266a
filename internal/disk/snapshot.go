package disk

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/harrowgate/tappet/internal/base/arena"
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

type snapshots struct {
	chains
	saves atomic.Uint64
	// damaged means that one has gone bad since the start. Its blocks may stay bad, and the file system may hand them out again.
	damaged atomic.Bool
}

// SaveCheckpoint saves the patch if there is one and that pays, and then returns its size. Otherwise it is SaveSnapshot.
func (d *Disk) SaveCheckpoint(group placement.GroupID, index uint64, whole io.WriterTo, patch *kv.Patch, pace wal.Pace) (patchBytes int64, err error) {
	if patch == nil || !d.snapshots.takes(group, patch, pace) {
		_, err := d.save(group, checkpoint{index: index}, whole, pace)
		return 0, err
	}
	return d.save(group, checkpoint{index: index, parent: patch.Parent()}, patch, pace)
}

// SaveSnapshot makes a group's state at an index durable. It replaces any file
// of that index, so it is only for what the engine has asked to have saved.
func (d *Disk) SaveSnapshot(group placement.GroupID, index uint64, state io.WriterTo) error {
	_, err := d.save(group, checkpoint{index: index}, state, wal.AtOnce)
	return err
}

func (d *Disk) save(group placement.GroupID, file checkpoint, contents io.WriterTo, pace wal.Pace) (bytes int64, err error) {
	name, reused := nameOf(group, file.index), false
	temporary := filepath.Join(d.Dir, fmt.Sprint(name, ".", d.saves.Add(1), ".tmp"))
	if file.parent == 0 { // A patch would free most of the spare's blocks.
		err := d.FS.Rename(filepath.Join(d.Dir, spareName), temporary)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return 0, err
		}
		reused = err == nil
	}
	err = wal.WriteOver(d.FS, temporary, filepath.Join(d.Dir, name), func(w io.Writer) error {
		if reused { // if a crash brought its old name back, it would be discarded a second time
			if err := wal.SyncDir(d.FS, d.Dir); err != nil {
				return err
			}
		}
		room := arena.TakeRoom()
		defer room.GiveBack()
		return wire.WriteCheckedIn(room[:], meteredWriter{w, &file.bytes}, name, pacedSource{contents, pace})
	})
	if err == nil && d.snapshots.damaged.Load() { // What it replaces is about to be given up.
		err = d.rereader(name)(wal.AtOnce)
	}
	if err != nil { // The name may stand for the new file or for an old one, whose chain must then stay.
		d.snapshots.noteName(name)
		return 0, err
	}
	d.snapshots.noteSaved(group, file)
	return file.bytes, nil
}

type meteredWriter struct {
	io.Writer
	bytes *int64
}

func (w meteredWriter) Write(p []byte) (int, error) {
	*w.bytes += int64(len(p))
	return w.Writer.Write(p)
}

// A pacedSource is paced as it is made, which is in smaller pieces than it is written in.
type pacedSource struct {
	source io.WriterTo
	pace   wal.Pace
}

func (s pacedSource) WriteTo(w io.Writer) (int64, error) { return s.source.WriteTo(s.pace.Writer(w)) }

// DiscardSnapshots does away with a group's files from before the index, but for those that its own rests on.
func (d *Disk) DiscardSnapshots(group placement.GroupID, index uint64) (err error) {
	for _, file := range d.snapshots.takeBefore(group, index) {
		name := nameOf(group, file.index)
		if failure := d.discard(filepath.Join(d.Dir, name), file); failure != nil && !errors.Is(failure, fs.ErrNotExist) {
			d.snapshots.noteName(name)
			err = errors.Join(err, failure)
		}
	}
	return err
}

func (d *Disk) discard(path string, file checkpoint) error {
	if file.parent != 0 || d.incomplete || d.snapshots.damaged.Load() { // it is small, or may have a bad sector
		return d.FS.Remove(path)
	}
	return d.FS.Rename(path, filepath.Join(d.Dir, spareName))
}

// loadStates gives each replica its snapshot and the writes since. It leaves out
// one whose snapshot is damaged, so that the node rejoins only that group.
func (d *Disk) loadStates(replicas []*consensus.Stored) ([]*group.Stored, error) {
	groups := make([]*group.Stored, len(replicas))
	var loaders errgroup.Group
	loaders.SetLimit(d.loadersMax())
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

// CheckSnapshot reads back what SaveSnapshot has written.
func (d *Disk) CheckSnapshot(group placement.GroupID, index uint64) error {
	return d.rereader(nameOf(group, index))(wal.AtOnce)
}

// LoadSnapshot reads what has been saved for an index. The state must be closed. An error is a *fs.PathError, which names the file at fault.
func (d *Disk) LoadSnapshot(group placement.GroupID, index uint64) (*kv.State, error) {
	var chain openChain
	defer func() { chain.close() }()
	for next := index; next != 0; {
		file, err := d.openCheckpoint(group, next)
		if err != nil {
			return nil, err
		}
		chain = slices.Insert(chain, 0, file)
		parent, takesPatches, err := kv.ParentOf(file.reader())
		if parent >= next {
			err = kv.ErrOtherParent
		}
		if err != nil {
			return nil, file.blame(err)
		}
		d.snapshots.noteRead(group, checkpoint{index: next, parent: parent, bytes: file.contents.Size(), final: !takesPatches})
		next = parent
	}
	state, err := kv.LoadChain(chain.readers())
	if err != nil {
		return nil, chain[len(chain)-1].blame(err)
	}
	state.NoteChangesSince(index)
	return state, nil
}

// loadSnapshot returns no state, and no error, if a file is damaged and other nodes may have the group.
func (d *Disk) loadSnapshot(s *consensus.Stored) (*kv.State, error) {
	index, ok := s.SnapshotIndex()
	if !ok {
		return kv.New(), nil
	}
	state, err := d.LoadSnapshot(s.Group, index)
	failure, failed := errors.AsType[*fs.PathError](err)
	if !failed {
		return state, err
	}
	if d.Sole || !errors.Is(err, wire.ErrDamaged) {
		return nil, fmt.Errorf("%s: %w", failure.Path, failure.Err)
	}
	d.Log.Error("a snapshot cannot be read; the node will copy that group from the others. "+putBackAdvice,
		"group", s.Group, "file", failure.Path, "reason", failure.Err)
	return nil, nil
}
