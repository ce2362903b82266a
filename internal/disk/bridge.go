package disk

import (
	"slices"

	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/wire"
)

// After a start that missed something, the log that it found may have the only copy of a group, and is kept. What the
// process adds has nothing of that group, and is deleted as usual, which leaves a hollow. So each frame that comes after the kept
// segments has a bridge, which sums up all frames since them (W5). None of those has a doubt, as only a start writes one.
type bridge struct {
	anchor  uint32              // the checksum of the last frame that is kept
	groups  []placement.GroupID // that have written since, ascending
	dropped []placement.GroupID // of those
}

func (s *bridge) append(b []byte) []byte {
	return appendGroups(appendGroups(wire.AppendUints(b, uint64(s.anchor)), s.groups), s.dropped)
}

func decodeBridge(d *wire.Decoder) *bridge {
	return &bridge{uint32(d.Uint()), decodeGroups(d), decodeGroups(d)}
}

// extend takes in a frame's records.
func (s *bridge) extend(records []byte) {
	for d := wire.NewDecoder(records); d.More(); {
		record := d.Bytes()
		group := consensus.GroupOf(record)
		if s.groups = withGroup(s.groups, group); consensus.Drops(record) {
			s.dropped = withGroup(s.dropped, group)
		}
	}
}

func withGroup(groups []placement.GroupID, group placement.GroupID) []placement.GroupID {
	if i, found := slices.BinarySearch(groups, group); !found {
		return slices.Insert(groups, i, group)
	}
	return groups
}

// cross spares the replicas that wrote nothing in the gap. The others fare as after any long one.
func (s *bridge) cross(replicas consensus.Replay) {
	for _, g := range s.groups {
		replicas.Condemn(g)
	}
	for _, g := range s.dropped {
		delete(replicas, g)
	}
}

// advanceBridge is for a frame that has just become durable.
func (d *Disk) advanceBridge() {
	if holds, newest := d.log.Kept(); !holds || newest {
		d.head.bridge = nil
		return
	}
	if d.head.bridge == nil {
		d.head.bridge = &bridge{anchor: d.follows.Sum}
	}
	d.head.bridge.extend(d.records)
}

// Hollow lets go of the log before the batch, but not of what the start found. It does nothing unless that was Incomplete.
func (d *Disk) Hollow(batch uint64) { d.log.Hollow(batch) }
