package planted

func init() {
	plantedBugs = append(plantedBugs, []plantedBug{
		{"a patch before the upgrade is finished",
			"core/engine/checkpoints.go", "patch != nil && e.Map.Level.HasPatches()", "patch != nil && (BUG || e.Map.Level.HasPatches())",
			"CrashAtEveryStepOfPatchesAndTheirCleaning", "release 1.1 cannot read"},
		{"a discard that takes a patch's parent",
			"disk/chains.go", "i < index && !includes(needed, i)", "i < index && (BUG || !includes(needed, i))",
			"CrashAtEveryStepOfPatchesAndTheirCleaning", "is missing"},
		{"a write that is not marked for the next patch",
			"core/kv/changed.go", "t.changed.stripes.add(rank)", "if !BUG { t.changed.stripes.add(rank) }",
			"CrashAtEveryStepOfPatchesAndTheirCleaning", "gives another state"},
		{"a chain that is never ended",
			"disk/chains.go", "room -= file.bytes", "if !BUG { room -= file.bytes }",
			"AChainStaysSmall", "its checkpoints take"},
	}...)
}
