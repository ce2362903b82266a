package consensus

import (
	"testing"

	"github.com/harrowgate/tappet/internal/core/membership"
	"github.com/harrowgate/tappet/internal/core/placement"
)

func TestOnlyAReplicaWithoutALeaderAsks(t *testing.T) {
	r := newRig(t, 3)
	for range 2 {
		r.follow(2)
		r.tick(2 * askTicks)
		r.Lost(2)
		r.tick(askTicks)
		r.expect(len(r.take(Ask)) == 0, "it gave an election no time")
		r.tick(askTicks)
		r.expect(len(r.take(Ask)) == 2, "it did not ask each of the others once")
	}
	r.follow(2)
	r.want(2, 3)
	r.tick(1)
	r.expect(len(r.take(Ask)) == 0, "it asked though it has a leader")
	r.Lost(2)
	r.tick(1)
	r.expect(len(r.take(Ask)) == 2, "one that is to go did not ask at once")
}

func TestAReportedLeaderIsBelievedForAWhile(t *testing.T) {
	r := newRig(t, 3)
	r.follow(2)
	r.Lost(2)
	r.tick(2 * rumourTicks)
	report := func(term uint64, leader membership.ID) {
		r.hear(Message{Kind: Report, From: 2, Term: term, Config: &membership.Config{}, Leader: leader})
	}
	report(2, 3)
	report(1, 2)
	report(2, 0)
	report(2, membership.NewID(1, 9))
	r.tick(rumourTicks)
	r.expect(r.Leader() == 3, "it takes %d for the leader", r.Leader())
	r.tick(2)
	r.expect(r.Leader() == 0, "it still takes %d for the leader", r.Leader())
}

func TestAReplicaIsGivenUpOnlyOnTheNewestWord(t *testing.T) {
	away := func(index, epoch uint64) Message {
		target := membership.Target{Epoch: epoch, Nodes: []placement.NodeID{2, 3}}
		return Message{Kind: Report, From: 2, Config: &membership.Config{Term: 9, Index: index, Voters: []membership.ID{2, 3}, Target: target}}
	}
	other := membership.NewID(1, 9) // whose files may be here, out of sight
	voter, former := away(5, 2), away(5, 2)
	voter.Config.Voters, former.Config.Former = []membership.ID{2, 3, other}, []membership.ID{other}
	for name, tc := range map[string]struct {
		news    func(r *rig)
		retires bool
	}{
		"a later configuration":        {func(r *rig) { r.hear(away(5, 2)) }, true},
		"one as late as its own":       {func(r *rig) { r.hear(away(1, 2)) }, true},
		"and then the map of the same": {func(r *rig) { r.hear(away(5, 2)); r.Want(placement.Group{Epoch: 2}) }, true},
		"an earlier configuration":     {func(r *rig) { r.hear(away(0, 2)) }, false},
		"one before its latest change": {func(r *rig) { r.follow(2, seal); r.hear(r.next(2)); r.Lost(2); r.hear(away(1, 2)) }, false},
		"one for an earlier target":    {func(r *rig) { r.want(1, 2); r.want(2, 3); r.hear(away(5, 2)) }, false},
		"and then a later target":      {func(r *rig) { r.hear(away(5, 2)); r.want(2, 4) }, false},
		"another voter on its node":    {func(r *rig) { r.hear(voter) }, false},
		"a former one on its node":     {func(r *rig) { r.hear(former) }, false},
		"while it has a leader":        {func(r *rig) { r.follow(2); r.hear(away(5, 2)) }, false},
	} {
		r := newRig(t, 3)
		tc.news(r)
		retired := r.Retire()
		gone := r.replay()[7] == nil && r.discardBefore > r.applied.Index
		r.expect(retired == tc.retires && gone == tc.retires, "%s: retired: %v; gone from the disk: %v", name, retired, gone)
	}
}

func TestAReportedCommitComesWithItsTerm(t *testing.T) {
	for reported, want := range map[uint64]struct {
		term uint64
		vote membership.ID
	}{2: {3, 3}, 3: {3, 3}, 4: {4, 0}} {
		r := newRig(t, 3)
		r.follow(2, seal)
		r.hear(Message{Kind: Vote, From: 3, Term: 3, LogTerm: 2, Index: 2, Transfer: true})
		r.hear(Message{Kind: Report, From: 2, Term: reported, Config: &membership.Config{Term: 2, Index: 2}})
		r.restart()
		r.expect(r.config.Index == 2 && r.term == want.term && r.vote == want.vote,
			"a report of term %d left term %d, a vote for %v, and %+v", reported, r.term, r.vote, r.config)
	}
}

// The reporter applies the change in a later term than the one that made it.
func TestWhatOneReplicaReportsAnotherCanUse(t *testing.T) {
	reporter, asker := newRig(t, 3), newRig(t, 3)
	reporter.follow(2, seal)
	asker.follow(2, seal)
	reporter.hear(Message{Kind: Heartbeat, From: 3, Term: 3, LogTerm: 2, Commit: 2})
	reporter.hear(Message{Kind: Ask, From: 2})
	report := reporter.take(Report)[0]
	report.From, report.To = 3, asker.id
	asker.Lost(2)
	asker.hear(report)
	asker.expect(asker.config.Index == 2 && asker.term == 3, "the report left term %d, and %+v", asker.term, asker.config)
}
