package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/torture"
)

func init() {
	plan := torture.Plan{Load: torture.DefaultLoad()}
	var faults []string
	var page string
	var asJSON bool
	var catalogue strings.Builder
	for _, f := range torture.Faults {
		fmt.Fprintf(&catalogue, "\n  %-20s%s", f.Name, f.Summary)
	}
	cmd := &cobra.Command{
		Use:   "torture [flags] [-- serve flags]",
		Short: "Attack a cluster under load, and check every promise",
		Long: `Starts a cluster of real processes, runs the booking load, and injects faults drawn from a
seed. It checks the history as it goes, reports on each promise, and writes one page. It needs no root.

Exit status: 0 if every promise was kept, 1 if not or if the run tested too little, 2 if there is no verdict.

Faults:` + catalogue.String(),
		Example: `  tappet torture --duration 10m --seed 7
  tappet torture --duration 0 --overlap=false --faults deposed-leader,clock-drift -- --leases
  tappet torture --seats 2000000 --rate 150000`,
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			if len(args) > 0 && cmd.ArgsLenAtDash() != 0 {
				return exitError{2, fmt.Errorf("unexpected %q: flags for the nodes go after --", args[0])}
			}
			plan.Faults, plan.Cluster.Flags = torture.Faults, args
			if cmd.Flags().Changed("faults") {
				if plan.Faults, err = torture.Named(faults...); err != nil {
					return exitError{2, err}
				}
			}
			return runTorture(cmd, plan, page, asJSON)
		},
	}
	flags := cmd.Flags()
	flags.Uint64Var(&plan.Seed, "seed", 1, "chooses the faults and the load")
	flags.DurationVar(&plan.Duration, "duration", 2*time.Minute, "for how long faults are begun; 0 for each once, in order")
	flags.StringSliceVar(&faults, "faults", nil, "which faults to draw from (default all)")
	flags.BoolVar(&plan.Overlap, "overlap", true, "let up to three faults strike together")
	flags.IntVar(&plan.Cluster.Nodes, "nodes", 5, "number of nodes")
	flags.IntVar(&plan.Cluster.Groups, "groups", 60, "number of Raft groups")
	// This puts TLS and logins under the faults too; whether that finds more was not measured. It is off so that a plain run tests the
	// store alone. Turn it on before running with credentials, or after changing that code. See journal/security.md.
	flags.BoolVar(&plan.Cluster.Secure, "secure", false, "give the cluster credentials: TLS and passwords throughout")
	// This lets the audit and the probes see a bug that the live checker would stop at first; the gain was not measured. It is off because
	// the whole history then needs a disk, and a wrong answer shows only at the end. Turn it on to test those detectors, or if the checker
	// cannot keep up. See journal/checker-live.md.
	flags.BoolVar(&plan.CheckAfterwards, "check-afterwards", false, "check the history from a file, so that a wrong answer does not end the run")
	flags.StringVar(&plan.Cluster.Dir, "dir", "", "new directory for disks and logs, and the history if it fails (default: temporary, kept on failure)")
	flags.Float64Var(&plan.Load.Rate, "rate", plan.Load.Rate, "requests a second")
	// Above 5,000, the cluster splits that seat's group by itself, amid the faults. It is off because that takes half a minute of a
	// heavier load. Turn it on after a change to rebalancing. See journal/journeys-tested.md.
	flags.Float64Var(&plan.Load.HotRate, "hot-rate", 0, "further requests a second for one hot seat")
	flags.IntVar(&plan.Load.Seats, "seats", plan.Load.Seats, "number of seats")
	flags.IntVar(&plan.Load.Clients, "clients", plan.Load.Clients, "number of booking clients")
	flags.IntVar(&plan.Load.Party, "party", plan.Load.Party, "most seats in one booking")
	flags.BoolVar(&plan.Load.Impatient, "impatient", plan.Load.Impatient, impatientUsage)
	flags.Float64Var(&plan.Watching, "watching", 0, "share of writes, from 0 to 1, that use WATCH and a transaction in place of a condition")
	flags.Float64Var(&plan.Load.Scripts, "scripts", 0, scriptsUsage)
	flags.Float64Var(&plan.Load.Journeys, "journeys", 0, journeysUsage)
	// This tests the proxy and the plain addresses; there is no gain to measure. It is off because the load then says less about the Go client.
	// Turn it on after a change to forwarding. See journal/plain-address.md.
	flags.BoolVar(&plan.Forwarded, "forwarded", false, "send the load through a proxy and the plain addresses, by a stock client with no tokens")
	flags.StringVar(&page, "html", "tappet-torture.html", "where to write the page")
	// JSON is for programs, so turn it on in scripts; it is off because people read the default. No gain was measured. See
	// journal/torture.md.
	flags.BoolVar(&asJSON, "json", false, "print the report as JSON")
	root.AddCommand(cmd)
}

func runTorture(cmd *cobra.Command, plan torture.Plan, page string, asJSON bool) error {
	// A path that cannot be written should show before the run, not after it.
	page, err := filepath.Abs(page)
	if err != nil {
		return exitError{2, err}
	}
	if err := lab.CheckPage(page); err != nil {
		return exitError{2, err}
	}
	plan.Progress = func(format string, args ...any) { fmt.Fprintf(cmd.ErrOrStderr(), format+"\n", args...) }
	report, err := torture.Run(cmd.Context(), plan)
	if err != nil {
		return exitError{2, err}
	}
	if err = lab.WritePage(page, report.WriteHTML); asJSON {
		err = errors.Join(err, json.NewEncoder(os.Stdout).Encode(report))
	} else {
		fmt.Printf("\n%vThe page: %s\n", report, page)
	}
	switch {
	case !report.Passed:
		return exitError{1, err}
	case err != nil:
		return exitError{2, err}
	}
	return nil
}
