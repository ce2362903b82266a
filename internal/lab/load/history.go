package load

import (
	"runtime"
	"sync"

	"github.com/harrowgate/tappet/history"
)

// Record gives write every operation of the run, with the preload and the sweep, from several
// goroutines at once. An operation is only valid until write returns.
//
// The preload and the sweep act on whole coaches, but are recorded booking by booking and seat
// by seat. That claims less than is true, and lets the checker take each key alone.
func (run *Run) Record(write func(*history.Op)) {
	var all sync.WaitGroup
	const stretch = 4096 // rows; taking turns at these keeps the history roughly in order of time
	workers := min(runtime.GOMAXPROCS(0), 8)
	for worker := range workers {
		all.Go(func() {
			var op history.Op
			for first := worker * stretch; first < len(run.table); first += workers * stretch {
				for i := first; i < min(first+stretch, len(run.table)); i++ {
					if r := &run.table[i]; r.client != 0 {
						write(run.describe(r, booking(i+1), &op))
					}
				}
			}
		})
	}
	all.Wait()

	var op history.Op
	for i := range run.swept {
		coach := &run.swept[i]
		for place, saw := range coach.saw[:coach.seats] {
			r := coach.request
			r.action, r.seat, r.seats, r.other = readSeat, r.seat+uint32(place), 1, saw
			if r.outcome == history.OK {
				write(run.describe(&r, free, &op))
			}
		}
	}
}

// describe fills in op for a request that writes b, if it writes.
func (run *Run) describe(r *request, b booking, op *history.Op) *history.Op {
	*op = history.Op{
		Client: int(r.client), Kind: history.Set, TTL: run.ttl(r),
		Keys: run.seats.appendKeys(op.Keys[:0], r), Values: op.Values[:0], Saw: op.Saw[:0],
		Call: int64(r.call), Return: int64(r.returned), Outcome: r.outcome,
	}
	switch r.action {
	case readSeat, readCoach:
		op.Kind = history.Get
	case hold:
		op.If = history.IfAbsent
	case extend, sell:
		op.If, op.Expect = history.IfEquals, r.other.String()
	case release:
		op.Kind, op.If, op.Expect = history.Del, history.IfEquals, r.other.String()
	}
	for i := range uint32(r.seats) {
		switch {
		case op.Kind == history.Set:
			op.Values = append(op.Values, b.String())
		case r.action == readSeat && r.answered():
			op.Saw = append(op.Saw, r.other.seen())
		case r.action == readCoach && r.answered():
			op.Saw = append(op.Saw, run.seen[uint32(r.other)+i].seen())
		}
	}
	return op
}

func (b booking) seen() history.Value {
	if b == free {
		return history.Value{}
	}
	return history.Some(b.String())
}
