package kv

import (
	"slices"

	"github.com/harrowgate/tappet/internal/core/placement"
)

// These change a state that no replica has yet, so that a group can be founded on it again. See spec/recover.md.

// FitTo makes the state's tenures agree with a table of slots and the map that it follows from (F5).
func (s *State) FitTo(group placement.GroupID, table *placement.SlotTable, m *placement.Map) {
	involves := func(h placement.Handoff) bool { return h.Started() && (h.Group == group || h.To == group) }
	var underWay *placement.Handoff
	version := m.Version
	if i := slices.IndexFunc(m.Handoffs, involves); i >= 0 {
		underWay, version = &m.Handoffs[i], m.Handoffs[i].Version-1
	}
	used := map[uint16]bool{}
	for tx := range s.Used() {
		used[tx.Slot()] = true
	}
	for slot := range uint16(Slots) {
		owner, was := table.GroupOf(slot), s.Tx(slot).Tenure()
		moving := underWay != nil && underWay.Has(slot)
		taken := moving && owner == underWay.To
		switch {
		case moving && !taken && was.Stage == Given && was.Version == underWay.Version: // The handoff goes on from its Give.
		case taken && owner == group:
			s.take(slot, was, underWay.Version)
		case taken:
			s.drop(slot, owner, underWay.Version)
		case owner == group:
			s.take(slot, was, version)
		case used[slot] && was.Stage != Dropped:
			s.drop(slot, owner, was.Version)
		}
	}
}

func (s *State) take(slot uint16, was Tenure, version uint64) {
	if was.Stage == Staged { // The giver's time at the Take is lost, and 0 can only make holds longer.
		s.force(Effect{Kind: Retime, Slot: slot})
	}
	s.force(Effect{Kind: Describe, Slot: slot, N: uint64(Ownership), Value: Tenure{Stage: Taken, Version: version}.encode()})
}

func (s *State) drop(slot uint16, owner placement.GroupID, version uint64) {
	s.force(Effect{Kind: Flush, Slot: slot})
	s.force(Effect{Kind: Describe, Slot: slot, N: uint64(Feeds)})
	s.force(Effect{Kind: Describe, Slot: slot, N: uint64(Ownership), Value: Tenure{Stage: Dropped, Version: version, Partner: owner}.encode()})
}

// KeysOf counts the keys that the state has, in whole copies, of slots that the table gives to any of the groups.
func (s *State) KeysOf(groups []placement.GroupID, table *placement.SlotTable) (keys int) {
	for tx := range s.Used() {
		if tx.Tenure().Stage != Staged && slices.Contains(groups, table.GroupOf(tx.Slot())) {
			keys += tx.Count()
		}
	}
	return keys
}

// HandedIn is like Handed, but for entries that have yet to be applied.
func HandedIn(entries [][]byte) (version uint64) {
	for _, entry := range entries {
		for e := range Effects(entry) {
			if e.Kind == Describe && Attribute(e.N) == Ownership {
				version = max(version, tenureOf(e.Value).handed())
			}
		}
	}
	return version
}

// NewestTenure is like Handed, but also counts a Give, which hides the Take of the same slots.
func (s *State) NewestTenure() (version uint64) {
	for tx := range s.Used() {
		version = max(version, tx.Tenure().Version)
	}
	return version
}

// CloseFor empties the state, and closes it to clients until the backup has been restored into it (F6).
func (s *State) CloseFor(backup BackupID) {
	*s = State{}
	s.force(Effect{Kind: Restore, Value: Restoration{Backup: backup, Closed: true}.append(nil)})
}

func (s *State) force(e Effect) { s.Apply(e.append(nil)) }
