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
						write(run.describe(r, row(i+1), &op))
					}
				}
			}
		})
	}
	all.Wait()

	var op history.Op
	for i := range run.swept {
		run.describeSweep(&run.swept[i], &op, write)
	}
}

func (run *Run) describeSweep(coach *request, op *history.Op, write func(*history.Op)) {
	for place := 0; coach.answered() && place < int(coach.seats); place++ {
		r := coach.narrowed(place)
		r.other = *run.saw(coach, place)
		write(run.describe(&r, 0, op))
	}
}

// describe fills in op for the request in a row. It says what docs/commands.md has each
// step of a booking do, so the checker holds the desk to that as well as the store.
func (run *Run) describe(r *request, at row, op *history.Op) *history.Op {
	*op = history.Op{
		Client: int(r.client), Kind: history.Set, TTL: run.ttl(r),
		Keys: run.seats.appendKeys(op.Keys[:0], r), Values: op.Values[:0], Saw: op.Saw[:0],
		Call: int64(r.call), Return: int64(r.returned), Outcome: r.outcome,
	}
	booking := at
	switch r.action {
	case readSeat, readCoach:
		op.Kind = history.Get
	case hold:
		op.If = history.IfAbsent
	case extend, confirm:
		op.If, op.Expect, booking = history.IfEquals, r.other.String(), r.other.booking()
	case release, refund:
		op.Kind, op.If, op.Expect = history.Del, history.IfEquals, r.other.String()
	}
	for place := range int(r.seats) {
		switch {
		case op.Kind == history.Set && op.TTL > 0:
			op.Values = append(op.Values, held(booking).String())
		case op.Kind == history.Set:
			op.Values = append(op.Values, sold(booking).String())
		case op.Kind == history.Get && r.answered():
			op.Saw = append(op.Saw, run.saw(r, place).seen())
		}
	}
	return op
}
