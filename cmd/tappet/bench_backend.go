package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/backend"
	"github.com/harrowgate/tappet/internal/lab/bench"
	"github.com/harrowgate/tappet/internal/lab/load"
	"github.com/harrowgate/tappet/internal/resp"
)

type backendFlags struct {
	benchFlags
	plan            backend.Plan
	proxy, bySecond bool
}

func backendCommand(asJSON *bool) *cobra.Command {
	f := &backendFlags{plan: backend.Default()}
	f.options = bench.Options{Job: bench.Job{Plan: load.Peak()}, Progress: os.Stderr}
	f.cluster = lab.Config{Secure: true}
	cmd := &cobra.Command{
		Use:   "backend [URL [ADDRESS...]]",
		Short: "Measure a store under the load of a real booking backend, and check every answer",
		Long: `Runs a booking backend against the store at the URL, or against a cluster that it starts with TLS
and logins. It keeps 10,000 connections open, each with one request at a time. A fifth of the
requests are Lua scripts that hold, confirm or release a party's seats on several legs, and the
rest are small reads. A few trains are far more popular than the others, and they change every 10 s.

The load is open loop: a wait counts from when the request was due. Every answer is checked for
linearizability after the run. The store may be any Redis or Valkey, clustered or not. Its password
is taken from the URL or from REDISCLI_AUTH. The trains stay behind, under keys of their own.

Exit status: 0 valid; 1 invalid, or the run went wrong; 2 bad flags.`,
		Example: `  tappet bench backend --rate 5000 --connections 500 --trains 200     on a laptop
  tappet bench backend --cores-per-node 4 --capacity                  the most that it takes at a write p99 of 10 ms
  tappet bench backend --proxy --connections 2000 --rates 25e3,50e3   through one proxy
  tappet bench backend --event kill                                   and lose the busiest node`,
		Args: cobra.ArbitraryArgs,
		RunE: func(cmd *cobra.Command, args []string) error {
			addrs, err := readAddresses(args)
			if err != nil {
				return err
			}
			for _, name := range []string{"proxy", "nodes", "groups", "cores-per-node", "down", "dir", "secure", "binary", "serve-flag", "event"} {
				if len(addrs) > 0 && cmd.Flags().Changed(name) {
					return exitError{2, fmt.Errorf("--%s is for a cluster that bench starts itself, so it cannot go with an address", name)}
				}
			}
			if f.bySecond && (f.search || len(f.rates) > 0) {
				return exitError{2, errors.New("--by-second is for a run at one --rate; with several, --json has every second")}
			}
			f.asJSON = *asJSON
			if err = f.run(cmd.Context(), addrs); errors.As(err, new(bench.Misuse)) {
				return exitError{2, err}
			}
			return err
		},
	}
	flags, times := cmd.Flags(), &f.options.Plan
	flags.SortFlags = false
	flags.Float64Var(&times.Rate, "rate", 50_000, "requests a second")
	flags.DurationVar(&times.Duration, "duration", times.Duration, "how long to measure")
	flags.DurationVar(&times.Warmup, "warmup", 2*time.Second, "load before that")
	flags.IntVar(&f.plan.Connections, "connections", f.plan.Connections, "connections to all the nodes together")
	flags.IntVar(&f.plan.Trains, "trains", f.plan.Trains, "trains, each with 512 seats on six legs")
	flags.Float64Var(&f.plan.Skew, "skew", f.plan.Skew, "Zipf exponent of the trains' popularity, above 1")
	flags.DurationVar(&f.plan.MoveEvery, "move-every", f.plan.MoveEvery, "how often other trains become the popular ones")
	flags.Float64Var(&f.plan.Scripts, "scripts", f.plan.Scripts, "share of requests that are scripts")
	flags.DurationVar(&f.plan.Timeout, "timeout", f.plan.Timeout, "when a request is given up")
	flags.Uint64Var(&f.plan.Seed, "seed", f.plan.Seed, "decides which requests are due when")
	flags.StringVar((*string)(&f.options.Event), "event", "", "what happens to the busiest node a third of the way through, such as kill or pause")
	flags.BoolVar(&f.search, "capacity", false, "search for the highest rate that it holds, beginning at --rate")
	flags.Float64SliceVar(&f.rates, "rates", nil, "try just these rates instead")
	flags.DurationVar(&f.within, "within", 10*time.Millisecond, "the write p99 up to which a rate counts as held")
	flags.BoolVar(&f.bySecond, "by-second", false, "show each second of a single run, with each node's share of the answers, its CPU and its slowest answer in ms")
	f.registerCluster(flags)
	flags.Lookup("groups").Usage = "its groups (default: as many as tappet init chooses)"
	flags.BoolVar(&f.proxy, "proxy", false, "go through one proxy, which gets --cores-per-node too")
	return cmd
}

func (f *backendFlags) run(ctx context.Context, addrs []string) error {
	if err := errors.Join(f.plan.Validate(), f.options.ValidateBackend(f.rates...)); err != nil {
		return exitError{2, err}
	}
	if len(addrs) > 0 {
		access := benchAccess(addrs)
		return f.measure(ctx, bench.Remote(ctx, addrs, access, true), access)
	}
	if f.cluster.Groups == 0 {
		f.cluster.Groups = placement.GroupsFor(f.cluster.Nodes)
	}
	if f.proxy {
		f.otherMachines = 1
	}
	c, err := f.startCluster(ctx)
	if err != nil {
		return err
	}
	defer c.Close()
	target := bench.Local(c)
	if f.proxy {
		var flags []string
		if f.cluster.Secure {
			flags = []string{"--certificate", filepath.Join(c.Credentials.NodeDir(), "node.pem")}
		}
		proxy, err := c.StartProxy(ctx, flags...)
		if err != nil {
			return err
		}
		defer proxy.Kill()
		target.Addrs, target.Usage = []string{proxy.Addr}, bench.UsageOf(append(target.Processes, &proxy.Process))
	}
	return f.measure(ctx, target, resp.Dialer(c.Login))
}

func (f *backendFlags) measure(ctx context.Context, target *bench.Target, access resp.Dialer) error {
	fmt.Fprintf(os.Stderr, "opening %d connections, and booking on %d trains\n", f.plan.Connections, f.plan.Trains)
	b, err := backend.Open(ctx, f.plan, target.Addrs, access)
	if err != nil {
		return err
	}
	defer b.Close()
	if f.search || len(f.rates) > 0 {
		return f.runSeries(ctx, target, b)
	}
	result, err := bench.RunBackend(ctx, target, b, f.options)
	if err != nil {
		return err
	}
	if f.bySecond && !f.asJSON {
		result.WriteSeconds(os.Stdout)
	}
	return f.print(result)
}
