package planted

const wrongSubscription = "a subscription went wrong"

func init() {
	const waitsForEnds, trustsItsSource = "c.knowsEnds() && l.knows(c) && l.hasHeardEnds(c)", "c.knowsEnds() && l.knows(c) && (BUG || l.hasHeardEnds(c))"
	plantedBugs = append(plantedBugs, []plantedBug{
		{"an unsubscribe that a deposed leader confirms (B1650)",
			"core/pubsub/drain.go", waitsForEnds, trustsItsSource,
			"ADeposedLeaderConfirmsNoUnsubscribe", wrongSubscription},
		{"an unsubscribe that gives up waiting (B1650)",
			"core/pubsub/drain.go", "c.unasked = append(c.unasked, asked)", "if c.unasked = append(c.unasked, asked); BUG { l.Abandon(c) }",
			"AnUnsubscribeWaitsOutACut", wrongSubscription},
		{"an unsubscribe that a follower confirms (B1651)",
			"core/pubsub/drain.go", "end.After(s.heard) && !s.tap.Plain", "end.After(s.heard) && !s.tap.Plain && !(BUG && s.standsIn)",
			"AFollowerConfirmsNoUnsubscribe", wrongSubscription},
		{"a new source that replays nothing",
			"core/pubsub/source.go", "p.askToReplay(slot)", "if !BUG { p.askToReplay(slot) }",
			"ANewSourceReplaysWhatWasMissed", wrongSubscription},
		{"a replay that comes before the repeats of its round (B3019)",
			"core/pubsub/round.go", "return parts", "if n := len(parts) - 1; BUG && n > 0 && r.Replay != nil && r.Repeats != nil { parts[n-1], parts[n] = parts[n], parts[n-1] }\nreturn parts",
			"NoMessageFallsBetweenThePartsOfARound", wrongSubscription},
	}...)
}
