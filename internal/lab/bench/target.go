package bench

import (
	"context"
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/load"
	"github.com/harrowgate/tappet/internal/net/tcp"
	"github.com/harrowgate/tappet/internal/resp"
)

// A Target is a running store.
type Target struct {
	Addrs   []string
	Connect Connect
	// Usage returns, by name, what each server that can be reached has cost so far.
	Usage func(context.Context) map[string]lab.Usage

	Processes []*lab.Process // if they are ours to harm
	// Cut parts one of them from the others, for a store that cannot do that to itself.
	Cut func(victim *lab.Process) (heal func())

	nodes   nodes        // if it is Tappet
	cluster *lab.Cluster // if it is Tappet, and ours
}

// Connect returns a client for the job, which opens its connections with dial.
type Connect func(ctx context.Context, job Job, dial Dial) (Store, error)

// Dial opens a TCP connection.
type Dial = func(ctx context.Context, addr string) (net.Conn, error)

// A Store is a client that can carry the load.
type Store interface {
	load.Store
	Close()
}

// The drivers.
const (
	OwnDriver   = "tappet"
	StockDriver = "rueidis"
	PlainDriver = "plain" // rueidis too, but with no tokens, for a proxy or a plain address
	RedisDriver = "redis" // rueidis too, but with only the commands of any Redis or Valkey
	LeanDriver  = "lean"  // the generator's own, with a thread for each of the job's connections
)

// Driver returns the way to connect to a cluster with a job's driver.
func Driver(access resp.Dialer) Connect {
	return func(ctx context.Context, job Job, dial Dial) (Store, error) {
		switch job.Driver {
		case OwnDriver:
			return client.Dial(ctx, client.Options{
				Addrs: job.Addrs, ConnsPerNode: job.Connections, Dial: dial,
				TLS: access.TLS, Username: access.Username, Password: access.Password,
			})
		case StockDriver:
			return dialStock(job, dial, access, tappetDialect)
		case PlainDriver:
			return dialStock(job, dial, access, plainDialect)
		case LeanDriver:
			return dialLean(ctx, job, dial, access)
		case RedisDriver:
			return dialStock(job, dial, access, redisDialect)
		}
		return nil, errNoDriver(job.Driver)
	}
}

var drivers = []string{OwnDriver, StockDriver, PlainDriver, RedisDriver, LeanDriver}

func errNoDriver(name string) error {
	return fmt.Errorf("there is no driver %q: choose one of %s", name, strings.Join(drivers, ", "))
}

// ValidateDriver returns why Driver cannot carry the job, if it cannot.
func (j *Job) ValidateDriver() error {
	switch {
	case !slices.Contains(drivers, j.Driver):
		return errNoDriver(j.Driver)
	case j.Plan.Scripts > 0 && j.Driver != OwnDriver && j.Driver != LeanDriver:
		return fmt.Errorf("--scripts is for the drivers %s and %s; the driver %s sends scripts by itself", OwnDriver, LeanDriver, RedisDriver)
	case j.Plan.Journeys > 0 && j.Driver != OwnDriver && j.Driver != PlainDriver:
		return fmt.Errorf("--journeys is for the drivers %s and %s", OwnDriver, PlainDriver)
	}
	return nil
}

// Local is a cluster on this machine, metered from outside its processes.
func Local(c *lab.Cluster) *Target {
	access := resp.Dialer(c.Login)
	processes := make([]*lab.Process, len(c.Nodes))
	for i, n := range c.Nodes {
		processes[i] = &n.Process
	}
	return &Target{Addrs: c.Addrs(), Connect: Driver(access), Usage: UsageOf(processes), Processes: processes, nodes: nodes{c.Addrs(), access}, cluster: c}
}

// UsageOf returns a Target's Usage for processes of ours.
func UsageOf(processes []*lab.Process) func(context.Context) map[string]lab.Usage {
	return func(context.Context) map[string]lab.Usage {
		usage := map[string]lab.Usage{}
		for _, p := range processes {
			usage[p.Name] = p.Usage()
		}
		return usage
	}
}

func (t *Target) crashed() error {
	if t.cluster == nil {
		return nil
	}
	return t.cluster.Crashed()
}

// groups returns each node's replicas, if the target is Tappet.
func (t *Target) groups(ctx context.Context) map[string][]group.Status {
	return askForJSON[[]group.Status](ctx, t.nodes, "replicas")
}

// Asking more nodes than this each second would be a load of its own, and the generator's waits would show it.
const meteredNodesMax = 128

// Remote is a cluster that someone else runs. If metered, every node is asked each second what it
// has cost: of many generators, let only one do so.
func Remote(ctx context.Context, addrs []string, access resp.Dialer, metered bool) *Target {
	all := nodes{access: access}
	for i := 0; metered && all.addrs == nil && i < len(addrs); i++ {
		all.addrs = listNodes(nodes{addrs[i : i+1], access}.ask(ctx, "CLUSTER", "NODES")[addrs[i]])
	}
	if metered && all.addrs == nil { // it is no cluster
		all.addrs = addrs
	}
	if len(all.addrs) > meteredNodesMax {
		all.addrs = nil
	}
	return &Target{Addrs: addrs, Connect: Driver(access), nodes: all, Usage: func(ctx context.Context) map[string]lab.Usage {
		usage := map[string]lab.Usage{}
		for addr, info := range all.ask(ctx, "INFO") {
			usage[addr] = parseUsage(info)
		}
		return usage
	}}
}

type nodes struct {
	addrs  []string
	access resp.Dialer
}

// ask returns, by address, the answers of the nodes that give one promptly.
func (n nodes) ask(ctx context.Context, command ...string) map[string]string {
	ctx, cancel := context.WithTimeout(ctx, 800*time.Millisecond)
	defer cancel()
	answers := map[string]string{}
	var mu sync.Mutex
	var asking sync.WaitGroup
	for _, addr := range n.addrs {
		asking.Go(func() {
			conn, err := n.access.Dial(ctx, addr)
			if err != nil {
				return
			}
			defer conn.Close()
			if reply, err := conn.Do(ctx, command...); err == nil {
				mu.Lock()
				defer mu.Unlock()
				answers[addr] = reply.Text
			}
		})
	}
	asking.Wait()
	return answers
}

func listNodes(clusterNodes string) (addrs []string) {
	for line := range strings.Lines(clusterNodes) {
		if fields := strings.Fields(line); len(fields) > 1 {
			addr, _, _ := strings.Cut(fields[1], "@")
			addrs = append(addrs, addr)
		}
	}
	return addrs
}

func parseUsage(info string) (u lab.Usage) {
	for line := range strings.Lines(info) {
		name, text, _ := strings.Cut(strings.TrimSpace(line), ":")
		switch value, _ := strconv.ParseFloat(text, 64); name {
		case "used_cpu_user", "used_cpu_sys":
			u.CPU += time.Duration(value * float64(time.Second))
		case "used_memory_rss":
			u.MemoryBytes = int64(value)
		}
	}
	return u
}

// A tracker opens connections and remembers them, so that all can be dropped at once.
type tracker struct {
	open  Dial
	mu    sync.Mutex
	conns []net.Conn
}

// newTracker opens them as the driver would by itself.
func newTracker(driver string) *tracker {
	if driver == OwnDriver {
		return &tracker{open: tcp.Dial}
	}
	return &tracker{open: func(ctx context.Context, addr string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "tcp", addr)
	}}
}

func (t *tracker) dial(ctx context.Context, addr string) (net.Conn, error) {
	conn, err := t.open(ctx, addr)
	if err == nil {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.conns = append(t.conns, conn)
	}
	return conn, err
}

func (t *tracker) closeAll() {
	t.mu.Lock()
	conns := t.conns
	t.conns = nil
	t.mu.Unlock()
	for _, conn := range conns {
		conn.Close()
	}
}
