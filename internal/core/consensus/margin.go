package consensus

import (
	"slices"
	"time"

	"github.com/harrowgate/tappet/internal/core/membership"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// Only the leader knows whether its group can commit, for only it hears the
// acknowledgements. All health signals repeat what it says here, and package
// leading goes by the same Wait.

const (
	// Voters get dueTicks for an entry or a round, and more where most disks or links are slow. The most is still well within a request's deadline.
	dueTicks, dueTicksMax = 25, 65
	noteTicks             = 5 // between a leader's notes of the end of its log
	// probationTicksMax still covers the wait for the next look, and ends within the 2 s for which a leader may be wrong.
	probationTicksMax = dueTicksMax + noteTicks + dueTicks
)

// A Margin says how far a group is from stopping. The zero value is a group that has stopped.
type Margin struct {
	Commits bool `json:"commits,omitempty"` // it could commit a write now
	Spare   int  `json:"spare,omitempty"`   // how many more nodes it could lose, whichever they are
	// Lacks lists the voters' nodes that would be of no help.
	Lacks []placement.NodeID `json:"lacks,omitempty"`
}

// demands is what a leader has asked of its voters, and when.
type demands struct {
	index, round uint64 // all that it had asked by some tick, which a majority has yet to answer,
	ticks        int    // and for how long they have not
	wait         time.Duration
	tickedAt     time.Duration

	allowedTicks int
	ends         [dueTicksMax/noteTicks + 1]uint64 // of its log, the latest first
}

// firstDemands takes the log that a leader begins with as due already.
func firstDemands(end uint64, now time.Duration) demands {
	d := demands{tickedAt: now, allowedTicks: dueTicks}
	for i := range d.ends {
		d.ends[i] = end
	}
	return d
}

func (r *Replica) tickDemands() {
	l, d := r.lead, &r.lead.demands
	if r.met() {
		d.index, d.round, d.ticks, d.wait = r.log.last().Index, l.wantedRound, 0, 0
	} else { // one that was paused has yet to listen
		d.ticks, d.wait = d.ticks+1, d.wait+max(TickInterval, min(r.host.Now()-d.tickedAt, liveTicks*TickInterval))
	}
	d.tickedAt = r.host.Now()
	if l.ticks%noteTicks == 0 {
		copy(d.ends[1:], d.ends[:])
		d.ends[0], d.allowedTicks = r.log.last().Index, min(dueTicks+r.syncTicks()+r.roundTripTicks(), dueTicksMax)
	}
	if l.ticks%dueTicks != 0 {
		return
	}
	// A voter that cannot keep up may still catch up now and then, by a snapshot. It is
	// no spare until it has stayed level for longer than it would take to be late again.
	for i := range l.followers {
		if f := &l.followers[i]; r.late(f.id) {
			f.probationUntil = l.ticks + min(d.allowedTicks+2*dueTicks, probationTicksMax)
		}
	}
}

// Wait is how long the leader's oldest entry or round has waited, at least. The replica must lead.
func (r *Replica) Wait() time.Duration {
	if r.lead.demands.wait == 0 || r.met() {
		return 0
	}
	return r.lead.demands.wait
}

func (r *Replica) met() bool {
	return r.commit >= r.lead.demands.index && r.Confirmed() >= r.lead.demands.round
}

// Stalled reports whether the replica leads, and its entries have waited far too long.
func (r *Replica) Stalled() bool {
	return r.lead != nil && r.Wait() >= stallTicks*TickInterval && !r.Idle()
}

func (r *Replica) late(id membership.ID) bool {
	d := &r.lead.demands
	// A voter that is farther than the others gets a busy group's entries once in each of its round trips.
	far := min(dueTicks+int(r.host.Health(id.Node()).Distance/TickInterval), dueTicksMax)
	return r.tracked(id).Match < d.ends[max(d.allowedTicks, far)/noteTicks]
}

func (r *Replica) margin() Margin {
	if !r.Serving() {
		return Margin{}
	}
	able := slices.DeleteFunc(r.config.Members(), func(id membership.ID) bool { return !r.able(id) })
	if m := r.marginWith(slices.DeleteFunc(slices.Clone(able), r.onProbation)); m.Commits {
		return m
	}
	m := r.marginWith(able)
	m.Spare = 0
	return m
}

func (r *Replica) marginWith(able []membership.ID) (m Margin) {
	c := &r.config
	for _, node := range membership.Nodes(slices.Concat(c.Voters, c.Outgoing)) {
		if !slices.ContainsFunc(able, func(id membership.ID) bool { return id.Node() == node && c.Votes(id) }) {
			m.Lacks = append(m.Lacks, node)
		}
	}
	spare := min(surplus(c.Voters, able), surplus(c.Outgoing, able))
	m.Commits = spare >= 0 && r.Wait() < time.Duration(r.lead.demands.allowedTicks)*TickInterval
	// The voters that it reaches may not reach each other.
	carriesOn := func(id membership.ID) bool {
		return id != r.id && c.Votes(id) && r.host.CouldCommit(id.Node(), c, r.id.Node())
	}
	if m.Commits && slices.ContainsFunc(able, carriesOn) {
		// This leader does without the former voters, but the election of the next may need them.
		m.Spare = max(0, min(spare, surplus(c.Former, able)))
	}
	return m
}

// surplus is how many more of the voters are able than make a majority. An empty set limits nothing.
func surplus(voters, able []membership.ID) int {
	if len(voters) == 0 {
		return len(able)
	}
	n := -membership.Majority(len(voters))
	for _, id := range voters {
		if slices.Contains(able, id) {
			n++
		}
	}
	return n
}

// able reports whether a voter would acknowledge a write promptly, and be believed.
// In an idle group its log shows nothing, so its node's word on its disk counts too.
func (r *Replica) able(id membership.ID) bool {
	health := r.host.Health(id.Node())
	answers := id == r.id || health.Linked && r.live(r.follower(id))
	return answers && health.Stores && !r.late(id)
}

func (r *Replica) onProbation(id membership.ID) bool {
	return id != r.id && r.lead.ticks < r.follower(id).probationUntil
}
