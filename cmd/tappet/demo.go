package main

import (
	"runtime"

	"github.com/spf13/cobra"

	"github.com/harrowgate/tappet/internal/lab/torture"
)

func init() {
	var page string
	cmd := &cobra.Command{
		Use:   "demo",
		Short: "Sell seats in a rush while leaders fail, and prove that none was sold twice",
		Long: `In under a minute: starts five nodes, sells seats, kills, pauses and cuts off leaders, delivers
requests late, checks the history, and writes a page. It is a short 'tappet torture', and
leaves only the page behind.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			plan := torture.Plan{Seed: 1, Load: torture.DefaultLoad()}
			plan.Load.Seats, plan.Load.Rate = 20_000, float64(min(2_500*runtime.GOMAXPROCS(0), 20_000))
			if plan.Faults, err = torture.Named("kill", "deposed-leader", "split", "late-delivery"); err != nil {
				return err
			}
			return runTorture(cmd, plan, page, false)
		},
	}
	cmd.Flags().StringVar(&page, "html", "tappet-demo.html", "where to write the page")
	root.AddCommand(cmd)
}
