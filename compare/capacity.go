package main

import (
	"context"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/bench"
	"github.com/harrowgate/tappet/internal/lab/load"
)

// shapes say which seats the requests are for.
var shapes = map[string]func(*load.Plan){
	"zipf":  func(*load.Plan) {},
	"train": func(p *load.Plan) { p.Seats, p.Skew, p.OneGroup = 512, 0, true },
	"key":   func(p *load.Plan) { p.Seats = 1 },
}

// A capacitySearch is the flags of the command capacity.
type capacitySearch struct {
	*session
	job          bench.Job
	shape        string
	rates        []float64
	coresPerNode int
}

func capacityCommand(s *session) *cobra.Command {
	c := &capacitySearch{session: s, job: bench.Job{Plan: load.Peak(), Driver: bench.LeanDriver}}
	cmd := &cobra.Command{
		Use:       "capacity tappet|redis...",
		Short:     "Start each system, and find the most that it takes at a write p99 of 10 ms",
		ValidArgs: []string{tappet.name, redis.name},
		Args:      cobra.MatchAll(cobra.MinimumNArgs(1), cobra.OnlyValidArgs),
		RunE:      func(cmd *cobra.Command, names []string) error { return c.run(cmd.Context(), names) },
	}
	flags, plan := cmd.Flags(), &c.job.Plan
	flags.Float64Var(&plan.Rate, "rate", 800e3, "requests a second at which the search begins")
	flags.Float64SliceVar(&c.rates, "rates", nil, "try just these rates instead")
	flags.StringVar(&c.shape, "shape", "zipf", "zipf over all the seats, one train of 512 seats in a slot, or one key")
	flags.IntVar(&plan.ValueBytes, "value-bytes", plan.ValueBytes, "size of a value")
	flags.IntVar(&c.coresPerNode, "cores-per-node", 0, "cores of each of five pretended machines; the generator gets the rest (default: all share all)")
	flags.IntVar(&c.job.Connections, "connections", 5, "threads of the generator, each with a connection to every node")
	// These two are off so that both systems get the same commands. Turn one on to see what its promise costs. See journal/capacity.md.
	flags.BoolVar(&c.job.Tokens, "tokens", false, "put a token on each write to Tappet")
	flags.IntVar(&c.job.WaitFor, "wait-for", 0, "have each write to Redis wait for so many replicas")
	flags.IntVar(&s.groups, "groups", 0, "Tappet's groups (default 60)")
	flags.IntVar(&s.redisShards, "redis-shards", s.redisShards, "Redis's primaries")
	return cmd
}

func (c *capacitySearch) run(ctx context.Context, names []string) (err error) {
	if shapes[c.shape] == nil {
		return fmt.Errorf("there is no shape %q: choose zipf, train or key", c.shape)
	}
	plan := &c.job.Plan
	plan.Seats, plan.Duration, plan.Warmup, plan.Clients = c.seats, c.duration, 500*time.Millisecond, 200_000
	shapes[c.shape](plan)
	if err := c.open(ctx); err != nil {
		return err
	}
	if c.coresPerNode != 0 {
		c.machines, err = lab.Divide(copies, c.coresPerNode)
	}
	for i := 0; i < len(names) && err == nil; i++ {
		err = c.measure(ctx, names[i])
	}
	return err
}

func (c *capacitySearch) measure(ctx context.Context, name string) error {
	job, start := c.job, startTappet
	if name == redis.name {
		job.Tokens, start = false, startTunedRedis
	} else {
		job.WaitFor = 0
	}
	running, err := newServers("")
	if err != nil {
		return err
	}
	defer running.close()
	target, err := start(ctx, c.session, running)
	if err != nil {
		return fmt.Errorf("starting %s: %w", name, err)
	}
	fmt.Println("#", name)
	series := bench.Series{Target: target, Options: bench.Options{Job: job, Processes: 1}, Limit: 10 * time.Millisecond, Out: os.Stdout}
	return series.Run(ctx, c.rates)
}
