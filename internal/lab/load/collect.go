package load

import (
	"math"
	"time"

	"github.com/harrowgate/tappet/history"
)

const (
	// The collector works in short bursts, since a pacer may have to wait for its core.
	collectEvery      = time.Millisecond
	waitsPerWatermark = 50
	rowsPerWatermark  = 10_000
)

// Record makes the run audit itself, and write its history to w as it goes, with watermarks. Call it
// before Drive. A w that is slow holds up no request.
//
// The preload and the sweep act on whole coaches, but are recorded booking by booking and seat
// by seat. That claims less than is true, and lets the checker take each key alone.
func (run *Run) Record(w *history.Writer) {
	run.history, run.auditor = w, newAuditor(run)
	w.Start(run.epoch)
	run.recordAll(run.preloaded, func(r *request) {
		if run.seats.inSample(r.seat) {
			w.Write(run.describe(run.preloaded, r))
		}
	})
}

// recordAll records requests that have all ended, and were called in roughly their order.
func (run *Run) recordAll(p *page, record func(*request)) {
	const stretch = 256
	marks, mark := make([]time.Duration, len(p.requests)), run.now()
	for i := len(p.requests) - 1; i >= 0; i-- {
		if marks[i] = mark; p.requests[i].answered() {
			mark = min(mark, p.requests[i].call)
		}
	}
	for i := range p.requests {
		if p.requests[i].answered() {
			record(&p.requests[i])
		}
		if i%stretch == stretch-1 || i == len(marks)-1 {
			run.watermark(marks[i])
		}
	}
}

// collect takes in the requests in the order due, each once it has ended. None is sent before it is
// due, which gives the watermark. Once paced is closed, no more will end.
func (run *Run) collect(at **page, paced <-chan struct{}) {
	run.elapsed = run.plan.Duration
	ticks := time.Tick(collectEvery)
	for over, rows, waits := false, 0, 0; *at != nil; *at = run.after(*at, !over) {
		p := *at
		for i := range p.requests {
			r := &p.requests[i]
			if rows++; rows%rowsPerWatermark == 0 {
				run.watermark(min(run.start+r.due, run.now()))
			}
			for !over && !p.ended[i].Load() {
				if waits++; waits%waitsPerWatermark == 0 {
					run.watermark(min(run.start+r.due, run.now()))
				}
				select {
				case <-paced:
					over = true
				case <-ticks:
				}
			}
			if !p.ended[i].Load() {
				run.elapsed = max(0, min(run.elapsed, r.due))
				continue
			}
			run.tally(r)
			if r.client != 0 && run.history != nil && run.seats.inSample(r.seat) {
				run.record(p, r)
				run.audit(p, r)
			}
		}
		if !over && len(p.requests) > 0 {
			run.schedule.reuse(p)
		}
	}
	run.watermark(run.now())
}

func (run *Run) audit(p *page, r *request) {
	if r.action != readCoach {
		run.auditor.add(*r)
	}
	for place := 0; r.action == readCoach && place < int(r.seats); place++ {
		run.auditor.add(p.narrowed(r, place))
	}
}

// watermark says that every request called before a time has been taken in.
func (run *Run) watermark(at time.Duration) {
	if run.history == nil {
		return
	}
	run.faultsMu.Lock()
	faults := run.faults
	run.faults = nil
	run.faultsMu.Unlock()
	for _, fault := range faults {
		run.history.Fault(fault)
	}
	run.history.Watermark(int64(at))
	run.auditor.advance(at)
}

// NoteFault puts a fault in the history. If it has no end yet, note it again when it has.
func (run *Run) NoteFault(what string, from, to time.Time) {
	fault := history.Fault{What: what, Start: int64(from.Sub(run.epoch)), End: math.MaxInt64}
	if !to.IsZero() {
		fault.End = int64(to.Sub(run.epoch))
	}
	run.faultsMu.Lock()
	defer run.faultsMu.Unlock()
	run.faults = append(run.faults, fault)
}

// describe returns a request as an operation, which is valid until the next. It says what
// docs/commands.md has each step of a booking do, so the checker holds the desk to that as well as the store.
func (run *Run) describe(p *page, r *request) *history.Op {
	op := &run.op
	*op = history.Op{
		Client: int(r.client), Kind: history.Set, TTL: run.ttl(r),
		Keys: run.seats.appendKeys(op.Keys[:0], r), Values: op.Values[:0], Saw: op.Saw[:0],
		Call: int64(r.call), Return: int64(r.returned), Outcome: r.outcome,
	}
	op.Apart = op.TTL > 0 && run.plan.isJourney(r)
	switch r.action {
	case readSeat, readCoach:
		op.Kind = history.Get
	case hold:
		op.If = history.IfAbsent
	case extend, confirm:
		op.If, op.Expect = history.IfEquals, r.other.String()
	case release, refund:
		op.Kind, op.If, op.Expect = history.Del, history.IfEquals, r.other.String()
	}
	for place := range int(r.seats) {
		switch {
		case op.Kind == history.Set && op.TTL > 0:
			op.Values = append(op.Values, r.other.String())
		case op.Kind == history.Set:
			op.Values = append(op.Values, r.other.sold().String())
		case op.Kind == history.Get && r.answered():
			op.Saw = append(op.Saw, p.saw(r, place).seen())
		}
	}
	return op
}
