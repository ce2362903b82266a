package salvage

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/gofrs/flock"

	"github.com/harrowgate/tappet/internal/cluster"
	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/disk"
	"github.com/harrowgate/tappet/internal/disk/wal"
	"github.com/harrowgate/tappet/internal/wire"
)

var files wal.ReadOnly

func storeOf(nodeDir string) string { return filepath.Join(nodeDir, "store") }

// A survey is what the directories hold, apart from the data itself.
type survey struct {
	Options
	locks  []*flock.Flock
	dirs   []*directory
	layout *placement.Map // the newest that any node had heard of
	groups []*group       // that hold keys, in order
}

type directory struct {
	path string
	disk.Owner
	layout  *placement.Map // the last that its node had saved, or nil
	givenUp bool           // by `tappet recover`
}

type group struct {
	id         placement.GroupID
	replicas   []*replica
	findings   consensus.Findings // all that scrubbing has stored in any of them
	saved      bool
	mirror     bool // its saved state is a standby's
	unseeded   bool // and is still being copied
	lacksSlots bool // another group has handed it slots that are in no log at hand

	comparedAt consensus.Position // where its replicas' digests were taken
}

type replica struct {
	consensus.Remains
	dir        *directory
	unreadable bool    // its snapshot is damaged or differs from the others', but its log still shows how far it had come
	unloadable bool    // its snapshot could not be loaded for a comparison
	differs    bool    // from what most replicas held
	digest     *uint64 // of its state at the group's comparedAt, if it could be brought there
}

// newest returns nil if no replica can be read. One that waits for its group to be founded has no log.
func (g *group) newest() (newest *replica) {
	for _, r := range g.replicas {
		if !r.unreadable && r.End.Index > 0 && (newest == nil || newest.Behind(r.Remains)) {
			newest = r
		}
	}
	return newest
}

func (s *survey) readAll(ctx context.Context, paths []string) error {
	for _, path := range paths {
		if err := s.lock(path); err != nil {
			return err
		}
	}
	for _, path := range paths {
		if err := errors.Join(s.read(path), ctx.Err()); err != nil {
			return err
		}
	}
	if s.layout == nil {
		return errors.New("the file 'member' is missing or damaged in every directory, so the number of groups is not known")
	}
	s.group(placement.GroupID(len(s.layout.Groups) - 1))
	return s.sift()
}

// lock shows that no node runs on the directory, and keeps any from starting. A copy may lack the file.
func (s *survey) lock(path string) error {
	lock := flock.New(filepath.Join(path, "lock"), flock.SetFlag(os.O_RDONLY))
	switch locked, err := lock.TryRLock(); {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		return errUnusable(path, err)
	case !locked:
		return fmt.Errorf("a node is running on %s; stop every node first, or use 'tappet backup'", path)
	}
	s.locks = append(s.locks, lock)
	return nil
}

func (s *survey) unlock() {
	for _, lock := range s.locks {
		_ = lock.Close() // or it ends with the process
	}
}

func errUnusable(path string, cause error) error {
	return fmt.Errorf("%s cannot be read as a node's --dir, so mend it or leave it out: %w", path, cause)
}

func (s *survey) read(path string) error {
	stopped, err := disk.Read(storeOf(path), s.WitnessDirs)
	if err != nil {
		return errUnusable(path, err)
	}
	dir := &directory{path: path, Owner: stopped.Owner}
	for _, other := range s.dirs {
		if other.Cluster != dir.Cluster {
			return fmt.Errorf("%s belongs to cluster %s, and %s to cluster %s", other.path, other.Cluster, path, dir.Cluster)
		}
	}
	s.dirs = append(s.dirs, dir)

	_, layout, err := cluster.ReadRecord(files, path)
	if err != nil && !errors.Is(err, wire.ErrDamaged) {
		return errUnusable(path, err)
	}
	if layout != nil && layout.Cluster == dir.Cluster {
		if dir.layout = layout; s.layout == nil || layout.Version > s.layout.Version {
			s.layout = layout
		}
	}
	for _, stored := range stopped.Replicas {
		if stored.Group == placement.Meta {
			continue
		}
		if err := s.group(stored.Group).add(&replica{Remains: stored.Remains(), dir: dir}); err != nil {
			return err
		}
	}
	s.Progress(fmt.Sprintf("read %s, which has %d replicas", path, len(stopped.Replicas)))
	return nil
}

// group returns a group that holds keys, and takes note that all groups up to that one exist.
func (s *survey) group(id placement.GroupID) *group {
	for len(s.groups) < int(id) {
		s.groups = append(s.groups, &group{id: placement.GroupID(len(s.groups) + 1)})
	}
	return s.groups[id-1]
}

func (g *group) add(r *replica) error {
	for _, other := range g.replicas {
		switch {
		case other.ID == r.ID:
			return fmt.Errorf("%s and %s are copies of one node's directory; give only the one on which it last served", other.dir.path, r.dir.path)
		case other.Lineage != r.Lineage:
			return fmt.Errorf("%s and %s hold different histories, as one was once vouched for on its own; leave out the one that the cluster left behind",
				other.dir.path, r.dir.path)
		}
	}
	g.replicas = append(g.replicas, r)
	return nil
}
