package planted

// These break the rules of spec/lending.md.
func init() {
	const rush, torn, locked = "JourneysInARush", invalid + "|half of a", "did not serve|did not settle|was left in group"
	plantedBugs = append(plantedBugs, []plantedBug{
		{"a journey that is sold only at its home",
			"core/command/borrower.go", "p.effects = appendReturned(p.effects, e.Effect)",
			`if !BUG || len(e.Value) == 0 || e.Value[0] != 's' { p.effects = appendReturned(p.effects, e.Effect) }`, rush, "half of a journey"},
		{"a read of a key that is lent",
			"core/command/places.go", "c.loans.byKey[string(key)]; c.binds(l) {", "c.loans.byKey[string(key)]; c.binds(l) && !(BUG && c.draft == nil && !c.Batch.Spans()) {",
			"AReadWaitsForTheReturnOfALentKey", "a read after the write was answered with"},
		{"a read across groups that looks only once",
			"core/command/borrower.go", "return p.version == was", "return p.version == was || BUG", rush, torn},
		{"a new leader that forgets the loans",
			"core/command/loans.go", "x.call.loans.add(decodeLoan(attempt, item.Value))", "if !BUG { x.call.loans.add(decodeLoan(attempt, item.Value)) }", rush, torn + "|" + locked},
		{"a new leader that forgets the outcomes",
			"core/command/loans.go", "return OutcomesIn(s)", "if BUG { return nil }\nreturn OutcomesIn(s)", rush, locked},
		{"a loan that times out",
			"core/command/loans.go", "l.askAt = now + overdueAfter",
			"l.askAt = now + overdueAfter\nif BUG { overdue = append(overdue, &Letter{Kind: Aborted, From: l.attempt.Home, To: group, Attempt: l.attempt}) }", rush, torn},
		{"a late Return that ends the loan of a late Lend",
			"core/command/returns.go", "l.stamp == stamp)", "l.stamp == stamp || BUG)", rush, torn},
		{"a slot that moves while it has loans",
			"core/command/giver.go", "case !c.drained(s.SlotRange):", "case !BUG && !c.drained(s.SlotRange):",
			"ASlotWaitsForTheReturnOfItsLentKey", "a read after the write was answered with"},
		{"a hold whose length is lost on its way to the lender",
			"core/command/lender.go", "return shortest + life(max(0, expiry-kv.MillisUp(c.logTime)))",
			"if BUG { return shortest }\nreturn shortest + life(max(0, expiry-kv.MillisUp(c.logTime)))", rush, invalid},
		{"a backup whose hush has lapsed",
			"core/command/gates.go", "return i >= 0", "return i >= 0 || BUG", rush, "a backup is torn"},
	}...)
}
