package salvage

import (
	"bytes"
	"slices"

	"github.com/harrowgate/tappet/internal/core/consensus"
)

// A route leads a group's replicas to the end of one log, so that their states can be compared there. A replica that lags
// takes the entries that it lacks from the others. The first leg is that log, and each further one ends where the last one's snapshot does.
type route []*leg

// A leg is a part of one replica's log.
type leg struct {
	donor *replica
	end   consensus.Position
	// These are the entries after an index, which is no lower than some replica needs.
	after   uint64
	entries []entry
}

type entry struct {
	index uint64
	data  []byte
}

// routeTo reaches as far back as the logs overlap.
func (g *group) routeTo(goal *replica) (r route) {
	for donor, end := goal, goal.End; donor != nil; {
		r = append(r, &leg{donor: donor, end: end, after: end.Index})
		end, donor = donor.Stages[0], nil
		for _, other := range g.replicas {
			if other.Stages[0].Index < end.Index && other.Passes(end) && (donor == nil || other.Stages[0].Index < donor.Stages[0].Index) {
				donor = other
			}
		}
	}
	for _, traveller := range g.replicas {
		if at, joins := r.junction(traveller); joins {
			for _, l := range r {
				l.after = min(l.after, at.Index)
			}
		}
	}
	return r
}

// junction returns a position on the route up to which the replica can go by its own log. That is its end, unless its last entries were overwritten.
func (r route) junction(traveller *replica) (consensus.Position, bool) {
	for _, l := range r {
		if traveller.Passes(l.end) {
			return l.end, true
		}
		for _, at := range slices.Backward(traveller.Stages) {
			if at.Index < l.end.Index && l.donor.Passes(at) {
				return at, true
			}
		}
	}
	return consensus.Position{}, false
}

// isNeeded reports whether some replica lacks a part of the leg.
func (l *leg) isNeeded() bool { return l.after < l.end.Index }

// fill copies the entries, so that the rest of the donor's log need not stay in memory.
func (l *leg) fill(donor *consensus.Stored) {
	for index, data := range donor.Proposed() {
		if l.after < index && index <= l.end.Index {
			l.entries = append(l.entries, entry{index, bytes.Clone(data)})
		}
	}
}

// from returns the entries that lead from a junction to the route's end.
func (r route) from(at consensus.Position) (entries [][]byte) {
	for _, l := range slices.Backward(r) {
		for _, e := range l.entries {
			if e.index > at.Index {
				entries = append(entries, e.data)
			}
		}
	}
	return entries
}
