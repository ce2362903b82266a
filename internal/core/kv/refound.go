package kv

import (
	"slices"

	"github.com/harrowgate/tappet/internal/core/placement"
)

// These change a state that no replica has yet, so that a group can be founded on it again. See spec/recover.md.

// A Fitting says what a group is to have of each slot.
type Fitting struct {
	Slots *placement.SlotTable `json:"slots"`
	// Settled are slots that have never changed groups, so that no table of slots can lead to any but their owner.
	Settled placement.SlotSet `json:"settled,omitempty"`
	// Backup is set if the group is to be closed until that has filled all of its slots but the Kept ones (F6).
	Backup BackupID          `json:"backup,omitempty"`
	Kept   placement.SlotSet `json:"kept,omitempty"`
	// Record, if set, replaces a Restoration that is outdated (F7).
	Record Restoration `json:"record,omitzero"`
	// Outcomes are those that the backup has, and for which a lender still waits (F13).
	Outcomes []LedgerItem `json:"outcomes,omitempty"`
}

// FitTo makes the state's tenures agree with a table of slots and the map that it follows from (F5).
func (s *State) FitTo(group placement.GroupID, f Fitting, m *placement.Map) {
	involves := func(h placement.Handoff) bool { return h.Started() && (h.Group == group || h.To == group) }
	var underWay *placement.Handoff
	version := m.Version
	if i := slices.IndexFunc(m.Handoffs, involves); i >= 0 {
		if underWay = &m.Handoffs[i]; f.Slots.GroupOf(underWay.First) != underWay.To { // No tenure may pass for its end.
			version = underWay.Version - 1
		}
	}
	if f.Record.Backup != 0 {
		s.force(Effect{Kind: Restore, Value: f.Record.append(nil)})
	}
	for _, item := range f.Outcomes {
		s.force(Effect{Kind: Enter, Key: item.Name, Value: item.Value})
	}
	used := map[uint16]bool{}
	for tx := range s.Used() {
		used[tx.Slot()] = true
	}
	for slot := range uint16(Slots) {
		owner, was := f.Slots.GroupOf(slot), s.Tx(slot).Tenure()
		moving := underWay != nil && underWay.Has(slot)
		taken := moving && owner == underWay.To
		switch {
		case moving && !taken && was.Stage == Given && was.Version == underWay.Version: // The handoff goes on from its Give.
		case taken && owner == group:
			s.take(slot, group, f, underWay.Version)
		case taken:
			s.drop(slot, owner, underWay.Version)
		case owner == group:
			s.take(slot, group, f, version)
		case was.Stage != Dropped && (used[slot] || !f.Settled.Has(slot)): // The group would serve an unmarked slot to whoever has an old table.
			s.drop(slot, owner, min(was.Version, version))
		}
	}
}

func (s *State) take(slot uint16, group placement.GroupID, f Fitting, version uint64) {
	tenure := Tenure{Stage: Taken, Version: version}
	switch {
	case f.Backup != 0 && !f.Kept.Has(slot):
		s.vacate(slot)
	case f.Backup != 0:
		tenure.Partner = group // See KeptBy.
	case s.Tx(slot).Tenure().Stage == Staged: // The giver's time at the Take is lost, and 0 can only make holds longer.
		s.force(Effect{Kind: Retime, Slot: slot})
	}
	s.force(Effect{Kind: Describe, Slot: slot, N: uint64(Ownership), Value: tenure.encode()})
}

func (s *State) vacate(slot uint16) {
	s.force(Effect{Kind: Flush, Slot: slot})
	s.force(Effect{Kind: Describe, Slot: slot, N: uint64(Feeds)})
	s.force(Effect{Kind: Describe, Slot: slot, N: uint64(FieldClock)})
}

func (s *State) drop(slot uint16, owner placement.GroupID, version uint64) {
	s.vacate(slot)
	s.force(Effect{Kind: Describe, Slot: slot, N: uint64(Ownership), Value: Tenure{Stage: Dropped, Version: version, Partner: owner}.encode()})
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

// WritesKeys reports whether any of the entries does.
func WritesKeys(entries [][]byte) bool {
	for _, entry := range entries {
		for e := range Effects(entry) {
			if e.Kind == Put || e.Kind == Splice || e.Kind == Create {
				return true
			}
		}
	}
	return false
}

// CloseFor closes the state to clients until the backup has been restored into it (F6).
func (s *State) CloseFor(backup BackupID) {
	s.force(Effect{Kind: Restore, Value: Restoration{Backup: backup, Closed: true, ClosedAt: MillisUp(s.now)}.append(nil)})
}

// ForgetProgress has an unfinished restore begin again, since the state may lack some of what that has written (F7).
func (s *State) ForgetProgress() {
	if r := s.restoration; r.Closed {
		r.Progress = int64(Progress(r.Progress).nextRound())
		s.force(Effect{Kind: Restore, Value: r.append(nil)})
	}
}

// SpendUntil refuses the unseen tokens that were made until a Unix millisecond, since lost entries may have run them (F8).
func (s *State) SpendUntil(now int64) { s.Apply(Directive{}.SpendUntil(now)) }

// ReplaceCatalog sets the catalog of functions even to an older one.
func (s *State) ReplaceCatalog(catalog string) { s.Apply(Directive{}.ReplaceCatalog(catalog)) }

func (s *State) force(e Effect) { s.Apply(e.append(nil)) }
