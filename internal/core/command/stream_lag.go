package command

import "github.com/harrowgate/tappet/internal/core/kv"

// A census is what a stream knows about all the entries that it has ever had. From it follows how many a group has read,
// and so its lag. Deletions can hide that, and it is then unknown in the same cases as in Valkey.
type census struct {
	length, added            int64
	first, last, lastDeleted entryID // The first is zero if no entry is left.
}

func (s stream) census() census {
	h, entries := s.header(), s.entries()
	n := int64(entries.len())
	return census{n, n + h.removed, s.edge(entries, kv.Ascending), s.lastID(), h.lastDeleted}
}

// hasGapFrom reports whether an entry has been deleted at or above an id.
func (n census) hasGapFrom(id entryID) bool {
	return n.length > 0 && n.lastDeleted != entryID{} && !n.lastDeleted.before(id)
}

// countUpTo returns how many entries were added up to an id, which is known only at the ends of the stream.
func (n census) countUpTo(id entryID) int64 {
	switch {
	case n.added == 0, n.length == 0 && !n.last.before(id):
		return n.added
	case id != entryID{} && id.before(n.lastDeleted):
		return unknownCount
	case id == n.last:
		return n.added
	case n.last.before(id), n.first.before(id), n.hasGapFrom(n.first):
		return unknownCount
	case id == n.first:
		return n.added - n.length + 1
	}
	return n.added - n.length
}

// advance returns a group's progress once it has read the next entry.
func (n census) advance(p progress, next entryID) progress {
	if p.read == unknownCount || p.last.before(n.first) || n.hasGapFrom(p.last) {
		return progress{n.countUpTo(next), next}
	}
	return progress{p.read + 1, next}
}

// lag returns how many entries a group has yet to read.
func (n census) lag(p progress) (_ int64, known bool) {
	if n.added == 0 || p.read == unknownCount || n.hasGapFrom(p.last) {
		p.read = n.countUpTo(p.last)
	}
	return n.added - p.read, p.read != unknownCount
}
