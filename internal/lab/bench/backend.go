package bench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harrowgate/tappet/check"
	"github.com/harrowgate/tappet/internal/base/pause"
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/backend"
	"github.com/harrowgate/tappet/internal/lab/load"
)

func stretchOf(plan *load.Plan) backend.Stretch {
	return backend.Stretch{Rate: plan.Rate, Warmup: plan.Warmup, Duration: plan.Duration}
}

// RunBackend measures the target under the backend load, at the rate and for the times of the options' plan, and checks every answer.
func RunBackend(ctx context.Context, target *Target, b *backend.Backend, options Options) (*Result, error) {
	plan, event := &options.Plan, options.Event
	stretch := stretchOf(plan)
	if err := errors.Join(stretch.Validate(), event.validate()); err != nil {
		return nil, Misuse{err}
	}
	if event != "" && !(event.needsProcesses() && event.suits(target)) {
		return nil, Misuse{fmt.Errorf("the backend load has only the events that strike nodes, on a cluster that bench starts itself; %q cannot be used here", event)}
	}
	start := time.Now().Add(plan.Warmup)
	result := &Result{Job: options.Job, Start: start, Generators: 1}
	result.Job.Backend, result.Job.Check = new(b.Plan()), true

	var watching errgroup.Group
	watching.Go(func() error { return event.happen(ctx, target, plan, start, newDisplay(options.Progress, 1).say) })
	watching.Go(func() error {
		pause.Until(ctx, start)
		before := lab.UsageOf(os.Getpid()).CPU
		result.Servers = meter(ctx, target, start, plan.Duration)
		result.GeneratorCPU = lab.UsageOf(os.Getpid()).CPU - before
		return nil
	})
	b.Run(ctx, stretch, start)
	if err := errors.Join(watching.Wait(), ctx.Err()); err != nil {
		return nil, errors.Join(err, target.crashed())
	}
	result.Report = b.Report(plan.Duration)

	answers, wrong, err := b.Check(ctx)
	switch result.Checked = answers; {
	case wrong != nil:
		result.Verdict, result.Findings = check.Invalid, wrong.Error()+"\n"
	case err == nil:
		result.Verdict = check.Valid
	}
	if result.Report.Misfit != "" {
		result.Problems = append(result.Problems, result.Report.Misfit)
	}
	if result.Report.Changed == 0 && b.Plan().Scripts > 0 {
		result.Problems = append(result.Problems, "no script changed anything, so the run shows nothing")
	}
	if err := errors.Join(err, target.crashed()); err != nil {
		result.Problems = append(result.Problems, err.Error())
	}
	return result, nil
}
