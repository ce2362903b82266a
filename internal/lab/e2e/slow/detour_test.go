package slow

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/redis/rueidis"
	"golang.org/x/sync/errgroup"

	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/internal/forward"
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/lab/known"
)

// Its peers reach n1, but the address that it gives to clients leads nowhere.
func TestANodeWhoseAddressLeadsNowhereRaisesAnAlert(t *testing.T) {
	t.Parallel()
	c := e2e.StartSteadyCluster(t, lab.Config{Groups: 5, Secure: true})
	nowhere, err := net.Listen("tcp", "127.0.0.1:0") // It accepts nobody.
	e2e.NoError(t, err)
	defer nowhere.Close()
	lost, others := c.Nodes[0], c.Nodes[1:]
	restartAt := func(addr string) {
		lost.Stop()
		e2e.SetFlag(lost, "--advertise-client", addr)
		e2e.NoError(t, lost.Start())
		e2e.NoError(t, lost.Await(t.Context(), lost.Ready))
	}

	metrics, err := others[0].Fetch(t.Context(), "/metrics")
	e2e.NoError(t, err)
	dropped := regexp.MustCompile(`\ntappet_connections_dropped_total \d+\n`).FindAll(metrics, 1)[0]

	restartAt(nowhere.Addr().String())
	for _, n := range others {
		awaitPage(t, n, "/metrics", "\ntappet_peers_unreachable 1\n")
		awaitPage(t, n, "/", "Node n1 is up, but")
	}
	restartAt(lost.Addr)
	for _, n := range c.Nodes {
		awaitPage(t, n, "/metrics", "\ntappet_peers_unreachable 0\n")
	}
	awaitPage(t, others[0], "/metrics", string(dropped)) // The peers' probes did not count as bad clients.
}

func awaitPage(t *testing.T, n *lab.Node, path, text string) {
	t.Helper()
	e2e.Eventually(t, func() error {
		if page, _ := n.Fetch(t.Context(), path); !strings.Contains(string(page), text) {
			return fmt.Errorf("%s of %s lacks %q", path, n.Name, text)
		}
		return nil
	})
}

// avoiding returns the options of a client that has no way to some nodes.
func avoiding(c *lab.Cluster, lost []*lab.Node) client.Options {
	return client.Options{Addrs: c.Addrs(), Dial: func(ctx context.Context, addr string) (net.Conn, error) {
		if slices.ContainsFunc(lost, func(n *lab.Node) bool { return n.Addr == addr || n.Plain == addr }) {
			<-ctx.Done()
			return nil, ctx.Err()
		}
		return new(net.Dialer).DialContext(ctx, "tcp", addr)
	}}
}

func TestAClientIsServedThoughOnlyOthersReachTwoNodes(t *testing.T) {
	t.Parallel()
	c := e2e.StartSteadyCluster(t, lab.Config{Groups: 5, Plain: true})
	cutOff, other := e2e.DialStore(t, c, avoiding(c, c.Nodes[3:])), e2e.DialStore(t, c, client.Options{})
	ctx, stop := context.WithCancel(t.Context())
	var others sync.WaitGroup
	defer others.Wait()
	defer stop()
	for _, key := range e2e.KeysOfGroups(5) {
		others.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
				_ = other.Set(ctx, key, "v", 0)
			}
		})
	}
	write := func(ctx context.Context, key string) error { return cutOff.Set(ctx, key, "v", 0) }
	writeEveryGroup(t, "with two nodes out of reach", map[string]writer{"ours": write}, time.Now())
}

func TestAClientThatReachesOneNodeCountsRightThroughAFailover(t *testing.T) {
	t.Parallel()
	c := e2e.StartSteadyCluster(t, lab.Config{Groups: 5, Plain: true})
	options := avoiding(c, c.Nodes[1:])
	options.Timeout = 5 * time.Second
	store := e2e.DialStore(t, c, options)
	const callers, each = 8, 200
	var all errgroup.Group
	for _, key := range slices.Repeat(slices.Collect(maps.Values(e2e.KeysOfGroups(5))), callers) {
		all.Go(func() (err error) {
			for i := 0; i < each && err == nil; i++ {
				if i == each-10 {
					c.Nodes[4].Kill()
				}
				_, err = store.Incr(t.Context(), key)
				time.Sleep(10 * time.Millisecond)
			}
			return err
		})
	}
	e2e.NoError(t, all.Wait())
	for _, key := range e2e.KeysOfGroups(5) {
		if n, _, err := store.Get(t.Context(), key); n != fmt.Sprint(callers*each) {
			t.Errorf("%s is %s: %v", key, n, err)
		}
	}
}

func TestStockClientsAreServedThoughTheirProxyCannotReachTwoNodes(t *testing.T) {
	t.Parallel()
	c := e2e.StartSteadyCluster(t, lab.Config{Groups: 5, Plain: true})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	e2e.NoError(t, err)
	var serving errgroup.Group
	serving.Go(func() error {
		return forward.Proxy{Cluster: avoiding(c, c.Nodes[3:]), Log: slog.New(slog.DiscardHandler)}.Serve(t.Context(), listener)
	})
	t.Cleanup(func() { e2e.NoError(t, serving.Wait()) })

	addr := listener.Addr().String()
	g := redis.NewClient(&redis.Options{Addr: addr})
	defer g.Close()
	r, err := rueidis.NewClient(rueidis.ClientOption{InitAddress: []string{addr}, DisableCache: true})
	e2e.NoError(t, err)
	defer r.Close()
	writeEveryGroup(t, "with two nodes out of reach", map[string]writer{
		"go-redis": func(ctx context.Context, key string) error { return g.Set(ctx, key, "v", 0).Err() },
		"rueidis": func(ctx context.Context, key string) error {
			return r.Do(ctx, r.B().Set().Key(key).Value("v").Build()).Error()
		},
		"a script that no node has": func(ctx context.Context, key string) error {
			return g.Eval(ctx, fmt.Sprint("return redis.call('set', KEYS[1], 'v') -- ", time.Now()), []string{key}).Err()
		},
	}, time.Now())
}

func TestAStockClusterClientIsServedThoughItCannotReachALeader(t *testing.T) {
	t.Parallel()
	known.Bug(t, 58, `go-redis was not served in time`)
	c := e2e.StartSteadyCluster(t, lab.Config{Groups: 20, Plain: true})
	dial := avoiding(c, c.Nodes[3:]).Dial
	g := redis.NewClusterClient(&redis.ClusterOptions{
		Addrs: c.Addrs()[:3], ContextTimeoutEnabled: true, DialTimeout: time.Second,
		Dialer: func(ctx context.Context, _, addr string) (net.Conn, error) { return dial(ctx, addr) },
	})
	defer g.Close()
	write := func(ctx context.Context, key string) error { return g.Set(ctx, key, "v", 0).Err() }
	writeEveryGroup(t, "with two nodes out of reach", map[string]writer{"go-redis": write}, time.Now())
}
