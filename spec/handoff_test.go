package spec_test

import "testing"

var handoff = model{"handoff"}

func TestTheHandoffPasses(t *testing.T) {
	t.Parallel()
	for _, size := range []string{"Groups=3 Moves=3 Copies=4", "Moves=3 Copies=4 Writes=2", "Tokens=true", "Holds=true", "Groups=3 Backups=true"} {
		t.Run(size, func(t *testing.T) { handoff.passes(t, size) })
	}
}

func TestEachRuleOfTheHandoffIsNeeded(t *testing.T) {
	t.Parallel()
	const (
		hasWrites = "the owner has every acknowledged write"
		oneOwner  = "a slot has at most one owner"
		notLost   = "a giver can still deliver it"
		runsOnce  = "a token runs once"
		notEarly  = "a hold never ends early"
	)
	for _, s := range []struct{ name, settings, property string }{
		{"LaterWritesFollow", "", hasWrites},
		{"PartsInOrder", "", hasWrites},
		{"PartsNameTheirCopy", "", hasWrites},
		{"PartsCheckVersion", "", notLost},
		{"StagedKeysStay", "Holds=true Writes=0 ", notEarly},
		{"PauseFencesOverlay", "", hasWrites},
		{"GiveNamesItsPause", "", hasWrites},
		{"TakeAfterCommit", "", oneOwner},
		{"TakeNeedsEveryPart", "", hasWrites},
		{"VersionOutlivesDrop", "Writes=0 ", oneOwner},
		{"DropChecksVersion", "Moves=3 Writes=0 ", notLost},
		{"NeverTakesBack", "", oneOwner},
		{"RecordsTravel", "Tokens=true Writes=0 ", runsOnce},
		{"SpentTokensTravel", "Tokens=true Writes=0 ", runsOnce},
		{"ExpiriesAreShifted", "Holds=true Writes=0 ", notEarly},
		{"OneShiftForAllParts", "Holds=true Writes=0 ", "the holds of a party end together"},
		{"BackupChecksCover", "Backups=true ", "a backup has every write"},
	} {
		t.Run(s.name, func(t *testing.T) { handoff.fails(t, s.settings+s.name+"=false", s.property) })
	}
}
