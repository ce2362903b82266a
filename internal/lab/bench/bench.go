// Package bench measures a store under the booking load: it runs the generators, meters the
// servers, makes one thing happen in mid-run, and has the history checked.
package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harrowgate/tappet/history"
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/backend"
	"github.com/harrowgate/tappet/internal/lab/load"
)

// A Job is the work of one generator.
type Job struct {
	Plan        load.Plan `json:"plan"`
	Addrs       []string  `json:"addrs"`
	Driver      string    `json:"driver"`             // which client library carries the load
	Connections int       `json:"connections"`        // to each node
	Tokens      bool      `json:"tokens,omitempty"`   // on the lean driver's writes
	WaitFor     int       `json:"wait_for,omitempty"` // replicas, by WAIT after the lean driver's writes
	Cores       int       `json:"cores,omitempty"`    // the most that it takes during the load; 0 for all
	Event       Event     `json:"event,omitempty"`
	// EventAt and Outage, if above 0, are when the event strikes its nodes, and for how long. They are for the backend load.
	EventAt         time.Duration `json:"event_at,omitempty"`
	Outage          time.Duration `json:"outage,omitempty"`
	Check           bool          `json:"check"`                      // check the history, and sweep and audit afterwards
	CheckAfterwards bool          `json:"check_afterwards,omitempty"` // and not as it is made, when a wrong answer ends the run
	History         string        `json:"history,omitempty"`          // a file in which to keep it
	Page            string        `json:"page,omitempty"`             // a file for the checker's page

	// Backend is set if the load was that one. Of Plan, only the rate and the times then count.
	Backend *backend.Plan `json:"backend,omitempty"`
	Rush    float64       `json:"rush,omitempty"` // So many more requests a second went to one of its trains.
}

// Options describe a whole measurement.
type Options struct {
	Job
	// Processes, if above 1, shares the job among that many processes, each started with
	// WorkerArgv, which must lead to Work. One process cannot hold 40,000 connections.
	Processes  int
	WorkerArgv []string
	// StartAt is when the measured time begins, for generators on several machines.
	// The default is as soon as possible.
	StartAt  time.Time
	Progress io.Writer
	// Neighbours are for the backend load.
	Neighbours Neighbours
}

// A Misuse is an error for options that do not suit the target or the kind of measurement. Nothing was measured.
type Misuse struct{ error }

// Validate returns what is wrong with the options, if anything.
func (o *Options) Validate() error {
	if o.Connections < 1 || o.Processes < 1 || o.Processes > o.Connections {
		return errors.New("there must be at least one process, and for each a connection to every node")
	}
	if o.Connections > 1e6 {
		return errors.New("there may be at most a million connections to each node")
	}
	err := errors.Join(o.Plan.Validate(), o.Event.validate(), o.checkDriver())
	for i := range o.Processes {
		job := o.share(i)
		err = errors.Join(err, job.checkFiles())
	}
	return err
}

// checkFiles finds before the run what would keep its history or its page from being written.
func (j *Job) checkFiles() error {
	switch err := history.CheckNew(j.History); {
	case err != nil || j.Page == "":
		return err
	case !j.Check:
		return errors.New("the page shows the checker's verdict, so it cannot go with --check=false")
	case filepath.Clean(j.Page) == filepath.Clean(j.History):
		return errors.New("the history and the page need a file each")
	}
	return lab.CheckPage(j.Page)
}

// coresMin is for a generator that shares a machine with its servers.
const coresMin = 4

// preloadTimeMax is allowed for a preload whose holds must know when the run starts.
const preloadTimeMax = 20 * time.Second

// Run measures the target. If ctx ends during the load, it reports on the part that was done.
func Run(ctx context.Context, target *Target, options Options) (*Result, error) {
	return run(ctx, target, options, load.Prepare)
}

// A preparer is load.Prepare, or that of a series.
type preparer func(context.Context, load.Plan, load.Store) (*load.Run, error)

func run(ctx context.Context, target *Target, options Options, prepare preparer) (*Result, error) {
	if err := options.Validate(); err != nil {
		return nil, Misuse{err}
	}
	if !options.Event.suits(target) {
		return nil, Misuse{fmt.Errorf("the event %q needs a cluster that bench starts itself", options.Event)}
	}
	plan := &options.Plan
	options.Addrs = target.Addrs
	if len(target.Processes) > 0 && (target.cluster == nil || !target.cluster.Pinned()) { // Go would spin and collect on every core, the servers' included
		options.Cores = max(coresMin, runtime.GOMAXPROCS(0)/2/options.Processes)
	}
	if options.Event == Expiry {
		if options.StartAt.IsZero() {
			options.StartAt = time.Now().Add(preloadTimeMax + plan.Warmup)
		}
		plan.PreloadEnds = options.StartAt.Add(plan.Third(1))
	}
	show := newDisplay(options.Progress, options.Processes)
	show.say("preloading %d seats", plan.Seats*plan.OnSales/plan.Parts)

	ctx, stop := context.WithCancel(ctx)
	defer stop()
	group, ctx := errgroup.WithContext(ctx)
	gate := newGate(options.Processes)
	results := make([]*Result, options.Processes)
	for i := range results {
		group.Go(func() (err error) {
			hooks := hooks{ready: func() (time.Time, error) { return gate.wait(ctx) }, progress: show.add, say: show.say}
			if options.Processes == 1 {
				results[i], err = generate(ctx, options.Job, target.Connect, prepare, hooks)
			} else {
				results[i], err = generateInWorker(ctx, options.share(i), options.WorkerArgv, hooks)
			}
			if err == nil && results[i].StoppedEarly {
				stop()
			}
			return err
		})
	}
	result := &Result{Job: options.Job}
	group.Go(func() error {
		start, err := gate.open(ctx, options.StartAt, plan.Warmup)
		if err != nil {
			return err
		}
		result.Start, start = start, monotonic(start)
		group.Go(func() error { return options.happen(ctx, target, start, show.say) })
		result.Servers = meter(ctx, target, start, plan.Duration)
		return nil
	})
	if err := group.Wait(); err != nil {
		return nil, errors.Join(err, target.crashed())
	}
	for _, part := range results {
		result.Merge(part)
	}
	result.doubt(result.Report.Problems(plan)...)
	if err := target.crashed(); err != nil {
		result.Problems = append(result.Problems, err.Error())
	}
	return result, nil
}

// share returns the ith process's part of the job.
func (o *Options) share(i int) Job {
	job := o.Job
	if o.Processes == 1 {
		return job
	}
	job.Plan.Part, job.Plan.Parts = o.Plan.Part+i*o.Plan.Parts, o.Plan.Parts*o.Processes
	job.Connections = (o.Connections + i) / o.Processes
	if job.History != "" {
		job.History = numbered(job.History, job.Plan.Part)
	}
	if job.Page != "" {
		job.Page = numbered(job.Page, job.Plan.Part)
	}
	return job
}

// A gate holds the generators until all have preloaded, and tells them when to start.
type gate struct {
	arrivals chan struct{}
	opened   chan struct{}
	start    time.Time
}

func newGate(generators int) *gate {
	return &gate{arrivals: make(chan struct{}, generators), opened: make(chan struct{})}
}

func (g *gate) wait(ctx context.Context) (time.Time, error) {
	g.arrivals <- struct{}{}
	select {
	case <-g.opened:
		return g.start, nil
	case <-ctx.Done():
		return time.Time{}, ctx.Err()
	}
}

func (g *gate) open(ctx context.Context, start time.Time, warmup time.Duration) (time.Time, error) {
	for range cap(g.arrivals) {
		select {
		case <-g.arrivals:
		case <-ctx.Done():
			return start, ctx.Err()
		}
	}
	start, err := startAfter(warmup, start)
	if err != nil {
		return start, err
	}
	g.start = start
	close(g.opened)
	return start, nil
}

// startAfter returns when the measured time begins, now that the preload has ended. That is the wanted time, unless it is zero.
func startAfter(warmup time.Duration, wanted time.Time) (time.Time, error) {
	soonest := time.Now().Add(warmup + 50*time.Millisecond)
	if wanted.IsZero() {
		return soonest, nil
	}
	if wanted.Before(soonest) {
		return wanted, fmt.Errorf("the preload ended %v too late for the start: start later, or with fewer seats", soonest.Sub(wanted).Round(time.Millisecond))
	}
	return wanted, nil
}

// monotonic returns the same moment, so that no later step of the wall clock moves it.
func monotonic(at time.Time) time.Time {
	now := time.Now()
	return now.Add(at.Sub(now))
}
