package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/harrowgate/tappet/internal/lab/bench"
)

// A trial runs cases one after another, and keeps what later ones need of earlier ones.
type trial struct {
	*session
	peakDuration time.Duration
	extra        []string // flags for every tappet bench

	capacity           float64
	ourPeak, redisPeak *bench.Result
	steal              float64 // the worst of any run
	runs               int

	// Of the case in hand.
	name    string
	figures []string
	missed  bool
}

func casesCommand(s *session) *cobra.Command {
	t := &trial{session: s}
	var names []string
	for _, c := range cases {
		names = append(names, c.name)
	}
	cmd := &cobra.Command{
		Use:   "cases [CASE...] [-- BENCH-FLAG...]",
		Short: "Measure Tappet against each of its speed targets",
		Long:  "Runs the cases named, or all, and prints each figure beside its target. The cases are:\n\n  " + strings.Join(names, " "),
		RunE: func(cmd *cobra.Command, args []string) error {
			if dash := cmd.ArgsLenAtDash(); dash >= 0 {
				args, t.extra = args[:dash], args[dash:]
			}
			for _, name := range args {
				if !slices.Contains(names, name) {
					return fmt.Errorf("there is no case %q: choose from %v", name, names)
				}
			}
			return t.run(cmd.Context(), args)
		},
	}
	cmd.Flags().DurationVar(&t.peakDuration, "peak-duration", 10*time.Minute, "length of Tappet's run for the cases peak and cost")
	cmd.Flags().Float64Var(&t.capacity, "capacity", 0, "requests a second within 25 ms, if already known (default: find out)")
	return cmd
}

func (t *trial) run(ctx context.Context, chosen []string) error {
	if err := t.open(ctx); err != nil {
		return err
	}
	var table strings.Builder
	for _, c := range cases {
		if len(chosen) > 0 && !slices.Contains(chosen, c.name) || ctx.Err() != nil {
			continue
		}
		t.name, t.figures, t.missed = c.name, nil, false
		verdict := "met"
		if err := c.judge(ctx, t); err != nil {
			fmt.Println(err)
			first, _, _ := strings.Cut(err.Error(), "\n")
			verdict, t.figures = "ERROR", append(t.figures, fmt.Sprintf("%.80s", first))
		} else if t.missed {
			verdict = "MISS"
		}
		fmt.Fprintf(&table, "%-11s %-4s %s\n", c.name, verdict, strings.Join(t.figures, ", "))
	}
	fmt.Fprintf(&table, "Waits in ms; p99 is of writes; (target). Steal at most %.1f%%.", 100*t.steal)
	if t.redisPeak != nil {
		s := t.redisPeak.Summary()
		fmt.Fprintf(&table, " Redis at the peak: p99 %v, %.0f µs/op.", s.WriteP99, s.CPUMicros)
	}
	fmt.Print("\n", table.String(), "\n")
	return errors.Join(ctx.Err(), os.WriteFile(filepath.Join(t.out, "cases.txt"), []byte(table.String()+"\n"), 0o644))
}

// bench runs tappet bench. A run whose history is not valid misses, whatever its figures.
func (t *trial) bench(ctx context.Context, flags ...string) (*bench.Result, error) {
	args := slices.Concat([]string{"bench", "--check-afterwards", "--duration", t.duration.String(), "--seats", strconv.Itoa(t.seats)}, flags, t.extra)
	fmt.Printf("\n== %s: tappet %s\n", t.name, strings.Join(args, " "))
	cmd := exec.CommandContext(ctx, t.tappet, append(args, "--json")...)
	cmd.Stderr = os.Stderr
	cmd.Cancel = func() error { return cmd.Process.Signal(os.Interrupt) } // so that it clears up
	out, exit := cmd.Output()
	var r bench.Result
	if err := json.Unmarshal(out, &r); err != nil || ctx.Err() != nil {
		return nil, fmt.Errorf("tappet bench: %w", errors.Join(exit, err, ctx.Err()))
	}
	if r.ExitStatus() != 0 {
		t.figures, t.missed = append(t.figures, "history "+soundness(&r)+"!"), true
	} else if !r.Job.Check {
		t.figures = append(t.figures, "unchecked")
	}
	t.steal = max(t.steal, r.Servers.Steal)
	t.runs++
	return &r, t.keep(fmt.Sprintf("%02d-%s", t.runs, t.name), &r)
}

func (t *trial) note(name string, figure float64) {
	t.figures = append(t.figures, name+" "+short(figure))
}

func (t *trial) atMost(name string, figure, target float64) {
	t.compare(name, figure, target, figure <= target)
}

func (t *trial) atLeast(name string, figure, target float64) {
	t.compare(name, figure, target, figure >= target)
}

func (t *trial) compare(name string, figure, target float64, met bool) {
	text := fmt.Sprintf("%s %s (%s)", name, short(figure), short(target))
	if !met {
		text, t.missed = text+"!", true
	}
	t.figures = append(t.figures, text)
}

// short prints a figure to about three digits.
func short(x float64) string {
	switch {
	case math.IsInf(x, 1):
		return "never"
	case x >= 100:
		return whole(x)
	}
	return fmt.Sprintf("%.3g", x)
}
