package kv

import (
	"time"

	"github.com/harrowgate/tappet/internal/core/placement"
)

// An Inventory says which slots a state has, and how new they are.
type Inventory struct {
	// Tenures are those of the slots that have come to the group or left it, in order.
	Tenures []TenureRun `json:"tenures,omitempty"`
	// Native runs from the first slot that has keys and has never moved to the last. It is nil if there is none.
	Native      *placement.SlotRange `json:"native,omitempty"`
	Keys        int                  `json:"keys"`
	Now         time.Duration        `json:"now"`
	Restoration Restoration          `json:"restoration"`
	// Mark is the highest in the group's log, and Era is that of its Duty.
	Mark placement.Mark `json:"mark,omitempty"`
	Era  uint64         `json:"era,omitempty"`
	// Crossed says that the group has taken part in a write across slots.
	Crossed bool `json:"crossed,omitempty"`
	// Ledger has those of the items that were asked for which exist.
	Ledger []LedgerItem `json:"ledger,omitempty"`
	// Digest is the state's DigestOfData, or 0 if that was not taken.
	Digest uint64 `json:"digest,omitempty"`
}

// A TenureRun is neighbouring slots that have the same tenure.
type TenureRun struct {
	placement.SlotRange
	Tenure
}

// Inventory describes the state, with the named items of its ledger.
func (s *State) Inventory(names ...[]byte) Inventory {
	in := Inventory{Keys: int(s.Keys()), Now: s.now, Restoration: s.restoration, Mark: s.Mark(), Era: s.Duty().Era, Crossed: s.ledger.crossedAt != 0}
	for _, name := range names {
		if value := s.LedgerValue(name); value != nil {
			in.Ledger = append(in.Ledger, LedgerItem{name, value})
		}
	}
	for tx := range s.Used() {
		slot, tenure := placement.Home(tx.Slot()), tx.Tenure().Resumed()
		switch last := len(in.Tenures) - 1; {
		case tenure.Stage == Unmoved && tx.Count() == 0:
		case tenure.Stage == Unmoved && in.Native == nil:
			in.Native = &placement.SlotRange{First: slot, Last: slot}
		case tenure.Stage == Unmoved:
			in.Native.First, in.Native.Last = min(in.Native.First, slot), max(in.Native.Last, slot)
		case slot != tx.Slot(): // A database moves with its home.
		case last >= 0 && in.Tenures[last].Last == slot-1 && in.Tenures[last].Tenure == tenure:
			in.Tenures[last].Last = slot
		default:
			in.Tenures = append(in.Tenures, TenureRun{placement.SlotRange{First: slot, Last: slot}, tenure})
		}
	}
	return in
}

// NewestTenure is like State.Handed, but also counts a Give, which hides the Take of the same slots.
func (in *Inventory) NewestTenure() (version uint64) {
	for _, run := range in.Tenures {
		version = max(version, run.Version)
	}
	return version
}

// NoCopy is the Recency of a tenure in which the group has no whole copy of the slot.
const NoCopy = -1

// Recency orders the whole copies that different groups have of a slot. The newest has the highest.
func (t Tenure) Recency() int64 {
	switch t.Resumed().Stage {
	case Unmoved, Given:
		return 2 * int64(t.Version)
	case Taken:
		return 2*int64(t.Version) + 1
	}
	return NoCopy
}

// KeptBy reports whether a group that is closed for a refill has kept its own copy of the slot, which the backup must leave alone.
func (t Tenure) KeptBy(group placement.GroupID) bool { return t.Stage != Taken || t.Partner == group }
