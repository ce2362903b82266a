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
