package placement

import (
	"slices"
	"testing"
)

func TestADatabaseGoesWhereverItsHomeDoes(t *testing.T) {
	before := EvenSlots(1)
	for d := Database(1); d < Databases; d++ {
		slot := d.Slot([]byte("any"))
		home := Home(slot)
		if DatabaseOf(slot) != d || DatabaseAt(home) != d || DatabaseOf(home) != 0 {
			t.Fatalf("database %d has slot %d and home %d", d, slot, home)
		}
		with, without := SlotRange{home, home, 1}, SlotRange{home + 1, home + 9, 1}
		if !slices.Equal(slices.Collect(with.All()), []uint16{home, slot}) || !with.Has(slot) || without.Has(slot) {
			t.Errorf("database %d is not in the same ranges as its home", d)
		}
		moved, stayed := before.After(Handoff{SlotRange: with, To: 2}), before.After(Handoff{SlotRange: without, To: 2})
		if moved.GroupOf(slot) != 2 || moved.RangeOf(slot).Group != 2 || stayed.GroupOf(slot) != 1 {
			t.Errorf("database %d does not follow its home", d)
		}
	}
}
