package load

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/history"
)

// A Store is what takes the load: a *client.Client, or another store's client made to look like one.
type Store interface {
	// Go starts the call without waiting, and calls its Finished by about its Deadline.
	Go(*client.Call)
}

// A Line is a Store for one goroutine, and has none of its own. A Store that has a method Lines() []Line
// gets a pacer for each of those, and itself takes only the preload and the sweep.
type Line interface {
	Store
	// Send sends the calls that have been started.
	Send()
	// Receive ends the calls that it can, without waiting. What a call saw is valid only during its Finished.
	Receive()
}

// A Run is a plan being carried out: Prepare, Drive and Sweep, in that order, and then questions.
type Run struct {
	plan   Plan
	store  Store
	seats  *seats
	epoch  time.Time
	serial uint64 // in its series, so that each run asks for other seats

	preloaded *page
	preloadOf []row                   // by seat: where it is in that
	owners    []atomic.Pointer[owner] // by seat: the last to get it
	schedule  *schedule
	crowd     *crowd
	pacers    []*pacer
	reached   []*page // by each pacer, and then by the collector
	customers sync.Pool

	faultsMu sync.Mutex
	faults   []history.Fault // for the collector to write, since that may have to wait

	// These are the collector's.
	report  Report
	packed  int             // of its seconds
	history *history.Writer // if it is recorded
	auditor *auditor        // likewise
	op      history.Op

	start   time.Duration // of the measured time, from the epoch
	elapsed time.Duration // of the measured time: the plan's duration, unless it was cut short

	bookings, journeys atomic.Int64 // that have been made, if the plan has journeys

	retried    atomic.Int64
	firstError atomic.Pointer[error]
	misfit     atomic.Pointer[error] // for a reply of the wrong type or length
}

// Prepare draws up the schedule, and books every seat under keys that no earlier run has used.
func Prepare(ctx context.Context, plan Plan, store Store) (*Run, error) {
	if err := plan.Validate(); err != nil {
		return nil, err
	}
	run := &Run{plan: plan, store: store, epoch: time.Now()}
	run.seats = newSeats(&run.plan)
	run.owners = make([]atomic.Pointer[owner], run.seats.hot()+1)
	clear(run.owners) // take the page faults now
	run.schedulePreload()
	if plan.Sample < 1 {
		run.crowd = newCrowd(&run.plan, run.seats.hot()+1)
	}
	run.getReady()
	if err := run.preload(ctx); err != nil {
		return nil, err
	}
	return run, nil
}

// getReady makes what Drive needs.
func (run *Run) getReady() {
	run.customers.New = run.newCustomer
	run.makePacers()
	run.reached = slices.Repeat([]*page{run.beginSchedule()}, len(run.pacers)+1)
}

// A Series is runs that follow one another on the same seats. Their plans may differ only in
// rate and length, and have no sample. The zero value is ready.
type Series struct{ last *Run }

// Prepare is the package's Prepare, but books the seats only the first time.
func (s *Series) Prepare(ctx context.Context, plan Plan, store Store) (_ *Run, err error) {
	if s.last == nil {
		s.last, err = Prepare(ctx, plan, store)
		return s.last, err
	}
	s.last = &Run{plan: plan, store: store, epoch: s.last.epoch, seats: s.last.seats, crowd: s.last.crowd, serial: s.last.serial + 1}
	s.last.getReady()
	return s.last, nil
}

func (run *Run) newCustomer() any {
	c := &customer{run: run}
	c.Finished, c.keys, c.Saw = c.finished, c.oneKey[:0], c.oneValue[:0]
	return c
}

// Epoch is the moment from which the history's times count.
func (run *Run) Epoch() time.Time { return run.epoch }

// HotSeat returns the key that Plan.HotRate is for.
func (run *Run) HotSeat() string { return run.seats.key(run.seats.hot()) }

func (run *Run) now() time.Duration { return time.Since(run.epoch) }

// Drive makes the load, and returns when the last request has ended. The measured time begins at
// start, so call it at least the plan's warm-up earlier. When ctx ends, the run is cut short.
func (run *Run) Drive(ctx context.Context, start time.Time) {
	run.start = start.Sub(run.epoch)
	var pacers sync.WaitGroup
	for i, p := range run.pacers {
		pacers.Go(func() { p.pace(ctx, i) })
	}
	paced := make(chan struct{})
	go func() {
		pacers.Wait()
		close(paced)
	}()
	run.collect(&run.reached[len(run.pacers)], paced)
	<-paced
}

// wait is the time from when the request was due until it ended.
func (run *Run) wait(r *request) time.Duration { return r.returned - run.start - r.due }
