package consensus

import (
	"cmp"
	"math"
	"slices"

	"github.com/harrowgate/tappet/internal/core/membership"
	"github.com/harrowgate/tappet/internal/wire"
)

// This file keeps what comparisons of the members' states have shown, which is rules D1 and D3 of spec/README.md.
// Package group makes the comparisons, and stores their results in the log.

// A Finding is the latest that is known about one member's state. A round of comparison is named by its index in the log.
type Finding struct {
	ID membership.ID
	// Round is the latest in which the member took part and a majority agreed, or 0.
	Round uint64
	// Odd means that the member differed from that majority, whose state hashed to Sum.
	Odd bool
	Sum uint64
	// Tie is the latest round in which it took part, some states differed, and no majority agreed.
	Tie uint64
}

// Disputed reports whether the member's latest round ended in a tie.
func (f Finding) Disputed() bool { return f.Tie > f.Round }

// InDoubt reports whether the member's state is wrong, or may be.
func (f Finding) InDoubt() bool { return f.Odd || f.Disputed() }

// SoundAfter returns the finding for a member whose state is known to have been right at an index. It outranks every round up to there.
func SoundAfter(id membership.ID, index uint64) Finding { return Finding{ID: id, Round: index + 1} }

// Findings has at most one for each member, in order of ID. It is immutable.
type Findings []Finding

// Of returns the zero Finding, with the ID, for a member of which nothing is known.
func (all Findings) Of(id membership.ID) Finding {
	for _, f := range all {
		if f.ID == id {
			return f
		}
	}
	return Finding{ID: id}
}

// With adds news. The later round decides, and of two results for one round the worse, so the order of the news does not matter (D1).
func (all Findings) With(news ...Finding) Findings {
	all = slices.Clone(all)
	for _, f := range news {
		i, found := slices.BinarySearchFunc(all, f.ID, func(f Finding, id membership.ID) int { return cmp.Compare(f.ID, id) })
		if !found {
			all = slices.Insert(all, i, f)
		}
		known := &all[i]
		if f.Round > known.Round || f.Round == known.Round && f.Odd {
			known.Round, known.Odd, known.Sum = f.Round, f.Odd, f.Sum
		}
		known.Tie = max(known.Tie, f.Tie)
	}
	return all
}

// SameDoubts reports whether two sets doubt the same members, for the same rounds.
func (all Findings) SameDoubts(other Findings) bool {
	differs := func(f Finding) bool { return f.InDoubt() && all.Of(f.ID) != other.Of(f.ID) }
	return !slices.ContainsFunc(all, differs) && !slices.ContainsFunc(other, differs)
}

// Append appends the encoding of the findings to b.
func (all Findings) Append(b []byte) []byte {
	for _, f := range all {
		b = wire.AppendUints(b, uint64(f.ID), f.Round, wire.Bit(f.Odd), f.Sum, f.Tie)
	}
	return b
}

// DecodeFindings is the inverse of Append. It leaves out a finding that is cut short.
func DecodeFindings(b []byte) (all Findings) {
	for d := wire.NewDecoder(b); d.More(); {
		if f := (Finding{membership.ID(d.Uint()), d.Uint(), d.Bool(), d.Uint(), d.Uint()}); d.Err() == nil {
			all = all.With(f)
		}
	}
	return all
}

// Findings returns all that the replica knows.
func (r *Replica) Findings() Findings { return r.findings }

// Note takes in findings, and forgets those about replicas that have since left the group.
func (r *Replica) Note(news ...Finding) {
	r.findings = slices.DeleteFunc(r.findings.With(news...), func(f Finding) bool {
		return !r.config.Has(f.ID) && max(f.Round, f.Tie) < r.config.Index
	})
	r.odd = r.isOdd(r.id)
}

// An odd member neither serves nor sends snapshots, so that nobody is shown its state. Its log is not in doubt, so it still votes and stores entries (D3).
func (r *Replica) isOdd(id membership.ID) bool { return r.findings.Of(id).Odd }

// oddTicks is how long an odd replica leaves the others to elect a leader. They may lack entries that only it has, so it then
// stands, only to pass those on. It resigns once a majority has its log, or after as long again.
func (r *Replica) oddTicks() int { return 75 + 4*r.roundTripTicks() + 2*r.syncTicks() }

// heededUpTo is the Hint of a request for a vote. The voter need not hold a finding from an earlier round against the candidate,
// which has either passed this round (D4), or knows that it is odd and will serve nothing (D3).
func (r *Replica) heededUpTo() (round uint64) {
	if r.odd {
		return math.MaxUint64
	}
	return r.findings.Of(r.id).Round
}

// asksWhileOdd reports whether a request for a vote must be ignored, because the candidate would serve a state that this replica knows to be wrong.
func (r *Replica) asksWhileOdd(request *Message) bool {
	f := r.findings.Of(request.From)
	return f.Odd && request.Hint <= f.Round
}

// RechecksOdd reports, once for each incarnation of an odd follower, that it has caught up. A restart may have healed it.
func (r *Replica) RechecksOdd() (due bool) {
	for _, found := range r.findings {
		if !found.Odd {
			continue
		}
		if f, has := r.follower(found.ID), r.flowedTo(found.ID); f != nil && f.rechecked != f.incarnation && has+lagEntriesMax >= r.commit && has > 0 {
			f.rechecked, due = f.incarnation, true
		}
	}
	return due
}

// SendDigest tells the other members what the machine's state hashed to at a position, and whose copy it was, if anyone's.
func (r *Replica) SendDigest(at Position, sum uint64, source membership.ID) {
	for _, id := range r.config.Members() {
		r.send(Message{Kind: Digest, To: id, LogTerm: at.Term, Index: at.Index, Hint: sum, Commit: uint64(source)})
	}
}
