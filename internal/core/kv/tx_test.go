package kv

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/wire"
)

var ledger = []byte("ledger")

func fillLedger(elements int) func(*Draft) {
	return func(d *Draft) {
		d.Tx(0).Create(ledger, SortedSet, Never)
		for i := range elements {
			d.Tx(0).Elements(ledger).Put(fmt.Appendf(nil, "%06d", i), []byte("ann"))
		}
	}
}

// Were that time never committed, the next leader could bring the key back.
func TestEveryWayToMeetAnUncommittedExpiryLogsItsTime(t *testing.T) {
	for name, meet := range map[string]func(Tx){
		"a count":  func(tx Tx) { tx.Count() },
		"a scan":   func(tx Tx) { tx.Scan(0, 10, func(Found) {}) },
		"a length": func(tx Tx) { tx.Elements(seat(0)).Len() },
		"a rename": func(tx Tx) { tx.Rename(seat(0), seat(0)) },
		"a failed script": func(tx Tx) {
			start := tx.Savepoint()
			tx.Get(seat(0))
			tx.Rollback(start)
		},
	} {
		for now, logs := range map[time.Duration]bool{time.Second - 1: false, time.Second: true} {
			o := NewOverlay(holdSeats(1))
			d := o.Draft(now)
			meet(d.Tx(placement.Slot(seat(0))))
			d.Admit()
			if o.Open() > 0 != logs {
				t.Errorf("%s at %v logs %d bytes", name, now, o.Open())
			}
		}
	}
}

// A full node refuses only the drafts that add.
func TestADraftKnowsWhetherItAddsData(t *testing.T) {
	s := New()
	commit(s, 0, fillLedger(1))
	for i, c := range []struct {
		adds  bool
		write func(Tx)
	}{
		{true, func(tx Tx) { tx.Create(seat(0), Hash, Never) }},
		{true, func(tx Tx) { tx.Rename(ledger, make([]byte, KeyBytesMax)) }},
		{true, func(tx Tx) { tx.Elements(ledger).Put(nil, nil) }},
		{false, func(tx Tx) { tx.Elements(ledger).Remove([]byte("000000")) }},
		{false, func(tx Tx) { tx.Rename(ledger, []byte("old")) }},
		{false, Tx.Flush},
	} {
		d := NewOverlay(s).Draft(1)
		tx := d.Tx(0)
		start := tx.Savepoint()
		c.write(tx)
		if d.Adds() != c.adds || tx.Written() == 0 {
			t.Errorf("case %d: it adds: %v, and has written %d bytes", i, d.Adds(), tx.Written())
		}
		tx.Rollback(start)
		if d.Adds() || d.Changes() {
			t.Errorf("case %d: it was not undone", i)
		}
	}
}

func TestWhatATxReturnsOutlastsLaterWrites(t *testing.T) {
	d := NewOverlay(New()).Draft(1)
	fillLedger(3)(d)
	elements := d.Tx(0).Elements(ledger)
	name, value, _ := elements.At(0)
	elements.Remove(name)
	elements.Put([]byte("0"), []byte("bob"))
	if string(name) != "000000" || string(value) != "ann" {
		t.Errorf("the element that was popped has become %q, %q", name, value)
	}
}

func TestARangeShowsTheElementsAsTheyWereWhenItBegan(t *testing.T) {
	s := New()
	commit(s, 0, fillLedger(2))
	elements := NewOverlay(s).Draft(1).Tx(0).Elements(ledger)
	elements.Put([]byte("000001"), []byte("bob"))
	elements.Put([]byte("000002"), []byte("cy"))
	var got []string
	for name, value := range elements.All() {
		got = append(got, string(value))
		elements.Remove(name)
		elements.Remove([]byte("000002"))
		elements.Put(append([]byte("1"), name...), value)
	}
	if !slices.Equal(got, []string{"ann", "bob", "cy"}) || elements.Len() != 3 {
		t.Errorf("it showed %q, and left %d elements", got, elements.Len())
	}
}

func TestARangeWithinARangeShowsTheElementsAsTheyWereWhenItBegan(t *testing.T) {
	d := NewOverlay(New()).Draft(1)
	fillLedger(4)(d)
	elements, left := d.Tx(0).Elements(ledger), 4
	for name := range elements.All() {
		elements.Remove(name)
		left--
		seen := 0
		for other, value := range elements.All() {
			if seen++; string(value) == "new" {
				t.Fatalf("it showed %q, which was added meanwhile", other)
			}
			elements.Remove([]byte("0"))
			elements.Put([]byte("0"), []byte("new"))
		}
		if elements.Remove([]byte("0")); seen != left {
			t.Fatalf("it showed %d of %d elements", seen, left)
		}
	}
}

// The changes after a rollback have the same numbers as those that it undid.
func TestAKeyIsLookedUpAgainAfterARollback(t *testing.T) {
	tx := NewOverlay(New()).Draft(1).Tx(0)
	tx.Put(seat(0), []byte("ann"), Never)
	before := tx.Savepoint()
	tx.Put(seat(0), []byte("bob"), Never)
	tx.Get(seat(0))
	tx.Rollback(before)
	tx.Put(seat(1), []byte("cy"), Never)
	if v, _, _ := tx.Get(seat(0)); string(v.Bytes()) != "ann" {
		t.Errorf("it holds %q", v.Bytes())
	}
}

func TestAMistakeOfACommandPanicsBeforeItChangesAnything(t *testing.T) {
	s := New()
	commit(s, 0, fillLedger(3))
	for name, mistake := range map[string]func(Tx){
		"a write to the committed view": func(Tx) { s.Tx(0).Delete(ledger) },
		"a collection of type string":   func(tx Tx) { tx.Create(ledger, String, Never) },
		"an element with no collection": func(tx Tx) { tx.Elements(seat(0)).Put(nil, nil) },
	} {
		func() {
			defer func() {
				if recover() == nil || s.Tx(0).Elements(ledger).Len() != 3 {
					t.Errorf("%s went through", name)
				}
			}()
			mistake(NewOverlay(s).Draft(1).Tx(0))
		}()
	}
}

func TestALargeCollectionIsCountedAndGoesAtOnce(t *testing.T) {
	const elements, elementBytes = 20_000, len("000000ann")
	for name, end := range map[string]func(Tx){
		"a delete":  func(tx Tx) { tx.Delete(ledger) },
		"a flush":   Tx.Flush,
		"an expiry": func(tx Tx) { tx.Rename(ledger, seat(0)); tx.Expire(seat(0), 5) },
	} {
		s := New()
		commit(s, 0, fillLedger(elements))
		size := s.Tx(0).Elements(ledger).Size()
		if size < elements*elementBytes || s.Size() < int64(size) || s.Size() > int64(elements*elementBytes*3/2) {
			t.Errorf("it counts for %d bytes, of %d", size, s.Size())
		}
		commit(s, 1, func(d *Draft) {
			end(d.Tx(0))
			if logged := d.Tx(0).Written(); logged > 100 {
				t.Errorf("%s logs %d bytes", name, logged)
			}
		})
		commit(s, time.Second)
		if s.Size() != 0 {
			t.Errorf("%s leaves %d bytes", name, s.Size())
		}
	}
}

func TestAnAttributeOutlastsItsSlotsKeys(t *testing.T) {
	s := New()
	commit(s, 0, fillLedger(1), func(d *Draft) {
		tx := d.Tx(0)
		tx.SetAttribute(Ownership, []byte("given"))
		tx.In(7).SetAttribute(Feeds, []byte("seat:"))
		before := tx.Savepoint()
		tx.SetAttribute(Ownership, []byte("dropped"))
		tx.Rollback(before)
		tx.Flush()
		if got := tx.Attribute(Ownership); string(got) != "given" || s.Tx(0).Attribute(Ownership) != nil {
			t.Errorf("the draft has %q, and the state %q", got, s.Tx(0).Attribute(Ownership))
		}
	})
	tx := NewOverlay(reload(t, s)).Draft(1).Tx(0)
	if got := fmt.Sprintf("%s,%s,%s", tx.Attribute(Ownership), tx.Attribute(Feeds), tx.In(7).Attribute(Feeds)); got != "given,,seat:" {
		t.Errorf("a snapshot keeps %s", got)
	}
}

func TestTheOrderOfASlotsKeysIsItsFirstLeadersSecret(t *testing.T) {
	order := func(secrets ...uint64) (keys []string) {
		s := New()
		for _, secret := range secrets {
			commit(s, 0, func(d *Draft) { d.over.SetSecret(secret) }, putting(0, 100, Never))
		}
		for item := range reload(t, s).All() {
			keys = append(keys, string(item.Key))
		}
		return keys
	}
	if slices.Equal(order(1), order(2)) || !slices.Equal(order(1), order(1, 2)) {
		t.Error("the order does not follow the first secret alone")
	}
}

// A feed must report an expiry even if the replica that leads next has only a snapshot.
func TestASnapshotCanCarryAKeyThatHasExpired(t *testing.T) {
	s := New()
	commit(s, 0, putting(0, 1, 1000))
	early := snapshot(s.Freeze())
	late := slices.Concat(wire.AppendUints(nil, snapshotVersion, uint64(time.Minute)), early[2:])
	s, err := Load(bytes.NewReader(late))
	if err != nil || s.Keys() != 1 || s.Count() != 0 {
		t.Errorf("it should be kept and not be seen: %v", err)
	}
}
