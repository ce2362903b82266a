package kv

import (
	"testing"

	"github.com/harrowgate/tappet/internal/core/placement"
)

func TestAnOldStateIsFittedToTheTableOfSlots(t *testing.T) {
	const self, other, slot, handoffVersion, mapVersion = 1, 2, 1024, 20, 30
	slots := []uint16{slot, placement.DatabaseAt(slot).Slot(nil)}
	key := []byte("seat")
	for name, tc := range map[string]struct {
		was          Tenure
		owner, giver placement.GroupID // The giver is 0 if no handoff is under way.
		want         Tenure
		handed       uint64
	}{
		"its own":                              {Tenure{}, self, 0, Tenure{Stage: Taken, Version: mapVersion}, mapVersion},
		"given away unseen":                    {Tenure{}, other, 0, Tenure{Stage: Dropped, Partner: other}, mapVersion},
		"taken unseen":                         {Tenure{Stage: Staged}, self, 0, Tenure{Stage: Taken, Version: mapVersion}, mapVersion},
		"still to be given":                    {Tenure{}, self, self, Tenure{Stage: Taken, Version: handoffVersion - 1}, handoffVersion - 1},
		"still to be taken":                    {Tenure{Stage: Staged}, other, other, Tenure{Stage: Dropped, Partner: other}, handoffVersion - 1},
		"taken unseen, and still to be given":  {Tenure{Stage: Staged}, self, self, Tenure{Stage: Taken, Version: handoffVersion - 1}, handoffVersion - 1},
		"given unseen, and still to come back": {Tenure{}, other, other, Tenure{Stage: Dropped, Partner: other}, handoffVersion - 1},
		"given, and not yet taken":             {Tenure{Stage: Given, Version: handoffVersion}, self, self, Tenure{Stage: Given, Version: handoffVersion}, handoffVersion - 1},
		"just given":                           {Tenure{}, other, self, Tenure{Stage: Dropped, Version: handoffVersion, Partner: other}, mapVersion},
		"just taken, in part":                  {Tenure{Stage: Staged}, self, other, Tenure{Stage: Taken, Version: handoffVersion}, mapVersion},
	} {
		s, m := New(), &placement.Map{Version: mapVersion}
		for _, slot := range slots {
			s.force(Effect{Kind: Put, Slot: slot, Key: key, Value: key})
			s.force(Effect{Kind: Describe, Slot: slot, N: uint64(Ownership), Value: tc.was.encode()})
		}
		if tc.giver != 0 {
			m.Handoffs = []placement.Handoff{{SlotRange: placement.SlotRange{First: slot, Last: slot, Group: tc.giver}, To: self + other - tc.giver, Version: handoffVersion}}
		}
		table, err := placement.NewSlotTable([]placement.SlotRange{
			{First: 0, Last: slot - 1, Group: self}, {First: slot, Last: slot, Group: tc.owner}, {First: slot + 1, Last: placement.Slots - 1, Group: other},
		})
		if err != nil {
			t.Fatal(err)
		}
		s.FitTo(self, Fitting{Slots: table}, m)
		for _, slot := range slots {
			tx := s.Tx(slot)
			if kept := tx.Count() == 1; tx.Tenure() != tc.want || s.Handed() != tc.handed || kept == (tc.want.Stage == Dropped) {
				t.Errorf("%s: slot %d has %+v and %d keys, and the last handoff is %d", name, slot, tx.Tenure(), tx.Count(), s.Handed())
			}
		}
	}
}

func TestATakeOrADropShowsInEntriesBeforeTheyAreApplied(t *testing.T) {
	for stage, want := range map[Stage]uint64{Given: 0, Taken: 20, Dropped: 20} {
		o := NewOverlay(New())
		d := o.Draft(1)
		d.Tx(7).SetTenure(Tenure{Stage: stage, Version: 20})
		d.Admit()
		if got := HandedIn([][]byte{nil, o.Seal()}); got != want {
			t.Errorf("stage %d shows handoff %d, and not %d", stage, got, want)
		}
	}
}

func TestAGiveDoesNotHideThatTheSlotsWereTaken(t *testing.T) {
	s := New()
	s.force(Effect{Kind: Describe, Slot: 7, N: uint64(Ownership), Value: Tenure{Stage: Given, Version: 20}.encode()})
	if got := new(s.Inventory()).NewestTenure(); got != 20 {
		t.Errorf("the newest tenure is %d", got)
	}
}

func TestNoOldKeyIsMixedIntoABackup(t *testing.T) {
	s := New()
	s.force(Effect{Kind: Put, Slot: 7, Key: []byte("seat"), Value: []byte("held")})
	s.force(Effect{Kind: Put, Slot: 8, Key: []byte("kept"), Value: []byte("held")})
	s.FitTo(1, Fitting{Slots: placement.EvenSlots(1), Backup: 2, Kept: placement.SlotSet{{First: 8, Last: 8}}}, &placement.Map{Version: 5})
	if s.CloseFor(2); s.Tx(7).Count() != 0 || s.Tx(8).Count() != 1 || !s.Restoration().Closed {
		t.Errorf("the state has %d keys, and %+v", s.Keys(), s.Restoration())
	}
	if s.Tx(7).Tenure().KeptBy(1) || !s.Tx(8).Tenure().KeptBy(1) {
		t.Errorf("a later run cannot tell which slots to fill: %+v", s.Inventory())
	}
}

func TestAnEmptySlotThatWasGivenAwayIsNotServed(t *testing.T) {
	const moved, settled = placement.Slots - 2, placement.Slots - 1
	s := New()
	s.FitTo(1, Fitting{Slots: placement.EvenSlots(2), Settled: placement.SlotSet{{First: settled, Last: settled}}}, &placement.Map{Version: 5})
	if s.Tx(moved).Serves() || s.Tx(settled).Tenure() != (Tenure{}) {
		t.Errorf("the state has %+v", s.Inventory())
	}
}

func TestNoTokenRunsThatALostEntryMayHaveRun(t *testing.T) {
	const now = 1_000_000
	s := New()
	if s.SpendUntil(now); !s.Spent(now) || !s.Spent(now-RetryWindowMillis) || s.Spent(now+1) {
		t.Errorf("it refuses %v", s.Tokens())
	}
}

func TestACountFromBeforeARecoveryIsOutranked(t *testing.T) {
	s := New()
	s.force(Effect{Kind: Restore, Value: Restoration{Backup: 3, Closed: true, Progress: 7}.append(nil)})
	s.ForgetProgress()
	if now := Progress(s.Restoration().Progress); now.Files() != 0 || now < Progress(7).With(placement.GroupsMax) {
		t.Errorf("its progress is %d", now)
	}
}
