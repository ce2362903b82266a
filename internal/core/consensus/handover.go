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
func (r *Replica) Preferred() placement.NodeID { return r.wanted.Preferred() }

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

// heir is one that is willing to lead, unless that would need the vote of one that is not, and has a longer log; or 0.
func (r *Replica) heir() membership.ID {
	willing, longest := r.longestLog(func(h Health) bool { return h.Fit }), r.longestLog(func(h Health) bool { return h.Linked })
	if willing != 0 && !r.hasLogToWin(willing) && r.hasLogToWin(longest) {
		return longest
	}
	return willing
}

// hasLogToWin reports whether a follower reaches a majority without this leader, the voters with longer logs, and those whose nodes have lost them.
func (r *Replica) hasLogToWin(candidate membership.ID) bool {
	against := []placement.NodeID{r.id.Node()}
	for _, f := range r.lead.followers {
		if f.votes && (r.flowedTo(f.id) > r.flowedTo(candidate) || r.host.Health(f.id.Node()).Linked && !r.live(&f)) {
			against = append(against, f.id.Node())
		}
	}
	return r.host.CouldCommit(candidate.Node(), &r.config, against...)
}

// longestLog chooses among the voters that could commit without this one.
func (r *Replica) longestLog(eligible func(Health) bool) (heir membership.ID) {
	var longest uint64
	for _, id := range slices.SortedFunc(slices.Values(r.config.Voters), r.byOrder) {
		f, index := r.follower(id), r.flowedTo(id)
		if f != nil && !r.isOdd(id) && index >= r.commit && index > longest && r.live(f) && eligible(r.host.Health(id.Node())) && r.host.CouldCommit(id.Node(), &r.config, r.id.Node()) {
			heir, longest = id, index
		}
	}
	return heir
}

func (r *Replica) byOrder(a, b membership.ID) int { return cmp.Compare(r.order(a), r.order(b)) }
