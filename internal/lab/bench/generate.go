package bench

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"time"

	"github.com/harrowgate/tappet/check"
	"github.com/harrowgate/tappet/internal/base/pause"
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/judge"
	"github.com/harrowgate/tappet/internal/lab/load"
)

// hooks are how a generator talks to whoever runs the measurement.
type hooks struct {
	ready    func() (start time.Time, err error)
	progress func(second int, p load.Progress)
	say      func(format string, args ...any)
}

// generate does a job in this process.
func generate(ctx context.Context, job Job, connect Connect, prepare preparer, hooks hooks) (*Result, error) {
	dialer := newTracker(job.Driver)
	store, err := connect(ctx, job, dialer.dial)
	if err != nil {
		return nil, err
	}
	defer store.Close()
	run, err := prepare(ctx, job.Plan, store)
	if err != nil {
		return nil, err
	}
	var referee *judge.Judge
	result := &Result{Job: job}
	if job.Check || job.History != "" {
		options := judge.Options{Live: job.Check && !job.CheckAfterwards, History: job.History, Evidence: job.History == "", Say: hooks.say}
		if options.Evidence {
			scratch, err := os.MkdirTemp("", "tappet-bench-")
			if err != nil {
				return nil, err
			}
			defer func() {
				if !result.needsEvidence(ctx) {
					_ = os.Remove(options.History) // it may have been dropped
				}
				_ = os.Remove(scratch) // unless it has the evidence
			}()
			options.History = filepath.Join(scratch, "history.jsonl.zst")
		}
		if referee, err = judge.Start(run, job.Plan, options); err != nil {
			return nil, err
		}
		defer referee.Close()
	}
	runtime.GC() // or the preload's garbage would be collected in mid-run
	start, err := hooks.ready()
	if err != nil {
		return nil, err
	}

	cores := runtime.GOMAXPROCS(0)
	runtime.GOMAXPROCS(job.processors(cores))
	start = monotonic(start)
	if job.Event != "" {
		run.NoteFault(job.Event.describe(), start.Add(job.eventBegins()), start.Add(job.eventEnds()))
	}
	driving, stop := context.WithCancel(ctx)
	defer stop()
	var watchers sync.WaitGroup
	watchers.Go(func() { result.GeneratorCPU = watch(driving, run, start, job.Plan.Duration, hooks) })
	if job.Event == Reconnect {
		watchers.Go(func() {
			if pause.Until(driving, start.Add(job.Plan.Third(1))) {
				dialer.closeAll()
			}
		})
	}
	if referee != nil {
		referee.Drive(driving, start, stop)
	} else {
		run.Drive(driving, start)
	}
	watchers.Wait()
	runtime.GOMAXPROCS(cores)

	result.Report = *run.Report()
	if at, disturbed := job.disturbance(); disturbed && (referee == nil || !referee.Wrong()) {
		recovery := result.Report.Recovery(at)
		result.Recovery = &recovery
	}
	if referee != nil {
		return result, result.verify(ctx, run, referee, hooks)
	}
	return result, nil
}

// processors returns how many goroutines may run at once during the load.
func (j *Job) processors(cores int) int {
	if j.Driver == LeanDriver {
		const spare = 4 // for the schedule, the report and the garbage, so that no pacer has to wait for those
		return j.leanThreads() + spare
	}
	return min(cores, cmp.Or(j.Cores, cores))
}

// watch reports progress each second, and returns the CPU time that the measured time took here.
func watch(ctx context.Context, run *load.Run, start time.Time, duration time.Duration, hooks hooks) time.Duration {
	pause.Until(ctx, start)
	run.Progress() // of the warm-up
	before := lab.UsageOf(os.Getpid()).CPU
	for at := time.Second; at <= duration && pause.Until(ctx, start.Add(at)); at += time.Second {
		hooks.progress(int(at/time.Second), run.Progress())
	}
	pause.Until(ctx, start.Add(duration))
	return lab.UsageOf(os.Getpid()).CPU - before
}

// verify reads every seat back, audits the run, and has its history checked.
func (r *Result) verify(ctx context.Context, run *load.Run, referee *judge.Judge, hooks hooks) (err error) {
	if !referee.Wrong() {
		hooks.say("reading every seat back, and auditing")
		if r.SeatsTaken, err = run.Sweep(ctx); err != nil && ctx.Err() == nil {
			r.Problems = append(r.Problems, err.Error())
		}
	}
	if err := run.Audit(); err != nil {
		r.SoldTwice = err.Error()
	}
	kept, err := referee.End()
	if err == nil && r.Job.Check {
		err = r.check(ctx, referee)
	}
	if kept && referee.Evidence && r.needsEvidence(ctx) {
		r.Findings += fmt.Sprintf("The history is kept in %s.\n", referee.History)
	} else if err == nil && !kept && r.needsEvidence(ctx) {
		r.Findings += "The history was too long to keep unasked; --history keeps one of any length.\n"
	}
	return err
}

// needsEvidence reports whether the run found something wrong, or could not rule that out.
func (r *Result) needsEvidence(ctx context.Context) bool {
	return r.SoldTwice != "" || r.Verdict == check.Invalid || r.Checked > 0 && r.Verdict != check.Valid && ctx.Err() == nil
}

func (r *Result) check(ctx context.Context, referee *judge.Judge) error {
	v, err := referee.Verdict(ctx, 0)
	if err != nil {
		return err
	}
	r.Verdict, r.Anomaly, r.Checked, r.Following, r.StoppedEarly = v.Verdict, v.Anomaly, int64(v.Ops), v.Cost, v.Early
	if v.Verdict != check.Valid {
		r.Findings = strings.TrimSpace(v.String()) + "\n"
	}
	if r.Job.Page == "" {
		return nil
	}
	return lab.WritePage(r.Job.Page, v.WriteHTML)
}

// numbered turns run.jsonl.zst into run-2.jsonl.zst.
func numbered(path string, n int) string {
	dir, name := filepath.Split(path)
	stem, _, _ := strings.Cut(name, ".")
	return fmt.Sprintf("%s%s-%d%s", dir, stem, n, name[len(stem):])
}
