package kv

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/placement"
)

var large = bytes.Repeat([]byte{'v'}, 10*smallBytesMax)

// Were that time never committed, the next leader could bring the key back. A deleted key, met later, must not undo that.
func TestADraftThatMeetsAnUncommittedExpiryLogsItsTime(t *testing.T) {
	o := NewOverlay(holdSeats(2))
	d := o.Draft(time.Millisecond)
	d.Delete(seat(1))
	d.Admit()
	o.Seal()
	for _, tc := range []struct {
		seats []int
		logs  bool
	}{{[]int{1}, false}, {[]int{0, 1}, true}} {
		d = o.Draft(time.Second)
		for _, i := range tc.seats {
			d.Get(seat(i))
		}
		if d.Admit(); o.Open() > 0 != tc.logs {
			t.Errorf("a look at %v logs %d bytes", tc.seats, o.Open())
		}
	}
}

// In the log, a life of 0 would be one without end.
func TestAnExpiryOfThisVeryMillisecondDeletes(t *testing.T) {
	s := holdSeats(2)
	commit(s, 5*time.Millisecond, putting(0, 1, 5), func(d *Draft) { d.Expire(seat(1), 5) }, func(d *Draft) { d.Expire(seat(2), 9) })
	if s.Keys() > 0 {
		t.Errorf("%d keys are left", s.Keys())
	}
}

func TestALargeValueCountsOnceInTheOverlay(t *testing.T) {
	o := NewOverlay(New())
	d := o.Draft(1)
	d.Put(seat(0), large, Never)
	put := o.Bytes()
	d.Expire(seat(0), 1000)
	if renewed := o.Bytes() - put; put < int64(len(large)) || renewed <= 0 || renewed > 100 {
		t.Errorf("it counts for %d bytes, and a new expiry for %d", put, renewed)
	}
	d.Put(seat(1), large[:smallBytesMax], Never)
	put = o.Bytes()
	if d.Expire(seat(1), 1000); o.Bytes()-put < smallBytesMax {
		t.Errorf("a small one is copied, but counts for %d", o.Bytes()-put)
	}
}

func TestKeysOfOneHashAreToldApart(t *testing.T) {
	var l layer
	l.add(0, []byte("a"), holding{}, clock{}, 0)
	l.changes[0].key = []byte("b")
	if l.get(0, []byte("a")) != nil {
		t.Error("it found the other")
	}
}

func TestAnOverlayGivesBackTheMemoryOfABurst(t *testing.T) {
	s := New()
	o := NewOverlay(s)
	d := o.Draft(1)
	putting(0, 2*idleChainsMax, Never)(d)
	d.Admit()
	s.Apply(o.Seal())
	if o.Trim(); o.Memory() > 0 || cap(o.keys.chains)+cap(o.keys.changes) > 0 {
		t.Errorf("it keeps %d bytes, and room for %d changes", o.Memory(), cap(o.keys.changes))
	}
}

// The leader's version may call large what this one calls small.
func TestARecordMayBeAttachedToASmallValue(t *testing.T) {
	s, token := holdSeats(1), tokenAt(today, 0)
	s.Apply(Effect{Kind: Attach, Slot: placement.Slot(seat(0)), Key: seat(0), Value: token[:]}.append(nil))
	commit(s, 1, func(d *Draft) { d.Put(seat(0), []byte("bob"), Never) })
	if reply, _ := NewOverlay(s).Draft(2).Recall(token); reply.Large == nil || string(reply.Bytes()) != "ann" {
		t.Errorf("the record holds %q", reply.Bytes())
	}
}

func TestALargeValueThatGoesLeavesItsPlaceToTheNext(t *testing.T) {
	s := New()
	commit(s, 0, func(d *Draft) { d.Put(seat(1), large, Never) })
	for range 3 {
		commit(s, 0, func(d *Draft) { d.Put(seat(0), large, Never); d.Delete(seat(0)) })
	}
	if got := s.slots.at(placement.Slot(seat(0))).keys.shelf.values; len(got) != 2 || got[1] != nil {
		t.Errorf("the shelf has %v", got)
	}
}

// A snapshot with any other span would not load.
func TestOnlyARealStretchOfTimeIsSpent(t *testing.T) {
	s := New()
	commit(s, 0, func(d *Draft) { d.Spend(-5, 3); d.Spend(9, 8); d.Spend(20, 20); d.Spend(21, 22) })
	if got := reload(t, s).Tokens(); !slices.Equal(got, Spans{{From: 20, To: 22}}) {
		t.Errorf("it has spent %v", got)
	}
}

// A gap is as old as the later of the spans beside it, and a span as the latest of its parts.
func TestTheGapThatIsGivenUpIsTheNarrowestForItsAge(t *testing.T) {
	const now = 1000 * RetryWindowMillis
	for _, closesAt := range [][2]int64{{0, now}, {now, 0}} {
		spans := Spans{}.add(Span{10, 10, closesAt[0]}, now).add(Span{11, 11, closesAt[1]}, now)
		if !slices.Equal(spans, Spans{{10, 11, now}}) {
			t.Errorf("they became %v", spans)
		}
	}
	if at, _ := (Spans{{0, 0, 0}, {10, 10, now}, {20, 20, 0}, {90, 90, 0}}).leastGap(now); at != 2 {
		t.Errorf("it would give up gap %d", at)
	}
	s := holdSeats(1)
	if commit(s, time.Minute); s.Tokens()[0].closesAt != -RetryWindowMillis {
		t.Errorf("a backup would not know their age: %v", s.Tokens())
	}
}

func TestAnOverlayThatIsNeverEmptyGivesItBackToo(t *testing.T) {
	s := New()
	o := NewOverlay(s)
	d := o.Draft(1)
	putting(0, 5000, Never)(d)
	d.Admit()
	s.Apply(o.Seal())
	d = o.Draft(2)
	putting(5000, 5010, Never)(d)
	d.Admit()
	o.Trim()
	if o.Shed(); cap(o.keys.chains)+cap(o.keys.changes) > 100 {
		t.Errorf("it keeps room for %d changes", cap(o.keys.changes))
	}
	for i := 5000; i < 5010; i++ {
		if _, _, present := o.Draft(3).Get(seat(i)); !present {
			t.Errorf("it has lost seat %d", i)
		}
	}
}

func TestAnOverlayThatInheritsAnEntryShowsWhatItsMakerDoes(t *testing.T) {
	s, token := holdSeats(3), tokenAt(today, 0)
	maker, heir := NewOverlay(s), NewOverlay(s)
	d := maker.Draft(time.Microsecond)
	d.Delete(seat(0))
	d.Expire(seat(1), 7000)
	d.Put(seat(3), large, 5000)
	d.Admit()
	d = maker.Draft(2 * time.Second)
	d.Expire(seat(3), Never)
	d.Put(seat(4), []byte("bob"), 3000)
	d.Remember(Record{Token: token, Reply: Value{Small: []byte("OK")}, Expiry: 9000})
	d.Admit()
	if !heir.Inherit(maker.Seal()) || heir.Sealed() != maker.Sealed() || heir.Empty() || heir.Bytes() != maker.Bytes() {
		t.Fatalf("it has %d bytes up to %v, not %d up to %v", heir.Bytes(), heir.Sealed(), maker.Bytes(), maker.Sealed())
	}
	for i := range 6 {
		got, gotExpiry, gotPresent := heir.Draft(2500 * time.Millisecond).Get(seat(i))
		want, expiry, present := maker.Draft(2500 * time.Millisecond).Get(seat(i))
		if !bytes.Equal(got.Bytes(), want.Bytes()) || gotExpiry != expiry || gotPresent != present {
			t.Errorf("seat %d has %.9q until %d, not %.9q until %d", i, got.Bytes(), gotExpiry, want.Bytes(), expiry)
		}
	}
	if reply, _ := heir.Draft(3 * time.Second).Recall(token); string(reply.Small) != "OK" {
		t.Errorf("the record holds %q", reply.Small)
	}
	d = maker.Draft(3 * time.Second)
	d.Spend(1, 2)
	if d.Admit(); heir.Inherit(maker.Seal()) {
		t.Error("it has taken in what it cannot show")
	}
}

func TestALayerThatNeverEmptiesReusesOnlyTheChunksOfTrimmedChanges(t *testing.T) {
	const inFlight = 300
	var l layer
	var now time.Duration
	text := make([]byte, 72)
	textOf := func(stamp time.Duration) []byte {
		for i := 0; i < len(text); i += 8 {
			binary.BigEndian.PutUint64(text[i:], uint64(stamp))
		}
		return text
	}
	write := func() {
		for range 10 * inFlight {
			now++
			l.add(0, textOf(now)[:8], holding{value: Value{Small: text}}, clock{now}, 0)
			oldest := textOf(max(1, now-inFlight))
			if c := l.get(0, oldest[:8]); c == nil || !bytes.Equal(c.value.Small, oldest) {
				t.Fatalf("at %d the oldest change is %v", now, c)
			}
			l.trim(now - inFlight)
		}
	}
	// Without reuse it would take some 60 chunks. The rest are for its list of changes.
	if n := testing.AllocsPerRun(3, write); n > 20 {
		t.Errorf("it allocated %v times", n)
	}
}
