package importer

import (
	"errors"
	"hash/maphash"
	"sync"
)

// A ledger remembers the keys that a run has dealt with, by 128 bits of a hash. It takes about 100 bytes of memory for each.
type ledger struct {
	// check counts the passes that compare, of which a run that follows its source may need several. It changes only between passes.
	check uint32
	parts [64]struct {
		sync.Mutex
		entries map[keyHash]entry
		_       [48]byte // Each has a cache line.
	}
}

type keyHash [2]uint64

type entry struct {
	written    summary // This is what the run last wrote, if anything.
	expires    int64   // The source's key was found to last at least until then. It is 0 if no expiry was seen.
	visitedIn  uint32  // This is the last check that has come to it.
	equalIn    uint32  // A follower has found it equal since this check began.
	met        bool    // The first pass has come to it.
	isInDoubt  bool    // The target has not said whether it took a write of it.
	wasPresent bool    // The first pass found that the target had the key.
}

var secondSeed = maphash.MakeSeed()

// edit returns the entry as it was before.
func (l *ledger) edit(n name, change func(entry) entry) (old entry) {
	hash := keyHash{maphash.String(seed, n.key), maphash.String(secondSeed, n.key) + uint64(n.database)}
	part := &l.parts[hash[0]%uint64(len(l.parts))]
	part.Lock()
	defer part.Unlock()
	old = part.entries[hash]
	switch changed := change(old); {
	case changed == old:
	case changed == entry{}:
		delete(part.entries, hash)
	case part.entries == nil:
		part.entries = map[keyHash]entry{hash: changed}
	default:
		part.entries[hash] = changed
	}
	return old
}

func (l *ledger) get(n name) entry {
	return l.edit(n, func(e entry) entry { return e })
}

func (l *ledger) note(n name, written summary) {
	l.edit(n, func(e entry) entry {
		e.written, e.expires = written, written.expires()
		return e
	})
}

func (l *ledger) notePresent(n name, original summary) {
	l.edit(n, func(e entry) entry {
		e.wasPresent, e.expires = true, original.expires()
		return e
	})
}

// noteFailure takes the error of a write.
func (l *ledger) noteFailure(n name, err error) {
	if errors.Is(err, errUncertain) {
		l.edit(n, func(e entry) entry {
			e.isInDoubt = true
			return e
		})
	}
}

// mayHaveCopy reports whether the target may have a value that this run has written.
func (e entry) mayHaveCopy() bool { return e.written.exists() || e.isInDoubt }

// vanished is for a key that the source lacks. It reports whether the source had it during this run, and it was not yet due to expire.
func (e entry) vanished() bool {
	return (e.met || e.written.exists()) && (e.expires == 0 || e.expires > nowMillis())
}

// meet is visit for the first pass.
func (l *ledger) meet(n name) bool {
	return !l.edit(n, func(e entry) entry {
		e.met = true
		return e
	}).met
}

// visit reports whether this is the first time in this check, since SCAN may give a key twice.
func (l *ledger) visit(n name) bool { return l.setVisited(n, l.check) != l.check }

func (l *ledger) unvisit(n name) { l.setVisited(n, 0) }

func (l *ledger) setVisited(n name, check uint32) (before uint32) {
	return l.edit(n, func(e entry) entry {
		e.visitedIn = check
		return e
	}).visitedIn
}

// explains reports whether what the target has is this run's doing, so that nobody else's write would be lost with it.
func (l *ledger) explains(n name, found summary) bool {
	e := l.get(n)
	if e.wasPresent {
		return false
	}
	found.claims = e.written.claims // A slow write or a step of the target's clocks changes those too.
	return found.isCopyOf(e.written) || !found.exists() && e.written.mayHaveExpired()
}
