package consensus

import (
	"slices"

	"github.com/harrowgate/tappet/internal/core/membership"
	"github.com/harrowgate/tappet/internal/core/recovery"
	"github.com/harrowgate/tappet/internal/wire"
)

// R8. A sole voter commits without anybody's answer. If its disk is from before the group grew, it makes
// a second history, whose positions may be the very ones of the first. So it listens before it stands,
// and whenever it is taken at its word it begins a lineage. Replicas of two lineages only tell each other so.

// ListenTicks is how long a sole voter that has started gives any other node to call. They try twice a second.
const ListenTicks = 100

// anyLineage is what an empty replica says. No generation has this value.
const anyLineage membership.Generation = 1

// forksMax is how many are remembered. A disk from before those is left for the operator.
const forksMax = 64

// An Ancestry says where a history left each of its earlier lineages, oldest first. It is immutable.
type Ancestry []fork

type fork struct {
	lineage membership.Generation
	end     uint64 // the last index of it that the history has
}

// includes reports whether the history has all that a lineage had up to the index.
func (a Ancestry) includes(lineage membership.Generation, index uint64) bool {
	return slices.ContainsFunc(a, func(f fork) bool { return f.lineage == lineage && index <= f.end })
}

func (a Ancestry) append(b []byte) []byte {
	b = wire.AppendUints(b, uint64(len(a)))
	for _, f := range a {
		b = wire.AppendUints(b, uint64(f.lineage), f.end)
	}
	return b
}

func decodeAncestry(d *wire.Decoder) (a Ancestry) {
	for range d.Count() {
		a = append(a, fork{membership.Generation(d.Uint()), d.Uint()})
	}
	return a
}

type lineages struct {
	listensUntil int  // a tick
	outgrown     bool // its group is of another lineage, which has all of its log
	strayed      bool // its group is of another lineage, and it may hold writes that no other replica has
}

func (r *Replica) listening() bool { return r.host.Ticks() < r.listensUntil && r.config.Alone(r.id) }

// HearOfNewerMap has a replica that is listening go on with that. Only the map can tell it whom to ask.
func (r *Replica) HearOfNewerMap() {
	if r.listening() {
		r.listensUntil = r.host.Ticks() + ListenTicks
	}
}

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
	remembered := r.ancestry[max(0, len(r.ancestry)+1-forksMax):]
	r.ancestry = append(slices.Clip(remembered), fork{r.lineage, r.log.last().Index})
	r.lineage = r.generation
	r.writeEntries(nil)
	r.writeAncestry()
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

// onForeignReport finds out whether this replica is the one that is out of place. Which lineage
// began later does not say which has the last writes, so a log is given up only if the other history has it all.
func (r *Replica) onForeignReport(m *Message) {
	if !r.target.Has(m.From.Node()) || r.ancestry.includes(m.Lineage, m.Config.Index) { // its own past is no news
		return
	}
	r.process()
	switch alone := r.config.Alone(r.id); {
	case !alone && m.Config.Alone(m.From): // the sender may be the stray, with other entries at these positions
		return
	case m.Ancestry.includes(r.lineage, r.log.last().Index):
		r.outgrown = true
	case alone || m.Config.Has(r.id):
		r.strayed = true
	default:
		return
	}
	r.rumoured, r.rumouredAt = m.Leader, r.lostTicks
	r.fallBehind()
}

// fallBehind is for a replica whose group has gone on without it, as it could not have if this disk were current.
func (r *Replica) fallBehind() {
	if r.standing != recovery.Amnesiac {
		r.expose("this disk is from before its cluster grew")
		r.startRaft()
	}
}

// Outgrown reports whether the replica's group has all of its log, but in another lineage. An empty one is to take its place.
func (r *Replica) Outgrown() bool { return r.outgrown }
