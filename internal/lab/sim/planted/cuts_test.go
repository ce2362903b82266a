package planted

// These break the rules of spec/marks.md.
func init() {
	const loans, handoffs, torn = "CutsAreWholeThroughLoans", "CutsAreWholeThroughSplitsAndMerges", "a cut is torn"
	plantedBugs = append(plantedBugs, []plantedBug{
		{"a Granted with no mark", "core/group/letters.go", "l.Mark = g.mark", "l.Mark = g.mark\nif BUG && l.Kind == command.Granted { l.Mark = 0 }", loans, torn},
		{"a Return with no mark", "core/group/letters.go", "g.hearMark(l.Mark)", "if !BUG || l.Kind != command.Return { g.hearMark(l.Mark) }", loans, torn},
		{"a Returned with no mark", "core/group/letters.go", "g.host.Post(l, again)", "if BUG && l.Kind == command.Returned { l.Mark = 0 }\ng.host.Post(l, again)", loans, torn},
		{"a mark that is logged after the effects",
			"core/kv/draft.go", "d.over.Stamp(d.now)", "if heard := d.over.heard; BUG && d.Changes() { d.over.heard = 0\ndefer func() { d.over.heard = heard\nd.over.Stamp(d.now) }() }\nd.over.Stamp(d.now)", loans, torn},
		{"a cut whose loans are not settled",
			"core/marks/reader.go", "command.Settle(state, group, r.outcomes)", "if !BUG { command.Settle(state, group, r.outcomes) }", loans, torn},
		{"a Take with no mark",
			"core/command/handoff.go", "b.Mark = s.Mark", "if !BUG || s.Name != Take { b.Mark = s.Mark }", handoffs, torn},
		{"a Drop without the taker's mark",
			"core/handoff/handoff.go", "m.mark = max(m.mark, answer.Mark)", "if !BUG || step.Name != command.Take { m.mark = max(m.mark, answer.Mark) }", handoffs, torn},
		{"a new group that takes slots before it has a mark",
			"cluster/controller/cutter.go", "return !m.IssuesMarks() || c.marked[id]", "return !m.IssuesMarks() || c.marked[id] || BUG", "CutsAreWholeThoughANewGroupGetsNoMark", torn},
		{"a group that is retired before a cut shows it empty",
			"core/placement/merge.go", "!s.AwaitsCut", "(BUG || !s.AwaitsCut)", "CutsAreWholeThoughALenderIsMergedAway", torn},
		{"a reply with no mark",
			"core/group/wait.go", "req.Mark = g.mark", "if !BUG || req.Slot == 0 { req.Mark = g.mark }", handoffs, "the same client's step"},
		{"a mark that waits for its request",
			"core/group/window.go", "now >= g.window.From", "!BUG && now >= g.window.From", "CutsKeepTheOrderOfAClientThatCarriesNoMark", "the same client's step"},
		{"a cut that is called ordered without all groups",
			"core/archiving/cuts.go", "s.isOrdered(all.mark)", "BUG || s.isOrdered(all.mark)", "CutsThatANodeHearsOfLateAreLoose", "the same client's step"},
		{"an idle group that logs no mark",
			"core/command/marks.go", "c.draft.LogMark()", "if !BUG { c.draft.LogMark() }", "CutsAreWholeThoughALenderIsMergedAway", "was never sealed"},
	}...)
}
