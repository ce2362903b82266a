package planted

const wrongFeed = "a feed went wrong"

func init() {
	plantedBugs = append(plantedBugs, []plantedBug{
		{"a sweep that takes an owed key",
			"core/kv/feeds.go", "slot.keys.keepExpired(len(slot.declared.Feeds) > 0)", "slot.keys.keepExpired(len(slot.declared.Feeds) > 0 && !BUG)",
			"FeedsInARush", wrongFeed},
		{"a write that does not report an expiry first",
			"core/kv/edits.go", "tx.reapWithParty(key, h.expiry)", "if !BUG { tx.reapWithParty(key, h.expiry) }",
			"FeedsInARush", wrongFeed},
		{"an expiry that is reported, and stays owed",
			"core/kv/owed.go", "tx.writeUnnoted(removal)", "if !BUG || len(tx.draft.effects) > 0 { tx.writeUnnoted(removal) }",
			"FeedsInARush", wrongFeed},
	}...)
}
