package bench

import (
	"context"
	"errors"
	"fmt"
	"os"

	"golang.org/x/sync/errgroup"

	"github.com/harrowgate/tappet/check"
	"github.com/harrowgate/tappet/internal/base/pause"
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/backend"
	"github.com/harrowgate/tappet/internal/lab/load"
)

func (j *Job) stretchOf(plan *load.Plan) backend.Stretch {
	return backend.Stretch{Rate: plan.Rate, Rush: j.Rush, Warmup: plan.Warmup, Duration: plan.Duration}
}

// ValidateBackend returns what keeps the backend load from running with these options, or at any of the further rates.
func (o *Options) ValidateBackend(rates ...float64) error {
	if o.Event != "" && !o.Event.needsProcesses() {
		return fmt.Errorf("the backend load has only the events that strike nodes, and %q does not", o.Event)
	}
	if o.EventAt < 0 || o.Outage < 0 || o.Event != "" && o.eventEnds() > o.Plan.Duration {
		return errors.New("the event must begin and end within the run")
	}
	stretch := o.stretchOf(&o.Plan)
	for _, stretch.Rate = range append(rates, o.Plan.Rate) {
		if err := stretch.Validate(); err != nil {
			return err
		}
	}
	return o.Event.validate()
}

// RunBackend measures the target under the backend load, at the rate and for the times of the options' plan, and checks every answer.
func RunBackend(ctx context.Context, target *Target, b *backend.Backend, options Options) (*Result, error) {
	plan := &options.Plan
	if err := options.ValidateBackend(); err != nil {
		return nil, Misuse{err}
	}
	b.Prepare(options.stretchOf(plan))
	start, err := startAfter(plan.Warmup, options.StartAt)
	if err != nil {
		return nil, err
	}
	result := &Result{Job: options.Job, Start: start, Generators: 1}
	start = monotonic(start)
	result.Job.Backend, result.Job.Check = new(b.Plan()), true

	var watching errgroup.Group
	watching.Go(func() error { return options.happen(ctx, target, start, newDisplay(options.Progress, 1).say) })
	watching.Go(func() error {
		pause.Until(ctx, start)
		before := lab.UsageOf(os.Getpid()).CPU
		result.Servers = meter(ctx, target, start, plan.Duration)
		result.GeneratorCPU = lab.UsageOf(os.Getpid()).CPU - before
		return nil
	})
	watching.Go(func() error { return options.Neighbours.visit(ctx, target, plan, result) })
	b.Run(ctx, options.stretchOf(plan), start)
	if err := errors.Join(watching.Wait(), ctx.Err()); err != nil {
		return nil, errors.Join(err, target.crashed())
	}
	result.Report, result.Shares = b.Report(plan.Duration), target.nameShares(b.Shares())

	if at, disturbed := options.disturbance(); disturbed {
		result.Recovery = new(result.Report.Recovery(at))
	}
	answers, wrong, err := b.Check(ctx)
	if light := options.Neighbours.Bystander; light != nil && wrong == nil && err == nil {
		_, wrong, err = light.Check(ctx)
	}
	switch result.Checked, result.Reading = answers, b.Reading(); {
	case wrong != nil:
		result.Verdict, result.Findings = check.Invalid, wrong.Error()+"\n"
	case err == nil:
		result.Verdict = check.Valid
	}
	if result.doubt(b.Untried()...); result.Report.Misfit != "" {
		result.doubt(result.Report.Misfit)
	}
	if result.Report.Changed == 0 && b.Plan().Scripts > 0 {
		result.doubt("no script changed anything, so the run shows nothing")
	}
	if err := errors.Join(err, target.crashed()); err != nil {
		result.Problems = append(result.Problems, err.Error())
	}
	return result, nil
}
