package bench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"time"

	"github.com/harrowgate/tappet/check"
	"github.com/harrowgate/tappet/history"
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/load"
	"github.com/harrowgate/tappet/internal/pause"
)

// hooks are how a generator talks to whoever runs the measurement.
type hooks struct {
	ready    func() (start time.Time, err error)
	progress func(second int, p load.Progress)
	say      func(format string, args ...any)
}

// generate does a job in this process.
func generate(ctx context.Context, job Job, connect Connect, hooks hooks) (*Result, error) {
	dialer := newTracker(job.Driver)
	store, err := connect(ctx, job, dialer.dial)
	if err != nil {
		return nil, err
	}
	defer store.Close()
	run, err := load.Prepare(ctx, job.Plan, store)
	if err != nil {
		return nil, err
	}
	runtime.GC() // or the preload's garbage would be collected in mid-run
	start, err := hooks.ready()
	if err != nil {
		return nil, err
	}

	start = monotonic(start)
	result := &Result{Job: job}
	var watchers sync.WaitGroup
	watchers.Go(func() { result.GeneratorCPU = watch(ctx, run, start, job.Plan.Duration, hooks) })
	if job.Event == Reconnect {
		watchers.Go(func() {
			if pause.Until(ctx, start.Add(job.Plan.Third(1))) {
				dialer.closeAll()
			}
		})
	}
	run.Drive(ctx, start)
	watchers.Wait()

	result.Report = *run.Report()
	if at, disturbed := job.disturbance(); disturbed {
		recovery := run.Recovery(at)
		result.Recovery = &recovery
	}
	if job.Check || job.History != "" {
		return result, result.verify(ctx, run, hooks)
	}
	return result, nil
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
func (r *Result) verify(ctx context.Context, run *load.Run, hooks hooks) error {
	hooks.say("reading every seat back, and auditing")
	taken, sweepErr := run.Sweep(ctx)
	if sweepErr != nil && ctx.Err() == nil {
		r.Problems = append(r.Problems, sweepErr.Error())
	}
	r.SeatsTaken = taken
	auditErr := run.Audit()
	if auditErr != nil {
		r.SoldTwice = auditErr.Error()
	}

	path, scratch := r.Job.History, ""
	if path == "" {
		var err error
		if scratch, err = os.MkdirTemp("", "tappet-bench-"); err != nil {
			return err
		}
		path = filepath.Join(scratch, "history.jsonl.zst")
	}
	hooks.say("writing the history")
	err := writeHistory(run, path)
	if err == nil && r.Job.Check {
		hooks.say("checking the history")
		err = r.check(ctx, path, hooks)
	}
	// Evidence is never thrown away.
	if err == nil && scratch != "" && (auditErr != nil || r.Job.Check && r.Verdict != check.Valid && ctx.Err() == nil) {
		r.Findings += fmt.Sprintf("The history is kept in %s.\n", path)
	} else if scratch != "" {
		err = errors.Join(err, os.RemoveAll(scratch))
	}
	return err
}

func writeHistory(run *load.Run, path string) error {
	out, err := history.Create(path)
	if err != nil {
		return err
	}
	run.Record(out.Write)
	return out.Close()
}

func (r *Result) check(ctx context.Context, path string, hooks hooks) error {
	said := time.Now()
	progress := func(p check.Progress) {
		if time.Since(said) > 5*time.Second && p.Total > 0 {
			said = time.Now()
			hooks.say("  %s: %d%%", p.Stage, 100*p.Done/p.Total)
		}
	}
	checked, err := check.Files(ctx, []string{path}, check.Options{ClockRateError: load.ClockRateError, Progress: progress})
	if err != nil {
		return err
	}
	r.Verdict, r.Checked = checked.Verdict, int64(checked.Ops)
	if checked.Verdict != check.Valid {
		r.Findings = strings.TrimSpace(checked.String()) + "\n"
	}
	return nil
}

// numbered turns run.jsonl.zst into run-2.jsonl.zst.
func numbered(path string, n int) string {
	dir, name := filepath.Split(path)
	stem, _, _ := strings.Cut(name, ".")
	return fmt.Sprintf("%s%s-%d%s", dir, stem, n, name[len(stem):])
}
