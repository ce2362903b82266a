package planted

func init() {
	plantedBugs = append(plantedBugs, plantedBug{"a task that takes the engine's lock twice",
		"core/engine/shared.go", "state := s.node.byGroup[install.Group].State()", "if BUG { s.lock() }\nstate := s.node.byGroup[install.Group].State()\nif BUG { s.unlock() }",
		"ANewLeaderSendsASnapshotInAFullTurn", "waits for a lock that it holds"})
}
