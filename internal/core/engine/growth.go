package engine

import "github.com/harrowgate/tappet/internal/core/placement"

// This file is the engine's share in a split: new groups, and room for the slots that they take.

// makeRoomForGroups is for a map that may have more groups than the last.
func (e *Engine) makeRoomForGroups() {
	e.byGroup = append(e.byGroup, make([]*hosted, len(e.Map.Groups)-len(e.byGroup))...)
	e.policy.SetGroups(len(e.Map.Groups))
}

// foundGroups takes the next step in each group that the map says is being founded.
func (e *Engine) foundGroups() {
	for _, h := range e.replicas {
		switch wanted := &e.Map.Groups[h.id]; {
		case wanted.Founding == nil:
		case !wanted.SeeksVoters():
			e.touch(h.id).Replica().TakeSeat(wanted.Founding)
		case !e.Incomplete || e.mapIsCurrent(): // Otherwise the group may have data in a part of the disk that is out of sight.
			e.touch(h.id).Replica().Volunteer()
		}
	}
}

func (h host) HasRoom(id placement.GroupID, bytes int64) bool {
	for _, p := range h.neighbours {
		if h.MemoryBytesMax > 0 && h.Map.Groups[id].Has(p.id) && p.heldBytes+bytes >= h.limitOf(p) {
			return false
		}
	}
	return !h.fullFor(id) && !h.atLimit(h.stateBytes+bytes)
}
