package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/harrowgate/tappet/check"
	"github.com/harrowgate/tappet/internal/lab/bench"
	"github.com/harrowgate/tappet/internal/lab/load"
)

func failoverCommand(s *session) *cobra.Command {
	plan := load.Peak()
	var events []string
	cmd := &cobra.Command{
		Use:   "failover",
		Short: "Fail the busiest server of Tappet and of Redis Cluster under one load, and check every answer",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if !cmd.Flags().Changed("seats") {
				s.seats = 100_000
			}
			plan.Duration, plan.Seats = s.duration, s.seats
			return s.failover(cmd.Context(), plan, events)
		},
	}
	cmd.Flags().Float64Var(&plan.Rate, "rate", 20_000, "requests a second")
	cmd.Flags().Uint64Var(&plan.Seed, "seed", plan.Seed, "decides which requests are due when")
	cmd.Flags().DurationVar(&plan.Hold, "hold", 10*time.Minute, "how long a hold lasts")
	cmd.Flags().StringSliceVar(&events, "events", []string{"kill", "pause", "cut"}, "what befalls the server, for the middle third of a run each")
	return cmd
}

func (s *session) failover(ctx context.Context, plan load.Plan, events []string) error {
	if err := s.open(ctx); err != nil {
		return err
	}
	var table strings.Builder
	for _, event := range events {
		for _, sys := range []system{tappet, quickRedis} {
			name := sys.name + "-" + event
			fmt.Printf("\n== %s: %s\n", sys.title, event)
			job := bench.Job{Plan: plan, Event: bench.Event(event), Page: filepath.Join(s.out, name+".html")}
			result, err := s.run(ctx, sys, name, job)
			if err != nil {
				return err
			}
			found := fmt.Sprint(result.Verdict, ", ", result.Checked, " operations")
			if result.Verdict == check.Invalid {
				found = fmt.Sprintf("invalid: %s; see %s", result.Anomaly, job.Page)
			}
			fmt.Fprintf(&table, "%-6s %-7s %s; %d requests failed\n", event, sys.name, found, result.Summary().Failed)
		}
	}
	fmt.Print("\n", table.String())
	return os.WriteFile(filepath.Join(s.out, "failover.txt"), []byte(table.String()), 0o644)
}
