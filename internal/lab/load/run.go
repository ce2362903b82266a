package load

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/history"
	"github.com/harrowgate/tappet/internal/net/poll"
)

// A Store is what takes the load: a *client.Client, or another store's client made to look like one.
type Store interface {
	// Go starts the call without waiting, and calls its Finished by about its Deadline.
	Go(*client.Call)
}

const (
	// pacerRateMax is the requests a second left to one goroutine, which keeps it mostly asleep.
	pacerRateMax = 100_000
	// napMin lets a few requests fall due together, and napMax keeps a slow run interruptible.
	napMin, napMax = 100 * time.Microsecond, 20 * time.Millisecond
)

var errNeverSent = errors.New("not sent in time: every client was busy, or the generator was behind")

// A Run is a plan being carried out: Prepare, Drive and Sweep, in that order, and then questions.
type Run struct {
	plan  Plan
	store Store
	seats *seats
	epoch time.Time

	preloaded *page
	preloadOf []row                   // by seat: where it is in that
	owners    []atomic.Pointer[owner] // by seat: the last to get it
	schedule  *schedule
	pacers    []chan uint32 // each holds its idle clients
	reached   []*page       // by each pacer, and then by the collector
	customers sync.Pool

	faultsMu sync.Mutex
	faults   []history.Fault // for the collector to write, since that may have to wait

	// These are the collector's.
	report  Report
	packed  int // of its seconds
	steps   []step
	history *history.Writer // if it is recorded
	auditor *auditor        // likewise
	op      history.Op

	start   time.Duration // of the measured time, from the epoch
	elapsed time.Duration // of the measured time: the plan's duration, unless it was cut short

	progress   struct{ answered, failed, slowest atomic.Int64 }
	retried    atomic.Int64
	firstError atomic.Pointer[error]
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
	run.shareOutClients()
	run.reached = slices.Repeat([]*page{run.beginSchedule()}, len(run.pacers)+1)
	run.customers.New = run.newCustomer
	if err := run.preload(ctx); err != nil {
		return nil, err
	}
	return run, nil
}

// shareOutClients gives each pacer the numbers of its idle clients.
func (run *Run) shareOutClients() {
	plan := &run.plan
	clients := max(1, plan.Clients*plan.OnSales/plan.Parts)
	rate := max(plan.Rate, plan.SurgeRate)*float64(plan.OnSales)/float64(plan.Parts) + plan.HotRate
	run.pacers = make([]chan uint32, min(1+int(rate/pacerRateMax), clients))
	for i := range run.pacers {
		run.pacers[i] = make(chan uint32, (clients-i+len(run.pacers)-1)/len(run.pacers))
	}
	for i := range clients {
		run.pacers[i%len(run.pacers)] <- uint32(i + 1)
	}
}

func (run *Run) newCustomer() any {
	c := &customer{run: run}
	c.Finished = c.finished
	return c
}

// Epoch is the moment from which the history's times count.
func (run *Run) Epoch() time.Time { return run.epoch }

func (run *Run) now() time.Duration { return time.Since(run.epoch) }

// Drive makes the load, and returns when the last request has ended. The measured time begins at
// start, so call it at least the plan's warm-up earlier. When ctx ends, the run is cut short.
func (run *Run) Drive(ctx context.Context, start time.Time) {
	run.start = start.Sub(run.epoch)
	var pacers sync.WaitGroup
	for i := range run.pacers {
		pacers.Go(func() { run.pace(ctx, i) })
	}
	paced := make(chan struct{})
	go func() {
		pacers.Wait()
		close(paced)
	}()
	run.collect(&run.reached[len(run.pacers)], paced)
	<-paced
}

// pace sends every nth request when it is due, and returns when those have ended.
func (run *Run) pace(ctx context.Context, pacer int) {
	idle := run.pacers[pacer]
	for at := &run.reached[pacer]; *at != nil && ctx.Err() == nil; *at = run.after(*at, true) {
		if pacer == 0 {
			go run.drawPage()
		}
		for p, i := *at, pacer; i < len(p.requests); i += len(run.pacers) {
			r := &p.requests[i]
			due := run.start + r.due
			for wait := due - run.now(); wait > 0 && ctx.Err() == nil; wait = due - run.now() {
				// A late timer would count as the store's wait, and hand it ready-made batches.
				poll.Nap(min(max(wait, napMin), napMax))
			}
			if ctx.Err() != nil {
				break
			}
			caller := <-idle
			if now := run.now(); now-due <= run.plan.Timeout {
				c := run.customers.Get().(*customer)
				c.Caller, c.idle = int(caller), idle
				c.send(p, i, now)
			} else {
				r.call, r.returned, r.outcome = now, now, history.Failed
				run.count(r, errNeverSent)
				p.ended[i].Store(true)
				idle <- caller
			}
		}
	}
	for range cap(idle) {
		<-idle
	}
}

func (run *Run) count(r *request, err error) {
	if !r.answered() {
		run.progress.failed.Add(1)
		if err != nil && run.firstError.Load() == nil {
			first := err
			run.firstError.CompareAndSwap(nil, &first)
		}
		return
	}
	run.progress.answered.Add(1)
	if wait := int64(run.wait(r)); wait > run.progress.slowest.Load() {
		run.progress.slowest.Store(wait)
	}
}

// wait is the time from when the request was due until it ended.
func (run *Run) wait(r *request) time.Duration { return r.returned - run.start - r.due }

// Progress is a rough account of a stretch of a run, for someone who is watching.
type Progress struct {
	Answered, Failed int64
	Slowest          time.Duration
}

// Progress returns what has happened since it was last called. It may be called during Drive.
func (run *Run) Progress() Progress {
	p := &run.progress
	return Progress{p.answered.Swap(0), p.failed.Swap(0), time.Duration(p.slowest.Swap(0))}
}
