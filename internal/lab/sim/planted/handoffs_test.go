package planted

// These break the rules of spec/handoff.md.
func init() {
	const rush, harm = "HandoffsInARush", invalid + "|" + ranTwice + "|a slot has two owners|out of order"
	plantedBugs = append(plantedBugs, []plantedBug{
		{"a giver that goes on serving",
			"core/group/group.go", "if !g.ownsSlotOf(req) || g.resumed() {", "if (!g.ownsSlotOf(req) || g.resumed()) && !BUG {", rush, harm},
		{"a Pause that counts only once it is committed",
			"core/kv/ownership.go", "&& serves(tx.Attribute(Ownership))", "&& (BUG || serves(tx.Attribute(Ownership)))", rush, harm},
		{"a copy that later writes do not follow",
			"core/command/giver.go", "out.backlog.Add(entry)", "if !BUG { out.backlog.Add(entry) }", rush, harm},
		{"a part that is staged again",
			"core/command/taker.go", "case s.N <= t.Parts:", "case s.N <= t.Parts && !BUG:", rush, harm},
		{"a part of any copy",
			"core/command/taker.go", "case !c.stages(s) || s.N >", "case !(c.stages(s) || BUG && t.Stage == kv.Staged) || s.N >", rush, harm},
		{"a late start of a copy that is obeyed",
			"core/command/taker.go", "case c.hasTaken(s):\n\t\treturn Past", "case c.hasTaken(s) && !BUG:\n\t\treturn Past", rush, harm + "|did not serve|did not settle"},
		{"staged keys that expire",
			"core/kv/intake.go", "return later(givers, stagedOffset)", "if BUG { return givers }\nreturn later(givers, stagedOffset)", rush, invalid + "|a change to a key that this replica lacks"},
		{"a late Drop that is obeyed",
			"core/command/giver.go", "if !c.hasGiven(s) {", "if !c.hasGiven(s) && !BUG {", rush, harm + "|did not serve|did not settle"},
		{"retry records that stay behind",
			"core/kv/intake.go", "\t\td.log(e)\n", "if !BUG || e.Kind != Remember { d.log(e) }\n", rush, ranTwice},
		{"expiries that stay in the giver's time",
			"core/kv/intake.go", "left := staged - stagedOffset - int64(e.N)", "if BUG { return staged - stagedOffset }\nleft := staged - stagedOffset - int64(e.N)",
			rush, invalid + "|a hold ended late"},
	}...)
}
