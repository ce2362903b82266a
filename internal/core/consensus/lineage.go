package consensus

import (
	"slices"

	"github.com/harrowgate/tappet/internal/core/membership"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/core/recovery"
	"github.com/harrowgate/tappet/internal/wire"
)

// R8. A sole voter commits without anybody's answer. If its disk is from before the group grew, it makes
// a second history, whose positions may be the very ones of the first. Only an operator can rule that out (R4), and
// this file limits the harm if they are wrong. It listens before it stands, and a vouch begins a lineage. Replicas of two lineages only tell each other so.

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
	listensUntil int                // a tick
	accompanied  bool               // it has had other voters since it listened
	sure         bool               // it has led since its start, or has been vouched for
	warned       bool               // see Warn
	answered     []placement.NodeID // whose reports it has had
	exposed      bool               // a peer has shown that it has forgotten something

	outgrown bool // its group is of another lineage, which has all of its log
	strayed  bool // its group is of another lineage, and it may hold writes that no other replica has
}

func (r *Replica) tickLineage() {
	r.accompanied = r.accompanied || r.host.Ticks() >= r.listensUntil && !r.config.Alone(r.id)
	r.sure = r.sure || r.lead != nil
}

// Lone reports whether the replica started as its group's only voter, and still is.
func (r *Replica) Lone() bool { return !r.accompanied && r.config.Alone(r.id) }

// listening keeps the replica from standing. It must still notice that a leader has gone, or it would never ask.
func (r *Replica) listening() bool {
	return r.leader == 0 && (r.Lone() && r.host.Ticks() < r.listensUntil || r.heldBack())
}

func (r *Replica) heldBack() bool { return r.Lone() && !r.sure && r.warned }

// Warn says whether the node has a sign that its cluster may have gone on without this disk.
func (r *Replica) Warn(warned bool) { r.warned = warned }

// behindMap reports whether the map knows of a step that a sole voter's log would have, if the group had taken it.
func (r *Replica) behindMap() bool {
	return r.target.Epoch > r.config.Target.Epoch || !r.wanted.Moving()
}

// AwaitsAnswers is such a sign. The group may have grown onto any node of its move, and only that node need know.
func (r *Replica) AwaitsAnswers() bool {
	silent := func(node placement.NodeID) bool { return node != r.host.Self() && !slices.Contains(r.answered, node) }
	return r.Lone() && !r.sure && r.behindMap() && slices.ContainsFunc(slices.Concat(r.target.Nodes, r.wanted.Former), silent)
}

func (r *Replica) noteAnswer(node placement.NodeID) {
	if r.Lone() && !slices.Contains(r.answered, node) {
		r.answered = append(r.answered, node)
	}
}

// Exposed reports whether a peer has shown, since the start, that the disk is old.
func (r *Replica) Exposed() bool { return r.exposed }

// ShareExposure is for every replica on such a disk. Nobody else could tell one whose group has yet to grow.
func (r *Replica) ShareExposure() {
	if r.Lone() {
		r.fallBehind()
	}
}

// isolated reports whether the replica knows of no other node that has, or is to have, a part in its group.
func (r *Replica) isolated() bool { return r.config.Alone(r.id) && len(r.acquaintances()) == 1 }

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

// onForeignReport finds out whether this replica is the one that is out of place. An ancestry goes by index,
// which a stray may have used for other entries. So the word of another lineage never costs a group of several a log.
func (r *Replica) onForeignReport(m *Message) {
	if !r.target.Has(m.From.Node()) {
		return
	}
	r.noteAnswer(m.From.Node())
	r.process()
	switch alone := r.config.Alone(r.id); {
	case r.ancestry.includes(m.Lineage, m.Config.Index): // its own past is no news
		return
	case alone && r.behindMap() && m.Ancestry.includes(r.lineage, r.log.last().Index):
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
	if r.standing != recovery.Amnesiac || r.vouched {
		r.expose("this disk is from before its cluster grew")
		r.endRun()
		r.startRaft()
	}
}

// Outgrown reports whether the replica's group has all of its log, but in another lineage. An empty one is to take its place.
func (r *Replica) Outgrown() bool { return r.outgrown }
