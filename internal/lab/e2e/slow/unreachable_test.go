package slow

import (
	"context"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/lab/known"
)

// Its peers reach n1, but the address that it gives to clients leads nowhere. The other four could serve every group.
func startWithOneUnreachable(t *testing.T) *lab.Cluster {
	c := e2e.StartSteadyCluster(t, lab.Config{Groups: 5})
	nowhere, err := net.Listen("tcp", "127.0.0.1:0") // it accepts nobody
	e2e.NoError(t, err)
	t.Cleanup(func() { nowhere.Close() })
	n := c.Nodes[0]
	n.Stop()
	e2e.SetFlag(n, "--advertise-client", nowhere.Addr().String())
	e2e.NoError(t, n.Start())
	e2e.NoError(t, n.Await(t.Context(), n.Ready))
	time.Sleep(15 * time.Second) // for it to be handed its groups
	return c
}

func TestANodeThatNoClientReachesKeepsNoGroup(t *testing.T) {
	t.Parallel()
	c := startWithOneUnreachable(t)
	store, err := client.Dial(t.Context(), client.Options{Addrs: c.Addrs()[1:], Timeout: 5 * time.Second})
	e2e.NoError(t, err)
	defer store.Close()
	stopped := 0
	for _, key := range e2e.KeysOfGroups(5) {
		if store.Set(t.Context(), key, "sold", 0) != nil {
			stopped++
		}
	}
	if stopped > 0 {
		t.Errorf("%d groups took no write in 5 s, and the error of /readyz is %v", stopped, c.Nodes[1].Ready(t.Context()))
	}
}

// dialAvoiding returns a client that has no way to some nodes.
func dialAvoiding(t *testing.T, c *lab.Cluster, lost []*lab.Node) *client.Client {
	return e2e.DialStore(t, c, client.Options{Dial: func(ctx context.Context, addr string) (net.Conn, error) {
		if slices.ContainsFunc(lost, func(n *lab.Node) bool { return n.Addr == addr }) {
			<-ctx.Done()
			return nil, ctx.Err()
		}
		return new(net.Dialer).DialContext(ctx, "tcp", addr)
	}})
}

func TestAClientIsServedThoughOnlyOthersReachTwoNodes(t *testing.T) {
	t.Parallel()
	known.Sometimes(t, 58, `was not served in time`)
	c := e2e.StartSteadyCluster(t, lab.Config{Groups: 5})
	cutOff, other := dialAvoiding(t, c, c.Nodes[3:]), e2e.DialStore(t, c, client.Options{})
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

// They ask other nodes only for the slots, so nobody is redirected.
func TestANodeThatNoStockClientReachesKeepsNoGroup(t *testing.T) {
	t.Parallel()
	known.Sometimes(t, 58, `was not served in time`)
	stock := everyKindOfClient(t, startWithOneUnreachable(t).Nodes[1:])
	delete(stock, "ours")
	writeEveryGroup(t, "with n1 out of reach", stock, time.Now())
}
