package consensus

import (
	"testing"

	"github.com/harrowgate/tappet/internal/core/membership"
	"github.com/harrowgate/tappet/internal/core/recovery"
)

func TestAStandingOutlivesTheProcessAndOnlyWorsensAtAStart(t *testing.T) {
	r := newRig(t, 3)
	r.restartAs(recovery.Amnesiac)
	r.restartAs(recovery.Suspect)
	r.expect(r.standing == recovery.Amnesiac, "a reboot made an amnesiac %d", r.standing)
	r.Checkpoint()
	r.hear()
	r.restart()
	r.expect(r.standing == recovery.Amnesiac, "a new base made an amnesiac %d", r.standing)

	r.Vouch(recovery.Amnesiac)
	r.hear()
	r.expect(r.roll.Latest(r.id) == recovery.Sound, "it does not count itself")
	r.restart()
	r.expect(r.standing == recovery.Sound, "the operator's word was forgotten")
	r.Vouch(recovery.Amnesiac)
	r.expect(r.synced == uint64(len(r.records)), "a sound replica wrote that it is")
}

func TestAHeartbeatExposesWhatASoundReplicaHasForgotten(t *testing.T) {
	r := newRig(t, 3)
	r.restartAs(recovery.Suspect)
	r.follow(3, entry{})
	beyond := Message{Kind: Heartbeat, From: 2, Term: 3, LogTerm: 3, Commit: 5}
	first := r.incarnation
	r.hear(beyond)
	r.expect(r.standing == recovery.Suspect && r.incarnation == first, "a suspect began anew, and may never be cleared")

	r.Vouch(recovery.Amnesiac)
	r.hear(Message{Kind: Heartbeat, From: 3, Term: 2, LogTerm: 2, Commit: 5})
	r.expect(r.standing == recovery.Sound, "an earlier leader was believed")
	r.hear(r.next(0, recording(r.id, r.generation)))
	r.hear(beyond)
	r.expect(r.standing == recovery.Amnesiac && r.roll.Latest(r.id) == recovery.Amnesiac, "it still counts")
	r.hear(Message{Kind: Heartbeat, From: 2, Term: 3, LogTerm: 3, Commit: 3})
	r.expect(r.applied.Index == 3 && r.standing == recovery.Amnesiac, "it was cleared by an entry from before it knew")
}

func TestAReplicaIsSoundOnlyOnceItsDiskHasTheEntryThatClearsIt(t *testing.T) {
	r := newRig(t, 3)
	r.restartAs(recovery.Suspect)
	rival := r.generation ^ 1
	r.follow(2, recording(r.id, rival))
	r.hear(r.next(2))
	r.expect(r.standing == recovery.Suspect && r.generation.After(rival), "a rival's entry left standing %d and generation %x", r.standing, r.generation)
	r.hear(r.next(2, recording(r.id, r.generation)))
	r.expect(r.standing == recovery.Suspect, "an entry that is not committed cleared it")
	r.slowDisk = true
	r.hear(r.next(3))
	r.expect(r.standing == recovery.Suspect && r.AwaitsDisk(), "it did not wait for its disk")
	r.slowDisk = false
	r.hear()
	r.expect(r.standing == recovery.Sound, "it was not cleared")
}

func TestAGenerationIsOnDiskBeforeAnyoneHearsOfIt(t *testing.T) {
	r := newRig(t, 3)
	r.slowDisk = true
	r.restartAs(recovery.Suspect)
	r.expect(r.mark().Generation == 0, "a crash could make it forget generation %d", r.mark().Generation)
	r.slowDisk = false
	r.Vouch(recovery.Suspect)
	r.hear()
	spoken := r.mark().Generation
	r.Checkpoint()
	r.hear()
	r.restart()
	r.expect(spoken != 0 && r.generation == spoken, "a sound start went from generation %d to %d", spoken, r.generation)
}

const later = membership.Generation(1 << 50)

func TestAReplicaFindsALaterGenerationOfItselfInItsLog(t *testing.T) {
	for was, becomes := range map[recovery.Standing]recovery.Standing{recovery.Sound: recovery.Amnesiac, recovery.Suspect: recovery.Suspect} {
		r := newRig(t, 3)
		r.restartAs(was)
		r.follow(2, recording(r.id, later))
		stored := r.replay()[7]
		r.expect(stored.standing == becomes && stored.generation.After(later), "it has standing %d and generation %x", stored.standing, stored.generation)
	}
}

func TestAnOutdatedReplicaCountsForNothingThoughTheEntryIsNotCommitted(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		r := newRig(t, 3)
		r.follow(2, recording(3, later))
		if restarts {
			r.restart()
		}
		r.stand()
		r.hear(r.voteOf(3))
		r.expect(!r.Leads(), "its vote was counted")
		r.hear(r.voteOf(2))
		r.commitWith(3)
		r.expect(r.Leads() && !r.Current(), "its acknowledgement was counted")
		round := r.NextRound()
		r.hear()
		r.hear(Message{Kind: ConfirmReply, From: 3, Term: r.term, Index: round})
		r.expect(r.Confirmed() < round, "its confirmation was counted")
	}
}

func TestAnEntryThatIsOverwrittenOutdatesNobody(t *testing.T) {
	r := newRig(t, 3)
	r.follow(2, recording(3, later))
	r.hear(Message{Kind: Append, From: 2, Term: 3, LogTerm: 1, Index: 1, Entries: raftEntries(2, 2, func(int) entry { return entry{term: 3} })})
	r.expect(r.recorded.Of(3) == 0, "it goes by generation %x", r.recorded.Of(3))
}

func TestATrimmedEntryIsStillHeld(t *testing.T) {
	r := newRig(t, 3)
	r.follow(2, entry{}, entry{})
	r.hear(r.next(3))
	r.TrimLog(0)
	r.hear(Message{Kind: Heartbeat, From: 2, Term: 2, LogTerm: 2, Commit: 2})
	r.expect(r.log.base.Index == 3 && r.standing == recovery.Sound, "the log starts at %v, and the standing is %d", r.log.base, r.standing)
}

func TestAReplicaThatLostRecordsStaysAsItWasBeforeThem(t *testing.T) {
	r := newRig(t, 3)
	r.follow(2, entry{})
	replay, lost := r.replay(), len(r.records)
	r.hear(r.next(0, entry{}), r.next(0, entry{}, entry{}))
	r.writeStanding()
	replay.Interrupt(7)
	for i, record := range r.records[lost+1:] {
		r.expect(replay.Add(uint64(lost+2+i), record) == nil, "a later record was refused")
	}
	r.Replica = New(r, r, replay[7], r.plan)
	r.expect(r.standing == recovery.Amnesiac && r.log.last().Index == 2, "it has standing %d, and a log up to %v", r.standing, r.log.last())
}

func TestOnlyADiskThatWouldBeSoundIfMendedDrawsALevelGeneration(t *testing.T) {
	damage := func(_ *rig, replay Replay) { replay.Interrupt(7) }
	reboot := func(_ *rig, replay Replay) { replay.Doubt(recovery.Suspect) }
	rollBack := func(_ *rig, replay Replay) { replay.Doubt(recovery.Amnesiac) }
	cleared := func(r *rig, replay Replay) {
		r.generation = later
		r.writeStanding()
		r.expect(replay.Add(99, r.records[len(r.records)-1]) == nil, "a later record was refused")
	}
	for story, tc := range map[string]struct {
		events []func(*rig, Replay)
		level  bool
	}{
		"is damaged twice":               {[]func(*rig, Replay){damage, damage}, true},
		"was cleared after the damage":   {[]func(*rig, Replay){damage, reboot, cleared}, true},
		"was a suspect before":           {[]func(*rig, Replay){reboot, damage}, false},
		"has rebooted since":             {[]func(*rig, Replay){damage, reboot}, false},
		"is not the one that it has had": {[]func(*rig, Replay){rollBack}, false},
	} {
		r := newRig(t, 3)
		r.follow(2, entry{})
		replay := r.replay()
		for _, event := range tc.events {
			event(r, replay)
		}
		whole := r.generation
		r.Replica = New(r, r, replay[7], r.plan)
		r.expect(r.generation.Replaces(whole) && r.generation.After(whole) != tc.level, "a disk that %s went from %x to %x", story, whole, r.generation)

		copied := whole.Next(1 << 62)
		r.follow(3, recording(r.id, copied))
		r.expect(r.generation.After(copied), "a disk that %s stays at %x, though a copy has run", story, r.generation)
	}
}

// It has forgotten what the whole disk knows, so from then on the two must not both count.
func TestADamagedDiskThatIsVouchedForOutdatesTheWholeOne(t *testing.T) {
	r := newRig(t, 3)
	r.follow(2, entry{})
	replay, whole := r.replay(), r.generation
	replay.Interrupt(7)
	r.Replica = New(r, r, replay[7], r.plan)
	r.Vouch(recovery.Amnesiac)
	r.expect(r.generation.After(whole), "it went from %x to %x", whole, r.generation)
}

func TestAHeartbeatExcusesOnlyAcknowledgementsThatNeverCounted(t *testing.T) {
	r := newRig(t, 3)
	r.win()
	r.propose()
	r.commitWith(2)
	for range 2 { // the leader takes no notice of an amnesiac until it has committed without it
		r.hear(as(recovery.Amnesiac, r.ackOf(3)))
		r.tick(1)
		r.commitWith(2)
	}
	r.hear(as(recovery.Amnesiac, r.ackOf(3)))
	r.sent = nil
	r.tick(heartbeatTicks)
	excused := map[membership.ID]bool{}
	for _, m := range r.take(Heartbeat) {
		excused[m.To] = m.Reject
	}
	r.expect(len(excused) == 2 && !excused[2] && excused[3], "it excuses %v", excused)
}

// Its base would replace the records that it has lost sight of.
func TestAnInterruptedReplicaWritesNothingUntilItIsCleared(t *testing.T) {
	for name, clear := range map[string]func(*rig){
		"an entry": func(r *rig) {
			r.hear(r.next(0, recording(r.id, r.generation)))
			r.hear(r.next(r.log.last().Index))
		},
		"a vouch": func(r *rig) { r.Vouch(recovery.Amnesiac); r.hear() },
	} {
		r := newRig(t, 3)
		r.follow(2, seal, entry{})
		r.hear(r.next(2))
		r.restartAs(recovery.Amnesiac)
		before := len(r.records)
		r.hear(Message{Kind: Vote, From: 2, Term: 6, LogTerm: 2, Index: 3, Transfer: true})
		r.follow(6, entry{})
		r.Install(&Message{Kind: Install, From: 2, To: r.id, Term: 6, LogTerm: 6, Index: 9, Config: new(r.config)})
		r.hear(r.next(10, entry{}))
		r.TrimLog(0)
		r.expect(len(r.records) == before, "it wrote for a leader that may have no quorum")
		clear(r)
		was := r.kept
		r.restart()
		r.expect(r.term == was.term && r.standing == recovery.Sound && r.log.last() == was.log.last(), "it has forgotten %s", name)
	}
}

func TestALeaderKeepsTheRecordsOfThoseItHasNotHeard(t *testing.T) {
	r := newRig(t, 5)
	r.follow(2, recording(5, later))
	r.hear(r.next(2))
	r.stand()
	r.hear(r.voteOf(2), r.voteOf(3))
	r.commitWith(2, 3)
	r.hear(as(recovery.Suspect, r.ackOf(4)))
	r.tick(3)
	r.expect(r.recorded.Of(4) != 0 && r.recorded.Of(5) == later, "it records %v", r.recorded)
}

func TestAProvisionalReplicasBaseHasTheConfigurationOfItsSnapshot(t *testing.T) {
	r := newRig(t, 3)
	r.follow(2, seal)
	r.hear(r.next(2))
	r.restartAs(recovery.Amnesiac)
	r.slowDisk = true
	r.hear(r.next(3, recording(r.id, r.generation)))
	r.expect(r.standing == recovery.Amnesiac, "it was cleared before its base was on disk")
	s := r.replay()[7]
	r.expect(!s.Interrupted() && s.config.Index <= s.snapshot.Index, "the snapshot is at %d, and its configuration of %d", s.snapshot.Index, s.config.Index)
}

func TestAReportHasGenerationsThatAreNotKnownToBeCommitted(t *testing.T) {
	r := newRig(t, 3)
	r.follow(2, recording(3, later))
	r.hear(Message{Kind: Ask, From: 3})
	r.expect(r.take(Report)[0].Config.Generations.Of(3) == later, "the asker is not told")
}

func TestASuspectThatAnswersIsNoSpare(t *testing.T) {
	r := newRig(t, 5)
	r.win()
	r.hear(as(recovery.Suspect, r.ackOf(5)))
	r.expect(r.Status().Margin.Spare == 1, "its margin is %+v", r.Status().Margin)
}

func TestAProvisionalReplicasBaseHasTheConfigurationThatItInstalled(t *testing.T) {
	r := newRig(t, 3)
	r.follow(2, entry{})
	r.restartAs(recovery.Amnesiac)
	config := r.config
	config.Term, config.Index, config.Generations = 2, 8, config.Generations.With(r.id, r.generation)
	r.Install(&Message{Kind: Install, From: 2, To: r.id, Term: 2, LogTerm: 2, Index: 9, Config: &config})
	r.hear()
	s := r.replay()[7]
	r.expect(s.snapshot.Index == 9 && s.config.Index == 8, "the snapshot is at %d, and its configuration of %d", s.snapshot.Index, s.config.Index)
}

// Two suspects from before the term and a replica that has become sound are a quorum with the leader, but can confirm no round.
func TestAFormerAmnesiacCountsWithoutARound(t *testing.T) {
	r := newRig(t, 5)
	r.follow(2)
	suspects := []membership.ID{2, 3}
	for _, id := range suspects {
		r.hear(as(recovery.Suspect, Message{Kind: PreVoteReply, From: id, Term: r.term, Reject: true}))
	}
	r.hear(Message{Kind: TimeoutNow, From: 2, Term: r.term, Mark: as(recovery.Suspect, Message{}).Mark})
	r.hear(as(recovery.Suspect, r.voteOf(2)), as(recovery.Suspect, r.voteOf(3)), r.voteOf(5)) // and 5 dies
	r.expect(r.Leads(), "it did not win")
	r.hear(as(recovery.Amnesiac, r.ackOf(4)))
	vouched := as(recovery.Amnesiac, Message{}).Mark
	vouched.Standing = recovery.Sound
	for range 1000 {
		if !r.Leads() || r.Serving() {
			return
		}
		r.hear(as(recovery.Suspect, r.ackOf(2)), as(recovery.Suspect, r.ackOf(3)))
		ack := r.ackOf(4)
		ack.Mark = vouched
		r.hear(ack, Message{Kind: HeartbeatReply, From: 4, Term: r.term, Mark: vouched},
			Message{Kind: ConfirmReply, From: 4, Term: r.term, Index: r.lead.round, Mark: vouched})
		r.tick(1)
	}
	t.Fatal("with four of five up, it neither commits nor resigns")
}

// With none, it would be taken for an old copy of itself.
func TestASoundReplicaGivesItsGenerationWhileItsDiskIsBusyAndKeepsItBesideARival(t *testing.T) {
	r := newRig(t, 3)
	r.restartAs(recovery.Suspect)
	r.Vouch(recovery.Suspect)
	own := r.generation
	r.follow(2, recording(r.id, own^1))
	r.slowDisk = true
	r.hear(r.next(2))
	r.expect(!r.settled() && r.mark().Generation == own, "it gives generation %x, not %x", r.mark().Generation, own)
}

// It claims no more than it knows, and may not have heard what the log records.
func TestASuspectOfAnEarlierGenerationIsStillASuspect(t *testing.T) {
	r := newRig(t, 3)
	r.follow(2, recording(3, later))
	r.hear(as(recovery.Suspect, Message{Kind: HeartbeatReply, From: 3, Term: 2}))
	r.expect(r.roll.Latest(3) == recovery.Suspect, "it has standing %d", r.roll.Latest(3))
}

func TestAReplicaThatIsToldOfALaterCopyCountsOnFromThat(t *testing.T) {
	r := newRig(t, 3)
	config := r.config
	config.Generations = config.Generations.With(r.id, later)
	r.follow(2, entry{})
	r.Lost(2)
	r.hear(Message{Kind: Report, From: 2, Term: 2, LogTerm: 1, Config: &config})
	r.expect(r.standing == recovery.Sound, "a log of an earlier term has disowned it")
	r.hear(Message{Kind: Report, From: 2, Term: 2, LogTerm: 2, Config: &config})
	r.expect(r.standing == recovery.Amnesiac && r.generation.After(later), "it has standing %d and generation %x", r.standing, r.generation)
}

func TestARecordOfAnUnknownKindIsRefused(t *testing.T) {
	r := newRig(t, 3)
	r.expect(r.replay().Add(9, []byte{recordAncestry + 1, 7, 0, 0}) != nil, "it was taken for another")
}
