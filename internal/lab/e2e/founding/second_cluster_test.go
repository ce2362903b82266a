package founding

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/client/booking"
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/lab/fault"
	"github.com/harrowgate/tappet/internal/resp"
)

// A machine is retired, and later runs a node of another cluster at the same address. A client that has been
// running all along still has that address among its seeds. Then leaders change, as in a rolling restart.
func TestAClientKeepsToItsCluster(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t, lab.Config{Nodes: 6, Groups: 12})
	store := e2e.DialStore(t, c, client.Options{})
	desk, seats := booking.NewDesk(store), e2e.KeysOfGroups(12)
	for _, seat := range seats {
		e2e.NoError(t, sellTo(t.Context(), desk, "ann", seat))
	}
	retired := c.Nodes[5]
	_, err := c.Tappet(t.Context(), "node", "remove", c.Nodes[0].Addr, retired.Name)
	e2e.NoError(t, err)
	<-retired.Ended()
	retired.Forgive()
	for _, seat := range seats { // the client has left it, and would never be sent there
		e2e.WantSeats(t, store, booking.Sold, "ann", seat)
	}

	other := e2e.StartLoneNode(t, nil, "--listen", retired.Addr, "--name", "staging")
	_, err = c.Tappet(t.Context(), "init", "--groups", "2", retired.Addr)
	e2e.NoError(t, err)
	defer other.Kill()

	for round := range 3 {
		for _, n := range c.Nodes[:5] {
			n.Stop()
			var twice []string
			for _, seat := range seats {
				if sellTo(t.Context(), desk, "bob", seat) == nil {
					twice = append(twice, seat)
				}
			}
			if len(twice) > 0 {
				t.Fatalf("in rolling restart %d, at %s, one client sold bob seats that it had sold to ann: %s", round+1, n.Name, strings.Join(twice, " "))
			}
			e2e.NoError(t, errors.Join(n.Start(), n.Await(t.Context(), n.Ready)))
		}
	}
}

func sellTo(ctx context.Context, desk booking.Desk, buyer, seat string) error {
	hold, err := desk.Hold(ctx, buyer, time.Minute, seat)
	if err == nil {
		_, err = desk.Confirm(ctx, hold)
	}
	return err
}

// foundAgain runs init on wiped nodes of c, which need not be refused. No client of c may then be served by any
// of them as if the cluster were empty, whether it names c or no cluster at all. c must have PlantKeys' keys.
func foundAgain(t *testing.T, c *lab.Cluster, wiped []*lab.Node) (url string) {
	t.Helper()
	init := []string{"init", "--groups", "2", "--timeout", "10s"}
	for _, n := range wiped {
		init = append(init, n.Addr)
	}
	out, _ := c.Tappet(t.Context(), init...)
	for _, n := range wiped {
		for _, as := range []resp.Dialer{resp.Dialer(c.Login), {}} {
			if conn, err := as.Dial(t.Context(), n.Addr); err == nil {
				defer conn.Close()
				if v, err := conn.Do(t.Context(), "GET", "planted:1"); err == nil && v.Text != "planted:1" {
					t.Fatalf("after %q, %s says that an acknowledged key holds %q", out, n.Name, v.Text)
				}
			}
		}
	}
	return lastLine(out)
}

// A node's start script runs init each time. It loses its disk. The other four are a healthy majority throughout.
func TestNoSecondClusterSellsTheSeatsAgain(t *testing.T) {
	t.Parallel()
	for name, prepare := range map[string]func(*testing.T, *lab.Cluster){
		"the survivors' calls come 2 s late": func(t *testing.T, c *lab.Cluster) { e2e.Cut(t, c.Nodes[1:], c.Nodes[:1]) },
		"they come at once, to another name": func(_ *testing.T, c *lab.Cluster) { e2e.SetFlag(c.Nodes[0], "--name", "") },
	} {
		t.Run(name, func(t *testing.T) {
			c := e2e.StartSteadyCluster(t, lab.Config{Groups: 6, Prepare: e2e.WithFaults})
			founder := c.Nodes[0]
			store, seats := e2e.DialStore(t, c, client.Options{}), e2e.KeysOfGroups(6)
			for _, seat := range seats {
				e2e.NoError(t, sellTo(t.Context(), booking.NewDesk(store), "ann", seat))
			}

			e2e.NoError(t, founder.Wipe())
			e2e.SetFlag(founder, "--join", "")
			prepare(t, c)
			time.Sleep(200 * time.Millisecond)
			e2e.NoError(t, founder.Start())
			out, err := c.Tappet(t.Context(), "init", "--groups", "6", founder.Addr)
			for _, n := range c.Nodes[1:] {
				e2e.NoError(t, n.Suffer(fault.Conditions{}))
			}
			e2e.NoError(t, err)
			stores := map[string]*client.Client{"the client that sold them": store}
			for _, seed := range []string{founder.Addr, c.URL(founder.Addr)} {
				if late, err := client.Dial(t.Context(), client.Options{Addrs: []string{seed}, Timeout: 3 * time.Second}); err == nil {
					defer late.Close()
					stores["a new client of "+seed] = late
				}
			}
			for name, store := range stores {
				for _, seat := range seats {
					if sellTo(t.Context(), booking.NewDesk(store), "bob", seat) == nil {
						t.Errorf("after %q, %s sold bob ann's seat %s", strings.TrimSpace(string(out)), name, seat)
					}
				}
			}
			for _, seat := range seats {
				e2e.WantSeats(t, store, booking.Sold, "ann", seat)
			}
		})
	}
}

// A second cluster has been founded on wiped nodes that were cut off, and on a new one. The first is back, and keeps calling them.
func TestTwoClustersThatShareAddressesEachServeTheirOwnClients(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t, lab.Config{Groups: 2, Secure: true, Prepare: func(n *lab.Node) { e2e.SetFlag(n, "--join", "") }})
	intact, survivors := e2e.PlantKeys(t, c), c.Nodes[:3]
	for _, n := range survivors {
		n.Pause()
	}
	for _, n := range c.Nodes[3:] {
		e2e.NoError(t, n.Wipe())
	}
	_, err := c.Add(t.Context())
	e2e.NoError(t, errors.Join(err, c.Nodes[3].Start(), c.Nodes[4].Start()))
	options := client.Options{Addrs: append(c.Addrs(), foundAgain(t, c, c.Nodes[3:]))}
	for _, n := range survivors {
		n.Resume()
	}
	e2e.AwaitLog(t, &c.Nodes[3].Process, "turned away a node of another cluster")

	e2e.NoError(t, options.Login(c.Credentials.LoginDir("app")))
	second, err := client.Dial(t.Context(), options)
	e2e.NoError(t, err)
	defer second.Close()
	if _, found, err := second.Get(t.Context(), "planted:1"); found || err != nil {
		t.Errorf("a client of the second cluster found a key of the first, or got %v", err)
	}
	e2e.NoError(t, second.Set(t.Context(), "planted:1", "of the second", 0))
	intact()
}

// Three disks were lost, and a new cluster is founded on those machines, as the manual says. The old one has stopped for good.
func TestStatusTakesNoOtherClustersWord(t *testing.T) {
	t.Parallel()
	c := e2e.StartSteadyCluster(t, lab.Config{Groups: 2})
	for _, n := range c.Nodes {
		n.Kill()
	}
	for _, n := range c.Nodes[:3] {
		e2e.NoError(t, errors.Join(n.Wipe(), n.Start()))
	}
	_, err := c.Tappet(t.Context(), append([]string{"init", "--groups", "2"}, c.Addrs()[:3]...)...)
	e2e.NoError(t, err)
	for _, n := range c.Nodes[3:] {
		e2e.NoError(t, n.Start())
	}
	time.Sleep(5 * time.Second)
	if out, err := c.Tappet(t.Context(), "status", c.Nodes[4].Addr); err == nil {
		t.Errorf("no group of the old cluster can take a write, but status exits 0:\n%s", out)
	}
	_, err = c.Tappet(t.Context(), "status", c.Nodes[0].Addr) // nor has it stopped the new one
	e2e.NoError(t, err)
}
