package engine

import "github.com/harrowgate/tappet/internal/core/placement"

// This file is the engine's share in a split: new groups, and room for the slots that they take.

// makeRoomFor lets the engine hold at least so many groups.
func (e *Engine) makeRoomFor(groups int) {
	if groups > len(e.byGroup) {
		e.byGroup = append(e.byGroup, make([]*hosted, groups-len(e.byGroup))...)
		e.policy.SetGroups(groups)
	}
}

// planned returns where the map has a group. A map may be older than the disk, and then says nothing of the groups that a split has added since.
func (e *Engine) planned(id placement.GroupID) *placement.Group {
	if int(id) >= len(e.Map.Groups) {
		return new(placement.Group)
	}
	return &e.Map.Groups[id]
}

// foundGroups takes the next step in each group that the map says is being founded.
func (e *Engine) foundGroups() {
	for _, h := range e.replicas {
		switch wanted := e.planned(h.id); {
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
		if h.MemoryBytesMax > 0 && h.planned(id).Has(p.id) && p.heldBytes+bytes >= h.limitOf(p) {
			return false
		}
	}
	return !h.fullFor(id) && !h.atLimit(h.stateBytes+bytes)
}
