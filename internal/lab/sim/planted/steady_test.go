package planted

const noQuorum = "should have refused"

func init() {
	plantedBugs = append(plantedBugs, []plantedBug{
		{"a steady leader that counts itself before its sync",
			"core/consensus/steady.go", "s.entries, s.bytes = s.entries+1, s.bytes+bytes",
			"s.entries, s.bytes = s.entries+1, s.bytes+bytes\nif BUG { s.own.acked, s.own.unshown = *e.Index, true }",
			"SteadyLeaderWaitsForItsOwnDisk", noQuorum},
		{"a steady leader that counts a suspect",
			"core/consensus/leader.go", "acks.Add(m.From, r.roll.Weigh(m.From, m.Mark.Standing, r.term), m.Index)",
			"acks.Add(m.From, r.roll.Weigh(m.From, m.Mark.Standing, r.term), m.Index)\nif BUG && r.countSteadily(m) { return }",
			"SteadyLeaderDoesNotCountASuspect", noQuorum},
		{"log memory that is used again while its entries wait to be applied",
			"core/consensus/chunks.go", "l.filled[0].last <= min(l.base.Index, l.finished)",
			"(l.filled[0].last <= min(l.base.Index, l.finished) || BUG && l.filled[0].last <= l.base.Index)",
			"LogMemoryIsUsedAgain", "states diverge|panic"},
		{"entries that are sent as short as the library counts them",
			"core/consensus/leader.go", "m.Index < r.applied.Index:", "m.Index < r.applied.Index && !BUG:",
			"LogMemoryIsUsedAgain", "logs diverge"},
	}...)
}
