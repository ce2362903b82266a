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

// advisedReadTimeout is what examples/README.md tells the users of stock clients to set.
const advisedReadTimeout = 500 * time.Millisecond

type backendFlags struct {
	benchFlags
	plan                    backend.Plan
	proxy, bySecond, phases bool
	bystander, isCrowd      bool
	rush                    []float64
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
linearizability after the run, and then every train is read back. A run in which some kind of request
never worked is inconclusive. The store may be any Redis or Valkey, clustered or not. Its password
is taken from the URL or from REDISCLI_AUTH. The trains stay behind, under keys of their own.

--rush adds one train that sells out at once and stays in demand. Its customers have connections of
their own, and their waits are shown apart. --journeys makes some holds take their seats on two
trains in one script, which a Redis or Valkey cluster refuses.

Exit status: 0 valid; 1 invalid, or the run went wrong; 2 bad flags.`,
		Example: `  tappet bench backend --rate 5000 --connections 500 --trains 200     on a laptop
  tappet bench backend --cores-per-node 4 --capacity                  the most that it takes at a write p99 of 10 ms
  tappet bench backend --proxy --connections 2000 --rates 25e3,50e3   through one proxy
  tappet bench backend --rate 20e3 --rush 0,100e3                     without a rush on one train, and then with one
  tappet bench backend --readers 10000                                with change feeds, and readers that follow them
  tappet bench backend --rate 1e6 --bystander                         overload it, and see what another user notices
  tappet bench backend --event kill                                   and lose the busiest node`,
		Args: cobra.ArbitraryArgs,
		RunE: func(cmd *cobra.Command, args []string) error {
			if f.isCrowd {
				return bench.BeCrowd(cmd.Context(), os.Stdin, os.Stdout)
			}
			addrs, err := readAddresses(args)
			if err != nil {
				return err
			}
			for _, name := range []string{"proxy", "nodes", "groups", "cores-per-node", "down", "dir", "secure", "binary", "serve-flag", "event", "crowd", "bystander"} {
				if len(addrs) > 0 && cmd.Flags().Changed(name) {
					return exitError{2, fmt.Errorf("--%s is for a cluster that bench starts itself, so it cannot go with an address", name)}
				}
			}
			if crowd := f.options.Neighbours.Crowd.Clients; crowd < 0 || crowd > 1e6 || f.bystander && !f.cluster.Secure {
				return exitError{2, errors.New("a --crowd may have up to a million clients, and a --bystander needs logins")}
			}
			if (f.bySecond || f.phases) && (f.search || len(f.rates) > 0) {
				return exitError{2, errors.New("--by-second and --phases are for a run at one --rate; with several, --json has all that they show")}
			}
			if len(f.rush) > 0 && (f.search || len(f.rates) > 0 || f.plan.RushConnections < 1) || len(f.rush) > 1 && f.options.Event != "" {
				return exitError{2, errors.New("--rush needs one --rate and at least one connection; with an --event, give it only one rate")}
			}
			if len(f.rush) == 0 {
				f.rush, f.plan.RushConnections = []float64{0}, 0
			}
			if f.options.Event != "" && !cmd.Flags().Changed("read-timeout") {
				f.plan.ReadTimeout = advisedReadTimeout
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
	flags.IntVar(&f.plan.Railways, "railways", f.plan.Railways, "divide the trains among so many railways, each with popular ones of its own; add some for a larger cluster, since a train has one leader")
	flags.Float64Var(&f.plan.Skew, "skew", f.plan.Skew, "Zipf exponent of the trains' popularity, above 1")
	flags.DurationVar(&f.plan.MoveEvery, "move-every", f.plan.MoveEvery, "how often other trains become the popular ones")
	flags.Float64Var(&f.plan.Scripts, "scripts", f.plan.Scripts, "share of requests that are scripts")
	flags.Float64Var(&f.plan.Journeys, "journeys", 0, "share of holds that are for two trains")
	flags.Float64SliceVar(&f.rush, "rush", nil, "attempts a second on one more train, beside --rate; several rates are run in turn")
	flags.IntVar(&f.plan.RushConnections, "rush-connections", 2000, "the rush's connections to each node, of which it uses the leader's")
	flags.IntVar(&f.plan.Readers, "readers", 0, "give each train a change feed, and follow those on so many more connections")
	flags.IntVar(&f.options.Neighbours.Crowd.Clients, "crowd", 0, "so many more clients connect at once after a third of the run, and hang up at once after two")
	flags.BoolVar(&f.bystander, "bystander", false, "add another user with a light load, whose waits are shown apart")
	flags.BoolVar(&f.isCrowd, "be-crowd", false, "")
	_ = flags.MarkHidden("be-crowd") // It exists.
	flags.DurationVar(&f.plan.Timeout, "timeout", f.plan.Timeout, "when a request is given up")
	flags.DurationVar(&f.plan.ReadTimeout, "read-timeout", 0, "when a silent connection is closed, and its read tried elsewhere (default: --timeout, or 500ms with an --event)")
	flags.Uint64Var(&f.plan.Seed, "seed", f.plan.Seed, "decides which requests are due when")
	flags.StringVar((*string)(&f.options.Event), "event", "", "what happens to the busiest node a third of the way through, such as kill or pause")
	flags.DurationVar(&f.options.EventAt, "event-at", 0, "when it happens instead")
	flags.DurationVar(&f.options.Outage, "outage", 0, "how long the node is away (default: a third of the run)")
	flags.StringVar((*string)(&f.plan.Redial), "redial", string(f.plan.Redial), "how lost connections are replaced: steady (a few at a time), eager (all at once), demand (when a request finds none idle) or each (by each one's next request)")
	flags.BoolVar(&f.search, "capacity", false, "search for the highest rate that it holds, beginning at --rate")
	flags.Float64SliceVar(&f.rates, "rates", nil, "try just these rates instead")
	flags.DurationVar(&f.within, "within", 10*time.Millisecond, "the write p99 up to which a rate counts as held")
	flags.BoolVar(&f.bySecond, "by-second", false, "show each second of a single run, with each node's share of the answers, its CPU and its slowest answer in ms")
	flags.BoolVar(&f.phases, "phases", false, "show where Tappet's time went in a single run: in typical requests and the slowest, in its engines' turns, and in its logs")
	flags.Int64Var(&f.startAt, "start-at", 0, "Unix time, in seconds, at which to start measuring, so that 'bench merge' can add up generators on several machines")
	f.registerCluster(flags)
	flags.Lookup("groups").Usage = "its groups (default: as many as tappet init chooses)"
	flags.BoolVar(&f.proxy, "proxy", false, "go through one proxy, which gets --cores-per-node too")
	return cmd
}

func (f *backendFlags) run(ctx context.Context, addrs []string) error {
	for _, f.options.Rush = range f.rush {
		if err := errors.Join(f.plan.Validate(), f.options.ValidateBackend(f.rates...)); err != nil {
			return exitError{2, err}
		}
	}
	if err := f.readStart(); err != nil {
		return err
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
	if err := f.inviteNeighbours(ctx, c, target); err != nil {
		return err
	}
	if f.bystander {
		defer f.options.Neighbours.Bystander.Close()
	}
	return f.measure(ctx, target, resp.Dialer(c.Login))
}

// inviteNeighbours gives the crowd the backend's own login, and the bystander another.
func (f *backendFlags) inviteNeighbours(ctx context.Context, c *lab.Cluster, target *bench.Target) error {
	n := &f.options.Neighbours
	self, err := os.Executable()
	n.CrowdArgv, n.Crowd.Login = []string{self, "bench", "backend", "--be-crowd"}, bench.LoginOf(c, "admin")
	if err == nil && f.bystander {
		n.Bystander, err = bench.OpenBystander(ctx, target, bench.LoginOf(c, "app"))
	}
	return err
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
	for _, f.options.Rush = range f.rush {
		result, err := bench.RunBackend(ctx, target, b, f.options)
		if err != nil {
			return err
		}
		if f.bySecond && !f.asJSON {
			result.WriteSeconds(os.Stdout)
		}
		if f.phases && !f.asJSON {
			result.WritePhases(os.Stdout)
		}
		if err := f.print(result); err != nil {
			return err
		}
	}
	return nil
}
