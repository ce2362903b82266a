// Package synth makes large histories of a correct store, for tests and benchmarks.
package synth

import (
	"container/heap"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"github.com/harrowgate/tappet/history"
)

// A Mix is what the writes are. Seven operations in ten are reads.
type Mix int

const (
	Register Mix = iota // set, with unique values
	Seats               // hold if absent; extend, sell or release if equal; unique values
	Counter             // incr
	Anything            // Seats, and also set and del without a condition
)

// A Workload is clients that each wait for one reply before sending the next request.
// A request takes half a millisecond on average each way.
type Workload struct {
	Seed    uint64
	Mix     Mix
	Ops     int
	Clients int
	Rate    float64 // operations a second, by pausing between requests; 0 is no pause
	Unknown float64 // share of operations; half of them reach the store, up to 3 ms late

	Keys       int           // drawn with a Zipf skew of 1; 0 means 1
	Hold       time.Duration // the expiry of a seat until it is sold
	Party      int           // a hold is for 1 to this many seats side by side
	CoachReads float64       // share of reads that ask for 64 seats
	Extends    bool          // an extension keeps its value, so that the value has several writers

	// The store stalls for Outage at the end of every OutageEvery, and loses a third of the replies.
	Outage, OutageEvery time.Duration
}

const coachSeats = 64

type booking struct {
	value      string
	first, end int   // seats
	expiry     int64 // 0 is never
}

type stage int

const (
	calling stage = iota
	arriving
	returning
)

type client struct {
	at    int64
	stage stage
	op    history.Op
	seats booking
}

type simulation struct {
	Workload
	random  *rand.Rand
	store   []*booking // by seat
	beliefs []*booking // by seat: the latest that any client has heard
	serial  int
}

// run yields the operations as they end. Each is valid until the next.
func (w Workload) run(yield func(op *history.Op, clients queue, ended int)) {
	w.Keys = max(w.Keys, 1)
	s := simulation{Workload: w, random: rand.New(rand.NewPCG(w.Seed, 1)), store: make([]*booking, w.Keys), beliefs: make([]*booking, w.Keys)}
	var clients queue
	for id := range w.Clients {
		heap.Push(&clients, &client{at: s.pause(), op: history.Op{Client: id}})
	}
	for called, ended := 0, 0; len(clients) > 0; {
		switch c := clients[0]; {
		case c.stage == calling && called == w.Ops:
			heap.Pop(&clients)
			continue
		case c.stage == calling:
			called++
			s.call(c)
		case c.stage == arriving:
			s.arrive(c)
		default:
			s.finish(c)
			ended++
			yield(&c.op, clients, ended)
		}
		heap.Fix(&clients, 0)
	}
}

// Record writes the operations as they end, and now and then a watermark.
func (w Workload) Record(to *history.Writer) {
	w.run(func(op *history.Op, clients queue, ended int) {
		to.Write(op)
		if ended%10_000 == 0 {
			oldest := clients[0].at
			for _, c := range clients {
				if c.stage != calling {
					oldest = min(oldest, c.op.Call)
				}
				oldest = min(oldest, c.at)
			}
			to.Watermark(oldest)
		}
	})
	to.Watermark(history.End)
}

// History returns all the operations, with their lines.
func (w Workload) History() []history.Op {
	ops := make([]history.Op, 0, w.Ops)
	w.run(func(op *history.Op, _ queue, ended int) {
		op.Line = ended
		ops = append(ops, op.Clone())
	})
	return ops
}

func (s *simulation) leg() int64 { return int64(s.random.ExpFloat64() * 500_000) }

func (s *simulation) pause() int64 {
	if s.Rate == 0 {
		return 1
	}
	return int64(s.random.ExpFloat64() * float64(s.Clients) / s.Rate * 1e9)
}

func (s *simulation) call(c *client) {
	// The multiplier scatters the popular seats over the coaches.
	seat := (int(math.Pow(float64(s.Keys+1), s.random.Float64())) - 1) * 1_000_003 % s.Keys
	op := &c.op
	*op = history.Op{Client: op.Client, Kind: history.Get, Call: c.at, Keys: op.Keys[:0], Values: op.Values[:0], Saw: op.Saw[:0]}
	c.seats = booking{first: seat, end: seat + 1}
	if s.random.Float64() >= 0.7 {
		s.chooseWrite(c, seat)
	} else if s.random.Float64() < s.CoachReads {
		c.seats.first, c.seats.end = s.coach(seat)
	}
	for seat := c.seats.first; seat < c.seats.end; seat++ {
		op.Keys = append(op.Keys, "{"+strconv.Itoa(seat/coachSeats)+"}:"+strconv.Itoa(seat%coachSeats))
		if op.Kind == history.Set {
			op.Values = append(op.Values, c.seats.value)
		}
	}

	c.stage, c.at = arriving, c.at+s.leg()
	unknown := s.Unknown
	if every := int64(s.OutageEvery); every > 0 && c.at%every >= every-int64(s.Outage) {
		c.at, unknown = c.at-c.at%every+every+20*s.leg(), 1.0/3
	}
	if s.random.Float64() < unknown {
		op.Outcome, c.at = history.Unknown, c.at+s.random.Int64N(3_000_000)
		c.stage += stage(s.random.IntN(2))
	}
}

func (s *simulation) coach(seat int) (first, end int) {
	first = seat - seat%coachSeats
	return first, min(first+coachSeats, s.Keys)
}

func (s *simulation) chooseWrite(c *client, seat int) {
	op, dice, taken := &c.op, s.random.IntN(100), s.beliefs[seat]
	s.serial++
	op.Kind, c.seats.value = history.Set, fmt.Sprintf("%016x%016x%032d", s.random.Uint64(), s.random.Uint64(), s.serial)
	switch {
	case s.Mix == Register:
	case s.Mix == Counter:
		op.Kind, op.By = history.Incr, 1
	case s.Mix == Anything && s.random.IntN(5) < 2:
		op.Kind = []history.Kind{history.Set, history.Del}[dice%2]
	case taken == nil || dice < 35:
		first, end := s.coach(seat)
		size := min(1+s.random.IntN(max(s.Party, 1)), end-first)
		c.seats.first = min(max(seat-s.random.IntN(size), first), end-size)
		op.If, op.TTL, c.seats.end = history.IfAbsent, s.Hold, c.seats.first+size
	default:
		op.If, op.Expect, c.seats.first, c.seats.end = history.IfEquals, taken.value, taken.first, taken.end
		if dice < 55 {
			op.Kind = history.Del
		} else if dice < 70 {
			if op.TTL = s.Hold; s.Extends {
				c.seats.value = taken.value
			}
		}
	}
}

func (s *simulation) arrive(c *client) {
	op, seats, holds := &c.op, s.store[c.seats.first:c.seats.end], true
	for i, b := range seats {
		if b != nil && b.expiry != 0 && b.expiry <= c.at {
			b, seats[i] = nil, nil
		}
		if op.If == history.IfAbsent && b != nil || op.If == history.IfEquals && (b == nil || b.value != op.Expect) {
			holds = false
		}
	}
	written := c.seats
	if op.TTL > 0 {
		written.expiry = c.at + int64(op.TTL)
	}
	for i := range seats {
		switch {
		case !holds:
		case op.Kind == history.Set:
			seats[i] = &written
		case op.Kind == history.Del:
			seats[i] = nil
		case op.Kind == history.Incr:
			n, _ := strconv.Atoi(valueOf(seats[i]).Text)
			seats[i] = &booking{value: strconv.Itoa(n + 1)}
		}
		if op.Outcome != history.Unknown && (op.Kind == history.Get || op.Kind == history.Incr) {
			op.Saw = append(op.Saw, valueOf(seats[i]))
		}
	}
	if op.Outcome != history.Unknown {
		if op.Outcome = history.OK; !holds {
			op.Outcome = history.Refused
		}
		// Hearing at once makes more of the writes succeed, which is the harder case.
		copy(s.beliefs[c.seats.first:], seats)
	}
	c.stage, c.at = returning, c.at+s.leg()
}

func (s *simulation) finish(c *client) {
	if c.op.Answered() {
		c.op.Return = c.at
	}
	c.stage, c.at = calling, c.at+s.pause()
}

func valueOf(b *booking) history.Value {
	if b == nil {
		return history.Value{}
	}
	return history.Some(b.value)
}

// MakeStale finds a read from ops[from] on, and gives it the latest value that had certainly been
// replaced when it was called. It returns its index, or -1. Values must not repeat.
func MakeStale(ops []history.Op, from int) int {
	// Only a reply shows that a value was there, and then that a later one was.
	before := func(i int, call int64, key string, not history.Value) (int, history.Value) {
		for i--; i >= 0; i-- {
			op := &ops[i]
			if k := slices.Index(op.Keys, key); k >= 0 && op.Outcome == history.OK && op.Return < call && len(op.Saw) > 0 {
				if op.Saw[k].Present && op.Saw[k] != not {
					return i, op.Saw[k]
				}
			}
		}
		return -1, history.Value{}
	}
	for i := from; i < len(ops); i++ {
		if read := &ops[i]; read.Kind == history.Get && read.Answered() {
			if newer, value := before(i, read.Call, read.Keys[0], history.Value{}); newer >= 0 {
				if older, stale := before(newer, ops[newer].Call, read.Keys[0], value); older >= 0 {
					read.Saw[0] = stale
					return i
				}
			}
		}
	}
	return -1
}

type queue []*client

func (q queue) Len() int           { return len(q) }
func (q queue) Less(i, j int) bool { return q[i].at < q[j].at }
func (q queue) Swap(i, j int)      { q[i], q[j] = q[j], q[i] }
func (q *queue) Push(c any)        { *q = append(*q, c.(*client)) }

func (q *queue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}
