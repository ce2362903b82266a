package planted

func init() {
	plantedBugs = append(plantedBugs, []plantedBug{
		{"a handoff's steps never go round a broken link",
			"core/handoff/route.go", "if silent {", "if silent && !BUG {",
			"SlotsThatMoveOrMergeAreServedInAPartialSplit", "a moving slot was not served"},
		{"a group retired while it has slots",
			"core/placement/merge.go", "m.Emptied(id)", "(m.Emptied(id) || BUG)",
			"MergesInARush", "retired too soon|unusable cluster map"},
		{"a retired group's replicas kept",
			"core/engine/engine.go", "e.planned(h.id).State == placement.Retired", "e.planned(h.id).State == placement.Retired && !BUG",
			"MergesInARush", "did not settle"},
	}...)
}
