// Package recovery decides what the word of a replica is worth when its disk
// may have gone back in time. It is rules R2, R4 and R5 of spec/README.md.
//
// Raft assumes that a member remembers its votes and acknowledgements. One that
// cannot be sure goes on as before, but marks all that it says. Since at most
// one disk deceives at a time, a quorum is trusted if it would hold with any
// one such member left out: Raft then runs as if the deceiver were down.
//
// A replica in doubt draws a new generation, and the doubt ends when it holds a committed
// entry that records it. That entry was made after it started. Whatever it has forgotten that it
// acknowledged comes earlier. Whoever it has forgotten that it voted for lacks the entry, and cannot win.
//
// The entry also disowns every older copy of the replica, such as one that was left on another
// machine and seems sound there. It was committed without the replica's word, so in any majority
// with that copy someone else holds it. Only such a holder can lead, and it does not count the copy.
package recovery

import (
	"slices"

	"github.com/harrowgate/tappet/internal/core/membership"
)

// A Standing is how far a replica may trust its memory. The values are on disks and wires.
type Standing uint8

const (
	Sound    Standing = iota // it has forgotten nothing that matters
	Suspect                  // it may have, and cannot tell
	Amnesiac                 // it knows that it has, so its word counts for nothing
)

// A Mark is on all that a replica says.
type Mark struct {
	// Incarnation is drawn at random at each start, and is never 0.
	Incarnation uint64
	Standing    Standing
	// Generation tells at most the home until it is on disk, so that the log outdates only a disk that went back.
	Generation membership.Generation
}

// A Roll notes when one replica first heard of each unsound incarnation, its own included.
type Roll struct{ notes []note }

// There is at most one note for a node.
type note struct {
	id membership.ID
	Mark
	since uint64 // a term
}

func (r *Roll) find(id membership.ID) *note {
	for i := range r.notes {
		if r.notes[i].id == id {
			return &r.notes[i]
		}
	}
	return nil
}

// Hear takes note of the mark on a message, before the message has any effect.
func (r *Roll) Hear(from membership.ID, mark Mark, term uint64) {
	known := r.find(from)
	switch {
	case known != nil && known.Incarnation == mark.Incarnation:
		known.Standing = min(known.Standing, mark.Standing) // it only improves, but messages overtake
	case known != nil || mark.Standing != Sound:
		r.notes = slices.DeleteFunc(r.notes, func(n note) bool { return n.id.Node() == from.Node() })
		r.notes = append(r.notes, note{from, mark, term})
	}
}

// Latest returns the standing that the member was last heard to have.
func (r *Roll) Latest(id membership.ID) Standing {
	if known := r.find(id); known != nil {
		return known.Standing
	}
	return Sound
}

// Weigh returns what an answer counts as in a term. Its mark must be the last one heard.
//
// A suspect counts only if it was heard of before the term began. All that count
// were then suspects at one instant, and only one of them can be deceiving.
func (r *Roll) Weigh(from membership.ID, standing Standing, term uint64) Standing {
	if standing == Suspect && r.find(from).since >= term {
		return Amnesiac
	}
	return standing
}
