package front

import "maps"

// shrunk returns a map from which an entry has just been deleted, or a copy of it once it has lost more entries than it has.
// A Go map never gives back its room, and the accounts count only the entries. The caller keeps the count of deletions.
func shrunk[K comparable, V any](m map[K]V, deletions *int) map[K]V {
	const few = 8
	if *deletions++; *deletions <= max(len(m), few) {
		return m
	}
	*deletions = 0
	return maps.Collect(maps.All(m))
}
