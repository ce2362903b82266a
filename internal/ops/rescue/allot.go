package rescue

import (
	"fmt"
	"maps"
	"slices"

	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/ops/backup"
)

// An allotment says which group is to have each slot, and from where (F5, F6).
type allotment struct {
	table       *placement.SlotTable
	corrections []placement.Correction
	settled     placement.SlotSet
	// These are the slots of the groups that have no majority: from their own logs, and from the backup.
	kept, filled map[placement.GroupID]placement.SlotSet
	// stranded are the groups that must wait for a backup, in order. Some have all their own slots, and the last copy of another's.
	stranded []placement.GroupID
	// reclosed are the groups that begin empty and closed, for an unfinished restore to fill (F7).
	reclosed []placement.GroupID
	// undecided are the groups of which the operator has yet to say whether they missed the restore.
	undecided map[placement.GroupID]bool
	restore   restore
}

// A reserve is the backups, as far as an allotment is concerned.
type reserve interface {
	ID() kv.BackupID
	IsForeign(cluster string, slot uint16) bool
	HasNewer(backup.Copy) bool
}

// prefers reports whether a backup has a later copy of a slot than its holder has.
func (s *survey) prefers(backups reserve, a *allotment, slot uint16, t trace) bool {
	if backups.IsForeign(s.newest.Cluster, slot) {
		if missed, known := s.missed(a.restore, t.holder, backups.ID()); !known {
			a.undecided[t.holder] = true
		} else if missed {
			return true
		}
	}
	at := backup.Moment{Term: s.source(t.holder).Replica.End.Term, Time: s.inventories[t.holder].Now, Era: s.inventories[t.holder].Era}
	return backups.HasNewer(backup.Copy{Cluster: s.newest.Cluster, Slot: slot, Group: t.holder, Tenure: t.copy, At: at})
}

// allot is given the groups that have no majority, and the backup or nil.
func (s *survey) allot(lost []placement.GroupID, backup reserve) (*allotment, error) {
	table, err := s.slots(lost)
	if err != nil {
		return nil, err
	}
	a := &allotment{table: table, kept: map[placement.GroupID]placement.SlotSet{}, filled: map[placement.GroupID]placement.SlotSet{}}
	isLost, behind := func(g placement.GroupID) bool { return slices.Contains(lost, g) }, s.behind(table)
	a.restore, a.undecided = s.judgeRestore(lost), map[placement.GroupID]bool{}
	a.reclosed = slices.DeleteFunc(slices.Clone(lost), func(g placement.GroupID) bool { return g == placement.Meta || !a.restore.recloses(s.inventories[g]) })
	for i, t := range s.traces(table, a.restore) {
		slot := uint16(i)
		listed := table.GroupOf(slot)
		c := placement.Correction{SlotRange: placement.SlotRange{First: slot, Last: slot, Group: listed}}
		if s.mapMissed(slot, listed, t) && (isLost(placement.Meta) || isLost(listed) || isLost(t.taker)) {
			if c.Group, err = s.takerOf(slot, listed, t, lost); err != nil {
				return nil, err
			}
			c.Took = t.version
		}
		switch {
		case !isLost(c.Group), slices.Contains(a.reclosed, c.Group):
		case t.holder == 0 || !isLost(t.holder) || slices.Contains(a.reclosed, t.holder):
			a.filled[c.Group] = a.filled[c.Group].With(slot, c.Group)
		case backup != nil && s.prefers(backup, a, slot, t):
			a.filled[c.Group] = a.filled[c.Group].With(slot, c.Group)
		default:
			if t.holder != c.Group {
				c.Group, c.Heir, c.Took = t.holder, c.Group, 0
			}
			a.kept[c.Group] = a.kept[c.Group].With(slot, c.Group)
		}
		if c.Group != listed {
			a.correct(c)
		} else if t.version == 0 && !behind[listed] {
			a.settled = a.settled.With(slot, 0)
		}
	}
	if len(a.undecided) > 0 {
		return nil, errEmptyLogs(slices.Sorted(maps.Keys(a.undecided)))
	}
	if backup == nil {
		a.strand()
	}
	a.reorder(s.newest.Handoffs, func(g placement.GroupID) bool { return isLost(g) && !slices.Contains(a.stranded, g) })
	for _, c := range a.corrections {
		a.table = a.table.After(placement.Handoff{SlotRange: c.SlotRange, To: c.Group})
	}
	return a, nil
}

// mapMissed reports whether a log shows a handoff of the slot that is later than any in the map.
// A group that commits knows better, since an earlier recovery may have undone that handoff.
func (s *survey) mapMissed(slot uint16, listed placement.GroupID, t trace) bool {
	known := func(h placement.Handoff) bool { return h.Has(slot) && h.Version >= t.version }
	serves := s.commits(listed) && t.holder == listed && t.copy.Serves()
	lacks := s.commits(t.taker) && t.holder != t.taker
	return !serves && !lacks && t.taker != listed && t.version > s.newest.Groups[listed].Took && !slices.ContainsFunc(s.newest.Handoffs, known)
}

// takerOf returns the group that is to have a slot whose handoff the map has missed.
func (s *survey) takerOf(slot uint16, listed placement.GroupID, t trace, lost []placement.GroupID) (placement.GroupID, error) {
	switch {
	case !s.newest.Lives(t.taker): // The map has missed the taker's founding too, so any group that can be refilled will do.
		for _, g := range append([]placement.GroupID{listed}, lost...) {
			if g != placement.Meta && slices.Contains(lost, g) && s.newest.Groups[g].State == placement.InUse {
				return g, nil
			}
		}
		return 0, fmt.Errorf("slot %d was handed to group %d, which no surviving map has; save the rest with 'tappet salvage --accept-loss'", slot, t.taker)
	case !slices.Contains(lost, t.taker) && !s.commits(t.taker):
		return 0, fmt.Errorf("group %d must commit before it is known who has slot %d; see 'tappet status'", t.taker, slot)
	}
	return t.taker, nil
}

// correct adds a correction of one slot, which is above those so far.
func (a *allotment) correct(c placement.Correction) {
	if n := len(a.corrections); n > 0 {
		last := &a.corrections[n-1]
		alike := last.Group == c.Group && last.Took == c.Took && last.Heir == c.Heir
		if alike && last.Last == c.First-1 && a.table.RangeOf(c.First).Has(last.Last) {
			last.Last = c.Last
			return
		}
	}
	a.corrections = append(a.corrections, c)
}

// reorder withdraws each handoff that has no Take and whose groups are both founded again, and orders it anew.
// Their tenures then need not stay below its version.
func (a *allotment) reorder(handoffs []placement.Handoff, founded func(placement.GroupID) bool) {
	for _, h := range handoffs {
		withdraws := func(c placement.Correction) bool { return c.Has(h.First) && c.Has(h.Last) }
		if h.Started() && !slices.ContainsFunc(a.corrections, withdraws) && a.table.GroupOf(h.First) == h.Group && founded(h.Group) && founded(h.To) {
			a.corrections = slices.Insert(a.corrections, 0, placement.Correction{SlotRange: h.SlotRange, Heir: h.To})
		}
	}
}

// strand sets aside the groups that need a backup. Slots go back only if both groups are founded again, so it sets their partners aside too.
func (a *allotment) strand() {
	stranded := map[placement.GroupID]bool{}
	for g := range a.filled {
		stranded[g] = true
	}
	waits := func(c placement.Correction) bool { return c.Heir != 0 && (stranded[c.Group] || stranded[c.Heir]) }
	for before := -1; before < len(stranded); {
		before = len(stranded)
		for _, c := range a.corrections {
			if waits(c) {
				stranded[c.Group], stranded[c.Heir] = true, true
			}
		}
	}
	a.stranded, a.corrections = slices.Sorted(maps.Keys(stranded)), slices.DeleteFunc(a.corrections, waits)
}
