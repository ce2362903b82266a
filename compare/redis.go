package main

import (
	"context"
	"crypto/sha1"
	"errors"
	"fmt"
	"net"
	"os/exec"
	"strconv"
	"strings"

	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/internal/lab/bench"
	"github.com/harrowgate/tappet/internal/resp"
)

const redisShards, redisCopies = 5, 5

// startRedis starts a cluster in which every copy syncs every write. Its primaries do not wait
// for their replicas, and its writes carry no token: it is given the easier job.
func startRedis(ctx context.Context, _ *session, running *servers) (*bench.Target, error) {
	if _, err := exec.LookPath("redis-server"); err != nil {
		return nil, errors.New("install redis-server and redis-cli (on Debian: apt-get install redis-server)")
	}
	all, err := freeAddrs(2 * redisShards * redisCopies)
	if err != nil {
		return nil, err
	}
	addrs, buses := all[:len(all)/2], all[len(all)/2:]
	for i, addr := range addrs {
		p, err := running.start(func(dir string) []string {
			return []string{"redis-server", "--dir", dir, "--bind", "127.0.0.1", "--port", portOf(addr),
				"--cluster-enabled", "yes", "--cluster-port", portOf(buses[i]),
				"--appendonly", "yes", "--appendfsync", "always", "--save", "", "--repl-diskless-sync-delay", "0"}
		})
		if err != nil {
			return nil, err
		}
		for _, script := range []string{replaceScript, releaseScript} {
			if err := p.Await(ctx, redisSays(addr, "", "SCRIPT", "LOAD", script)); err != nil {
				return nil, err
			}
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
	connect := func(_ context.Context, job bench.Job, dial bench.Dial) (bench.Store, error) {
		return bench.DialStock(job, dial, resp.Dialer{}, redisDialect)
	}
	return &bench.Target{Addrs: addrs[:redisShards], Connect: connect, Usage: bench.UsageOf(running.processes)}, nil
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

// Redis 7.0 has no IFEQ. These are the scripts with which its lock libraries do the same.
// Only the primary runs them: replicas are sent the plain write.
const (
	replaceScript = `if redis.call('GET', KEYS[1]) ~= ARGV[1] then return 0 end redis.call('SET', KEYS[1], unpack(ARGV, 2)) return 1`
	releaseScript = `if redis.call('GET', KEYS[1]) ~= ARGV[1] then return 0 end return redis.call('DEL', KEYS[1])`
)

var evalReplace, evalRelease = evalSHA(replaceScript), evalSHA(releaseScript)

func evalSHA(script string) []string {
	return []string{"EVALSHA", fmt.Sprintf("%x", sha1.Sum([]byte(script))), "1"}
}

// redisDialect covers the peak's mix, whose only write of several seats is the preload.
func redisDialect(c *client.Command) (before, after []string, repeatable bool) {
	switch {
	case c.Kind == client.Del:
		return evalRelease, []string{c.Expect}, false
	case c.If == client.IfEquals:
		before, after = evalReplace, []string{c.Expect, c.Values[0]}
	case c.If == client.IfAbsent:
		before, after = []string{"SET"}, []string{c.Values[0], "NX"}
	default:
		for i, key := range c.Keys {
			after = append(after, key, c.Values[i])
		}
		return []string{"MSET"}, after[1:], false
	}
	if c.TTL > 0 {
		after = append(after, "PX", strconv.FormatInt(c.TTL.Milliseconds(), 10))
	}
	return before, after, false
}
