package consensus

import (
	"slices"
	"testing"

	"github.com/harrowgate/tappet/internal/core/membership"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/core/recovery"
	"github.com/harrowgate/tappet/internal/wire"
)

// rebootAlone leaves a sole voter leading on an operator's word.
func (r *rig) rebootAlone() {
	r.restartAs(recovery.Suspect)
	r.tick(2 * ListenTicks)
	r.expect(r.standing == recovery.Suspect && !r.Leads(), "a suspect elected itself")
	r.Vouch(recovery.Suspect)
	r.tick(2 * retryTicks)
	r.expect(r.Serving(), "it does not serve once it is vouched for")
}

// grown is node 2's report of a group that has gone on with three voters.
func grown(lineage membership.Generation) Message {
	return Message{Kind: Report, From: 2, Term: 9, Lineage: lineage, Config: &membership.Config{Term: 2, Index: 9, Voters: []membership.ID{1, 2, 3}}}
}

func TestASoleVoterListensBeforeItStands(t *testing.T) {
	r := newRig(t, 1)
	r.restartAs(recovery.Sound)
	r.tick(ListenTicks - 1)
	r.expect(!r.Leads(), "it gave nobody the time to call")
	r.tick(5)
	r.expect(r.Serving() && r.lineage == 0, "a restart left it with the lineage %x, or without service", r.lineage)
}

// An old disk follows its group's leader, which then forgets it. It asks only once it has no leader, and is held back until it is answered.
func TestASoleVoterThatIsHeldBackStillMissesItsLeader(t *testing.T) {
	r := newRig(t, 1)
	r.restartAs(recovery.Suspect)
	r.want(1, 2, 3)
	r.Warn(true)
	r.hear(Message{Kind: Heartbeat, From: 2, Term: 9})
	r.expect(r.Leader() == 2, "it does not follow")
	r.tick(2 * ListenTicks)
	r.expect(len(r.take(Ask)) > 0 && !r.Leads(), "it asks nobody, or stands")
}

// The leader takes it for the copy that had caught up.
func TestASoleVoterIsHandedNoLead(t *testing.T) {
	r := newRig(t, 1)
	r.restartAs(recovery.Sound)
	r.hear(Message{Kind: TimeoutNow, From: 2, Term: 9})
	r.tick(askTicks)
	r.expect(!r.Leads(), "it has elected itself")
}

func TestAVouchIsNotTakenAgainstASoleVotersWitness(t *testing.T) {
	r := newRig(t, 1)
	r.restartAs(recovery.Amnesiac)
	r.Vouch(recovery.Suspect)
	r.expect(r.standing == recovery.Amnesiac, "a known rollback left it with standing %d", r.standing)
}

func TestALineageIsOnDiskBeforeTheReplicaIsSound(t *testing.T) {
	r := newRig(t, 1)
	r.restartAs(recovery.Suspect)
	r.Vouch(recovery.Suspect)
	for ; r.replay()[7].standing == recovery.Sound; r.records = r.records[:len(r.records)-1] {
		r.expect(r.replay()[7].lineage == r.generation, "it would start sound in the lineage %x", r.replay()[7].lineage)
	}
}

// Where the lineage is, they have whether the replica was alone.
func TestOlderDisksAreOfTheFirstLineage(t *testing.T) {
	r := newRig(t, 1)
	r.Write(wire.AppendUints(nil, recordEntries, 7, 2, 1, 1, wire.Bit(true), 2, 0))
	r.expect(r.replay()[7].term == 2 && r.replay()[7].lineage == 0, "it read %+v", r.replay()[7])
}

func TestAnotherLineageIsNeverFollowedCountedOrAdmitted(t *testing.T) {
	r := newRig(t, 3)
	r.win()
	r.propose()
	term, end, ack := r.term, r.log.last(), r.ackOf(2)
	for _, m := range []Message{ack, {Kind: Heartbeat, From: 2, Term: 9}, {Kind: Ask, From: membership.NewID(2, 9)}} {
		m.Lineage = later
		r.hear(m)
	}
	r.Install(&Message{Kind: Install, From: 2, To: 1, Lineage: later, Term: 9, LogTerm: 9, Index: 9, Config: grown(0).Config})
	r.expect(r.term == term && r.log.last() == end && r.commit < end.Index, "it is in term %d, at %v, and has committed %d", r.term, r.log.last(), r.commit)
	r.expect(len(r.take(Report)) == 1, "it did not tell the asker")

	stray := grown(later)
	stray.Config.Voters = []membership.ID{2}
	r.hear(stray)
	r.expect(r.Serving() && !r.Retire(), "a stray has stopped its group")
}

func TestASoleLeaderStopsOnHearingOfAnotherHistory(t *testing.T) {
	for name, tc := range map[string]struct {
		theirs func(own membership.Generation) membership.Generation
		lacks  uint64 // entries at the end of this log
	}{
		"the same lineage":                  {func(own membership.Generation) membership.Generation { return own }, 1},
		"an earlier one":                    {func(membership.Generation) membership.Generation { return 0 }, 1},
		"a rival":                           {func(own membership.Generation) membership.Generation { return own ^ 1 }, 1},
		"a later one":                       {func(own membership.Generation) membership.Generation { return own.Next(0) }, 0},
		"a later one, begun on an old copy": {func(own membership.Generation) membership.Generation { return own.Next(0) }, 1},
	} {
		r := newRig(t, 1)
		r.rebootAlone()
		r.hear(grown(0))
		r.expect(r.Serving(), "%s: a node that has left has stopped it", name)

		r.want(1, 2, 3)
		r.tick(askTicks)
		r.expect(len(r.take(Ask)) == 2, "%s: it does not ask the nodes that it has heard of", name)
		report := grown(tc.theirs(r.lineage))
		report.Ancestry = Ancestry{{0, 99}, {r.lineage, r.log.last().Index - tc.lacks}}
		r.hear(report)
		r.expect(!r.Leads() && r.replay()[7].standing == recovery.Amnesiac, "%s: it goes on, or would after a restart", name)
		r.expect(r.Retire() == (tc.lacks == 0), "%s: the others lack %d of its entries, and that it gives them up is %v", name, tc.lacks, r.outgrown)
	}
}

// A node comes back that has been down since before the group shrank to one.
func TestItsOwnPastDoesNotStopASoleVoter(t *testing.T) {
	r := newRig(t, 1)
	past := grown(0)
	past.Config.Index = r.log.last().Index
	r.rebootAlone()
	r.want(1, 2)
	r.hear(past)
	r.expect(r.Serving(), "it has stopped")
}

// The stray served on in its group's lineage, from a directory that was left behind, and then rebooted. So it has the positions of this log, but not its entries.
func TestASoleVotersWordDeletesNoLogOfALargerGroup(t *testing.T) {
	r := newRig(t, 3)
	r.hear(Message{Kind: Report, From: 2, Term: 9, Lineage: later, Ancestry: Ancestry{{0, 99}},
		Config: &membership.Config{Term: 1, Index: 1, Voters: []membership.ID{2}}})
	r.expect(!r.Retire() && r.standing == recovery.Sound, "it gave way")
}

// Likewise, but the stray has admitted a node, which has the number of one of this group's.
func TestAStrayWithNodesOfItsOwnDeletesNoLog(t *testing.T) {
	stray := newRig(t, 1)
	stray.tick(2 * retryTicks)
	for range 20 {
		stray.propose()
	}
	stray.rebootAlone()

	r := newRig(t, 3)
	r.win()
	r.propose()
	r.hear(r.ackOf(3))
	r.expect(r.commit == r.log.last().Index, "the write was not committed")
	r.hear(Message{Kind: Report, From: membership.NewID(2, 9), Term: stray.term, Lineage: stray.lineage, Ancestry: stray.ancestry,
		Config: &membership.Config{Term: stray.term, Index: stray.log.last().Index + 3, Voters: []membership.ID{1, membership.NewID(2, 9)}}})
	r.expect(!r.Retire(), "it gave up a log that the stray lacks")
}

// The group may have grown onto node 2, and be moving from there to node 3, which knows nothing yet.
func TestASoleVoterAwaitsEveryNodeThatItsGroupMayHaveGrownOnto(t *testing.T) {
	r := newRig(t, 1)
	r.restartAs(recovery.Sound)
	r.Want(placement.Group{Epoch: 9, Members: []placement.NodeID{1, 3}, Former: []placement.NodeID{1, 2}})
	for _, node := range []placement.NodeID{3, 2} {
		r.expect(r.AwaitsAnswers(), "it does not wait for node %d", node)
		r.hear(Message{Kind: Report, From: membership.NewID(node, 9), Lineage: anyLineage, Config: &membership.Config{}})
	}
	r.expect(!r.AwaitsAnswers(), "all have answered, and it still waits")
}

func TestAnAncestryIsBoundedAndOutlivesACheckpoint(t *testing.T) {
	r := newRig(t, 1)
	for range forksMax + 1 {
		r.rebootAlone()
	}
	had := r.ancestry
	r.Checkpointed(r.Checkpoint(), true)
	r.restart()
	r.hear(Message{Kind: Ask, From: 2})
	told := r.take(Report)[0].Ancestry
	r.expect(len(had) == forksMax && had[0].lineage != 0 && slices.Equal(told, had), "it had %v, and tells of %v", had, told)
}

func TestAnEmptyReplicaTakesItsGroupsLineage(t *testing.T) {
	r := newRig(t, 3)
	r.records = nil
	r.Replica = New(r, r, Empty(7, 1, 5), r.plan)
	config := &membership.Config{Term: 2, Index: 9, Voters: []membership.ID{2}, Learners: []membership.ID{r.id}}
	r.Install(&Message{Kind: Install, From: 2, To: r.id, Lineage: later, Term: 2, LogTerm: 2, Index: 9, Config: config, Ancestry: Ancestry{{0, 5}}})
	s := r.replay()[7]
	r.expect(s.lineage == later && s.ancestry.includes(0, 5), "its disk has the lineage %x, after %v", s.lineage, s.ancestry)
}

// The library is started anew, and would take what it had yet to see for the word of a leader that has no ID.
func TestAFollowerThatFallsBehindAmidARunAnswersOnlyItsLeader(t *testing.T) {
	r := newRig(t, 3)
	r.follow(2)
	r.hear(r.next(1, entry{}))
	r.expect(r.run.entries > 0, "it has no run")
	r.hear(grown(later))
	r.tick(2 * ListenTicks)
	r.expect(r.strayed && !slices.ContainsFunc(r.sent, func(m Message) bool { return m.To == 0 }), "it sent %v", r.sent)
}
