package consensus

import "github.com/harrowgate/tappet/internal/core/recovery"

// This file is a replica's own side of package recovery: how it comes to doubt its disk, and to trust it again.

func (r *Replica) mark() recovery.Mark {
	return recovery.Mark{Incarnation: r.incarnation, Standing: r.standing}
}

func (r *Replica) moment() recovery.Moment {
	return recovery.Moment{Term: r.term, Index: r.log.last().Index}
}

// incarnate is R2.
func (r *Replica) incarnate() {
	r.incarnation = r.host.Random() | 1
	r.roll.Hear(r.id, r.mark(), r.moment())
}

func (r *Replica) setStanding(s recovery.Standing) {
	r.standing = s
	r.roll.Hear(r.id, r.mark(), r.moment())
	r.writeStanding()
}

func (r *Replica) clearDoubt() {
	if r.standing != recovery.Sound {
		r.logger().Debug("trusts its disk again")
		r.setStanding(recovery.Sound)
	}
}

// Vouch takes an operator's word that the disk has forgotten nothing, unless its standing is worse than they have allowed for.
func (r *Replica) Vouch(worst recovery.Standing) {
	if r.standing > worst {
		return
	}
	if r.standing != recovery.Sound && r.lead != nil {
		r.Propose(nil) // it acknowledged its first entry in doubt, and nothing would ask it again
	}
	r.clearDoubt()
}

// onHeartbeat is R5 and R6. The library would believe the commit index unchecked,
// since this replica has acknowledged that much; but it may have forgotten.
func (r *Replica) onHeartbeat(m *Message) {
	checked := *m
	switch {
	case m.Term < r.term:
	case r.holds(Position{m.LogTerm, m.Commit}):
		if m.Addressee == r.incarnation {
			r.clearDoubt()
		}
	default:
		checked.Commit = 0
		if r.standing == recovery.Sound {
			r.logger().Error("the leader has an acknowledgement that this disk has forgotten; it will not count until it has caught up")
			r.setStanding(recovery.Amnesiac)
			r.incarnate() // after that, since an incarnation's standing only improves
		}
	}
	r.show(&checked)
}

// holds reports whether the log has, or has had, an entry that is known to be committed.
func (r *Replica) holds(committed Position) bool {
	return committed.Index <= r.commit || r.log.termAt(committed.Index) == committed.Term
}
