package kv

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

const bookedTrains, bookedGroups = 4000, 16

// A sale is one group's entry.
type sale struct {
	group int
	entry []byte
}

func trainKey(train uint16, part ...any) []byte {
	return fmt.Append(fmt.Appendf(nil, "{train:%d}:4f9a1c2e:", train), part...)
}

// seatName begins with a hash, as the name of a hash's field does.
func seatName(seat int) []byte {
	return fmt.Append(binary.BigEndian.AppendUint32(nil, uint32(seat)*2654435761), seat)
}

// salesOf returns entries that each take or free some seats on some legs of a train, count that, and keep a record of it.
func salesOf(count int) (sales []sale) {
	type booking struct{ number, seat, party, leg, legs int }
	dice, booked := rand.New(rand.NewPCG(1, 2)), make([][]booking, bookedTrains)
	popularity, s := rand.NewZipf(dice, 1.1, 1, bookedTrains-1), New()
	defer s.Close()
	o := NewOverlay(s)
	for n := range count {
		train, now := uint16((popularity.Uint64()+uint64(n/200_000*997))%bookedTrains), time.Duration(n+1)*10*time.Microsecond
		d := o.Draft(now)
		tx := d.Tx(train)
		hash := func(key []byte) Elements {
			if _, _, found := tx.Get(key); !found {
				tx.Create(key, Hash, Never)
			}
			return tx.Elements(key)
		}
		b, frees := booking{1_000_000 + n, dice.IntN(508), 1 + dice.IntN(4), dice.IntN(4), 1 + dice.IntN(3)}, len(booked[train]) >= 64
		if frees {
			b, booked[train] = booked[train][0], booked[train][1:]
		} else {
			booked[train] = append(booked[train], b)
		}
		for leg := range b.legs {
			for seats, i := hash(trainKey(train, "leg:", b.leg+leg)), 0; i < b.party; i++ {
				if seat := seatName(b.seat + i); frees {
					seats.Remove(seat)
				} else {
					seats.Put(seat, fmt.Append(nil, b.number))
				}
			}
		}
		hash(trainKey(train)).Put([]byte("taken"), fmt.Append(nil, len(booked[train])))
		hash(trainKey(train)).Put([]byte("version"), fmt.Append(nil, n))
		record := make([]byte, 76)
		if frees {
			record = record[:12]
		}
		tx.Put(trainKey(train, "booking:", b.number), record, (now + 24*time.Hour).Milliseconds())
		d.Admit()
		o.Stamp(now)
		sales = append(sales, sale{int(train) % bookedGroups, slices.Clone(o.Seal())})
		s.Apply(sales[n].entry)
		o.Trim()
	}
	return sales
}

// BenchmarkBookings has more data than a core's own cache holds, as a node does. It applies a dozen entries at a time, as a follower does.
func BenchmarkBookings(b *testing.B) {
	sales := salesOf(600_000)
	applyAll := func() (states [bookedGroups]*State) {
		var runs [bookedGroups][][]byte
		for i := range states {
			states[i] = New()
		}
		for _, s := range sales {
			if runs[s.group] = append(runs[s.group], s.entry); len(runs[s.group]) == 12 {
				states[s.group].Apply(runs[s.group]...)
				runs[s.group] = runs[s.group][:0]
			}
		}
		return states
	}
	b.Run("apply", func(b *testing.B) {
		var bytes, held int64
		for b.Loop() {
			bytes, held = 0, 0
			for _, s := range applyAll() {
				bytes += s.Size()
				for _, slot := range s.slots.from(0) {
					for _, p := range slot.keys.pages {
						held += int64(len(p.block.Bytes()))
					}
				}
				s.Close()
			}
		}
		b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(sales)), "ns/entry")
		b.ReportMetric(float64(held)/float64(bytes), "held/size")
	})
	b.Run("read", func(b *testing.B) {
		type read struct {
			tx        Tx
			key, seat []byte
		}
		dice, states := rand.New(rand.NewPCG(3, 4)), applyAll()
		popularity, reads := rand.NewZipf(dice, 1.1, 1, bookedTrains-1), make([]read, 1<<18)
		for i := range reads {
			train := uint16(popularity.Uint64())
			reads[i] = read{states[train%bookedGroups].Tx(train), trainKey(train, "leg:", dice.IntN(6)), seatName(dice.IntN(512))}
		}
		var p Prefetcher
		for b.Loop() {
			for turn := range slices.Chunk(reads, 8) {
				for _, r := range turn {
					p.Fetch(r.tx, r.key)
				}
				p.Run()
				for _, r := range turn {
					r.tx.Get(r.key)
					r.tx.Elements(r.key).Get(r.seat)
				}
			}
		}
		b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(reads)), "ns/read")
		for _, s := range states {
			s.Close()
		}
	})
}
