package consensus

import (
	"time"

	"github.com/harrowgate/tappet/internal/core/membership"
)

// With leases on, a follower that confirms a round also promises to help elect
// nobody for promiseTime, by its own clock. A leader that a majority has
// promised may answer reads at once for LeaseTime from the round's start, by
// its own. That is safe only while no two monotonic clocks drift apart by more
// than DriftMax during one promise, and it delays every failover by a promise.
const (
	DriftMax    = 500 * time.Millisecond
	LeaseTime   = 400 * time.Millisecond
	promiseTime = LeaseTime + DriftMax + 100*time.Millisecond
)

// promise is also called at every start: the last process may have made one.
func (r *Replica) promise() {
	if r.host.Health(r.host.Self()).Leases {
		r.promisedUntil = r.host.Now() + promiseTime
	}
}

// promiseFor lets the promise made for a round cover the rounds before it, so
// that stragglers from a leader that is gone cannot put off the election.
func (r *Replica) promiseFor(round Position) {
	if r.promisedRound.behind(round) {
		r.promisedRound = round
		r.promise()
	}
}

func (r *Replica) promised() bool { return r.host.Now() < r.promisedUntil }

// Leased reports whether no later term can have a leader yet. The replica must lead.
//
// It may use the turn's clock, however old a pause has made it: it was read
// after the request arrived, and nothing that arrived since has been applied.
func (r *Replica) Leased() bool { return r.host.Now() < r.lead.leasedUntil }

// renewLease is called when a promise has arrived, or the voters have changed.
func (r *Replica) renewLease() {
	l := r.lead
	l.leasedUntil = 0
	if !l.leases {
		return
	}
	start := r.config.Reached(func(id membership.ID) uint64 {
		if id == r.id {
			return l.round // it stops leading before it votes
		}
		return r.follower(id).promised
	})
	if start != 0 {
		l.leasedUntil = time.Duration(start) + LeaseTime
	}
}

// forfeitLease lasts for the term: a successor's votes override promises, and
// the message that sets it off may arrive at any time.
func (r *Replica) forfeitLease() { r.lead.leases, r.lead.leasedUntil = false, 0 }
