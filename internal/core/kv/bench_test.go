package kv

import (
	"bytes"
	"container/heap"
	"io"
	"maps"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"
)

// machine is what the booking load needs of a state.
type machine interface {
	Advance(Stamp)
	Apply(Op, *Reply)
	Read(Op, time.Duration, *Reply)
}

// plain is the rival: Go maps, a heap of expiries and a queue of tokens, doing only what the load asks.
type plain struct {
	Stamp
	values  map[string]plainValue
	replies map[Token]int64
	tokens  []Token
	expiries
	c Command
}

type plainValue struct {
	value  string
	expiry int64
}

type expiries []plainValue // value is the key

func (h expiries) Len() int           { return len(h) }
func (h expiries) Less(i, j int) bool { return h[i].expiry < h[j].expiry }
func (h expiries) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *expiries) Push(x any)        { *h = append(*h, x.(plainValue)) }
func (h *expiries) Pop() any          { *h = (*h)[:len(*h)-1]; return nil }

func newPlain() *plain { return &plain{values: map[string]plainValue{}, replies: map[Token]int64{}} }

func (p *plain) Advance(to Stamp) {
	for p.Stamp = to; p.Len() > 0 && p.expiries[0].expiry <= to.Log.Milliseconds(); heap.Pop(&p.expiries) {
		if due := p.expiries[0]; p.values[due.value].expiry == due.expiry {
			delete(p.values, due.value)
		}
	}
	for ; len(p.tokens) > 0 && p.tokens[0].unixMilli() < to.Agreed-retryWindowMillis; p.tokens = p.tokens[1:] {
		delete(p.replies, p.tokens[0])
	}
}

func (p *plain) Apply(op Op, _ *Reply) {
	p.c.Decode(op)
	if _, seen := p.replies[p.c.Token]; seen {
		return
	}
	key, v := string(p.c.Keys[0]), plainValue{value: string(p.c.Values[0])}
	if p.c.Expiry == After {
		v.expiry = p.Log.Milliseconds() + p.c.N
		heap.Push(&p.expiries, plainValue{key, v.expiry})
	}
	p.values[key], p.replies[p.c.Token], p.tokens = v, 1, append(p.tokens, p.c.Token)
}

func (p *plain) Read(op Op, _ time.Duration, r *Reply) {
	p.c.Decode(op)
	v, present := p.values[string(p.c.Keys[0])]
	r.Reset()
	r.Add([]byte(v.value), present)
}

// booking is one node's share of the peak: 2M seats in 60 groups, 45,000 writes for each second of
// log time, each in an entry of its own and with a token, and half of them holds of 20 s. Seats are
// drawn evenly, which is the worst case for caches.
type booking struct {
	groups [60]machine
	names  []byte
	now    time.Duration
	random *rand.Rand
	c      Command
	op     Op
}

const bookingSeats, seatNameBytes = 2_000_000, 24

func newBooking(group func() machine) *booking {
	l := &booking{random: rand.New(rand.NewPCG(1, 1)), c: Command{Keys: keys(""), Values: [][]byte{make([]byte, 64)}}}
	for i := range l.groups {
		l.groups[i] = group()
	}
	l.names = make([]byte, bookingSeats*seatNameBytes)
	for i := range bookingSeats {
		copy(l.names[i*seatNameBytes:], seat(i))
		l.write(i, Never)
	}
	return l
}

func (l *booking) encode(verb Verb, seat int) machine {
	l.c.Verb, l.c.Keys[0] = verb, l.names[seat*seatNameBytes:][:seatNameBytes]
	l.op = l.c.Append(l.op[:0])
	return l.groups[seat%len(l.groups)]
}

func (l *booking) write(seat int, expiry Expiry) {
	l.now += time.Second / 45_000
	clock := today + l.now.Milliseconds()
	l.c.Expiry, l.c.N, l.c.Token = expiry, 20_000, tokenAt(clock, uint64(l.now))
	group := l.encode(Set, seat)
	group.Advance(Stamp{l.now, clock, clock})
	group.Apply(l.op, nil)
}

func BenchmarkBooking(b *testing.B) {
	run := func(name string, group func() machine) {
		b.Run(name, func(b *testing.B) {
			l := newBooking(group)
			b.Run("read", func(b *testing.B) {
				for r := new(Reply); b.Loop(); {
					l.encode(Get, l.random.IntN(bookingSeats)).Read(l.op, l.now, r)
				}
			})
			b.Run("collect", func(b *testing.B) {
				for b.Loop() {
					runtime.GC()
				}
				var m runtime.MemStats
				runtime.ReadMemStats(&m)
				b.ReportMetric(float64(m.HeapAlloc-uint64(len(l.names)))/1e6, "heap-MB")
			})
			b.Run("write", func(b *testing.B) {
				b.ReportAllocs()
				for b.Loop() {
					l.write(l.random.IntN(bookingSeats), Expiry(l.random.IntN(2))*After)
				}
			})
		})
	}
	run("pages", func() machine { return New() })
	run("maps", func() machine { return newPlain() })
}

// BenchmarkGroup times what handles a whole group: 300,000 holds, each with its retry record.
func BenchmarkGroup(b *testing.B) {
	s, p := holdSeats(300_000), newPlain()
	for i := range s.Keys() {
		p.Apply((&Command{Verb: Set, Keys: [][]byte{seat(i)}, Values: keys("ann"), Token: tokenAt(today, uint64(i))}).Append(nil), nil)
	}
	saved := snapshot(s.Freeze())
	for _, c := range []struct {
		name string
		run  func()
	}{
		{"freeze", func() { s.Freeze() }},
		{"clone maps", func() { _, _ = maps.Clone(p.values), maps.Clone(p.replies) }},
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
				s.Advance(Stamp{Log: time.Second})
			}
			sweeping += time.Since(start)
		}
		b.ReportMetric(float64(sweeping)/float64(steps), "ns/Advance")
	})
}
