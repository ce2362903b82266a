package rescue

import (
	"slices"

	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// This file finds out, for each slot, which group took it last and which log has its newest copy (F5).

// A trace is what the surviving logs show of one slot.
type trace struct {
	taker   placement.GroupID // of the latest handoff that any log shows to be over, or 0
	version uint64            // of that handoff
	holder  placement.GroupID // whose log has the newest whole copy, or 0
	copy    kv.Tenure         // of the holder
}

func (t *trace) noteTake(taker placement.GroupID, version uint64) {
	if version > t.version {
		t.taker, t.version = taker, version
	}
}

func (t *trace) noteCopy(holder placement.GroupID, tenure kv.Tenure) {
	if tenure.Recency() != kv.NoCopy && (t.holder == 0 || tenure.Recency() > t.copy.Recency()) {
		t.holder, t.copy = holder, tenure
	}
}

// traces is given the table after the handoffs that are known to be over.
func (s *survey) traces(table *placement.SlotTable, r restore) []trace {
	traces := make([]trace, placement.Slots)
	for i, in := range s.inventories {
		if in == nil {
			continue
		}
		g := placement.GroupID(i)
		for _, run := range in.Tenures {
			whole := r.isWhole(g, in, run.Tenure)
			for slot := run.First; slot <= run.Last; slot++ {
				switch t := &traces[slot]; {
				case run.Stage == kv.Taken && run.Version >= t.version: // The taker's own word beats a giver's.
					t.taker, t.version = g, run.Version
				case run.Stage == kv.Dropped || run.Stage == kv.Staged:
					t.noteTake(run.Partner, run.Version)
				}
				if whole {
					traces[slot].noteCopy(g, run.Tenure)
				}
			}
		}
	}
	// A log has no tenure for the slots that its group was founded with, just as for those that it has never had.
	founderOf, behind := s.founders(), s.behind(table)
	for slot := range uint16(placement.Slots) {
		g := founderOf(slot)
		if owner := table.GroupOf(slot); !behind[owner] && s.lacksTenure(owner, slot) {
			g = owner
		}
		if s.lacksTenure(g, slot) && r.isWhole(g, s.inventories[g], kv.Tenure{}) {
			traces[slot].noteCopy(g, kv.Tenure{})
		}
	}
	return traces
}

// lacksTenure reports whether a group has a log, in which the slot has neither come nor gone.
func (s *survey) lacksTenure(g placement.GroupID, slot uint16) bool {
	in := s.inventories[g]
	return in != nil && !slices.ContainsFunc(in.Tenures, func(run kv.TenureRun) bool { return run.Has(slot) })
}

// behind says of each group whether it has taken slots that its log, if it has one, knows nothing of.
func (s *survey) behind(table *placement.SlotTable) []bool {
	took := make([]uint64, len(s.newest.Groups))
	for g, planned := range s.newest.Groups {
		took[g] = planned.Took
	}
	for _, h := range s.newest.Handoffs {
		if table.GroupOf(h.First) == h.To {
			took[h.To] = max(took[h.To], h.Version)
		}
	}
	behind := make([]bool, len(took))
	for g, in := range s.inventories {
		behind[g] = took[g] > 0 && (in == nil || in.NewestTenure() < took[g])
	}
	return behind
}

// founders returns a function that gives the group which was founded with a slot, or 0 if that is not known.
// The map does not say how many groups the cluster began with, but keys that have never moved rule most numbers out.
func (s *survey) founders() func(slot uint16) placement.GroupID {
	var native []placement.SlotRange
	for g, in := range s.inventories {
		if in != nil && in.Native != nil {
			native = append(native, placement.SlotRange{First: in.Native.First, Last: in.Native.Last, Group: placement.GroupID(g)})
		}
	}
	fewest, most := placement.FoundingTables(1, len(s.inventories)-1, native)
	return func(slot uint16) placement.GroupID {
		if fewest != nil && fewest.GroupOf(slot) == most.GroupOf(slot) {
			return fewest.GroupOf(slot)
		}
		if i := slices.IndexFunc(native, func(r placement.SlotRange) bool { return r.Has(slot) }); i >= 0 {
			return native[i].Group
		}
		return 0
	}
}

// foundersMin returns how many groups the cluster began with at least. A group that has slots and has taken none was one of them.
func (s *survey) foundersMin() (groups int) {
	for _, r := range s.newest.Slots.Ranges() {
		if s.newest.Groups[r.Group].Took == 0 {
			groups = max(groups, int(r.Group))
		}
	}
	return groups
}
