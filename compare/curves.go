package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/harrowgate/tappet/internal/lab/bench"
)

// A curve is one system's results, at rising rates.
type curve struct {
	system
	results []*bench.Result
}

func curvesCommand(s *session) *cobra.Command {
	var names []string
	var rates []float64
	cmd := &cobra.Command{
		Use:   "curves",
		Short: "Run one load against Tappet, Redis Cluster and etcd in turn, and draw wait against load",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			var chosen []system
			for _, name := range names {
				i := slices.IndexFunc(systems, func(sys system) bool { return sys.name == name })
				if i < 0 {
					return fmt.Errorf("there is no system %q: choose from tappet, redis and etcd", name)
				}
				if chosen = append(chosen, systems[i]); len(rates) > 0 {
					chosen[len(chosen)-1].rates = rates
				}
			}
			return s.curves(cmd.Context(), chosen)
		},
	}
	cmd.Flags().StringSliceVar(&names, "systems", []string{"tappet", "redis", "etcd"}, "which to measure")
	cmd.Flags().Float64SliceVar(&rates, "rates", nil, "requests a second to try (default: a ladder for each system)")
	return cmd
}

// curves measures, and then reports whatever it got, even after an error.
func (s *session) curves(ctx context.Context, chosen []system) error {
	if err := s.open(ctx); err != nil {
		return err
	}
	var curves []curve
	var errs []error
	for _, sys := range chosen {
		results, err := s.climb(ctx, sys, sys.rates)
		curves, errs = append(curves, curve{sys, results}), append(errs, err)
	}
	table := tabulate(curves)
	fmt.Print("\n", table)
	return errors.Join(append(errs,
		os.WriteFile(filepath.Join(s.out, "curves.txt"), []byte(table), 0o644),
		draw(tracesOf(curves), filepath.Join(s.out, "curves.svg")))...)
}

func tracesOf(curves []curve) (traces []trace) {
	for _, c := range curves {
		t := trace{c.title, map[float64][]float64{}}
		for _, r := range c.results {
			t.waits[r.Job.Plan.Rate] = append(t.waits[r.Job.Plan.Rate], float64(r.Summary().WriteP99))
		}
		traces = append(traces, t)
	}
	return traces
}

func tabulate(curves []curve) string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 1, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "\tasked/s\tdone/s\twrite p99\tp99.9\tworst s\tread p99\tµs/op\tsteal\thistory\t")
	for _, c := range curves {
		for _, r := range c.results {
			s := r.Summary()
			fmt.Fprintf(table, "%s\t%.0f\t%.0f\t%v\t%v\t%v\t%v\t%.0f\t%.0f%%\t%s\t\n", c.name, r.Job.Plan.Rate, s.Rate,
				s.WriteP99, s.WriteP999, s.WriteWorstSecond, s.ReadP99, s.CPUMicros, 100*s.Steal, soundness(r))
		}
	}
	table.Flush()
	return text.String()
}

// soundness says in a word whether a run's answers were right.
func soundness(r *bench.Result) string {
	switch {
	case r.SoldTwice != "":
		return "SOLD-TWICE"
	case len(r.Problems) > 0:
		return "PROBLEM"
	}
	return r.Verdict.String()
}
