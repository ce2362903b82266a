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
		{"an owed key missing from a snapshot",
			"core/kv/snapshot.go", "w.expired(r.expiry) && !withExpired", "w.expired(r.expiry) && (BUG || !withExpired)",
			"FeedsInARush", wrongFeed},
		{"an owed key missing from a handoff",
			"core/kv/export.go", "len(s.declared.Feeds) > 0)", "len(s.declared.Feeds) > 0 && !BUG)",
			"FeedsInARush", wrongFeed},
	}...)
}
