package kv

import (
	"bytes"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/prefetch"
	"github.com/harrowgate/tappet/internal/wire"
)

// A flat store is the rival of the pages: one open-addressed table for each slot, over a slab of records.
// It is only a floor for their cost, since it has no expiry, order, snapshots or growth, and gives no memory back.
type flat struct {
	cells  [Slots][]uint64 // A cell is a rank, and the offset of a record.
	slab   []byte
	free   [32][]uint32
	window []Effect
}

func flatUnits(keyBytes, valueBytes int) int { return (10 + keyBytes + valueBytes + 15) / 16 }

func (f *flat) find(e *Effect) (cells []uint64, i int) {
	cells = f.cells[e.Slot]
	for i = int(e.rank) & (len(cells) - 1); cells[i] != 0; i = (i + 1) & (len(cells) - 1) {
		if r := f.slab[uint32(cells[i]):]; uint32(cells[i]>>32) == e.rank && bytes.Equal(r[10:][:r[0]], e.Key) {
			break
		}
	}
	return cells, i
}

func (f *flat) prefetch() {
	for i := range f.window {
		e := &f.window[i]
		e.rank = rankOf(0, e.Key)
		prefetch.Value(&f.cells[e.Slot])
	}
	for i := range f.window {
		e := &f.window[i]
		prefetch.Value(&f.cells[e.Slot][int(e.rank)&(len(f.cells[e.Slot])-1)])
	}
	for i := range f.window {
		e := &f.window[i]
		cells := f.cells[e.Slot]
		for i := int(e.rank) & (len(cells) - 1); cells[i] != 0; i = (i + 1) & (len(cells) - 1) {
			if uint32(cells[i]>>32) == e.rank {
				prefetch.Start(f.slab[uint32(cells[i]):][:0:96])
			}
		}
	}
}

func (f *flat) apply(e *Effect) {
	cells, i := f.find(e)
	if at := uint32(cells[i]); at != 0 {
		units := flatUnits(int(f.slab[at]), int(f.slab[at+1]))
		f.free[units] = append(f.free[units], at)
	}
	if mask := len(cells) - 1; e.Kind == Remove {
		for j := (i + 1) & mask; cells[j] != 0; j = (j + 1) & mask {
			if (j-int(cells[j]>>32))&mask >= (j-i)&mask {
				cells[i], i = cells[j], j
			}
		}
		cells[i] = 0
		return
	}
	units, at := flatUnits(len(e.Key), len(e.Value)), uint32(len(f.slab))
	if free := f.free[units]; len(free) > 0 {
		at, f.free[units] = free[len(free)-1], free[:len(free)-1]
	} else {
		f.slab = f.slab[:len(f.slab)+16*units]
	}
	f.slab[at], f.slab[at+1], cells[i] = byte(len(e.Key)), byte(len(e.Value)), uint64(e.rank)<<32|uint64(at)
	copy(f.slab[int(at)+10+copy(f.slab[at+10:], e.Key):], e.Value)
}

func BenchmarkFlat(b *testing.B) {
	f := &flat{slab: make([]byte, 16, 400<<20)}
	eachTraffic(b, func(b *testing.B, l *booking) {
		*f = flat{slab: f.slab[:16]}
		var counts [Slots]int
		for seat := range l.seats {
			_, slot, _ := l.locate(seat)
			if counts[slot]++; 4*counts[slot] > 3*len(f.cells[slot]) {
				f.cells[slot] = make([]uint64, max(8, 2*len(f.cells[slot])))
			}
		}
		for seat := range l.seats {
			key, slot, _ := l.locate(seat)
			f.apply(&Effect{Kind: Put, Slot: slot, Key: key, Value: l.value(), rank: rankOf(0, key)})
		}
		entries := make([][]byte, l.groups)
		var took time.Duration
		for b.Loop() {
			l.turn(entries)
			start := time.Now()
			for _, entry := range entries {
				for d := wire.NewDecoder(entry); d.More(); {
					f.window = append(f.window, Effect{})
					if f.window[len(f.window)-1].decode(&d); f.window[len(f.window)-1].Kind == Stamp {
						f.window = f.window[:len(f.window)-1]
					}
					if len(f.window) == windowMax || !d.More() {
						f.prefetch()
						for i := range f.window {
							f.apply(&f.window[i])
						}
						f.window = f.window[:0]
					}
				}
			}
			took += time.Since(start)
		}
		b.ReportMetric(float64(took)/float64(b.N*turnWrites), "ns/op")
	})
}
