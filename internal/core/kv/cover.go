package kv

import (
	"cmp"
	"maps"
	"slices"

	"github.com/harrowgate/tappet/internal/core/placement"
)

// A Cover finds the file that has each slot's latest keys. A file is a copy of one group's state, in a backup or at a cut.
// Groups are copied at different instants, so a slot that was changing groups may be in two files, or in none. The zero value has no files.
type Cover struct {
	files map[placement.GroupID][]slotInFile
}

type slotInFile struct {
	slot uint16
	Tenure
	keys  int
	inUse bool // It has keys or feeds.
}

// Note takes in a group's file, in place of any earlier one.
func (c *Cover) Note(group placement.GroupID, state *State) {
	slots := []slotInFile{}
	for tx := range state.Used() {
		slots = append(slots, slotInFile{tx.Slot(), tx.Tenure(), tx.Count(), tx.Count() > 0 || len(tx.Declarations().Feeds) > 0})
	}
	if c.files == nil {
		c.files = map[placement.GroupID][]slotInFile{}
	}
	c.files[group] = slots
}

// LatestCopies has the recency of each slot's latest copy.
type LatestCopies [Slots]int64

// Has reports whether a copy with this tenure is the slot's latest.
func (l *LatestCopies) Has(slot uint16, t Tenure) bool { return t.Recency() == l[slot] }

// Latest goes by the files that have been noted so far.
func (c *Cover) Latest() *LatestCopies {
	latest := new(LatestCopies)
	for _, file := range c.files {
		for _, s := range file {
			latest[s.slot] = max(latest[s.slot], s.Recency())
		}
	}
	return latest
}

// Tenure returns the one that a group's file has for a slot.
func (c *Cover) Tenure(group placement.GroupID, slot uint16) Tenure {
	file := c.files[group]
	if i, found := slices.BinarySearchFunc(file, slot, func(s slotInFile, slot uint16) int { return cmp.Compare(s.slot, slot) }); found {
		return file[i].Tenure
	}
	return Tenure{}
}

// Holders returns, for each home slot, the group whose file has its latest copy, or 0 if none shows any.
func (c *Cover) Holders() []placement.GroupID {
	latest, holders := c.Latest(), make([]placement.GroupID, placement.Slots)
	for _, group := range slices.Sorted(maps.Keys(c.files)) {
		for _, s := range c.files[group] {
			if latest.Has(s.slot, s.Tenure) && (s.inUse || s.Recency() > 0) {
				holders[placement.Home(s.slot)] = group
			}
		}
	}
	return holders
}

// Keys counts those that a restore would write.
func (c *Cover) Keys() (n int64) {
	latest := c.Latest()
	for _, file := range c.files {
		for _, s := range file {
			if latest.Has(s.slot, s.Tenure) {
				n += int64(s.keys)
			}
		}
	}
	return n
}

// Lacking returns the groups that may have later keys of some slot than any file has.
func (c *Cover) Lacking() []placement.GroupID {
	latest, takers := c.Latest(), map[placement.GroupID]bool{}
	for slot, handoff := range c.lastHandoffs() {
		if latest[slot] < (Tenure{Stage: Taken, Version: handoff.Version}).Recency() {
			takers[handoff.Partner] = true
		}
	}
	return slices.Sorted(maps.Keys(takers))
}

// lastHandoffs returns the tenure of each slot's last giver. The takers of earlier handoffs have passed the slot on.
// A giver's own keys are the latest only if the taker's file shows that it had not taken them.
func (c *Cover) lastHandoffs() map[uint16]Tenure {
	last := map[uint16]Tenure{}
	for _, file := range c.files {
		for _, s := range file {
			dropped := s.Stage == Dropped || s.Stage == Staged && s.Version > 0
			handedOn := dropped || s.Stage == Given && c.files[s.Partner] == nil
			if handedOn && s.Version > last[s.slot].Version {
				last[s.slot] = s.Tenure
			}
		}
	}
	return last
}
