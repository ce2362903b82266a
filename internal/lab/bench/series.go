package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"time"

	"github.com/harrowgate/tappet/check"
	"github.com/harrowgate/tappet/internal/base/pause"
	"github.com/harrowgate/tappet/internal/lab/backend"
	"github.com/harrowgate/tappet/internal/lab/load"
)

const (
	// A search steps up by a quarter until two rates in a row are too much, since one may be chance.
	searchStep      = 1.25
	searchMissesMax = 2
	// If its first rate is too much, it steps down at most so often.
	searchDescentsMax = 6
	// A p99 of so many times the limit shows that the store is overloaded, and needs a rest.
	overloadFactor = 10
	overloadRest   = time.Second
)

// A Series measures one target at several rates, on seats that it preloads once.
type Series struct {
	Target  *Target
	Options Options
	Limit   time.Duration // The capacity is the highest rate whose write p99 is within this.
	Out     io.Writer     // It takes a line for each rate.
	// Backend, if set, carries the load in place of a driver, and its answers are checked. Otherwise they are not.
	Backend *backend.Backend

	Results []*Result // in the order measured
	runs    load.Series
}

// Run measures each of the rates. Given none, it searches for the capacity, beginning at the plan's rate.
func (s *Series) Run(ctx context.Context, rates []float64) error {
	if s.Options.Processes > 1 || s.Options.History != "" || s.Options.Page != "" || !s.Options.StartAt.IsZero() {
		return Misuse{errors.New("several rates are measured by one process, with no history, no page and no set start")}
	}
	if s.Limit <= 0 {
		return Misuse{errors.New("--within must be above 0")}
	}
	plan := s.Options.Plan
	for _, plan.Rate = range rates {
		if err := s.validate(plan); err != nil {
			return Misuse{err}
		}
	}
	fmt.Fprintf(s.Out, lineFormat, "rate", "w p50", "w p99", "p99.9", "worst s", "r p99", "µs/op", "late", "steal", "failed")
	var err error
	if len(rates) == 0 {
		err = s.search(ctx)
	}
	for i := 0; i < len(rates) && err == nil; i++ {
		_, err = s.measure(ctx, rates[i])
	}
	if err == nil {
		fmt.Fprintf(s.Out, "capacity %.0f a second, at a write p99 of %v\n", s.Capacity(), s.Limit)
	}
	return err
}

func (s *Series) validate(plan load.Plan) error {
	if s.Backend != nil {
		return s.Options.stretchOf(&plan).Validate()
	}
	return plan.Validate()
}

// Capacity returns the highest rate so far that was within the limit with no failure, or 0.
func (s *Series) Capacity() (rate float64) {
	for _, r := range s.Results {
		if s.holds(r) {
			rate = max(rate, r.Job.Plan.Rate)
		}
	}
	return rate
}

func (s *Series) holds(r *Result) bool {
	return r.Report.Writes.P(99) <= load.MillisOf(s.Limit) && r.Report.Failed() == 0
}

func (s *Series) overloads(r *Result) bool {
	return r.Report.Writes.P(99) > overloadFactor*load.MillisOf(s.Limit)
}

// search goes up or down from the plan's rate, and then tries half a step above the best.
func (s *Series) search(ctx context.Context) error {
	first := s.Options.Plan.Rate
	for rate, misses := first, 0; misses < searchMissesMax; rate *= searchStep {
		r, err := s.measure(ctx, rate)
		switch {
		case err != nil:
			return err
		case s.holds(r):
			misses = 0
		case s.overloads(r):
			misses = searchMissesMax
		default:
			misses++
		}
	}
	for descents := 1.0; s.Capacity() == 0; descents++ {
		if descents > searchDescentsMax {
			return nil
		}
		if _, err := s.measure(ctx, first/math.Pow(searchStep, descents)); err != nil {
			return err
		}
	}
	_, err := s.measure(ctx, s.Capacity()*math.Sqrt(searchStep))
	return err
}

func (s *Series) runAt(ctx context.Context, rate float64) (*Result, error) {
	options := s.Options
	options.Plan.Rate, options.Progress = rate, nil
	if s.Backend != nil {
		return RunBackend(ctx, s.Target, s.Backend, options)
	}
	options.Plan.Sample, options.Check = 0, false
	return run(ctx, s.Target, options, s.runs.Prepare)
}

const lineFormat = "%8v %6v %6v %6v %7v %6v %6v %6v %5v %6v\n"

func (s *Series) measure(ctx context.Context, rate float64) (*Result, error) {
	r, err := s.runAt(ctx, math.Ceil(rate))
	if err = errors.Join(err, ctx.Err()); err != nil {
		return nil, err
	}
	if len(r.Problems) > 0 {
		return nil, fmt.Errorf("at %.0f a second: %s %s", rate, r.Problems[0], r.Report.FirstError)
	}
	if r.Verdict == check.Invalid {
		return nil, fmt.Errorf("at %.0f a second: %s", rate, r.Findings)
	}
	s.Results = append(s.Results, r)

	sum := r.Summary()
	ms := func(wait load.Millis) string { return fmt.Sprintf("%.1f", float64(wait)) }
	fmt.Fprintf(s.Out, lineFormat, int(r.Job.Plan.Rate), ms(r.Report.Writes.P(50)), ms(sum.WriteP99), ms(sum.WriteP999), ms(sum.WriteWorstSecond),
		ms(sum.ReadP99), fmt.Sprintf("%.2f", sum.CPUMicros), ms(r.Report.Lateness.P(99)), fmt.Sprintf("%.1f%%", 100*sum.Steal), sum.Failed)
	if s.overloads(r) {
		pause.For(ctx, overloadRest)
	}
	return r, nil
}
