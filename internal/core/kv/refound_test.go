package kv

import (
	"testing"

	"github.com/harrowgate/tappet/internal/core/placement"
)

func TestAnOldStateIsFittedToTheTableOfSlots(t *testing.T) {
	const self, other, slot, handoffVersion, mapVersion = 1, 2, 7, 20, 30
	key := []byte("seat")
	for name, tc := range map[string]struct {
		was          Tenure
		owner, giver placement.GroupID // The giver is 0 if no handoff is under way.
		want         Tenure
		handed       uint64
	}{
		"its own":             {Tenure{}, self, 0, Tenure{Stage: Taken, Version: mapVersion}, mapVersion},
		"given away unseen":   {Tenure{}, other, 0, Tenure{Stage: Dropped, Partner: other}, mapVersion},
		"taken unseen":        {Tenure{Stage: Staged}, self, 0, Tenure{Stage: Taken, Version: mapVersion}, mapVersion},
		"still to be given":   {Tenure{}, self, self, Tenure{}, handoffVersion - 1},
		"still to be taken":   {Tenure{Stage: Staged}, other, other, Tenure{Stage: Staged}, handoffVersion - 1},
		"just given":          {Tenure{}, other, self, Tenure{Stage: Dropped, Version: handoffVersion, Partner: other}, handoffVersion},
		"just taken, in part": {Tenure{Stage: Staged}, self, other, Tenure{Stage: Taken, Version: handoffVersion}, handoffVersion},
	} {
		s, m := New(), &placement.Map{Version: mapVersion}
		s.force(Effect{Kind: Put, Slot: slot, Key: key, Value: key})
		s.force(Effect{Kind: Describe, Slot: slot, N: uint64(Ownership), Value: tc.was.encode()})
		if tc.giver != 0 {
			m.Handoffs = []placement.Handoff{{SlotRange: placement.SlotRange{First: slot, Last: slot, Group: tc.giver}, To: self + other - tc.giver, Version: handoffVersion}}
		}
		table, err := placement.NewSlotTable([]placement.SlotRange{
			{First: 0, Last: slot - 1, Group: self}, {First: slot, Last: slot, Group: tc.owner}, {First: slot + 1, Last: placement.Slots - 1, Group: other},
		})
		if err != nil {
			t.Fatal(err)
		}
		s.FitTo(self, table, m)
		tx := s.Tx(slot)
		if kept := tx.Count() == 1; tx.Tenure() != tc.want || s.Handed() != tc.handed || kept == (tc.want.Stage == Dropped) {
			t.Errorf("%s: the slot has %+v and %d keys, and the last handoff is %d", name, tx.Tenure(), tx.Count(), s.Handed())
		}
	}
}
