package consensus

import (
	"testing"

	"github.com/harrowgate/tappet/internal/core/membership"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/core/recovery"
)

// admit has the leader of three aim at the nodes, and add a learner on the last.
func (r *rig) admit(nodes ...placement.NodeID) membership.ID {
	r.t.Helper()
	learner := membership.NewID(nodes[len(nodes)-1], 9)
	r.want(nodes...)
	r.hear(Message{Kind: Ask, From: learner})
	r.commitWith(2, 3)
	r.expect(r.config.Has(learner), "%v is not in %+v", learner, r.config)
	return learner
}

func TestOneChangeIsProposedAtATimeEvenUnderLoad(t *testing.T) {
	r := newRig(t, 3)
	r.win()
	r.hear(Message{Kind: Ask, From: 4})
	r.expect(r.Idle(), "one who has no place cost an entry")
	r.propose()
	before := r.log.last().Index
	r.want(1, 2, 3, 4)
	r.tick(3)
	r.hear(Message{Kind: Ask, From: 4})
	r.expect(r.log.last().Index == before+1, "it made %d entries", r.log.last().Index-before)
}

func TestALearnerIsMadeAVoterOnlyOnceItHasCaughtUp(t *testing.T) {
	r := newRig(t, 3)
	r.win()
	learner := r.admit(1, 2, 3, 4)
	stays := func(why string) {
		t.Helper()
		r.tick(1)
		r.expect(r.lastChange == r.config.Index, "a learner was promoted though %s", why)
	}
	ack := r.ackOf(learner)
	ack.Index--
	r.hear(ack)
	stays("it lacks the entry that added it")

	r.propose()
	r.commitWith(2, 3)
	ack.Index++
	r.hear(ack, Message{Kind: AppendReply, From: learner, Term: r.term, Index: ack.Index + 1, Hint: ack.Index, Reject: true})
	stays("entries do not flow to it")

	r.beat(goalTicks, 2, 3)
	r.propose()
	r.commitWith(2, 3)
	r.hear(ack)
	stays("it has only what was committed long ago")

	r.beat(1, 2, 3)
	ack.Index++
	r.hear(ack) // under load, it is never quite at the end
	r.tick(1)
	r.commitWith(2, 3)
	r.expect(r.config.Votes(learner), "it is no voter of %+v", r.config)
}

func TestASilentLearnerIsRemoved(t *testing.T) {
	r := newRig(t, 3)
	r.win()
	learner := r.admit(1, 2, 3, 4)
	r.beat(learnerQuietTicksMax+1, 2, 3)
	r.commitWith(2)
	r.expect(!r.config.Has(learner), "it is still in %+v", r.config)
}

func TestARestartKeepsTheNewestTarget(t *testing.T) {
	r := newRig(t, 3)
	r.win()
	r.admit(1, 2, 4)
	r.Checkpointed(r.Checkpoint(), true)
	r.hear()
	r.restart()
	r.expect(r.target.Has(4), "an old map brought back %+v", r.target)
}

// An ID that is drawn twice would let an empty replica answer for one that has made promises (R1).
func TestEmptyReplicasDrawDifferentIDs(t *testing.T) {
	const randomBits = 45
	seen := map[membership.ID]bool{}
	for bit := range randomBits {
		seen[Empty(7, 1, 2<<bit).id] = true
	}
	if len(seen) != randomBits {
		t.Errorf("%d random bits gave %d IDs", randomBits, len(seen))
	}
}

func TestALearnerDoesNotAnswerForItsNodesVoter(t *testing.T) {
	r := newRig(t, 5)
	r.win()
	learner := membership.NewID(5, 9)
	r.hear(Message{Kind: Ask, From: learner})
	r.commitWith(2, 3, 5)
	r.propose()
	r.hear(r.ackOf(2), r.ackOf(learner), as(recovery.Amnesiac, r.ackOf(3)))
	r.expect(r.config.Has(learner) && !r.Idle(), "two voters, a learner and an amnesiac committed")
}

// Nodes 3 and 4 are gone. Without node 2 there would be no majority, and no way back.
func TestANewLeaderCountsOnNobodyThatItHasNotHeard(t *testing.T) {
	r := newRig(t, 5)
	r.stand()
	r.hear(r.voteOf(2), r.voteOf(5))
	r.want(1, 3, 4, 5)
	for range 5 {
		r.commitWith(2, 5)
		r.tick(1)
	}
	r.expect(r.config.Target.Epoch == 2 && len(r.config.Voters) == 5, "it went on to %+v", r.config)
}

func TestNoVoterLeavesIfThoseThatStayCannotStore(t *testing.T) {
	r := newRig(t, 3)
	r.win()
	r.healths = map[placement.NodeID]Health{2: {Linked: true}}
	r.aimAt(membership.Target{Epoch: r.target.Epoch + 1, Nodes: []placement.NodeID{1, 2}})
	for range 5 {
		r.beat(1, 2, 3)
		r.commitWith(3)
	}
	r.expect(!r.config.Joint() && r.config.Votes(3), "the group rests on a full disk: %+v", r.config)

	r.healths = nil
	for range 5 {
		r.beat(1, 2)
		r.commitWith(2)
	}
	r.expect(!r.config.Votes(3), "it still waits, though the disk has room: %+v", r.config)
}
