package replica

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"
)

const (
	liveTicks         = 3 * heartbeatTicks // a follower heard this recently is up
	handOverRestTicks = 100                // between attempts to hand over
)

// leadership is what a replica knows while it leads, for one term.
type leadership struct {
	term        uint64
	current     bool          // it has applied an entry of this term
	clockOffset time.Duration // log time less the monotonic clock
	followers   []follower
	// Followers go on needing the old members until they learn that a change was
	// committed. A majority has that on disk once this later entry is committed too.
	settlesAt uint64

	entry      []byte // to be proposed at the end of this turn
	unproposed queue  // the writes in it
	serial     uint64 // of the next write
	// uncommittedBytes is kept here, not by the library: refusing a write that
	// had been taken in would let later reads overtake the writes before it.
	uncommittedBytes int

	round       uint64 // the latest round of confirmation begun
	unconfirmed queue
	leases      bool
	leasedUntil time.Duration

	ticks      int
	successor  ID  // set while it hands over; new requests wait
	handOverAt int // the earliest tick for that
}

type follower struct {
	id            ID
	votes         bool
	acknowledging bool   // its latest message acknowledged entries
	round         uint64 // the latest that it confirmed
	promised      uint64 // the latest that it confirmed with a promise; see lease.go
	quietTicks    int
	// A learner that has the log up to goal has caught up.
	goal uint64
}

// settled reports whether a majority knows of the leader's latest change of members.
func (r *Replica) settled() bool { return r.lead.current && r.applied.Index >= r.lead.settlesAt }

// follower returns nil unless this replica leads and id is another member.
func (r *Replica) follower(id ID) *follower {
	if r.lead != nil {
		for i := range r.lead.followers {
			if f := &r.lead.followers[i]; f.id == id {
				return f
			}
		}
	}
	return nil
}

// trackFollowers keeps the leader's followers in step with the configuration.
func (r *Replica) trackFollowers() {
	if r.lead == nil {
		return
	}
	var followers []follower
	for _, id := range r.config.members() {
		f := follower{id: id, goal: r.commit}
		if known := r.follower(id); known != nil {
			f = *known
		}
		if f.votes = r.config.votes(id); id != r.id {
			followers = append(followers, f)
		}
	}
	r.lead.followers = followers
	r.renewLease()
}

func (r *Replica) live(id ID) bool {
	f := r.follower(id)
	return id == r.id || f != nil && f.quietTicks < liveTicks
}

// matched returns how much of the log a member has, or 0 if entries are not flowing to it.
func (r *Replica) matched(member ID) (index uint64) {
	r.raft.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		if ID(id) == member && p.State == tracker.StateReplicate {
			index = p.Match
		}
	})
	return index
}

func (r *Replica) tickLeader() {
	l := r.lead
	if l.ticks++; l.ticks == 1 {
		// Fall in step with the host's other groups, so that their heartbeats share a frame.
		for range (r.host.Ticks() - 1) % heartbeatTicks {
			r.raft.Tick()
		}
	}
	for i := range l.followers {
		l.followers[i].quietTicks++
	}
	if l.ticks%heartbeatTicks == 0 && (l.leases || l.unconfirmed.head != nil) {
		r.startRound() // to renew the lease, or in case the last was lost
	}
	if l.successor != 0 && r.raft.BasicStatus().LeadTransferee == raft.None {
		l.successor = 0 // it did not take over in time
	}
	if r.serving() {
		r.proposeTime()
		r.propose()
		if !r.handOver(!r.host.Health(r.host.Self()).Fit) {
			r.changeMembers()
		}
	}
	r.raft.Tick()
}

// GiveWay begins to pass the leadership on, and reports whether it could.
func (r *Replica) GiveWay() bool {
	r.process()
	if !r.serving() {
		return false
	}
	r.propose()
	return r.handOver(true)
}

// handOver passes the leadership on if this node is unfit for it, or if the
// map would have it elsewhere. It reports whether it began to.
func (r *Replica) handOver(unfit bool) bool {
	l, self := r.lead, r.host.Self()
	going := r.host.Health(self).Leaving || !r.wanted.Has(self)
	mustLeave := going || unfit
	mayStay := r.wanted.Leader == self || r.host.MapIsOld() // which may still prefer its predecessor
	if !mustLeave && mayStay || l.ticks < l.handOverAt || r.config.joint() {
		return false
	}
	for _, f := range l.followers {
		node := f.id.Node()
		health, preferred := r.host.Health(node), node == r.wanted.Leader
		// When all are struggling, passing the group back and forth would only add to it.
		better := health.Steady && (preferred || mustLeave && r.wanted.Has(node)) || health.Fit && going && r.wanted.Has(node)
		if !better || !f.votes || !r.live(f.id) || !r.keepsUp(f.id) {
			continue
		}
		if l.successor == 0 || preferred || l.successor.Node() != r.wanted.Leader && r.shuffled(f.id) < r.shuffled(l.successor) {
			l.successor = f.id
		}
	}
	if l.successor == 0 {
		return false
	}
	l.handOverAt = l.ticks + electionTicks + handOverRestTicks
	r.forfeitLease()
	r.raft.TransferLeader(uint64(l.successor))
	return true
}

// keepsUp reports whether a member could have the whole log within moments.
func (r *Replica) keepsUp(member ID) bool {
	const lagEntriesMax = 64
	index := r.matched(member)
	return index > 0 && index+lagEntriesMax >= r.commit
}

// stepDown ends a leadership. Its proposed writes may still be committed by
// the next one, so they go on waiting.
func (r *Replica) stepDown() {
	l := r.lead
	r.lead = nil
	for l.unconfirmed.head != nil {
		r.bounced.push(l.unconfirmed.pop())
	}
	for l.unproposed.head != nil {
		r.endWrite(l.unproposed.pop(), Moved)
	}
}
