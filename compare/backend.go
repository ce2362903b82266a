package main

import (
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/backend"
	"github.com/harrowgate/tappet/internal/lab/bench"
	"github.com/harrowgate/tappet/internal/net/security"
	"github.com/harrowgate/tappet/internal/resp"
)

// A backendSearch is the flags of the command backend.
type backendSearch struct {
	*session
	plan                    backend.Plan
	rate                    float64
	rates                   []float64
	coresPerNode, ioThreads int
}

func backendCommand(s *session) *cobra.Command {
	b := &backendSearch{session: s, plan: backend.Default()}
	cmd := &cobra.Command{
		Use:   "backend tappet|valkey",
		Short: "Start a system, and find the most of a real backend's load that it takes at a write p99 of 10 ms",
		Long: `Starts one cluster on five pretended machines, and runs the load of "tappet bench backend" against it. Every answer is checked.
Both systems use TLS and a password, for clients and between servers. Tappet has its default settings. Valkey has
two replicas of each primary and syncs every write, but waits for no replica. Give its server with --redis.`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error { return b.run(cmd.Context(), args[0]) },
	}
	flags := cmd.Flags()
	flags.Float64Var(&b.rate, "rate", 50e3, "requests a second at which the search begins")
	flags.Float64SliceVar(&b.rates, "rates", nil, "try just these rates instead")
	flags.IntVar(&b.plan.Connections, "connections", b.plan.Connections, "connections to all the nodes together")
	flags.IntVar(&b.coresPerNode, "cores-per-node", 4, "cores of each machine; the generator gets the rest")
	flags.IntVar(&b.ioThreads, "io-threads", 3, "Valkey's setting of that name, for each primary")
	flags.IntVar(&s.redisShards, "redis-shards", s.redisShards, "Valkey's primaries")
	return cmd
}

func (b *backendSearch) run(ctx context.Context, name string) error {
	if err := b.plan.Validate(); err != nil {
		return err
	}
	running, err := newServers("")
	if err != nil {
		return err
	}
	defer running.close()
	target, err := b.start(ctx, name, running)
	if err != nil {
		return err
	}
	load, err := backend.Open(ctx, b.plan, target.Addrs, running.access)
	if err != nil {
		return err
	}
	defer load.Close()
	series := bench.Series{Target: target, Backend: load, Limit: 10 * time.Millisecond, Out: os.Stdout}
	series.Options.Plan.Rate, series.Options.Plan.Duration, series.Options.Plan.Warmup = b.rate, b.duration, 2*time.Second
	return series.Run(ctx, b.rates)
}

func (b *backendSearch) start(ctx context.Context, name string, running *servers) (_ *bench.Target, err error) {
	b.secure, b.redisCopies, b.groups = true, 3, placement.GroupsFor(copies)
	start := b.startValkey
	switch name {
	case "valkey":
	case tappet.name:
		start, err = startTappet, b.open(ctx)
	default:
		err = fmt.Errorf("there is no system %q: choose tappet or valkey", name)
	}
	if err == nil {
		b.machines, err = lab.Divide(copies, b.coresPerNode)
	}
	if err != nil {
		return nil, err
	}
	return start(ctx, b.session, running)
}

// startValkey gives it the same kind of certificate as Tappet's nodes have.
func (b *backendSearch) startValkey(ctx context.Context, s *session, running *servers) (*bench.Target, error) {
	set := security.Set(filepath.Join(running.dir, "credentials"))
	if err := set.Create("127.0.0.1"); err != nil {
		return nil, err
	}
	login, err := security.OpenClient(set.LoginDir("app"))
	if err != nil {
		return nil, err
	}
	running.access = resp.Dialer{TLS: login.TLS, Password: rand.Text()}
	certificate := filepath.Join(set.NodeDir(), "node.pem")
	return startRedisWith(ctx, s, running, func(server int, addr, _ string) ([]string, error) {
		threads := b.ioThreads
		if server >= s.redisShards { // A replica has one client, and its threads would only spin on a primary's cores.
			threads = 1
		}
		return append([]string{
			"--port", "0", "--tls-port", portOf(addr), "--tls-cluster", "yes", "--tls-replication", "yes", "--tls-auth-clients", "no",
			"--tls-cert-file", certificate, "--tls-key-file", certificate, "--tls-ca-cert-file", filepath.Join(set.NodeDir(), "ca.crt"),
			"--requirepass", running.access.Password, "--masterauth", running.access.Password,
			"--io-threads", strconv.Itoa(threads), "--maxclients", strconv.Itoa(b.plan.Connections + 1000),
		}, tuning...), nil
	})
}
