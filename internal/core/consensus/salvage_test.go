package consensus

import (
	"slices"
	"testing"

	"github.com/harrowgate/tappet/internal/core/membership"
	"github.com/harrowgate/tappet/internal/core/recovery"
	"github.com/harrowgate/tappet/internal/wire"
)

func TestRemainsHaveTheCommittedVotersAtEachStepOfAMove(t *testing.T) {
	r := newRig(t, 3)
	r.win()
	same := func(a, b []membership.ID) bool {
		return slices.Equal(slices.Sorted(slices.Values(a)), slices.Sorted(slices.Values(b)))
	}
	check := func() {
		t.Helper()
		got := r.replay()[r.group].Remains().Config
		r.expect(same(got.Voters, r.config.Voters) && same(got.Outgoing, r.config.Outgoing), "the disk shows %+v, not %+v", got, r.config)
	}
	learner := r.admit(1, 2, 4)
	joint := false
	for range 4 {
		r.hear(r.ackOf(learner))
		r.tick(1)
		check() // with the next change in the log
		r.commitWith(2, 3, learner)
		check()
		joint = joint || r.config.Joint()
	}
	r.expect(joint && r.config.Arrived(), "the move went only as far as %+v", r.config)
}

func TestProve(t *testing.T) {
	const sound, suspect, amnesiac = recovery.Sound, recovery.Suspect, recovery.Amnesiac
	type ids = []membership.ID
	type standings = []recovery.Standing // of the replicas from 1 on
	for _, c := range []struct {
		name             string
		voters, outgoing ids
		atHand           standings
		outdated, ahead  membership.ID
		want             Proof
	}{
		{name: "a witnessed single node", voters: ids{1}, atHand: standings{sound}, want: Proven},
		{name: "an unwitnessed one", voters: ids{1}, atHand: standings{suspect}, want: NoSpare},
		{name: "one of two", voters: ids{1, 2}, atHand: standings{sound}, want: Proven},
		{name: "two suspects of two", voters: ids{1, 2}, atHand: standings{suspect, suspect}, want: Proven},
		{name: "one of three", voters: ids{1, 2, 3}, atHand: standings{sound}, want: TooFew},
		{name: "a suspect among two of three", voters: ids{1, 2, 3}, atHand: standings{sound, suspect}, want: NoSpare},
		{name: "amnesiacs", voters: ids{1, 2, 3}, atHand: standings{sound, amnesiac, amnesiac}, want: TooFew},
		{name: "a learner", voters: ids{1, 3, 4}, atHand: standings{sound, sound}, want: TooFew},
		{name: "an old copy", voters: ids{1, 2, 3}, atHand: standings{sound, sound}, outdated: 2, want: TooFew},
		{name: "a newer log", voters: ids{1, 2, 3}, atHand: standings{sound, sound}, ahead: 2, want: TooFew},
		{name: "only the new voters", voters: ids{1, 2, 3}, outgoing: ids{1, 3, 4}, atHand: standings{sound, sound}, want: TooFew},
		{name: "only the old voters", voters: ids{1, 3, 4}, outgoing: ids{1, 2, 3}, atHand: standings{sound, sound}, want: TooFew},
		{name: "both", voters: ids{1, 2, 4}, outgoing: ids{1, 2, 3}, atHand: standings{sound, sound}, want: Proven},
	} {
		log := Remains{Config: membership.Config{Voters: c.voters, Outgoing: c.outgoing}}
		log.Recorded = log.Recorded.With(c.outdated, membership.Generation(0).Next(0))
		var atHand []Remains
		for i, standing := range c.atHand {
			other := Remains{ID: membership.ID(i + 1), Standing: standing}
			if other.ID == c.ahead {
				other.End.Index++
			}
			atHand = append(atHand, other)
		}
		if got := log.Prove(atHand); got != c.want {
			t.Errorf("%s: got proof %d, want %d", c.name, got, c.want)
		}
	}
}

func TestSalvageHeedsTheEntriesThatAreNotKnownToBeCommitted(t *testing.T) {
	r := newRig(t, 3)
	r.follow(2)
	r.hear(r.next(1, entry{}, recording(3, later)))
	s := r.replay()[r.group]
	remains := s.Remains()
	r.expect(s.commit < remains.End.Index, "the change is committed already")
	r.expect(remains.Recorded.Of(3) == later, "an old copy of replica 3 would count")
	s.CommitAll()
	r.expect(s.commit == remains.End.Index, "only %d entries would be saved", s.commit)
}

func TestRemainsTellALineageFromTheFlagOfFormat5(t *testing.T) {
	for written, want := range map[uint64]membership.Generation{1: 0, 1<<32 + 5: 1<<32 + 5} {
		r := newRig(t, 1)
		r.Write(wire.AppendUints(nil, recordEntries, 7, 2, 1, 1, written, 2, 0))
		got := r.replay()[7].Remains().Lineage
		r.expect(got == want, "it reads %d as the lineage %d", written, got)
	}
}
