package spec_test

import "testing"

var feed = model{"feed"}

func TestFeed(t *testing.T) {
	sizes := []string{"", "Reader=true Writes=2", "Reader=true Restores=true Keys=1 Writes=2"}
	if *large {
		sizes = append(sizes, "Writes=4 TimeMax=3", "Reader=true", "Reader=true Restores=true Keys=1")
	}
	for _, size := range sizes {
		t.Run(size, func(t *testing.T) { feed.passes(t, size) })
	}
}

func TestFeedNeedsEachRule(t *testing.T) {
	const lost, once, mirror = "no expiry is lost", "once, and in order", "mirror is right"
	for size, property := range map[string]string{
		"SweepSparesOwed=false":                                   lost,
		"CopiesKeepOwed=false":                                    lost,
		"WriteReportsFirst=false":                                 once,
		"ReportRemoves=false":                                     once,
		"ReaperSeesOverlay=false":                                 once,
		"OwedOnlySinceDeclared=false":                             once,
		"Reader=true StartAtOneInstant=false":                     mirror,
		"Reader=true ReaderSkipsKnownExpiry=false":                mirror,
		"Reader=true ReaderChecksIds=false":                       mirror,
		"Reader=true Restores=true Keys=1 RestoreBeginsEra=false": mirror,
	} {
		t.Run(size, func(t *testing.T) { feed.fails(t, size, property) })
	}
}
