package disk

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/disk/wal"
	"github.com/harrowgate/tappet/internal/wire"
)

// Stopped is the directory of a stopped node, which is only read. It may be a copy, or on a read-only volume.
type Stopped struct {
	Owner
	Replicas []*consensus.Stored // with the standing that the log and the witness give them

	disk *Disk
}

// Read reads a directory's log, and compares it with its witness if that is in one of the given directories or the default one.
func Read(dir string, witnessDirs []string) (*Stopped, error) {
	// Sole makes a damaged snapshot an error, which is for the caller to weigh.
	d := &Disk{Config: Config{FS: wal.ReadOnly{}, Dir: dir, Boot: BootID(), Sole: true}}
	names, who, err := d.look()
	switch {
	case err != nil:
		return nil, err
	case !used(names):
		return nil, fmt.Errorf("%s is missing or empty", dir)
	}
	witnessed, err := d.findNote(who.ID, append([]string{defaultWitnessDir()}, witnessDirs...))
	if err != nil {
		return nil, err
	}
	read := newReading(nil)
	log, err := wal.Open(wal.Config{FS: d.FS, Dir: dir, ID: who.ID, BlockBytes: wal.BlockBytes, Newest: who.Newest, Passed: who.Passed}, read)
	if err != nil {
		return nil, err
	}
	read.replicas.Doubt(d.standing(witnessed, read))
	return &Stopped{who.Owner, read.replicas.Replicas(), d}, log.Close()
}

// findNote returns the zero Mark if no directory has a note from this boot. Of several notes, it takes the last.
func (d *Disk) findNote(id string, witnessDirs []string) (found wal.Mark, _ error) {
	for _, dir := range witnessDirs {
		file, err := d.FS.Open(filepath.Join(dir, id), false)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return found, err
		}
		noted, err := (&witness{seed: wire.Checksum(1, []byte(d.Boot))}).read(file)
		if err := errors.Join(err, file.Close()); err != nil {
			return found, err
		}
		if noted.Batch != 0 {
			found, d.WitnessMayRollBack = noted, WitnessMayRollBack(dir, d.Dir)
		}
	}
	return found, nil
}

// StateAtEnd returns a replica's snapshot with all of its log applied, committed or not.
func (s *Stopped) StateAtEnd(replica *consensus.Stored) (*kv.State, error) {
	replica.CommitAll()
	loaded, err := s.Load(replica)
	if err != nil {
		return nil, err
	}
	return loaded.State, nil
}

// Load returns the replica as a start would find it, with the committed entries applied to its snapshot.
func (s *Stopped) Load(replica *consensus.Stored) (*group.Stored, error) {
	state, err := s.disk.loadSnapshot(replica)
	if err != nil {
		return nil, err
	}
	return group.Load(replica, state), nil
}
