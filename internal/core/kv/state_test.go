package kv

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"pgregory.net/rapid"

	"github.com/harrowgate/tappet/internal/core/placement"
)

const today = int64(1_800_000_000_000)

func seat(i int) []byte { return fmt.Appendf(nil, "{train:%d}:seat:%d", i/500, i%500) }

func tokenAt(unixMilli int64, serial uint64) (t Token) {
	binary.BigEndian.PutUint64(t[:], uint64(unixMilli)<<16|0x7000|serial*2654435761&0xfff)
	binary.BigEndian.PutUint64(t[8:], serial)
	return t
}

// commit applies one entry, with what the drafts do.
func commit(s *State, now time.Duration, drafts ...func(*Draft)) {
	o := NewOverlay(s)
	o.Stamp(now)
	for _, do := range drafts {
		d := o.Draft(now)
		do(d)
		d.Admit()
	}
	s.Apply(o.Seal())
}

func putting(from, to int, expiry int64) func(*Draft) {
	return func(d *Draft) {
		for i := from; i < to; i++ {
			d.Put(seat(i), []byte("ann"), expiry)
		}
	}
}

// holdSeats holds n seats for a second, with tokens.
func holdSeats(n int) *State {
	s := New()
	commit(s, 0, putting(0, n, 1000), func(d *Draft) {
		for i := range n {
			d.Remember(Record{Token: tokenAt(today, uint64(i)), Slot: placement.Slot(seat(i)), Expiry: RetryWindowMillis, Reply: Value{Small: make([]byte, 10)}})
		}
	})
	commit(s, 0) // uses up the sweeping that those writes paid for
	return s
}

func snapshot(f *Frozen) []byte {
	var b bytes.Buffer
	_, _ = f.WriteTo(&b)
	return b.Bytes()
}

func reload(t *testing.T, s *State) *State {
	loaded, err := Load(bytes.NewReader(snapshot(s.Freeze())))
	if err != nil {
		t.Fatal(err)
	}
	return loaded
}

func TestAnEffectOfALaterVersionStopsTheReplica(t *testing.T) {
	for _, entry := range [][]byte{
		{byte(kindsEnd), 0, 0, 0},
		{byte(Put), 9},
		{byte(Put) | slotFollows, 0},
		Effect{Kind: Put, Slot: Slots}.append(nil),
		Effect{Kind: Create, Value: []byte{byte(typesEnd)}}.append(nil),
		Effect{Kind: Describe, N: uint64(attributesEnd)}.append(nil),
	} {
		func() {
			defer func() {
				if got := recover(); got != errNewerEffect {
					t.Errorf("%v: %v", entry, got)
				}
			}()
			New().Apply(entry)
		}()
	}
}

func TestASlotsKeysLieTogetherAndItsRecordsNameIt(t *testing.T) {
	s := reload(t, holdSeats(5000))
	var slots []uint16
	for item := range s.All() {
		slots = append(slots, placement.Slot(item.Key))
	}
	if len(slots) != 5000 || !slices.IsSorted(slots) {
		t.Errorf("%d keys are not in order of slot", len(slots))
	}
	for r := range s.retries.view().all() {
		if i := int(binary.BigEndian.Uint64(r.key[8:])); binary.BigEndian.Uint16(r.value.Small) != placement.Slot(seat(i)) {
			t.Fatalf("record %d has lost its slot", i)
		}
	}
}

// By the leader's time the record has expired, but the span that takes its place is not closed yet.
func TestATokenMeetsItsRecordOrItsSpanHoweverFarAheadTheLeaderIs(t *testing.T) {
	s, token := holdSeats(1), tokenAt(today, 0)
	for range 2 {
		d := NewOverlay(s).Draft(time.Hour)
		if _, found := d.Recall(token); found == d.Spent(today) {
			t.Fatalf("at %v it is both or neither", s.Now())
		}
		commit(s, time.Minute)
	}
	if s.retries.records > 0 || len(s.ran.open) > 0 {
		t.Fatalf("%d records are left, and %v", s.retries.records, s.ran)
	}
}

func TestAnEntryLeftOpenTakesANewStamp(t *testing.T) {
	s := holdSeats(1)
	o := NewOverlay(s)
	for _, now := range []time.Duration{time.Millisecond, 999 * time.Millisecond, 5 * time.Second} {
		d := o.Draft(now)
		d.Expire(seat(0), now.Milliseconds()+4500)
		d.Admit()
	}
	s.Apply(o.Seal())
	if v, expiry, _ := s.Get(seat(0)); string(v.Bytes()) != "ann" || expiry != 9500 {
		t.Fatalf("it holds %q until %d", v.Bytes(), expiry)
	}
}

func TestScanPassesOverOnlySoManyExpiredKeys(t *testing.T) {
	s := holdSeats(2 * scanExpiredMax)
	commit(s, time.Hour)
	if next := s.Scan(0, 10, func(key []byte) { t.Errorf("it found %s", key) }); next == 0 {
		t.Error("it went on to the end")
	}
}

// Ticking only when Due says so ends every hold on time, frees all memory in small steps, and stops.
func TestIdleGroupEmptiesItself(t *testing.T) {
	s := holdSeats(50_000)
	for ticks := 0; ; ticks++ {
		at, ok := s.Due()
		if !ok {
			break
		}
		if gap := at - s.Now(); ticks > 1000 || gap < tickGapMin || s.Keys() > 0 && gap > 500*time.Millisecond {
			t.Fatalf("tick %d is due after %v", ticks, gap)
		}
		before := s.Keys()
		commit(s, at)
		if swept := before - s.Keys(); swept > 8*pageRecordsMax {
			t.Fatalf("one step swept %d keys", swept)
		}
		if want := map[bool]int{true: 50_000}[at < time.Second]; s.Count() != want {
			t.Fatalf("it counts %d keys at %v", s.Count(), at)
		}
	}
	if s.Size() != 0 {
		t.Fatalf("%d bytes are left", s.Size())
	}
}

func TestSweepingKeepsUpWithLargeEntries(t *testing.T) {
	s := New()
	for entry := range 100 {
		commit(s, time.Duration(entry)*time.Second, putting(entry*3000, (entry+1)*3000, int64(entry)*1000+1))
	}
	if s.Keys() > 10_000 || cap(s.window) > 2*windowMax {
		t.Fatalf("%d keys are in memory, of which 3000 are live, and room for %d effects", s.Keys(), cap(s.window))
	}
}

func TestScanSurvivesGrowthAndRestore(t *testing.T) {
	s, next := holdSeats(2000), 2000
	seen := map[string]int{}
	found := func(key []byte) { seen[string(key)]++ }
	for cursor := s.Scan(0, 100, found); cursor != 0; cursor = s.Scan(cursor, 100, found) {
		commit(s, 0, putting(next, next+100, Never))
		s, next = reload(t, s), next+100
	}
	for i := range 2000 {
		if n := seen[string(seat(i))]; n != 1 {
			t.Fatalf("seat %d was returned %d times", i, n)
		}
	}
}

func TestFrozenIgnoresLaterWrites(t *testing.T) {
	s := holdSeats(5000)
	want, frozen, got := snapshot(s.Freeze()), s.Freeze(), make(chan []byte)
	go func() { got <- snapshot(frozen) }()
	for i := range 5000 {
		commit(s, time.Duration(i)*10*time.Millisecond, putting(i, i+1, Never))
	}
	if !bytes.Equal(<-got, want) || !bytes.Equal(snapshot(frozen), want) {
		t.Fatal("the snapshot changed")
	}
}

func TestLoadRefusesAnythingButAWholeSnapshot(t *testing.T) {
	s := holdSeats(3)
	commit(s, 0, fillLedger(3))
	whole := snapshot(s.Freeze())
	bad := []io.Reader{
		io.MultiReader(bytes.NewReader(whole), strings.NewReader("x")),
		io.MultiReader(bytes.NewReader(whole), iotest.ErrReader(errors.New("bad checksum"))),
		io.MultiReader(bytes.NewReader([]byte{snapshotVersionWithNotes + 1}), bytes.NewReader(whole[1:])),
	}
	for n := range whole {
		bad = append(bad, bytes.NewReader(whole[:n]))
	}
	for i, r := range bad {
		if _, err := Load(r); err == nil {
			t.Errorf("loaded bad snapshot %d", i)
		}
	}
}

func FuzzLoad(f *testing.F) {
	s := holdSeats(3)
	commit(s, 0, fillLedger(3))
	f.Add(snapshot(s.Freeze()))
	f.Fuzz(func(t *testing.T, data []byte) {
		if s, err := Load(bytes.NewReader(data)); err == nil {
			commit(s, s.Now()+time.Second, putting(0, 1, Never))
			reload(t, s)
		}
	})
}

func TestSpansStayFewAndNeverUncover(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var spans, added Spans
		for now := range int64(3 * spansMax) {
			from := rapid.Int64Range(0, 2000).Draw(t, "from")
			span := Span{from, from + rapid.Int64Range(0, 9).Draw(t, "length"), now}
			spans, added = spans.add(span, now), append(added, span)
		}
		for _, span := range added {
			for made := span.From; made <= span.To; made++ {
				if len(spans) > spansMax || !spans.cover(made) {
					t.Fatalf("%v should be few, and cover %d", spans, made)
				}
			}
		}
	})
}

func TestScanFindsAboutAsMuchAsItIsAskedForWithinBounds(t *testing.T) {
	scan := func(s *State, count int64) (n int) {
		s.Scan(0, count, func([]byte) { n++ })
		return n
	}
	short, long, colliding := holdSeats(2*scanKeysMax), New(), New()
	for i := range 100 {
		commit(long, 0, func(d *Draft) { d.Put(bytes.Repeat([]byte{byte(i)}, KeyBytesMax), nil, Never) })
		colliding.openSlot(0).keys.put(uint32(1+i/5)<<(32-PositionBits)+uint32(i), seat(i), Value{}, Never)
	}
	got := []int{scan(short, 10), scan(short, 1<<40), scan(long, 100), scan(colliding, 7)}
	if want := []int{10, scanKeysMax, scanBytesMax / KeyBytesMax, 10}; !slices.Equal(got, want) {
		t.Errorf("it found %v, not %v", got, want)
	}
}

// A backup is made of this.
func TestAllYieldsWhatIsLeftOfEachHold(t *testing.T) {
	s := New()
	commit(s, 0, putting(0, 1, Never), putting(1, 2, 3000), putting(2, 3, 1000))
	s.now = time.Second // with nothing swept
	var left []int64
	for item := range s.All() {
		left = append(left, item.MillisLeft)
	}
	if slices.Sort(left); !slices.Equal(left, []int64{0, 2000}) {
		t.Errorf("they have %v ms left", left)
	}
	for range s.All() {
		break // as a restore does at an error
	}
}

func TestAnEntryIsDueWhenAHoldEndsOrRecordsWaitToBeSwept(t *testing.T) {
	s := holdSeats(1)
	commit(s, 900*time.Millisecond)
	if at, _ := s.Due(); at != time.Second {
		t.Errorf("for the hold it is due at %v", at)
	}
	commit(s, time.Second)
	if at, _ := s.Due(); at != s.now+tickGapRetries {
		t.Errorf("for the record it is due at %v", at)
	}
}
