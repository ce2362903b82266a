package consensus

import (
	"slices"

	"github.com/harrowgate/tappet/internal/core/membership"
)

const (
	handOverRestTicks = 100 // between attempts to hand over
	lagEntriesMax     = 64  // a successor could have the whole log within moments
)

// GiveWay begins to pass the leadership on, or ends it, and reports whether it could.
func (r *Replica) GiveWay() bool {
	r.process()
	if r.Stalled() { // no successor would get the whole log
		r.resign()
		return true
	}
	return r.Serving() && r.handOver(true)
}

// ResignIfJammed ends a leadership that has no quorum but over jammed links, and reports whether it did.
// A hand-over would be stuck in the same queues.
func (r *Replica) ResignIfJammed() bool {
	jammed := func(f follower) bool { return f.votes && r.host.Health(f.id.Node()).Jammed }
	resigns := r.lead != nil && slices.ContainsFunc(r.lead.followers, jammed) && r.outdone(electionTicks)
	if resigns {
		r.resign()
	}
	return resigns
}

// resign ends a leadership without a word to anyone.
func (r *Replica) resign() {
	r.process()
	if r.lead != nil {
		r.startRaft()
	}
}

// handOver passes the leadership on if this node is unfit for it, or if the
// map would have it elsewhere. It reports whether it began to.
func (r *Replica) handOver(unfit bool) bool {
	l, self := r.lead, r.host.Self()
	going := r.host.Health(self).Leaving || !r.target.Has(self)
	mustLeave := going || unfit
	mayStay := r.wanted.Leader == self || r.host.MapIsOld() // which may still prefer its predecessor
	if !mustLeave && mayStay || l.ticks < l.handOverAt || r.config.Joint() {
		return false
	}
	for i := range l.followers {
		f := &l.followers[i]
		health := r.host.Health(f.id.Node())
		preferred := f.id.Node() == r.wanted.Leader && int(r.shuffled(f.id)>>32%100) < health.Welcome
		// When all are struggling, passing the group back and forth would only add to it.
		better := health.Steady && (preferred || mustLeave) || health.Fit && going
		if better && r.couldSucceed(f) && (l.successor == 0 || r.order(f.id) < r.order(l.successor)) {
			l.successor = f.id
		}
	}
	if l.successor == 0 {
		return false
	}
	l.handOverAt = l.ticks + electionTicks + handOverRestTicks
	r.forfeitLease()
	r.stir().TransferLeader(uint64(l.successor))
	return true
}

func (r *Replica) couldSucceed(f *follower) bool {
	return f.votes && r.target.Has(f.id.Node()) && r.live(f) && r.keepsUp(f.id)
}

func (r *Replica) keepsUp(member membership.ID) bool {
	index := r.flowedTo(member)
	return index > 0 && index+lagEntriesMax >= r.commit
}
