package disk

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"strings"

	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/placement"
	"github.com/harrowgate/tappet/internal/wal"
	"github.com/harrowgate/tappet/internal/wire"
)

// Each frame of the log begins with a summary of the one before. So if a frame is
// damaged, the next says whose records it held, and all other groups are whole.
type summary struct {
	follows uint32              // the checksum of the frame before the one summarised
	groups  []placement.GroupID // ascending
}

func (s summary) append(b []byte) []byte {
	b = wire.AppendUints(b, uint64(s.follows), uint64(len(s.groups)))
	for _, g := range s.groups {
		b = wire.AppendUints(b, uint64(g))
	}
	return b
}

func decodeSummary(d *wire.Decoder) summary {
	s := summary{follows: uint32(d.Uint())}
	for range d.Count() {
		s.groups = append(s.groups, placement.GroupID(d.Uint()))
	}
	return s
}

func (s *summary) summarise(follows wal.Mark, records []byte) {
	s.follows, s.groups = follows.Sum, s.groups[:0]
	for d := wire.NewDecoder(records); d.More(); {
		s.groups = append(s.groups, consensus.GroupOf(d.Bytes()))
	}
	slices.Sort(s.groups)
	s.groups = slices.Compact(s.groups)
}

// A reading is a pass over the log.
type reading struct {
	replicas consensus.Replay
	end      end
	last     summary // of the latest frame
	damage   error   // the latest found
	skipped  bool    // some of it, just before the next frame
}

func (r *reading) skip(damage error) { r.damage, r.skipped = damage, true }

func (r *reading) add(frame wal.Mark, data []byte) error {
	d := wire.NewDecoder(data)
	before := decodeSummary(&d)
	previous := r.end[1]
	if r.skipped {
		if before.follows != previous.Sum { // more than one frame is gone
			before.groups = slices.Collect(maps.Keys(r.replicas))
		}
		for _, g := range before.groups {
			r.replicas.Interrupt(g)
		}
		r.skipped, previous = false, wal.Mark{} // the frame before this one is not known
	}
	r.last.summarise(previous, d.Rest())
	r.end.add(frame)
	for d.More() {
		if err := r.replicas.Add(frame.Batch, d.Bytes()); err != nil {
			return fmt.Errorf("%w: %w", wire.ErrDamaged, err)
		}
	}
	return d.Err()
}

const setAside = ".set-aside"

// DeleteSetAside deletes what was found damaged, and returns the paths. That is safe once
// every group that the node should have has let it vote again, and so has all that was there.
func (d *Disk) DeleteSetAside() (deleted []string, err error) {
	for _, dir := range []string{filepath.Dir(d.Dir), d.Dir} {
		names, failed := d.FS.List(dir)
		err = errors.Join(err, failed)
		for _, name := range names {
			if path := filepath.Join(dir, name); strings.HasPrefix(path, d.Dir) && strings.Contains(name, setAside) {
				deleted, err = append(deleted, path), errors.Join(err, d.removeAll(path))
			}
		}
	}
	return deleted, err
}

func (d *Disk) removeAll(path string) error {
	names, _ := d.FS.List(path) // it may be a file
	for _, name := range names {
		if err := d.FS.Remove(filepath.Join(path, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return d.FS.Remove(path)
}
