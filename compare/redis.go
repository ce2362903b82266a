package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os/exec"
	"slices"
	"strconv"
	"strings"

	"github.com/harrowgate/tappet/internal/front/resp"
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/bench"
)

const redisShards, redisCopies = 5, 5

// startRedis starts a cluster in which every copy syncs every write. Its primaries do not wait
// for their replicas, and its writes carry no token: it is given the easier job.
func startRedis(ctx context.Context, _ *session, running *servers) (*bench.Target, error) {
	return startRedisWith(ctx, running, func(int, string, string) ([]string, error) { return nil, nil })
}

// startQuickRedis suspects a primary after 2 s, and not the default 15, so that it fails over within
// a run. Its servers are reached through relays, so that one can be cut off.
func startQuickRedis(ctx context.Context, _ *session, running *servers) (*bench.Target, error) {
	target, err := startRedisWith(ctx, running, func(server int, addr, bus string) ([]string, error) {
		addr, addrErr := running.network.relay(server, addr)
		bus, busErr := running.network.relay(server, bus)
		return []string{
			"--cluster-node-timeout", "2000", "--bind-source-addr", sourceOf(server), "--cluster-announce-ip", "127.0.0.1",
			"--cluster-announce-port", portOf(addr), "--cluster-announce-bus-port", portOf(bus),
		}, errors.Join(addrErr, busErr)
	})
	if err != nil {
		return nil, err
	}
	target.Cut = func(victim *lab.Process) (heal func()) {
		running.network.cutOff.Store(new(sourceOf(slices.Index(running.processes, victim))))
		return func() { running.network.cutOff.Store(nil) }
	}
	return target, nil
}

func startRedisWith(ctx context.Context, running *servers, flagsOf func(server int, addr, bus string) ([]string, error)) (*bench.Target, error) {
	if _, err := exec.LookPath("redis-server"); err != nil {
		return nil, errors.New("install redis-server and redis-cli (on Debian: apt-get install redis-server)")
	}
	all, err := freeAddrs(2 * redisShards * redisCopies)
	if err != nil {
		return nil, err
	}
	addrs, buses := all[:len(all)/2], all[len(all)/2:]
	for i, addr := range addrs {
		flags, err := flagsOf(i, addr, buses[i])
		if err != nil {
			return nil, err
		}
		p, err := running.start(func(dir string) []string {
			return append([]string{"redis-server", "--dir", dir, "--bind", "127.0.0.1", "--port", portOf(addr),
				"--cluster-enabled", "yes", "--cluster-port", portOf(buses[i]),
				"--appendonly", "yes", "--appendfsync", "always", "--save", "", "--repl-diskless-sync-delay", "0"}, flags...)
		})
		if err != nil {
			return nil, err
		}
		if err := p.Await(ctx, redisSays(addr, "PONG", "PING")); err != nil {
			return nil, err
		}
	}
	create := append([]string{"--cluster", "create"}, addrs...)
	create = append(create, "--cluster-replicas", strconv.Itoa(redisCopies-1), "--cluster-yes")
	if out, err := exec.CommandContext(ctx, "redis-cli", create...).CombinedOutput(); err != nil {
		return nil, fmt.Errorf("redis-cli: %w: %s", err, out)
	}
	for i, p := range running.processes {
		linked := "master_link_status:up"
		if i < redisShards {
			linked = fmt.Sprint("connected_slaves:", redisCopies-1)
		}
		if err := errors.Join(
			p.Await(ctx, redisSays(addrs[i], "cluster_state:ok", "CLUSTER", "INFO")),
			p.Await(ctx, redisSays(addrs[i], linked, "INFO", "replication")),
			p.Await(ctx, redisSays(addrs[i], "aof_rewrite_in_progress:0", "INFO", "persistence")),
		); err != nil {
			return nil, err
		}
	}
	return &bench.Target{
		Addrs: addrs[:redisShards], Connect: bench.Driver(resp.Dialer{}), Usage: bench.UsageOf(running.processes), Processes: running.processes,
	}, nil
}

func portOf(addr string) string {
	_, port, _ := net.SplitHostPort(addr)
	return port
}

// redisSays returns a probe that succeeds if the reply to the command contains want.
func redisSays(addr, want string, command ...string) func(context.Context) error {
	return func(ctx context.Context) error {
		conn, err := resp.Dialer{}.Dial(ctx, addr)
		if err != nil {
			return err
		}
		defer conn.Close()
		reply, err := conn.Do(ctx, command...)
		if err == nil && !strings.Contains(reply.Text, want) {
			err = fmt.Errorf("%s does not yet say %s", command[0], want)
		}
		return err
	}
}
