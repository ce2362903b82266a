package consensus

import (
	"github.com/harrowgate/tappet/internal/core/membership"
	"github.com/harrowgate/tappet/internal/core/recovery"
)

// R8. A sole voter commits without anybody's answer. If its disk is from before the group grew, it makes
// a second history, whose positions may be the very ones of the first. So it listens before it stands,
// and whenever it is taken at its word it begins a lineage. Replicas of two lineages only tell each other so.

// ListenTicks is how long a sole voter that has started gives any other node to call. They try twice a second.
const ListenTicks = 100

// anyLineage is what an empty replica says. No generation has this value.
const anyLineage membership.Generation = 1

type lineages struct {
	listensUntil int  // a tick
	outgrown     bool // its group has a later lineage
	strayed      bool // its own is no earlier than its group's, so it may hold writes that no other replica has
}

func (r *Replica) listening() bool { return r.host.Ticks() < r.listensUntil && r.config.Alone(r.id) }

// isolated reports whether the replica knows of no other node that has, or is to have, a part in its group.
func (r *Replica) isolated() bool { return r.config.Alone(r.id) && len(r.acquaintances()) == 1 }

// TakeOwnWord is for a cluster's only node, once it has asked whoever it can. Nobody else could ever end its doubt.
func (r *Replica) TakeOwnWord() {
	if r.isolated() {
		r.Vouch(recovery.Suspect)
	}
}

// beginLineage names it by the generation, which no other start has drawn. It goes to disk before the standing does.
func (r *Replica) beginLineage() {
	r.lineage = r.generation
	r.writeEntries(nil)
}

func (r *Replica) spokenLineage() membership.Generation {
	if r.config.Index == 0 {
		return anyLineage
	}
	return r.lineage
}

// foreign reports whether a message comes from another history of the group.
func (r *Replica) foreign(m *Message) bool {
	own := r.spokenLineage()
	return m.Lineage != own && m.Lineage != anyLineage && own != anyLineage
}

// onForeignReport finds out whether this replica is the one that is out of place. A node that
// has left the group may be of an earlier lineage, and a stray's configuration lists only itself.
func (r *Replica) onForeignReport(m *Message) {
	if !r.target.Has(m.From.Node()) || !r.config.Alone(r.id) && !m.Config.Has(r.id) {
		return
	}
	r.process()
	r.rumoured, r.rumouredAt = m.Leader, r.lostTicks
	r.outgrown = m.Lineage.After(r.lineage)
	r.strayed = !r.outgrown
	r.fallBehind()
}

// fallBehind is for a replica whose group has gone on without it, as it could not have if this disk were current.
func (r *Replica) fallBehind() {
	if r.standing != recovery.Amnesiac {
		r.expose("this disk is from before its cluster grew")
		r.startRaft()
	}
}

// Outgrown reports whether the replica's log can never be its group's. An empty one is to take its place.
func (r *Replica) Outgrown() bool { return r.outgrown }
