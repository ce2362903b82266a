package consensus

import (
	"slices"

	"github.com/harrowgate/tappet/internal/core/membership"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// Only the leader knows whether its group can commit, for only it hears the
// acknowledgements. All health signals repeat what it says here. Nothing in
// the protocol reads it.

const (
	// dueTicks is the least time that voters get for an entry or a round. They get at most twice that.
	dueTicks = 25
	// A voter that cannot keep up may still catch up now and then, by a snapshot. It is
	// no spare until it has stayed level for longer than it would take to be late again.
	probationTicks = 3 * dueTicks
)

// A Margin says how far a group is from stopping. The zero value is a group that has stopped.
type Margin struct {
	Commits bool `json:"commits,omitempty"` // it could commit a write now
	Spare   int  `json:"spare,omitempty"`   // how many more nodes it could lose, whichever they are
	// Lacks lists the voters' nodes that would be of no help.
	Lacks []placement.NodeID `json:"lacks,omitempty"`
}

// A demand is all that a leader had asked of its voters by some moment.
type demand struct{ index, round uint64 }

// demands keeps one that should have been met by now, and the next.
type demands struct{ due, next demand }

func (r *Replica) demand() demand { return demand{r.log.last().Index, r.lead.wantedRound} }

func (r *Replica) tickDemands() {
	l := r.lead
	if l.ticks%dueTicks != 0 {
		return
	}
	l.demands = demands{due: l.demands.next, next: r.demand()}
	for i := range l.followers {
		if f := &l.followers[i]; r.late(f.id) {
			f.probationUntil = l.ticks + probationTicks
		}
	}
}

func (r *Replica) late(id membership.ID) bool { return r.tracked(id).Match < r.lead.demands.due.index }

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
	m.Commits = spare >= 0 && r.Confirmed() >= r.lead.demands.due.round
	if m.Commits {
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
	stores := health.Stores && !health.Full
	return answers && stores && !r.late(id)
}

func (r *Replica) onProbation(id membership.ID) bool {
	return id != r.id && r.lead.ticks < r.follower(id).probationUntil
}
