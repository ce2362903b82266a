package consensus

import (
	"testing"

	"github.com/harrowgate/tappet/internal/core/membership"
	"github.com/harrowgate/tappet/internal/core/recovery"
)

func TestACheckpointMovesTheBaseOnlyOnceItIsSaved(t *testing.T) {
	r := newRig(t, 3)
	r.hear()
	r.restart()
	r.expect(r.BaseBatch() == 1, "a restart moved the base to batch %d", r.BaseBatch())
	r.expect(r.Checkpoint() == nil && r.BaseBatch() == 2, "an idle replica holds back the log")

	r.win()
	r.Checkpointed(r.Checkpoint(), false)
	r.expect(r.BaseBatch() == 2 && r.discardBefore == 1, "it rests on a file that was not saved")

	c := r.Checkpoint()
	r.propose()
	r.commitWith(2)
	r.TrimLog(0)
	r.Checkpointed(c, true)
	r.TrimLog(0)
	r.expect(r.log.base == r.applied, "the log is still kept from %v", r.log.base)
	r.hear()
	applied := r.applied
	r.restart()
	r.expect(r.snapshot == c.Position && r.applied == applied, "it restarted from %v, and reached %v", r.snapshot, r.applied)
}

func TestASnapshotIsInstalledOnlyWithItsStateAndOutranksACheckpoint(t *testing.T) {
	r := newRig(t, 3)
	r.follow(2, entry{})
	r.hear(r.next(2))
	c := r.Checkpoint()
	install := Message{Kind: Install, From: 2, To: 1, Term: 2, LogTerm: 2, Index: 9, Config: new(r.config)}
	misdirected, mislabelled := install, Message{Kind: Heartbeat, From: 2, To: 1, Term: 3}
	misdirected.To = membership.NewID(1, 9)
	r.hear(install)
	r.Install(&misdirected)
	r.Install(&mislabelled)
	r.expect(r.applied.Index == 2 && r.term == 2, "it is at %v in term %d", r.applied, r.term)

	r.Install(&install)
	r.Checkpointed(c, true)
	r.expect(r.snapshot.Index == 9, "its base is %v", r.snapshot)
}

func TestAFollowerThatHasForgottenGetsOneSnapshotThatIsPastItsWord(t *testing.T) {
	r := newRig(t, 5)
	r.win()
	r.propose()
	r.commitWith(2)
	rejection := r.ackOf(2)
	rejection.Reject = true
	sends := func(snapshots int, m Message, when string) {
		t.Helper()
		r.sent = nil
		r.hear(m)
		all := len(r.sent)
		r.expect(len(r.take(Install)) == snapshots && all == snapshots, "%s, it sent %d messages, not %d snapshots", when, all, snapshots)
	}
	forgotten := as(recovery.Suspect, rejection)
	sends(0, forgotten, "before it had applied that much")
	r.commitWith(3)
	sends(0, rejection, "for a sound follower's old rejection")
	sends(0, as(recovery.Suspect, Message{Kind: AppendReply, From: 9, Term: r.term, Reject: true}), "for a stranger")

	r.propose()
	ahead := forgotten
	ahead.Index++
	r.sent = nil
	r.hear(ahead)
	r.expect(len(r.take(Append)) == 1, "a rejection of what was never acknowledged is not left to the library")
	r.busy = true
	sends(0, forgotten, "with no room for a transfer")
	r.busy = false
	sends(1, forgotten, "at last")
	sends(0, forgotten, "with one under way")
	r.SnapshotSent(2, false)
	sends(1, forgotten, "after that one failed")
}

func TestAFollowerBehindTheLogGetsSnapshotsUntilOneArrives(t *testing.T) {
	r := newRig(t, 3)
	r.win()
	for range 2 {
		r.propose()
	}
	r.commitWith(2)
	r.TrimLog(0)
	answer := func() (snapshots int) {
		r.hear(Message{Kind: HeartbeatReply, From: 3, Term: r.term})
		return len(r.take(Install))
	}
	r.busy = true
	r.hear(Message{Kind: AppendReply, From: 3, Term: r.term, Index: r.applied.Index, Hint: 2, Reject: true})
	r.expect(answer() == 0, "one was sent with no room for a transfer")
	r.busy = false
	r.expect(answer() == 1, "none was sent")
	r.SnapshotSent(3, false)
	r.expect(answer() == 1, "none was sent after a failure")
	r.SnapshotSent(3, true)
	r.hear(Message{Kind: HeartbeatReply, From: 3, Term: r.term})
	r.expect(len(r.sent) == 1 && r.sent[0].Kind == Append, "after a success it sent %v", r.sent)
}

func TestALateSnapshotDropsNoAcknowledgedEntry(t *testing.T) {
	r := newRig(t, 3)
	r.follow(2, entry{}, entry{}, entry{})
	r.Install(&Message{Kind: Install, From: 2, To: r.id, Term: 2, LogTerm: 2, Index: 3, Config: new(r.config)})
	r.hear()
	r.expect(r.commit == 3, "it shows that 3 is committed, not %d", r.commit)
	r.restart()
	r.expect(r.log.last().Index == 4, "it acknowledged 4, and has %v", r.log.last())
}

func TestASnapshotOfAnEarlierTermIsAcknowledgedToThePresentLeader(t *testing.T) {
	r := newRig(t, 3)
	r.follow(4)
	late := func(index uint64, config membership.Config) []Message {
		r.Install(&Message{Kind: Install, From: 3, To: r.id, Term: 3, LogTerm: 3, Index: index, Config: &config})
		r.hear()
		return r.take(AppendReply)
	}
	r.sent = nil
	r.expect(len(late(9, membership.Config{})) == 0, "it acknowledged one that it did not take")
	r.slowDisk = true
	r.expect(len(late(9, r.config)) == 0, "it did not wait for its disk")
	r.slowDisk = false
	r.hear()
	acks := r.take(AppendReply)
	r.expect(len(acks) == 1 && acks[0].To == 2 && acks[0].Term == 4 && acks[0].Index == 9, "it sent %v", acks)

	r.hear(Message{Kind: Append, From: 2, Term: 4, LogTerm: 3, Index: 9, Entries: raftEntries(10, 1, func(int) entry { return entry{term: 3} })})
	r.sent = nil
	r.expect(late(9, r.config)[0].Index == 9, "it vouched for entries that the leader may not have")
}

func TestASuspectThatInstallsASnapshotSaysNothingOfItUntilItsBaseIsOnDisk(t *testing.T) {
	r := newRig(t, 3)
	r.restartAs(recovery.Suspect)
	config := r.config
	config.Term, config.Index, config.Generations = 3, 8, config.Generations.With(r.id, r.generation)
	r.sent, r.slowDisk = nil, true
	r.Install(&Message{Kind: Install, From: 3, To: r.id, Term: 3, LogTerm: 3, Index: 9, Config: &config})
	r.hear()
	r.expect(r.standing == recovery.Suspect && len(r.take(AppendReply)) == 0, "it did not wait for its disk")
	r.slowDisk = false
	r.hear()
	acks := r.take(AppendReply)
	r.expect(len(acks) == 1 && acks[0].To == 3 && acks[0].Index == 9 && r.replay()[7].snapshot.Index == 9, "it sent %v", acks)

	r.Lost(3)
	r.Install(&Message{Kind: Install, From: 2, To: r.id, Term: 2, LogTerm: 3, Index: 9, Config: &config})
	r.hear()
	r.expect(len(r.take(AppendReply)) == 0, "with no leader, it acknowledged an old snapshot")
}

// Or else it would need another, and so on.
func TestTheLogIsKeptFromTheSnapshotThatALiveFollowerIsTaking(t *testing.T) {
	r := newRig(t, 3)
	grow := func() {
		r.propose()
		r.commitWith(2)
		r.TrimLog(0)
	}
	for name, release := range map[string]func(){
		"is silent":     func() { r.beat(liveTicks, 2) },
		"has caught up": func() { r.commitWith(3) },
	} {
		r = newRig(t, 3)
		r.win()
		r.snapshots[9] = transfer{}
		grow()
		r.sendSnapshot(3, r.term)
		r.SnapshotSent(3, true)
		r.commitWith(3)
		at := r.applied
		grow()
		r.expect(r.log.base == at && len(r.snapshots) == 1, "the log starts at %v, for %v", r.log.base, r.snapshots)
		release()
		r.TrimLog(0)
		r.expect(r.log.base == r.applied, "the log is kept for one that %s", name)
	}

	r = newRig(t, 3)
	r.win()
	c := r.Checkpoint()
	grow()
	r.sendSnapshot(3, r.term)
	grow()
	r.expect(r.log.base.Index == r.snapshots[3].index, "the log starts at %v, for %v", r.log.base, r.snapshots)
	r.Checkpointed(c, true)
	s := r.replay()[7]
	r.expect(s.log.base == c.Position && s.log.last() == r.log.last(), "the disk has (%v, %v] after a checkpoint at %v", s.log.base, s.log.last(), c.Position)
	r.Propose(make([]byte, catchUpBytesMax))
	grow()
	r.expect(r.log.bytes <= catchUpBytesMax, "it keeps %d bytes", r.log.bytes)
}

func TestSnapshotsAreUrgentOnlyForAGroupThatHasStopped(t *testing.T) {
	r := newRig(t, 3)
	r.win()
	r.propose()
	r.commitWith(2)
	r.TrimLog(0)
	r.hear(Message{Kind: AppendReply, From: 3, Term: r.term, Index: r.applied.Index, Hint: 1, Reject: true})
	r.expect(!r.awaitsSnapshots(), "node 2 makes a majority")
	r.deaf = 2
	r.expect(r.awaitsSnapshots(), "only node 3 could make a majority")
	r.deaf = 0
	r.propose()
	r.beat(stallTicks+1, 2)
	r.expect(r.awaitsSnapshots(), "node 2 seems well, but acknowledges nothing")
}

func TestASnapshotReplacesEntriesThatTheLibraryHasYetToSee(t *testing.T) {
	r := newRig(t, 3)
	r.follow(2)
	r.hear(r.next(0, entry{}))
	r.expect(r.run.entries == 1, "there is no run")
	r.Install(&Message{Kind: Install, From: 2, To: r.id, Term: 2, LogTerm: 2, Index: 9, Config: new(r.config)})
	r.expect(r.seenIndex() == 9, "the library has seen up to %d", r.seenIndex())
}

func TestASnapshotThatIsUnderWayWillDoForTheNextTerm(t *testing.T) {
	r := newRig(t, 3)
	r.win()
	r.propose()
	r.commitWith(2)
	r.TrimLog(0)
	r.sendSnapshot(3, r.term)
	r.stand()
	r.hear(r.voteOf(2))
	r.sent = nil
	r.hear(Message{Kind: AppendReply, From: 3, Term: r.term, Index: r.applied.Index, Hint: 1, Reject: true})
	r.expect(len(r.take(Install)) == 0, "it sent another")
}

// withLongLog returns a replica that has lost records, and has 32 MiB of those before.
func withLongLog(t *testing.T) *rig {
	r := newRig(t, 3)
	r.follow(2)
	for range 32 {
		r.hear(r.next(r.log.last().Index, entry{data: make([]byte, 1<<20)}))
	}
	r.follow(2, entry{}) // with which the commit index goes to the disk
	r.restartAs(recovery.Amnesiac)
	return r
}

// Its log since the snapshot can be as long as the limit on data, and a record is copied four more times on its way to the disk.
func TestAReplicaThatLostRecordsIsNotRestatedInOneRecord(t *testing.T) {
	for cause, clear := range map[string]func(*rig){
		"an entry": func(r *rig) { r.hear(r.next(r.log.last().Index+1, recording(r.id, r.generation))) },
		"a vouch":  func(r *rig) { r.Vouch(recovery.Amnesiac); r.hear() },
	} {
		r := withLongLog(t)
		before := len(r.records)
		r.expect(!r.WantsCheckpoint(), "it would write before %s", cause)
		clear(r)
		for _, saved := range []bool{false, true} {
			r.expect(r.WantsCheckpoint(), "after %s, it wants no checkpoint", cause)
			c := r.Checkpoint()
			for range 32 {
				r.hear(r.next(r.log.last().Index, entry{data: make([]byte, 1<<20)}))
			}
			r.expect(len(r.records) == before && r.standing == recovery.Amnesiac, "after %s, it did not wait for its snapshot", cause)
			r.Checkpointed(c, saved)
			r.hear()
		}
		for _, record := range r.records {
			r.expect(len(record) < 16<<20, "one record has %d MiB", len(record)>>20)
		}
		r.expect(r.standing == recovery.Sound, "it was not cleared")
		was := r.log.last()
		r.restart()
		r.expect(r.standing == recovery.Sound && r.log.last() == was, "it has forgotten %s", cause)
	}
}

func TestALeadersSnapshotDoesForOneOfItsOwn(t *testing.T) {
	r := withLongLog(t)
	r.Vouch(recovery.Amnesiac)
	c := r.Checkpoint()
	r.Install(&Message{Kind: Install, From: 2, To: r.id, Term: 2, LogTerm: 2, Index: 99, Config: new(r.config)})
	r.hear()
	r.Checkpointed(c, true)
	r.hear()
	r.restart()
	r.expect(r.standing == recovery.Sound && r.snapshot.Index == 99, "it has standing %d, and rests on %d", r.standing, r.snapshot.Index)
}

func TestAReplicaDoesNotLeadWhileItShortensItsLog(t *testing.T) {
	r := withLongLog(t)
	r.win()
	r.Vouch(recovery.Amnesiac)
	r.Checkpoint()
	r.tick(1)
	r.expect(!r.Leads(), "its log would go on growing")
}

// The word was for the disk as it was then.
func TestAVouchThatWaitedIsTakenOnce(t *testing.T) {
	r := withLongLog(t)
	r.Vouch(recovery.Amnesiac)
	r.Checkpointed(r.Checkpoint(), true)
	r.hear()
	r.expose("something is missing")
	r.hear()
	r.expect(r.standing == recovery.Amnesiac, "it was vouched for again")
}

func TestWhatWouldExposeASoundReplicaEndsAVouchThatWaits(t *testing.T) {
	for sign, show := range map[string]func(*rig){
		"a later copy":       func(r *rig) { r.compareGeneration(r.generation.Next(0)) },
		"an acknowledgement": func(r *rig) { r.hear(Message{Kind: Heartbeat, From: 2, Term: 2, LogTerm: 2, Commit: 99}) },
	} {
		r := withLongLog(t)
		r.Vouch(recovery.Amnesiac)
		c := r.Checkpoint()
		show(r)
		r.Checkpointed(c, true)
		r.hear()
		r.expect(r.standing == recovery.Amnesiac, "it takes the word in spite of %s", sign)
	}
}
