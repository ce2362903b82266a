package planted

// These break L21 and L22 of spec/lending.md. The first is B1373.
func init() {
	const scenario, disorder = "FeedsKeepTheirOrderThroughLoans", "a feed is out of order"
	plantedBugs = append(plantedBugs, []plantedBug{
		{"a write that is seen at its home before its lender's feed has it",
			"core/command/embargo.go", "b.used[string(key)] = bytes.Clone(key)", "if !BUG { b.used[string(key)] = bytes.Clone(key) }", scenario, disorder},
		{"a lender that shows a write before another's feed has it",
			"core/command/embargo.go", "if len(carriers) == 1 {", "if len(carriers) == 1 || BUG {", scenario, disorder},
		{"a blocked reader that hears of a write under embargo",
			"core/command/loans.go", "if !c.meetsLoans(slots, upTo) {", "if !c.meetsLoans(slots, upTo) && !BUG {", scenario, disorder},
	}...)
}
