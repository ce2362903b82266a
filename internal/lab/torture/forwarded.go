package torture

import (
	"context"
	"math/rand/v2"

	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/bench"
	"github.com/harrowgate/tappet/internal/lab/load"
	"github.com/harrowgate/tappet/internal/net/tcp"
	"github.com/harrowgate/tappet/internal/resp"
)

// plainShare of a forwarded load goes to the nodes' own plain addresses, which fail with their nodes. The rest goes to a proxy.
const plainShare = 0.25

// forwarders carry the load as a stock client would, with no tokens, and pipelined on a few connections.
type forwarders struct {
	proxy  *lab.Proxy
	nodes  []*lab.Node
	stores []bench.Store // The first is the proxy's, and then each node has one.
	pools  []*watchPool  // There is one beside each store.
}

func (f *forwarders) start(ctx context.Context, c *lab.Cluster) (err error) {
	f.proxy, err = c.StartProxy(ctx)
	if err != nil {
		return err
	}
	f.nodes = c.Nodes
	loopback := resp.Dialer{Username: c.Login.Username, Password: c.Login.Password}
	err = f.connect(ctx, loopback, f.proxy.Addr)
	for i := 0; i < len(c.Nodes) && err == nil; i++ {
		err = f.connect(ctx, resp.Dialer(c.Login), c.Nodes[i].Plain)
	}
	return err
}

func (f *forwarders) connect(ctx context.Context, as resp.Dialer, addr string) error {
	store, err := bench.Driver(as)(ctx, bench.Job{Driver: bench.PlainDriver, Addrs: []string{addr}, Connections: 2}, tcp.Dial)
	if err == nil {
		f.stores, f.pools = append(f.stores, store), append(f.pools, newWatchPool(as, addr))
	}
	return err
}

// pick passes over nodes that are down, as a load balancer would.
func (f *forwarders) pick() (load.Store, load.Transactor) {
	at := 0
	if i := rand.N(len(f.nodes)); rand.Float64() < plainShare && f.nodes[i].Running() {
		at = 1 + i
	}
	return f.stores[at], f.pools[at].transact
}

func (f *forwarders) close() {
	for i, store := range f.stores {
		store.Close()
		f.pools[i].close()
	}
	if f.proxy != nil {
		f.proxy.Kill()
	}
}
