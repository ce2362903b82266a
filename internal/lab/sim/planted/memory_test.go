package planted

func init() {
	plantedBugs = append(plantedBugs, []plantedBug{
		{"a state that a snapshot replaces is not closed",
			"core/group/apply.go", "defer old.Close()", "if !BUG { defer old.Close() }",
			"ASnapshotOutlastsItsTerm", "memory has leaked"},
	}...)
}
