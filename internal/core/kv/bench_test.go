package kv

import (
	"bytes"
	"flag"
	"io"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/base/arena"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// A traffic is a kind of load on one node.
type traffic struct {
	name                  string
	seats, perTag, groups int
	even                  bool // Seats are drawn evenly, which is the worst case for caches, and not by Zipf's law.
	ragged                bool // Values have any length up to 200 bytes, and not 64.
	tokens                bool
}

var traffics = []traffic{
	{name: "zipf", seats: 2_000_000, perTag: 512, groups: 10},
	{name: "tokens", seats: 2_000_000, perTag: 512, groups: 10, tokens: true},
	{name: "even", seats: 2_000_000, perTag: 512, groups: 10, even: true},
	{name: "ragged", seats: 1_300_000, perTag: 77, groups: 60, ragged: true},
	{name: "one slot", seats: 3_000_000, perTag: 3_000_000, groups: 1},
}

// A turn is a millisecond of log time, with so many writes in all groups together.
const turnWrites = 500

// A booking plays a traffic. A free seat is held for 2 s, a held one is sold, released or left to expire, and a sold one is freed.
type booking struct {
	traffic
	*rand.Rand
	states []*State
	now    time.Duration
	taken  []bool
	key    []byte
}

var holder = make([]byte, 200)

func newBooking(t traffic) *booking {
	l := &booking{traffic: t, Rand: rand.New(rand.NewPCG(1, 1)), taken: make([]bool, t.seats)}
	for range t.groups {
		l.states = append(l.states, New())
	}
	var entry []byte
	for seat := range t.seats {
		key, slot, group := l.locate(seat)
		entry = Effect{Kind: Put, Slot: slot, Key: key, Value: l.value()}.append(entry[:0])
		l.states[group].Apply(entry)
		l.taken[seat] = true
	}
	return l
}

// locate returns a seat's key, which is valid until the next call.
func (l *booking) locate(seat int) (key []byte, slot uint16, group int) {
	l.key = strconv.AppendInt(append(l.key[:0], "seats:{"...), int64(1e6+seat/l.perTag), 10)
	l.key = strconv.AppendInt(append(l.key, "}:"...), int64(seat%l.perTag), 10)
	slot = placement.Slot(l.key)
	return l.key, slot, int(slot) * l.groups / placement.Slots
}

func (l *booking) draw() (seat int) {
	if l.even {
		return l.IntN(l.seats)
	}
	return int(math.Pow(float64(l.seats), l.Float64())) * 7_368_787 % l.seats
}

func (l *booking) value() []byte {
	if l.ragged {
		return holder[:l.IntN(len(holder))]
	}
	return holder[:64]
}

func (l *booking) token() Token { return tokenAt(today+l.now.Milliseconds()-l.Int64N(5), l.Uint64()) }

// turn replaces each group's entry with its next.
func (l *booking) turn(entries [][]byte) {
	l.now += time.Millisecond
	for group := range entries {
		entries[group] = Effect{Kind: Stamp, N: uint64(l.now)}.append(entries[group][:0])
	}
	for range turnWrites {
		seat := l.draw()
		key, slot, group := l.locate(seat)
		if l.tokens {
			token, life := l.token(), uint64(31_000-l.now.Milliseconds()%1000)
			entries[group] = Effect{Kind: Remember, Key: token[:], Value: holder[:32], N: life}.append(entries[group])
		}
		e := Effect{Kind: Put, Slot: slot, Key: key, Value: l.value()}
		if !l.taken[seat] {
			e.N = 2000
		} else if l.IntN(2) == 0 {
			e.Kind, e.Value = Remove, nil
		}
		l.taken[seat], entries[group] = e.Kind == Put, e.append(entries[group])
	}
}

// memoryBytes counts Go's heap and the arena.
func memoryBytes() (live, allocated float64) {
	var m runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&m)
	return float64(m.HeapAlloc) + float64(arena.Measure().Used), float64(m.TotalAlloc)
}

func eachTraffic(b *testing.B, run func(*testing.B, *booking)) {
	for _, t := range traffics {
		b.Run(t.name, func(b *testing.B) {
			l := newBooking(t)
			run(b, l)
			for _, s := range l.states {
				s.Close()
			}
		})
	}
}

// BenchmarkApply times what every replica does for a write. The groups are frozen about as often as checkpoints would.
// Each iteration is a turn, so -benchtime 10000x lets holds expire, and 40000x retry records too.
func BenchmarkApply(b *testing.B) {
	eachTraffic(b, func(b *testing.B, l *booking) {
		entries, logged := make([][]byte, l.groups), make([]int64, l.groups)
		frozen := make([]*Frozen, l.groups)
		for group, s := range l.states {
			frozen[group] = s.Freeze()
			frozen[group].End()
		}
		var took time.Duration
		_, before := memoryBytes()
		for b.Loop() {
			l.turn(entries)
			start := time.Now()
			for group, s := range l.states {
				s.Apply(entries[group])
				logged[group] += int64(len(entries[group]))
				if logged[group] > s.Size() {
					logged[group] = -s.Size()
					frozen[group].End()
					frozen[group] = s.Freeze()
				}
			}
			took += time.Since(start)
		}
		for group, f := range frozen {
			f.End()
			for l.states[group].Untidy() {
				l.states[group].Tidy()
			}
		}
		live, allocated := memoryBytes()
		b.ReportMetric(float64(took)/float64(b.N*turnWrites), "ns/op")
		b.ReportMetric((allocated-before)/float64(b.N*turnWrites), "allocated/op")
		b.ReportMetric(live/float64(len(l.taken)), "bytes/seat")
	})
}

// BenchmarkGet times reads that are prefetched together, as a turn's are.
func BenchmarkGet(b *testing.B) {
	eachTraffic(b, func(b *testing.B, l *booking) {
		var p Prefetcher
		var keys [prefetchMax][]byte
		var views [prefetchMax]Tx
		var took time.Duration
		for b.Loop() {
			for i := range keys {
				key, slot, group := l.locate(l.draw())
				keys[i], views[i] = append(keys[i][:0], key...), l.states[group].Tx(slot)
			}
			start := time.Now()
			for i, tx := range views {
				p.Fetch(tx, keys[i])
			}
			p.Run()
			for i, tx := range views {
				v, _, _ := tx.Get(keys[i])
				l.key = append(l.key[:0], v.Small...)
			}
			took += time.Since(start)
		}
		live, _ := memoryBytes()
		b.ReportMetric(float64(took)/float64(b.N*prefetchMax), "ns/op")
		b.ReportMetric(live/float64(len(l.taken)), "bytes/seat")
	})
}

// BenchmarkOverlay times what a leader does for a write with a token, besides applying it, with three entries of 50 in flight.
func BenchmarkOverlay(b *testing.B) {
	s := holdSeats(500)
	o, slot := NewOverlay(s), placement.Slot(seat(0))
	var keys [500][]byte
	for i := range keys {
		keys[i] = seat(i)
	}
	b.ReportAllocs()
	for i := 0; b.Loop(); i++ {
		now, key := time.Duration(1+i/50), keys[i%len(keys)]
		d, token := o.Draft(now), tokenAt(today+1, uint64(i))
		d.Recall(token)
		d.Tx(slot).Get(key)
		d.Tx(slot).Put(key, holder[:64], Never)
		d.Remember(Record{Token: token, Expiry: RetryWindowMillis, Reply: Value{Small: holder[:30]}})
		d.Admit()
		if i%50 == 49 {
			o.Seal()
			s.now = max(0, now-3)
			o.Trim()
		}
	}
}

// BenchmarkSnapshot times the handling of whole groups, for each seat.
func BenchmarkSnapshot(b *testing.B) {
	eachTraffic(b, func(b *testing.B, l *booking) {
		took := map[string]time.Duration{}
		timed := func(name string, run func()) {
			start := time.Now()
			run()
			took[name] += time.Since(start)
		}
		for b.Loop() {
			for _, s := range l.states {
				var f *Frozen
				timed("freeze", func() { f = s.Freeze() })
				timed("save", func() { _, _ = f.WriteTo(io.Discard) })
				saved := snapshot(f)
				f.End()
				timed("load", func() { s, _ = Load(bytes.NewReader(saved)) })
				s.Close()
			}
		}
		for name, d := range took {
			b.ReportMetric(float64(d)/float64(b.N*l.seats), name+"-ns/seat")
		}
	})
}

// BenchmarkWave times the stamps after 300,000 holds of one group have expired at once, just after a snapshot.
func BenchmarkWave(b *testing.B) {
	var stamps []time.Duration
	for b.Loop() {
		s := holdSeats(300_000)
		frozen := s.Freeze()
		for s.Keys() > 0 {
			start := time.Now()
			s.advance(max(time.Second, s.now+tickGapMin))
			stamps = append(stamps, time.Since(start))
		}
		frozen.End()
		s.Close()
	}
	slices.Sort(stamps)
	b.ReportMetric(float64(stamps[len(stamps)/2]), "ns/op")
	b.ReportMetric(float64(slices.Max(stamps)), "longest-ns")
	b.ReportMetric(float64(len(stamps)/b.N), "stamps")
}

var tickets = flag.Int("tickets", 5_000_000, "the number that BenchmarkTickets stores")

// BenchmarkTickets fills 50 groups, a slot at a time in turn, and reports what a ticket of 116 bytes takes, and what a collection does.
func BenchmarkTickets(b *testing.B) {
	const groups = 50
	for b.Loop() {
		states, entries := make([]*State, groups), make([][]byte, groups)
		for group := range states {
			states[group] = New()
		}
		var key []byte
		for i := range *tickets {
			key = strconv.AppendInt(append(key[:0], "ticket:{"...), int64(1e6+i/500), 10)
			key = strconv.AppendInt(append(key, "}:"...), int64(100+i%500), 10)
			slot := placement.Slot(key)
			group := int(slot) * groups / placement.Slots
			if entries[group] = (Effect{Kind: Put, Slot: slot, Key: key, Value: holder[:96]}).append(entries[group]); i%500 == 499 {
				states[group].Apply(entries[group])
				entries[group] = entries[group][:0]
			}
		}
		live, _ := memoryBytes()
		b.ReportMetric(live/float64(*tickets), "bytes/ticket")
		start := time.Now()
		runtime.GC()
		b.ReportMetric(time.Since(start).Seconds()*1000, "collection-ms")
		start = time.Now()
		frozen := states[0].Freeze()
		b.ReportMetric(time.Since(start).Seconds()*1000, "freeze-ms")
		frozen.End()
		for _, s := range states {
			s.Close()
		}
	}
}
