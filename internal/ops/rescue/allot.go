package rescue

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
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
}

// A reserve is a backup, as far as an allotment is concerned.
type reserve interface {
	// IsNewer reports whether it has a later copy of a slot than one that a group had, under a tenure, at some log time.
	IsNewer(slot uint16, g placement.GroupID, tenure kv.Tenure, at time.Duration) bool
}

// allot is given the groups that have no majority, and the backup or nil.
func (s *survey) allot(lost []placement.GroupID, backup reserve) (*allotment, error) {
	table, err := s.slots(lost)
	if err != nil {
		return nil, err
	}
	a := &allotment{table: table, kept: map[placement.GroupID]placement.SlotSet{}, filled: map[placement.GroupID]placement.SlotSet{}}
	isLost, behind := func(g placement.GroupID) bool { return slices.Contains(lost, g) }, s.behind(table)
	for i, t := range s.traces(table) {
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
		case !isLost(c.Group):
		case t.holder == 0 || !isLost(t.holder) || t.holder != c.Group && !s.mayTakeBack(t):
			a.filled[c.Group] = a.filled[c.Group].With(slot, c.Group)
		case backup != nil && backup.IsNewer(slot, t.holder, t.copy, s.inventories[t.holder].Now):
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
	if backup == nil {
		a.strand()
	}
	for _, c := range a.corrections {
		a.table = a.table.After(placement.Handoff{SlotRange: c.SlotRange, To: c.Group})
	}
	return a, nil
}

// mapMissed reports whether a log shows a handoff of the slot that is later than any in the map.
func (s *survey) mapMissed(slot uint16, listed placement.GroupID, t trace) bool {
	known := func(h placement.Handoff) bool { return h.Has(slot) && h.Version >= t.version }
	return t.taker != listed && t.version > s.newest.Groups[listed].Took && !slices.ContainsFunc(s.newest.Handoffs, known)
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

// mayTakeBack is false if the holder is still in a handoff from before the slot's last one. Its tenures must then stay below that handoff's version.
func (s *survey) mayTakeBack(t trace) bool {
	return !slices.ContainsFunc(s.newest.Handoffs, func(h placement.Handoff) bool {
		return h.Started() && (h.Group == t.holder || h.To == t.holder) && h.Version < t.version
	})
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
