package kv

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/placement"
)

const bookingSeats, bookingGroups = 2_000_000, 60

// booking is one node's share of the peak: 2M seats in 60 groups, 45,000 writes for each second of log time, each in an
// entry of its own and with a token, and half of them holds of 20 s. Seats are drawn evenly, which is the worst case for caches.
type booking struct {
	groups [bookingGroups]*State
	now    time.Duration
	perTag int
	name   []byte
}

func newBooking(perTag int) *booking {
	l := &booking{perTag: perTag}
	for i := range l.groups {
		l.groups[i] = New()
	}
	for i := range bookingSeats {
		key, group := l.seat(i)
		group.put(&Effect{Kind: Put, Slot: placement.Slot(key), Key: key, Value: holder})
	}
	return l
}

var holder = make([]byte, 64)

func (l *booking) seat(i int) ([]byte, *State) {
	l.name = append(l.name[:0], "{0000000}:0000000"...)
	for digit, tag := 0, i/l.perTag; digit < 7; digit, tag, i = digit+1, tag/10, i/10 {
		l.name[1+digit], l.name[10+digit] = byte('0'+tag%10), byte('0'+i%10)
	}
	return l.name, l.groups[int(placement.Slot(l.name))*bookingGroups/placement.Slots]
}

func (l *booking) entry(b []byte, random *rand.Rand) ([]byte, *State) {
	l.now += time.Second / 45_000
	key, group := l.seat(random.IntN(bookingSeats))
	token := tokenAt(today+l.now.Milliseconds(), uint64(l.now))
	b = Effect{Kind: Stamp, N: uint64(l.now)}.append(b)
	b = Effect{Kind: Remember, Key: token[:], Value: holder[:12], N: uint64(31_000 - l.now.Milliseconds()%1000)}.append(b)
	return Effect{Kind: Put, Slot: placement.Slot(key), Key: key, Value: holder, N: uint64(random.IntN(2) * 20_000)}.append(b), group
}

func BenchmarkBooking(b *testing.B) {
	for _, perTag := range []int{1, 64, 1000, bookingSeats} {
		b.Run(fmt.Sprint(perTag, " a tag"), func(b *testing.B) {
			l, random := newBooking(perTag), rand.New(rand.NewPCG(1, 1))
			b.Run("get", func(b *testing.B) {
				for b.Loop() {
					key, group := l.seat(random.IntN(bookingSeats))
					group.Get(key)
				}
			})
			b.Run("get in batches", func(b *testing.B) {
				var p Prefetcher
				var keys [prefetchMax][]byte
				var groups [prefetchMax]*State
				for i := 0; b.Loop(); i = (i + 1) % prefetchMax {
					key, group := l.seat(random.IntN(bookingSeats))
					keys[i], groups[i] = append(keys[i][:0], key...), group
					if p.Add(group, key); p.Full() {
						p.Run()
						for i, key := range keys {
							groups[i].Get(key)
						}
					}
				}
			})
			b.Run("apply", func(b *testing.B) {
				var entry []byte
				for group := (*State)(nil); b.Loop(); group.Apply(entry) {
					entry, group = l.entry(entry[:0], random)
				}
			})
		})
	}
}

// BenchmarkOverlay times what a leader does for a write besides applying it, with 16 in flight.
func BenchmarkOverlay(b *testing.B) {
	l := &booking{perTag: 64}
	o := NewOverlay(New())
	b.ReportAllocs()
	for i := 1; b.Loop(); i++ {
		key, _ := l.seat(i)
		d, token := o.Draft(time.Duration(i)), tokenAt(today, uint64(i))
		d.Recall(token)
		d.Get(key)
		d.Put(key, holder, Never)
		d.Remember(Record{Token: token, Expiry: Never, Reply: Value{Small: holder[:10]}})
		d.Admit()
		if o.Seal(); i%8 == 0 {
			o.state.now = time.Duration(i - 8)
			o.Trim()
		}
	}
}

// BenchmarkGroup times what handles a whole group: 300,000 holds, each with its retry record.
func BenchmarkGroup(b *testing.B) {
	s := holdSeats(300_000)
	saved := snapshot(s.Freeze())
	for _, c := range []struct {
		name string
		run  func()
	}{
		{"freeze", func() { s.Freeze() }},
		{"save", func() { _, _ = s.Freeze().WriteTo(io.Discard) }},
		{"load", func() { _, _ = Load(bytes.NewReader(saved)) }},
	} {
		b.Run(c.name, func(b *testing.B) {
			for b.Loop() {
				c.run()
			}
		})
	}
	b.Run("load, then sweep", func(b *testing.B) {
		var sweeping time.Duration
		var steps int
		for b.Loop() {
			s, _ := Load(bytes.NewReader(saved))
			start := time.Now()
			for ; s.Keys() > 0; steps++ {
				s.advance(time.Second)
			}
			sweeping += time.Since(start)
		}
		b.ReportMetric(float64(sweeping)/float64(steps), "ns/stamp")
	})
}
