package consensus

import (
	"github.com/harrowgate/tappet/internal/core/membership"
	"github.com/harrowgate/tappet/internal/core/recovery"
)

// This file is a replica's own side of package recovery: how it comes to doubt its disk, and to trust it again.

func (r *Replica) mark() recovery.Mark {
	mark := recovery.Mark{Incarnation: r.incarnation, Standing: r.standing}
	if r.standing == recovery.Sound || r.settled() {
		mark.Generation = r.generation
	} else if r.standing == recovery.Suspect { // whose home was on the disk before it drew
		mark.Generation = r.generation.FirstInHome()
	}
	return mark
}

// settled reports whether the replica's generation and its configuration are on its disk, if it has one.
func (r *Replica) settled() bool { return r.settledBy <= r.host.Synced() }

// incarnate is R2.
func (r *Replica) incarnate() {
	r.incarnation = r.host.Random() | 1
	r.roll.Hear(r.id, r.mark(), r.term)
	if r.standing != recovery.Sound {
		r.drawGeneration()
	}
}

func (r *Replica) drawGeneration() {
	if r.copied {
		r.generation = r.generation.NextHome()
	}
	r.generation = r.generation.Next(r.host.Random())
	if !r.provisional() {
		r.writeStanding()
		r.settledBy = r.written
	}
}

// thinksItselfSound holds while a vouch waits, too: evidence against that may be shown only once.
func (r *Replica) thinksItselfSound() bool { return r.standing == recovery.Sound || r.vouched }

// expose is for a replica whose word counted, and has been shown that it has forgotten something.
func (r *Replica) expose(evidence string) {
	r.logger().Error(evidence + "; it will not count until it has caught up")
	r.standing, r.vouched = recovery.Amnesiac, false
	r.incarnate() // since an incarnation's standing only improves
}

// outdated reports whether the log has it that a copy of a sender has run since. If the sender thinks itself
// sound, any later generation shows that (R5). A suspect may have drawn one itself, but not in a later home (R9).
func (r *Replica) outdated(id membership.ID, mark recovery.Mark) bool {
	recorded := r.recorded.Of(id)
	return mark.Standing == recovery.Sound && recorded.After(mark.Generation) || recorded.InLaterHome(mark.Generation)
}

// compareGeneration is the replica's own side of R5. It is given what some log records of it.
func (r *Replica) compareGeneration(recorded membership.Generation) {
	switch sound := r.thinksItselfSound(); {
	case sound && recorded.After(r.generation), r.standing == recovery.Suspect && recorded.InLaterHome(r.generation):
		r.generation = recorded
		r.expose("a copy of this disk has run since")
	case !sound && recorded != r.generation && !r.generation.Replaces(recorded): // another copy got that far first
		r.generation = recorded
		r.drawGeneration()
	}
}

// reviewStanding is R5.
func (r *Replica) reviewStanding() {
	if r.vouched && !r.overlong {
		r.vouched = false
		r.Vouch(recovery.Amnesiac)
	}
	r.compareGeneration(r.recorded.Of(r.id))
	switch {
	case r.standing == recovery.Sound || r.config.Generations.Of(r.id) != r.generation:
	case r.provisional():
		if r.mayWriteBase() {
			r.writeStanding()
		}
	case r.settled():
		r.clearDoubt()
	}
}

func (r *Replica) clearDoubt() {
	if r.standing != recovery.Sound {
		r.logger().Debug("trusts its disk again")
		r.standing, r.copied = recovery.Sound, false
		r.roll.Hear(r.id, r.mark(), r.term)
		r.writeStanding()
		if r.lead != nil { // it has acknowledged its own entries in doubt, and nothing would ask it again
			r.hold(Message{Kind: AppendReply, To: r.id, Term: r.term, Index: r.log.last().Index})
		}
	}
}

// Vouch takes an operator's word that the disk has forgotten nothing, unless it is a copy, or its standing is worse than they have allowed for.
func (r *Replica) Vouch(worst recovery.Standing) {
	if r.standing == recovery.Sound || r.standing > worst || r.copied {
		return
	}
	if r.generation.IsLevel() { // which it shares with the whole disk
		r.drawGeneration()
	}
	if r.provisional() && !r.mayWriteBase() {
		r.vouched = true
		return
	}
	r.clearDoubt()
}

// onHeartbeat is R6. The library would believe the commit index unchecked,
// since this replica has acknowledged that much; but it may have forgotten.
func (r *Replica) onHeartbeat(m *Message) {
	checked := *m
	if m.Term >= r.term && !r.holds(Position{m.LogTerm, m.Commit}) {
		checked.Commit = 0
		if r.thinksItselfSound() && !m.Reject {
			r.expose("the leader has an acknowledgement that this disk has forgotten")
		}
		r.hold(Message{Kind: AppendReply, To: m.From, Term: m.Term, Index: m.Commit, Reject: true}) // an idle leader would never find out
	}
	r.show(&checked)
}

// holds reports whether the log has, or has had, an entry that is known to be committed.
func (r *Replica) holds(committed Position) bool {
	return committed.Index <= r.commit || r.log.termAt(committed.Index) == committed.Term
}

// Incarnation returns a random number that this replica drew for itself, and that only its peers are told.
func (r *Replica) Incarnation() uint64 { return r.incarnation }
