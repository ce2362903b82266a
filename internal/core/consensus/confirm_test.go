package consensus

import (
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/membership"
)

func (r *rig) confirm(round uint64, ids ...membership.ID) {
	for _, id := range ids {
		r.hear(Message{Kind: ConfirmReply, From: id, Term: r.term, Index: round})
	}
}

// ask returns the round that it has had the leader begin.
func (r *rig) ask() uint64 {
	r.t.Helper()
	r.sent = nil
	wanted := r.NextRound()
	r.hear()
	asked := r.take(Confirm)
	r.expect(len(asked) > 0 && asked[0].Index >= wanted, "round %d was wanted, and it asked %v", wanted, asked)
	return asked[0].Index
}

func TestARoundIsBegunOnlyWhenItIsWanted(t *testing.T) {
	r := newRig(t, 3)
	r.win()
	first, second := r.ask(), r.ask()
	r.confirm(second, 2)
	r.confirm(first, 2)
	r.expect(r.Confirmed() == second, "round %d of %d is confirmed", r.Confirmed(), second)
	r.tick(heartbeatTicks)
	r.expect(len(r.take(Confirm)) == 0 && r.Status().Rounds == 2, "it has begun %d rounds", r.Status().Rounds)
}

func TestAMajorityOfPromisesGivesALease(t *testing.T) {
	r := newRig(t, 5)
	r.leases, r.now = true, time.Millisecond
	r.win()
	r.confirm(r.ask(), 2)
	r.expect(!r.Leased(), "two of five gave a lease")
	r.confirm(r.ask(), 2, 3) // at the same instant
	r.expect(r.Leased(), "three of five gave none")

	r.now = 10 * time.Second
	r.tick(heartbeatTicks)
	renewal := r.take(Confirm)
	r.expect(len(renewal) == 4, "an idle leader asked %v", renewal)
	r.now += LeaseTime - 1
	r.confirm(renewal[0].Index, 2, 3)
	r.expect(r.Leased(), "the lease was not renewed")
	r.now++
	r.expect(!r.Leased(), "the lease outlasts its time, counted from the start of the round")
}

func TestALatePromiseCountsFromItsOwnRound(t *testing.T) {
	r := newRig(t, 3)
	r.leases, r.now = true, time.Second
	r.win()
	first := r.ask()
	r.now += LeaseTime
	r.ask()
	r.confirm(first, 2)
	r.expect(!r.Leased(), "it was taken for a promise in the latest round")
}

func TestAHandOverEndsLeasesForTheTerm(t *testing.T) {
	r := newRig(t, 3)
	r.leases, r.now = true, time.Second
	r.win()
	first, second := r.ask(), r.ask()
	r.confirm(first, 2)
	r.HandOver(2)
	r.expect(!r.Serving() && !r.Leased(), "the lease outlasts the start of a hand-over")
	r.confirm(second, 2, 3)
	r.expect(!r.Leased(), "a late promise renewed it")
	r.trackFollowers()
	r.expect(!r.Leased(), "a change of members brought it back")
}

func TestALeaseNeedsThePromisesOfNewVoters(t *testing.T) {
	r := newRig(t, 3)
	r.leases, r.now = true, time.Second
	r.win()
	learner := r.admit(1, 3, 4)
	r.confirm(r.ask(), 2)
	r.commitWith(learner)
	r.tick(1)
	r.expect(r.Leased(), "there was no lease to lose")
	r.commitWith(2)
	r.expect(r.config.Joint() && !r.Leased(), "the lease rests on the old voters alone, in %+v", r.config)
}

func TestAPromiseYieldsToAHandOverAndIsMadeOnceARound(t *testing.T) {
	r := newRig(t, 3)
	r.leases = true
	question, vote := Message{Kind: Confirm, From: 2, Term: 2, Index: 5}, Message{Kind: Vote, From: 3, Term: 3, LogTerm: 1, Index: 1}
	r.hear(question)
	r.now = promiseTime - 1
	r.hear(question, Message{Kind: Confirm, From: 3, Term: 1, Index: 9}, vote)
	r.expect(r.vote == 0, "it broke its promise")
	vote.Transfer = true
	r.hear(vote)
	r.expect(r.vote == 3, "it refused the leader's successor")
	r.now++
	r.expect(!r.promised(), "a straggler renewed the promise")
}

func TestALeaderThatHasCommittedNothingAsksForNoPromises(t *testing.T) {
	r := newRig(t, 3)
	r.leases = true
	r.stand()
	r.hear(r.voteOf(2))
	r.tick(2 * heartbeatTicks)
	r.expect(r.Leads() && len(r.take(Confirm)) == 0, "it asked")
}
