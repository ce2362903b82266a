// Package shrink gives back the room of a map's deleted entries. Go never does, and Tappet's accounts count only the entries.
package shrink

import "maps"

// Delete deletes a key, and replaces the map with a copy once it has lost more entries than it has. The caller keeps the count of deletions.
func Delete[K comparable, V any](m *map[K]V, key K, deletions *int) {
	const few = 8
	delete(*m, key)
	if *deletions++; *deletions > max(len(*m), few) {
		*m, *deletions = maps.Collect(maps.All(*m)), 0
	}
}
