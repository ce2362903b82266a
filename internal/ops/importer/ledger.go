package importer

import (
	"hash/maphash"
	"sync"

	"github.com/harrowgate/tappet/internal/core/placement"
)

// A ledger remembers the keys that an import has dealt with, by 128 bits of a hash. It takes about 100 bytes of memory for each.
type ledger struct {
	mu      sync.Mutex
	entries map[keyHash]entry
}

type keyHash [2]uint64

type entry struct {
	written    summary // This is what the import last wrote, if anything.
	expires    int64   // The source's key was found to last at least until then. It is 0 if no expiry was seen.
	met        bool    // The first pass has come to it.
	wasPresent bool    // The first pass found that the target had the key.
	visited    bool    // The second pass has come to it.
}

var secondSeed = maphash.MakeSeed()

// edit returns the entry as it was before.
func (l *ledger) edit(db placement.Database, key string, change func(*entry)) (old entry) {
	hash := keyHash{maphash.String(seed, key), maphash.String(secondSeed, key) + uint64(db)}
	l.mu.Lock()
	defer l.mu.Unlock()
	old = l.entries[hash]
	changed := old
	if change(&changed); changed != old {
		l.entries[hash] = changed
	}
	return old
}

func (l *ledger) get(db placement.Database, key string) entry {
	return l.edit(db, key, func(*entry) {})
}

func (l *ledger) note(db placement.Database, key string, written summary) {
	l.edit(db, key, func(e *entry) { e.written, e.expires = written, written.earliest })
}

func (l *ledger) notePresent(db placement.Database, key string, original summary) {
	l.edit(db, key, func(e *entry) { e.wasPresent, e.expires = true, original.earliest })
}

// vanished is for a key that the source lacks. It reports whether the source had it during this import, and it was not yet due to expire.
func (e entry) vanished() bool {
	return (e.met || e.written.exists()) && (e.expires == 0 || e.expires > nowMillis())
}

// meet is visit for the first pass.
func (l *ledger) meet(db placement.Database, key string) bool {
	return !l.edit(db, key, func(e *entry) { e.met = true }).met
}

// visit reports whether this is the first time, since SCAN may give a key twice.
func (l *ledger) visit(db placement.Database, key string) bool {
	return !l.edit(db, key, func(e *entry) { e.visited = true }).visited
}

func (l *ledger) unvisit(db placement.Database, key string) {
	l.edit(db, key, func(e *entry) { e.visited = false })
}

// explains reports whether what the target has is this import's doing, so that nobody else's write would be lost with it.
func (l *ledger) explains(db placement.Database, key string, found summary) bool {
	e := l.get(db, key)
	if e.wasPresent {
		return false
	}
	written := e.written
	hasExpired := written.latest != 0 && written.earliest <= nowMillis()
	return found.isCopyOf(written) || !found.exists() && hasExpired
}
