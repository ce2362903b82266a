package consensus

import (
	"cmp"
	"slices"

	"github.com/harrowgate/tappet/internal/core/membership"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// Package leading decides when a leadership should end. This file is all that it can ask for.

const lagEntriesMax = 64 // a successor could have the whole log within moments

// Preferred returns the node that the map would have lead.
func (r *Replica) Preferred() placement.NodeID { return r.wanted.Leader }

// Going reports whether the group is moving off this node.
func (r *Replica) Going() bool { return !r.target.Has(r.host.Self()) }

// Successors lists the nodes that could take over now, in the order in which they would stand.
func (r *Replica) Successors() (nodes []placement.NodeID) {
	r.process()
	if !r.Serving() || r.config.Joint() {
		return nil
	}
	ids := slices.DeleteFunc(slices.Clone(r.config.Voters), func(id membership.ID) bool { return !r.couldSucceed(id) })
	slices.SortFunc(ids, r.byOrder)
	for _, id := range ids {
		nodes = append(nodes, id.Node())
	}
	return nodes
}

func (r *Replica) couldSucceed(id membership.ID) bool {
	f, index := r.follower(id), r.flowedTo(id)
	return f != nil && !r.isOdd(id) && r.target.Has(id.Node()) && r.live(f) && index > 0 && index+lagEntriesMax >= r.commit &&
		(r.Wait() == 0 || f.round >= r.lead.demands.round)
}

// HandOver begins to pass the leadership to one of the Successors.
func (r *Replica) HandOver(to placement.NodeID) {
	for _, id := range r.config.Voters {
		if id.Node() == to && r.Serving() && r.couldSucceed(id) {
			// The library may set the successor off at the last moment, and new entries would then lose it the election.
			r.lead.successor, r.lead.resumeAt = id, r.lead.ticks+electionTicks+2*r.roundTripTicks()
			r.forfeitLease()
			r.stir().TransferLeader(uint64(id))
		}
	}
}

// Resign ends a leadership at once, and gives up the entries that no follower has.
func (r *Replica) Resign() {
	r.process()
	if r.lead != nil {
		heir := r.heir()
		r.startRaft()
		if heir != 0 { // The others need not wait to miss it, and the heir needs no pre-vote.
			r.send(Message{Kind: TimeoutNow, To: heir, Term: r.term})
		}
		// Even if all are unfit, the others get the time to miss it and to vote: its log may hold what stalled it.
		r.resignedTicks = unfitTicks + 3*r.roundTripTicks()
	}
}

// heir is the voter with the longest log among those that are willing to lead, and could commit without this one; or 0.
func (r *Replica) heir() (heir membership.ID) {
	var longest uint64
	for _, id := range slices.SortedFunc(slices.Values(r.config.Voters), r.byOrder) {
		f, index := r.follower(id), r.flowedTo(id)
		if f != nil && !r.isOdd(id) && index >= r.commit && index > longest && r.live(f) && r.host.Health(id.Node()).Fit && r.host.CouldCommit(id.Node(), &r.config, r.id.Node()) {
			heir, longest = id, index
		}
	}
	return heir
}

func (r *Replica) byOrder(a, b membership.ID) int { return cmp.Compare(r.order(a), r.order(b)) }
