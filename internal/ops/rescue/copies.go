package rescue

import (
	"cmp"
	"slices"

	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/ops/backup"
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
func (s *survey) traces(table *placement.SlotTable) []trace {
	traces := make([]trace, placement.Slots)
	for i, in := range s.inventories {
		if in == nil {
			continue
		}
		g := placement.GroupID(i)
		for _, run := range in.Tenures {
			for slot := run.First; slot <= run.Last; slot++ {
				switch t := &traces[slot]; {
				case run.Stage == kv.Taken && run.Version >= t.version: // The taker's own word beats a giver's.
					t.taker, t.version = g, run.Version
				case run.Stage == kv.Dropped || run.Stage == kv.Staged:
					t.noteTake(run.Partner, run.Version)
				}
				if s.isWhole(g, run.Tenure) {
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
		if s.lacksTenure(g, slot) && s.isWhole(g, kv.Tenure{}) {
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

// isWhole is false for a slot that was still being filled from a backup when its log ended, unless that restore will fill it again (F7).
func (s *survey) isWhole(g placement.GroupID, tenure kv.Tenure) bool {
	switch r := s.inventories[g].Restoration; {
	case !r.Closed:
		return true
	case r.Backup.IsRefill():
		return tenure.KeptBy(g)
	}
	return s.unfinishedRestore() != 0
}

// unfinishedRestore returns the backup of a restore that has begun and can still be run again, or 0.
func (s *survey) unfinishedRestore() kv.BackupID {
	closed := func(in *kv.Inventory) bool {
		return in != nil && in.Restoration.Closed && !in.Restoration.Backup.IsRefill()
	}
	last := s.inventories[backup.Coordinator]
	finished := last != nil && last.Restoration.Backup != 0 && !closed(last)
	if i := slices.IndexFunc(s.inventories, closed); i >= 0 && !finished {
		return s.inventories[i].Restoration.Backup
	}
	return 0
}

// missedClose reports whether a restore is unfinished that the group has no log of, and that found it empty or would (F7).
func (s *survey) missedClose(g placement.GroupID) bool {
	restore, in := s.unfinishedRestore(), s.inventories[g]
	allWereClosed := slices.ContainsFunc(s.inventories, func(in *kv.Inventory) bool {
		return in != nil && in.Restoration.Backup == restore && kv.Progress(in.Restoration.Progress).Files() > 0
	})
	return restore != 0 && (in == nil || in.Restoration.Backup != restore && (in.Keys == 0 || allWereClosed))
}

// missedRestore reports whether a copy may be from before the cluster was restored, so that another cluster's backup is newer (F6).
// A group that a split has added since has no record of the restore either, but nor has it a slot that never moved.
// If it is empty, it is told from one of an earlier split by being on a node whose other logs have the restore.
func (s *survey) missedRestore(g placement.GroupID, moved bool) bool {
	restored := func(in *kv.Inventory) bool {
		return in != nil && in.Restoration.Backup != 0 && !in.Restoration.Backup.IsRefill()
	}
	hasKeys := func(in *kv.Inventory) bool { return in != nil && in.Keys > 0 }
	in, sawRestore := s.inventories[g], false
	for other, its := range s.inventories {
		sawRestore = sawRestore || restored(its) && s.hasLogOn(g, s.source(placement.GroupID(other)).Replica.ID.Node())
	}
	return in.Restoration.Backup == 0 && (!moved || !hasKeys(in) && !sawRestore) &&
		(slices.ContainsFunc(s.inventories, restored) || !slices.ContainsFunc(s.inventories, hasKeys))
}

func (s *survey) hasLogOn(g placement.GroupID, node placement.NodeID) bool {
	return slices.ContainsFunc(s.replicas[g], func(r group.Survivor) bool { return r.Replica.ID.Node() == node && r.Replica.HasLog() })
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
	var fewest, most *placement.SlotTable
	for groups := 1; groups < min(len(s.inventories), placement.GroupsMax+1); groups++ {
		first := placement.EvenSlots(groups)
		if !slices.ContainsFunc(native, func(r placement.SlotRange) bool {
			return first.GroupOf(r.First) != r.Group || first.GroupOf(r.Last) != r.Group
		}) {
			fewest, most = cmp.Or(fewest, first), first
		}
	}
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
