package kv

import (
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/placement"
)

// mirrorOf returns the directives that bring a mirror to the state, through its inbox.
func mirrorOf(s *State, pieceBytes int) (entries [][]byte) {
	frozen := s.Freeze()
	defer frozen.End()
	entries = [][]byte{Directive{}.Appoint(Duty{Mode: Mirror}).Receive(0, Directive{}.Erase())}
	for piece := range frozen.Base(pieceBytes) {
		entries = append(entries, Directive{}.Receive(0, piece))
	}
	return entries
}

// advanceTo returns the entries that it has applied.
func advanceTo(mirror *State, cut placement.Mark) (entries [][]byte) {
	for d := (Directive{}).Advance(mirror, cut); len(d) > 0; d = (Directive{}).Advance(mirror, cut) {
		mirror.Apply(d)
		entries = append(entries, d)
	}
	return entries
}

// digestWithoutDuty is the one that the state would have, had it never been a mirror.
func digestWithoutDuty(s *State) uint64 {
	f := s.view()
	f.notes[dutyNote] = ""
	return digestOf(f)
}

// checkBase is for any state that a trial comes to.
func (t *trial) checkBase() {
	mirror := holdSeats(3)
	defer mirror.Close()
	mirror.Apply(mirrorOf(t.leader, 1+t.IntN(2000))...)
	advanceTo(mirror, 1)
	t.expect("the mirror's digest", digestWithoutDuty(mirror), t.leader.Digest())
}

func TestABaseHasTheRetryRecords(t *testing.T) {
	source, mirror := holdSeats(500), New()
	commit(source, 2*time.Millisecond, func(d *Draft) {
		d.MayVouch()
		d.Remember(Record{Token: tokenAt(5, 1), Expiry: 10, Reply: Value{Small: []byte("kept")}, Awaited: true})
	})
	commit(source, 20*time.Millisecond)
	mirror.Apply(mirrorOf(source, 1000)...)
	if advanceTo(mirror, 1); digestWithoutDuty(mirror) != source.Digest() || source.retries.awaited.late.bytes == 0 {
		t.Fatal("the mirror differs from its source, or that has no overdue record")
	}
}

func TestAMirrorStopsAtItsCutAndKeepsTheRestThroughACheckpoint(t *testing.T) {
	put := func(i int) []byte { return Effect{Kind: Put, Slot: 7, Key: seat(i)}.append(nil) }
	first := append(append(put(1), Directive{}.Mark(5)...), put(2)...)
	mirror := New()
	mirror.Apply(Directive{}.Appoint(Duty{Mode: Mirror, Turn: 1}).Receive(0, first).Receive(0, put(3)))
	var saved savedFiles
	saved.add(t, mirror)
	mirror.Apply(Directive{}.Receive(1, Directive(put(4)).Appoint(Duty{Mode: Fenced, Turn: 9})))
	if advanceTo(mirror, 5); mirror.Count() != 1 {
		t.Fatalf("at the cut it has %d keys", mirror.Count())
	}
	saved.add(t, mirror)
	mirror, _ = LoadChain(saved.readers()) // It has just been loaded once.
	advanceTo(mirror, 6)
	if _, _, dropped := mirror.Tx(7).Get(seat(3)); dropped || mirror.Count() != 3 || mirror.InboxBytes() != 0 || mirror.Duty() != (Duty{Mode: Mirror, Turn: 1}) {
		t.Fatalf("in the end it has %d keys, %d bytes in its inbox, and the duty %+v", mirror.Count(), mirror.InboxBytes(), mirror.Duty())
	}
}

// A follower, or a node that starts, applies many entries in one call. Those after the opening must see the seeds that the inbox has brought.
func TestAMirrorThatOpensWithinOneCallFindsItsKeys(t *testing.T) {
	source, leader, follower := New(), New(), New()
	o := NewOverlay(source)
	o.SetSecret(1)
	write := func(now time.Duration) []byte {
		d := o.Draft(now)
		putting(0, 5, Never)(d)
		d.Admit()
		return o.Seal()
	}
	source.Apply(write(1))
	o.Trim()
	entries := mirrorOf(source, 1<<20)
	leader.Apply(entries...)
	entries = append(append(entries, advanceTo(leader, 1)...), Directive{}.Appoint(Duty{}), write(2))
	if follower.Apply(entries...); follower.Count() != 5 {
		t.Fatalf("it has %d keys", follower.Count())
	}
}
