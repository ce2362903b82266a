package spec_test

import "testing"

var void = model{"void"}

func TestVoid(t *testing.T) { void.passes(t, "") }

func TestVoidNeedsEachRule(t *testing.T) {
	for _, rule := range []string{
		"VoidLooksForRecord", "VoidNeedsWholeMemory", "VoidIsRecorded",
		"VoidLooksForKept", "DroppingIsNoted", "LoadingIsNoted", "ClosingIsNoted", "ConfirmsOnlyWhatItHas",
		"SnapshotHasKept", "SnapshotHasForgotten", "CopyHasKept", "CopyHasForgotten", "ClosingTravels", "TakeChecksCopy",
	} {
		t.Run(rule, func(t *testing.T) { void.fails(t, rule+"=false", "a write runs") })
	}
}
