package main

import (
	"context"
	"fmt"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/bench"
	"github.com/harrowgate/tappet/internal/lab/load"
)

// loads say how each differs from the booking load with a Zipf skew.
var loads = map[string]func(*bench.Job){
	"zipf":    func(*bench.Job) {},
	"train":   func(j *bench.Job) { j.Plan.Seats, j.Plan.Skew, j.Plan.OneGroup = 512, 0, true },
	"key":     func(j *bench.Job) { j.Plan.Seats = 1 },
	"scripts": func(j *bench.Job) { j.Plan.Scripts, j.Plan.Reads = 1, 0 },
	"tokens":  func(j *bench.Job) { j.Tokens = true },
	"wait":    func(j *bench.Job) { j.WaitFor = copies / 2 },
	"8KiB":    func(j *bench.Job) { j.Plan.Seats, j.Plan.ValueBytes = 10_000, 8<<10 },
}

// A capacitySearch is the flags of the command capacity.
type capacitySearch struct {
	*session
	job          bench.Job
	coresPerNode int
}

func capacityCommand(s *session) *cobra.Command {
	c := &capacitySearch{session: s, job: bench.Job{Plan: load.Peak(), Driver: bench.LeanDriver}}
	cmd := &cobra.Command{
		Use:   "capacity tappet|redis LOAD[=RATE,...]...",
		Short: "Start a system, and find the most that it takes at a write p99 of 10 ms",
		Long: `Starts one cluster, and measures each load at its rates. For a load with none, it searches. The loads are:

  zipf     the booking load, on all the seats
  train    on 512 seats in one slot
  key      on one seat
  8KiB     on 10,000 seats with values of that size
  scripts  zipf with only writes, each as a Lua script
  tokens   zipf with a token on each write, for Tappet
  wait     zipf with each write waiting for two replicas, for Redis

It needs Redis 8.4 or Valkey 9. To measure with free syncs, set TMPDIR to /dev/shm.`,
		Args: cobra.MinimumNArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error { return c.run(cmd.Context(), args[0], args[1:]) },
	}
	flags := cmd.Flags()
	flags.Float64Var(&c.job.Plan.Rate, "rate", 800e3, "requests a second at which a search begins")
	flags.IntVar(&c.coresPerNode, "cores-per-node", 0, "cores of each of five pretended machines; the generator gets the rest (default: all share all)")
	flags.IntVar(&c.job.Connections, "connections", 5, "threads of the generator, each with a connection to every node")
	flags.IntVar(&s.groups, "groups", 0, "Tappet's groups (default 60)")
	flags.IntVar(&s.redisShards, "redis-shards", s.redisShards, "Redis's primaries")
	return cmd
}

// A ladder is a load, and the rates at which to measure it.
type ladder struct {
	load  string
	rates []float64
}

func parseLadders(args []string) (all []ladder, _ error) {
	for _, arg := range args {
		name, rates, _ := strings.Cut(arg, "=")
		if loads[name] == nil {
			return nil, fmt.Errorf("there is no load %q: choose from %v", name, slices.Sorted(maps.Keys(loads)))
		}
		l := ladder{load: name}
		for text := range strings.FieldsFuncSeq(rates, func(r rune) bool { return r == ',' }) {
			rate, err := strconv.ParseFloat(text, 64)
			if err != nil {
				return nil, fmt.Errorf("%q is not a rate: write it as 150000 or 1.5e6", text)
			}
			l.rates = append(l.rates, rate)
		}
		all = append(all, l)
	}
	return all, nil
}

func (c *capacitySearch) run(ctx context.Context, name string, args []string) error {
	ladders, err := parseLadders(args)
	if err != nil {
		return err
	}
	running, err := newServers("")
	if err != nil {
		return err
	}
	defer running.close()
	target, err := c.start(ctx, name, running)
	for i := 0; i < len(ladders) && err == nil; i++ {
		fmt.Println("#", name, ladders[i].load)
		err = c.measure(ctx, target, ladders[i])
	}
	return err
}

func (c *capacitySearch) start(ctx context.Context, name string, running *servers) (_ *bench.Target, err error) {
	start := startTunedRedis
	switch name {
	case redis.name:
	case tappet.name:
		start, err = startTappet, c.open(ctx)
	default:
		err = fmt.Errorf("there is no system %q: choose tappet or redis", name)
	}
	if err == nil && c.coresPerNode != 0 {
		c.machines, err = lab.Divide(copies, c.coresPerNode)
	}
	if err != nil {
		return nil, err
	}
	return start(ctx, c.session, running)
}

func (c *capacitySearch) measure(ctx context.Context, target *bench.Target, l ladder) error {
	job := c.job
	job.Plan.Seats, job.Plan.Duration, job.Plan.Warmup, job.Plan.Clients = c.seats, c.duration, 500*time.Millisecond, 200_000
	loads[l.load](&job)
	series := bench.Series{Target: target, Options: bench.Options{Job: job, Processes: 1}, Limit: 10 * time.Millisecond, Out: os.Stdout}
	return series.Run(ctx, l.rates)
}
