package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/redis/rueidis"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/harrowgate/tappet/internal/base/pause"
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/net/security"
)

// A way is a library, and the kind of address that it is given.
type way struct {
	dial  func(context.Context, endpoint) (driver, error)
	redis bool
	plain bool
}

var ways = map[string]way{
	"redis":          {dial: dialRueidis, redis: true},
	"redis/go-redis": {dial: dialGoRedis, redis: true},
	"rueidis":        {dial: dialRueidis},
	"go-redis":       {dial: dialGoRedis},
	"own":            {dial: dialOwn},
	"plain":          {dial: dialRueidis, plain: true},
	"plain/go-redis": {dial: dialGoRedis, plain: true},
}

// A survey is the flags of the command features.
type survey struct {
	*session
	ways                  []string
	callers, coresPerNode int
}

// A deployment is a running system.
type deployment struct {
	cluster, plain endpoint
	processes      []*lab.Process
	backUp         func() error
}

const backup = "backup"

func featuresCommand(s *session) *cobra.Command {
	v := &survey{session: s}
	cmd := &cobra.Command{
		Use:   "features [FEATURE...]",
		Short: "Time each feature beside Redis Cluster, in a closed loop, and check every answer",
		Long: `Prints a line for each feature and way: requests a second, their p50 and p99 in ms, the servers' CPU time for each in µs,
and the p99 of another client that writes now and then. The last feature, backup, saves whatever the others have left.

The ways redis and redis/go-redis reach Redis Cluster, by rueidis and by go-redis. The ways rueidis, go-redis and own reach
Tappet's cluster addresses, the last by its Go client. The ways plain and plain/go-redis reach one node's plain address.`,
		ValidArgs: []string{backup},
		Args:      cobra.OnlyValidArgs,
	}
	for i, f := range features {
		cmd.ValidArgs = slices.Insert(cmd.ValidArgs, i, f.name)
	}
	cmd.RunE = func(cmd *cobra.Command, names []string) error {
		if len(names) == 0 {
			names = cmd.ValidArgs
		}
		return v.run(cmd.Context(), names)
	}
	flags := cmd.Flags()
	flags.StringSliceVar(&v.ways, "ways", []string{"redis", "rueidis", "own", "plain"}, "the clients and addresses to try")
	flags.IntVar(&v.callers, "callers", 2000, "requests in progress; features with large requests have fewer")
	flags.IntVar(&v.coresPerNode, "cores-per-node", 0, "cores of each of five pretended machines; the clients get the rest (default: all share all)")
	flags.BoolVar(&v.secure, "tls", false, "use TLS: Tappet throughout, and Redis only with its clients")
	return cmd
}

func (v *survey) run(ctx context.Context, names []string) (err error) {
	if err = v.open(ctx); err == nil && v.coresPerNode != 0 {
		v.machines, err = lab.Divide(copies, v.coresPerNode)
	}
	if err != nil {
		return err
	}
	running, err := newServers("")
	if err != nil {
		return err
	}
	defer running.close()
	systems := map[bool]*deployment{} // They are by way.redis.
	for _, name := range v.ways {
		switch w, known := ways[name]; {
		case !known:
			err = fmt.Errorf("there is no way %q: see --help", name)
		case systems[w.redis] != nil:
		case w.redis:
			systems[true], err = v.deployRedis(ctx, running)
		default:
			systems[false], err = v.deployTappet(ctx, running)
		}
		if err != nil {
			return err
		}
	}
	for _, d := range systems { // A virtual machine is slow to supply the first memory that a server asks for.
		if _, err := v.measure(ctx, "set-16KiB", way{dial: dialRueidis}, d, 3*time.Second); err != nil {
			return err
		}
	}
	var failures error
	for _, name := range names {
		for _, way := range v.ways {
			line, err := v.measure(ctx, name, ways[way], systems[ways[way].redis], v.duration)
			if err != nil {
				line, failures = fmt.Sprint("failed: ", err), errors.New("some features failed")
			}
			fmt.Printf("%-14s %-14s %s\n", name, way, line)
		}
	}
	return failures
}

func (v *survey) deployTappet(ctx context.Context, running *servers) (*deployment, error) {
	c, err := lab.Start(ctx, lab.Config{Binary: v.tappet, Groups: 4 * copies, Machines: v.machines, Secure: v.secure, Plain: true})
	if err != nil {
		return nil, err
	}
	running.cluster = c
	d := &deployment{cluster: endpoint{addrs: c.Addrs(), tls: c.Login.TLS, username: c.Login.Username, password: c.Login.Password}}
	d.plain = d.cluster
	d.plain.addrs, d.plain.standalone = []string{c.Nodes[0].Plain}, true
	for _, n := range c.Nodes {
		d.processes = append(d.processes, &n.Process)
	}
	d.backUp = func() error {
		_, err := c.Tappet(ctx, backup, c.URL(c.Nodes[0].Addr), filepath.Join(running.dir, fmt.Sprint(backup, rand.Uint32())))
		return err
	}
	return d, nil
}

func (v *survey) deployRedis(ctx context.Context, running *servers) (*deployment, error) {
	d, credentials := new(deployment), security.Set(filepath.Join(running.dir, "credentials"))
	if v.secure {
		created := credentials.Create("127.0.0.1")
		login, err := security.OpenClient(credentials.LoginDir("app"))
		if err := cmp.Or(created, err); err != nil {
			return nil, err
		}
		d.cluster.tls = login.TLS
	}
	target, err := startRedisWith(ctx, v.session, running, func(_ int, addr, _ string) (flags []string, err error) {
		if v.secure {
			pem := filepath.Join(credentials.NodeDir(), "node.pem")
			addr, err = lab.FreeAddr(0)
			flags = []string{"--tls-port", portOf(addr), "--tls-cert-file", pem, "--tls-key-file", pem, "--tls-auth-clients", "no"}
		}
		d.cluster.addrs = append(d.cluster.addrs, addr)
		return append(flags, "--repl-backlog-size", "64mb", "--latency-tracking", "no"), err
	})
	if err != nil {
		return nil, err
	}
	d.cluster.addrs, d.processes = d.cluster.addrs[:v.redisShards], target.Processes
	d.backUp = func() error {
		var primaries errgroup.Group
		for _, addr := range target.Addrs {
			primaries.Go(func() error {
				_, err := askRedis(ctx, running.access, addr, "OK", []string{"SAVE"})
				return err
			})
		}
		return primaries.Wait()
	}
	return d, nil
}

func (d *deployment) cpu() (sum time.Duration) {
	for _, p := range d.processes {
		sum += lab.UsageOf(p.PID()).CPU
	}
	return sum
}

func (v *survey) measure(ctx context.Context, name string, w way, d *deployment, length time.Duration) (line string, _ error) {
	if name == backup {
		start := time.Now()
		err := d.backUp()
		return fmt.Sprintf("%.2f s", time.Since(start).Seconds()), err
	}
	f, at := features[slices.IndexFunc(features, func(f feature) bool { return f.name == name })], d.cluster
	if w.plain {
		at = d.plain
	}
	var drivers [2]driver
	for i := range drivers {
		var err error
		if drivers[i], err = w.dial(ctx, at); err != nil {
			return "", err
		}
		defer drivers[i].Close()
	}
	crowd := f.prepare(ctx, drivers[0], min(v.callers, cmp.Or(f.callers, v.callers)))
	bystander := &caller{driver: drivers[1], ctx: ctx}
	heard, hangUp, err := listen(ctx, at, crowd[0].tag, f.listeners)
	if err != nil {
		return "", err
	}
	defer hangUp()

	var callers sync.WaitGroup
	cpu, start := d.cpu(), time.Now()
	for _, c := range crowd {
		callers.Go(func() { c.repeat(f.step, start.Add(length)) })
	}
	bystander.repeat(writeNowAndThen, start.Add(length))
	callers.Wait()
	took, cpu := time.Since(start), d.cpu()-cpu

	var all stopwatch
	for _, c := range crowd {
		all.laps, err = append(all.laps, c.waits.laps...), cmp.Or(err, c.err)
	}
	requests := float64(len(all.laps))
	return fmt.Sprintf("%8.0f %6.1f %6.1f %7.1f %6.1f", requests/took.Seconds(), all.millis(0.5), all.millis(0.99), 1e6*cpu.Seconds()/requests, bystander.waits.millis(0.99)),
		cmp.Or(err, bystander.err, awaitMessages(ctx, heard, len(all.laps)*f.listeners))
}

// prepare returns callers that have done the feature's setup, on keys that no earlier run has used.
func (f feature) prepare(ctx context.Context, d driver, callers int) (crowd []*caller) {
	var setups sync.WaitGroup
	var tag string
	for i := range callers {
		if i == 0 || !f.oneSlot {
			tag = fmt.Sprintf("{%x}", rand.Uint64()>>16)
		}
		c := &caller{driver: d, ctx: context.WithoutCancel(ctx), tag: tag, key: fmt.Sprint(tag, i)} // Callers would contend for one channel.
		if crowd = append(crowd, c); f.setup != nil {
			setups.Go(func() { f.setup(c) })
		}
	}
	setups.Wait()
	return crowd
}

func (c *caller) repeat(step func(*caller), until time.Time) {
	for c.waits = (stopwatch{last: time.Now()}); c.err == nil && c.waits.last.Before(until); {
		c.steps++
		step(c)
	}
}

func writeNowAndThen(c *caller) {
	time.Sleep(time.Millisecond)
	c.key, c.waits.last = "bystander"+c.number(), time.Now()
	setSeat(c)
}

// listen subscribes so many connections to a shard channel, and counts the messages of them all.
func listen(ctx context.Context, at endpoint, channel string, listeners int) (heard *atomic.Int64, hangUp func(), _ error) {
	c, err := newRueidis(at)
	if err != nil {
		return nil, nil, err
	}
	heard = new(atomic.Int64)
	var conns []rueidis.DedicatedClient
	hangUp = func() {
		for _, conn := range conns {
			conn.Close()
		}
		c.Close()
	}
	for range listeners {
		conn, _ := c.Dedicate()
		conns = append(conns, conn)
		conn.SetPubSubHooks(rueidis.PubSubHooks{OnMessage: func(rueidis.PubSubMessage) { heard.Add(1) }})
		if err := conn.Do(ctx, conn.B().Ssubscribe().Channel(channel).Build()).Error(); err != nil {
			hangUp()
			return nil, nil, err
		}
	}
	return heard, hangUp, nil
}

func awaitMessages(ctx context.Context, heard *atomic.Int64, want int) error {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	for heard.Load() != int64(want) {
		if !pause.For(ctx, time.Millisecond) {
			return fmt.Errorf("the subscribers got %d messages of %d", heard.Load(), want)
		}
	}
	return nil
}

// A stopwatch keeps the time from each answer to the next.
type stopwatch struct {
	last time.Time
	laps []time.Duration
}

func (s *stopwatch) lap() {
	now := time.Now()
	s.laps, s.last = append(s.laps, now.Sub(s.last)), now
}

func (s *stopwatch) millis(quantile float64) float64 {
	if len(s.laps) == 0 {
		return 0
	}
	slices.Sort(s.laps)
	return 1e3 * s.laps[int(quantile*float64(len(s.laps)))].Seconds()
}
