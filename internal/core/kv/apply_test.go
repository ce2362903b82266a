package kv

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/wire"
)

// editsOf returns entries that each put or remove a few fields of some hashes, which grow and shrink across the bound of a small value.
func editsOf(entries, hashes int) (all [][]byte) {
	s, dice := New(), rand.New(rand.NewPCG(1, 2))
	defer s.Close()
	o := NewOverlay(s)
	for n := range entries {
		d, slot := o.Draft(time.Duration(n+1)), uint16(dice.IntN(hashes))
		tx, key := d.Tx(slot), fmt.Append(nil, "seats", dice.IntN(2))
		if _, _, found := tx.Get(key); !found {
			tx.Create(key, Hash, Never)
		}
		for range 1 + dice.IntN(6) {
			if field := fmt.Append(nil, dice.IntN(120)); dice.IntN(10) < 1+8*(n/(200*hashes)%2) {
				tx.Elements(key).Remove(field)
			} else {
				tx.Elements(key).Put(field, fmt.Append(nil, "booking-", n))
			}
		}
		d.Admit()
		o.Stamp(time.Duration(n + 1))
		all = append(all, slices.Clone(o.Seal()))
		s.Apply(all[n])
		o.Trim()
	}
	return all
}

func TestARunOfEditsGivesWhatEachWouldByItself(t *testing.T) {
	together, apart, changesOfForm := New(), New(), 0
	defer together.Close()
	defer apart.Close()
	wasLarge := false
	for n, entry := range editsOf(4000, 1) {
		together.Apply(entry)
		for d := wire.NewDecoder(entry); d.More(); {
			rest := d.Rest()
			d = wire.NewDecoder(rest)
			new(Effect).decode(&d)
			after := d
			apart.Apply(rest[:len(rest)-len(after.Rest())])
		}
		a, _, _ := together.Tx(0).committed().get([]byte("seats0"))
		b, _, _ := apart.Tx(0).committed().get([]byte("seats0"))
		if together.Size() != apart.Size() || string(a.Small) != string(b.Small) {
			t.Fatalf("after entry %d the states have %d and %d bytes, and the hash %q and %q", n, together.Size(), apart.Size(), a.Small, b.Small)
		}
		if isLarge := a.Large != nil; isLarge != wasLarge {
			wasLarge, changesOfForm = isLarge, changesOfForm+1
		}
	}
	if changesOfForm < 10 {
		t.Errorf("the hash changed its form only %d times", changesOfForm)
	}
}

func BenchmarkApplyEdits(b *testing.B) {
	entries := editsOf(200_000, 4000)
	for b.Loop() {
		s := New()
		s.Apply(entries...)
		s.Close()
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(entries)), "ns/entry")
}

// Several collections are edited in turn, while their keys are also replaced, renamed, flushed and left to expire.
func TestEditsThatPassOtherEffectsGiveWhatTheyWouldInOrder(t *testing.T) {
	together, apart, dice := New(), New(), rand.New(rand.NewPCG(3, 4))
	defer together.Close()
	defer apart.Close()
	o := NewOverlay(apart)
	var entries [][]byte
	for n := range 40_000 {
		now := time.Duration(n+1) * time.Millisecond
		d := o.Draft(now)
		tx, key := d.Tx(uint16(dice.IntN(2))), fmt.Append(nil, "{train}:leg:", dice.IntN(4))
		switch field, draw := fmt.Append(nil, dice.IntN(200)), dice.IntN(400); {
		case tx.typeOf(key) == String:
			tx.Create(key, Hash, Never)
		case draw == 0:
			tx.Flush()
		case draw < 3:
			tx.Rename(key, fmt.Append(nil, "{train}:leg:", dice.IntN(4)))
		case draw < 5:
			tx.Put(key, field, Never)
		case draw < 7:
			tx.Delete(key)
		case draw < 20:
			tx.Expire(key, now.Milliseconds()+int64(dice.IntN(500)))
		case draw < 100:
			tx.Elements(key).Remove(field)
		default:
			tx.Elements(key).Put(field, fmt.Append(nil, "a booking with the long number ", n))
		}
		d.Admit()
		o.Stamp(now)
		entries = append(entries, slices.Clone(o.Seal()))
		apart.Apply(entries[len(entries)-1])
		if o.Trim(); dice.IntN(60) > 0 {
			continue
		}
		if together.Apply(entries...); together.Digest() != apart.Digest() || together.Misfits() > 0 {
			t.Fatalf("the states differ after entry %d", n)
		}
		entries = nil
	}
}

func TestAWindowJoinsTheEditsOfEachCollection(t *testing.T) {
	edit := func(key string) Effect { return Effect{Kind: PutElement, Key: []byte(key)} }
	w := window{
		edit("a"), edit("b"), {Kind: Stamp}, edit("a"), {Kind: Put, Key: []byte("c")}, edit("b"),
		{Kind: Renew, Key: []byte("a")}, edit("a"), edit("b"), {Kind: Flush}, edit("b"),
	}
	if firsts, want := w.link(nil), []uint8{0, 1, 2, 4, 6, 7, 9, 10}; !slices.Equal(firsts, want) || w[0].next != 3 || w[1].next != 5 || w[5].next != 8 {
		t.Errorf("runs begin at %v, and not at %v", firsts, want)
	}
}
