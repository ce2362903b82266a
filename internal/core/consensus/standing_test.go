package consensus

import (
	"testing"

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
	r.hear(beyond)
	r.expect(r.standing == recovery.Amnesiac && r.roll.Latest(r.id) == recovery.Amnesiac, "it still counts")
	r.hear(Message{Kind: Heartbeat, From: 2, Term: 3, LogTerm: 3, Commit: 2, Addressee: first})
	r.expect(r.standing == recovery.Amnesiac, "it was cleared by a heartbeat from before it knew")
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
	r.setStanding(recovery.Sound)
	replay.Interrupt(7)
	for i, record := range r.records[lost+1:] {
		r.expect(replay.Add(uint64(lost+2+i), record) == nil, "a later record was refused")
	}
	r.Replica = New(r, r, replay[7], r.plan)
	r.hear()
	r.restart()
	r.expect(r.standing == recovery.Amnesiac && r.log.last().Index == 2, "it has standing %d, and a log up to %v", r.standing, r.log.last())
}

func TestASoleVoterIsDoubtedOnlyIfItsWitnessExposesIt(t *testing.T) {
	r := newRig(t, 1)
	r.restartAs(recovery.Suspect)
	r.expect(r.standing == recovery.Sound, "a reboot gave it standing %d", r.standing)
	r.restartAs(recovery.Amnesiac)
	r.expect(r.standing == recovery.Amnesiac, "a known rollback gave it standing %d", r.standing)
}
