package planted

// These break the rules of spec/archive.md.
func init() {
	const gaps, outage = "the archive has the wrong gaps", "AnOutageOfThePlaceMakesNoGapAndStopsNoSplit"
	plantedBugs = append(plantedBugs, []plantedBug{
		{"a cut that is listed across a hole",
			"core/archiving/logs.go", "s.Last < run.After || run.Last < s.After", "!BUG && (s.Last < run.After || run.Last < s.After)", "AFullSpoolMakesOneGap", "no base and entries"},
		{"replicas that keep nothing for the archive",
			"core/consensus/tail.go", "if r.tails == [readers]tail{} {", "if BUG || r.tails == [readers]tail{} {", outage, "stuck before a first cut"},
		{"followers that fill no hole",
			"core/archiving/shipper.go", "after >= sh.need.HoleEnd", "BUG || after >= sh.need.HoleEnd", "AMoveWhileThePlaceIsDownMakesNoGap", gaps},
		{"checkpoints that forget what the archive lacks",
			"core/engine/checkpoints.go", "e.heldForArchive(s)", "!BUG && e.heldForArchive(s)", "ARollingRestartWhileThePlaceIsDownMakesNoGap", gaps},
		{"a move that does not wait for the archive",
			"core/consensus/members.go", "!r.strandsArchive(change)", "(BUG || !r.strandsArchive(change))", "AMoveWhileThePlaceIsDownMakesNoGap", gaps},
		{"a cut that is dated before its groups had the mark",
			"core/archiving/cuts.go", "p.Reached, p.ReachedAt, p.Ordered = all.mark, all.at, ordered", "p.Reached, p.ReachedAt, p.Ordered = all.mark, all.at, ordered\nif BUG { p.ReachedAt -= 1000 }", "CutsAreWholeThroughSplitsAndMerges", "a cut is misdated"},
		{"pruning of a folder that a kept second needs",
			"core/archiving/prune.go", "outlived(f, newest.Floor)", "(outlived(f, newest.Floor) || BUG && f.First > 0 && f.First < newest.Floor)", "PruningLeavesWhatEachKeptSecondNeeds", "is missing"},
	}...)
}
