package planted

func init() {
	plantedBugs = append(plantedBugs, []plantedBug{
		{"a digest that leaves out the keys",
			"core/kv/digest.go", "rest := *f", "rest := *f\nif BUG { rest.slots = nil }",
			"ADivergedReplicaIsNamed", "the verdicts are wrong"},
		{"digests of different positions compared",
			"core/group/digests.go", "d.at != own.at", "d.at != own.at && !BUG",
			"ADivergedReplicaIsNamed", "the verdicts are wrong|differs from what most"},
		{"a damaged snapshot kept because it has all of the log",
			"core/engine/checkpoints.go", "if h.snapshotIsDamaged() {", "if h.snapshotIsDamaged() && !BUG {",
			"ASoleNodeReplacesEveryFile", "a damaged file is left"},
		{"a damaged file of the log kept as a spare",
			"disk/wal/wal.go", "if l.segments[i].flawed {", "if l.segments[i].flawed && !BUG {",
			"ASoleNodeReplacesEveryFile", "a damaged file is left"},
	}...)
}
