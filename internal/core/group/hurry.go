package group

import (
	"maps"
	"time"

	"github.com/dchest/siphash"
)

// Over slow links, a read whose keys keep changing has no time for all its peeks. So it hurries: it borrows without them.
// But a loan is exclusive, and one write would put every reader of its key in a queue for one. So of the reads of a key that are
// under way together, only one hurries. The others peek again, which they can all do at once.

const (
	// peeksWithin is how soon a read must learn of a change to have time for both another peek and a loan.
	peeksWithin = Deadline / 3
	starvedMax  = 1 << 10
	hurriedMax  = 1 << 16
)

// haste is what a home knows of slow reads. Reads and keys go by their hashes.
type haste struct {
	starved map[uint64]bool          // These reads met a change and ran out of time. Each tries to hurry when it comes again.
	hurried map[uint64]time.Duration // When the last read that hurried for a key ended, or must end.
}

func (r *reign) hash(b []byte) uint64 { return siphash.Hash(r.leadership, 0, b) }

// hurry has a read borrow from now on, unless another has hurried for one of its keys since it began.
func (r *reign) hurry(a *attempt) {
	if len(r.hurried) >= hurriedMax {
		return
	}
	for key := range a.Borrowing.FarKeys() {
		if r.hurried[r.hash(key)] > a.began {
			return
		}
	}
	a.hurriedIn = r
	r.noteHurried(a, a.deadline)
}

func (r *reign) noteHurried(a *attempt, until time.Duration) {
	if r.hurried == nil {
		r.hurried = map[uint64]time.Duration{}
	}
	for key := range a.Borrowing.FarKeys() {
		r.hurried[r.hash(key)] = until
	}
}

// forgetHurried drops what is older than any read.
func (h *haste) forgetHurried(now time.Duration) {
	maps.DeleteFunc(h.hurried, func(_ uint64, until time.Duration) bool { return until+Deadline < now })
	if len(h.hurried) == 0 {
		h.hurried = nil // Maps never shrink.
	}
}

func (r *reign) noteStarved(a *attempt) {
	if a.peeks == 0 && a.hurriedIn == nil {
		return
	}
	if r.starved == nil || len(r.starved) >= starvedMax {
		r.starved = map[uint64]bool{}
	}
	r.starved[r.hash(a.Encoded())] = true
}

func (r *reign) wasStarved(req *Request) bool {
	if len(r.starved) == 0 || req.Writes() {
		return false
	}
	hash := r.hash(req.Encoded())
	defer delete(r.starved, hash)
	return r.starved[hash]
}
