package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os/exec"
	"slices"
	"strings"

	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/bench"
	"github.com/harrowgate/tappet/internal/resp"
)

// startRedis starts a cluster in which every copy syncs every write. Its primaries do not wait
// for their replicas, and its writes carry no token: it is given the easier job.
func startRedis(ctx context.Context, s *session, running *servers) (*bench.Target, error) {
	return startRedisWith(ctx, s, running, func(int, string, string) ([]string, error) { return nil, nil })
}

// startTunedRedis is as fast as we could make it. It never rewrites its log, which no real cluster can afford.
func startTunedRedis(ctx context.Context, s *session, running *servers) (*bench.Target, error) {
	return startRedisWith(ctx, s, running, func(int, string, string) ([]string, error) {
		return tuning, nil
	})
}

var tuning = []string{"--auto-aof-rewrite-percentage", "0", "--repl-backlog-size", "64mb", "--latency-tracking", "no"}

// startQuickRedis suspects a primary after 2 s, and not the default 15, so that it fails over within
// a run. Its servers are reached through relays, so that one can be cut off.
func startQuickRedis(ctx context.Context, s *session, running *servers) (*bench.Target, error) {
	target, err := startRedisWith(ctx, s, running, func(server int, addr, bus string) ([]string, error) {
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

func startRedisWith(ctx context.Context, s *session, running *servers, flagsOf func(server int, addr, bus string) ([]string, error)) (*bench.Target, error) {
	if _, err := exec.LookPath(s.redis); err != nil {
		return nil, fmt.Errorf("install Redis (on Debian: apt-get install redis-server), or give --redis: %w", err)
	}
	if s.redisShards < 1 {
		return nil, errors.New("a cluster needs at least one shard")
	}
	all, err := freeAddrs(2 * s.redisShards * s.redisCopies)
	if err != nil {
		return nil, err
	}
	addrs, buses := all[:len(all)/2], all[len(all)/2:]
	for i, addr := range addrs {
		flags, err := flagsOf(i, addr, buses[i])
		if err != nil {
			return nil, err
		}
		_, err = running.start(func(dir string) []string {
			// Each copy of a shard is on another machine.
			return s.machines.On(i%s.redisShards+i/s.redisShards, append([]string{s.redis, "--dir", dir, "--bind", "127.0.0.1", "--port", portOf(addr),
				"--cluster-enabled", "yes", "--cluster-port", portOf(buses[i]),
				"--appendonly", "yes", "--appendfsync", "always", "--save", "", "--repl-diskless-sync-delay", "0"}, flags...))
		})
		if err != nil {
			return nil, err
		}
	}
	if err := formRedis(ctx, running, addrs, buses, s.redisShards); err != nil {
		return nil, err
	}
	return &bench.Target{
		Addrs: addrs[:s.redisShards], Connect: bench.Driver(running.access), Usage: bench.UsageOf(running.processes), Processes: running.processes,
	}, nil
}

// formRedis makes the first servers primaries, and deals the others out to them. redis-cli would choose for itself which copies what.
func formRedis(ctx context.Context, running *servers, addrs, buses []string, shards int) (err error) {
	servers := running.processes
	// await repeats a command until its reply contains want. After an error it does nothing.
	await := func(server int, want string, command ...any) (reply string) {
		if err == nil {
			err = servers[server].Await(ctx, func(ctx context.Context) (err error) {
				reply, err = askRedis(ctx, running.access, addrs[server], want, strings.Fields(fmt.Sprintln(command...)))
				return err
			})
		}
		return reply
	}
	for i := range servers {
		if i < shards {
			await(i, "OK", "CLUSTER ADDSLOTSRANGE", i*placement.Slots/shards, (i+1)*placement.Slots/shards-1)
		}
		await(i, "OK", "CLUSTER SET-CONFIG-EPOCH", i+1)
		for known := range min(i, shards) {
			await(i, "OK", "CLUSTER MEET 127.0.0.1", portOf(addrs[known]), portOf(buses[known]))
		}
	}
	for i := shards; i < len(servers); i++ {
		await(i, "OK", "CLUSTER REPLICATE", await(i%shards, "", "CLUSTER MYID"))
	}
	for i := range servers {
		linked := "master_link_status:up"
		if i < shards {
			linked = fmt.Sprint("connected_slaves:", len(servers)/shards-1)
		}
		await(i, "cluster_state:ok", "CLUSTER INFO")
		await(i, linked, "INFO replication")
		await(i, "aof_rewrite_in_progress:0", "INFO persistence")
	}
	return err
}

func portOf(addr string) string {
	_, port, _ := net.SplitHostPort(addr)
	return port
}

// askRedis returns the reply to a command, and an error unless that contains want.
func askRedis(ctx context.Context, access resp.Dialer, addr, want string, command []string) (string, error) {
	conn, err := access.Dial(ctx, addr)
	if err != nil {
		return "", err
	}
	defer conn.Close()
	reply, err := conn.Do(ctx, command...)
	if err == nil && !strings.Contains(reply.Text, want) {
		err = fmt.Errorf("%s does not yet say %s", command[0], want)
	}
	return reply.Text, err
}
