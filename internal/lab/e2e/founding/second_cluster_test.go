package founding

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/client/booking"
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/lab/fault"
)

// A machine is retired, and later runs a node of another cluster at the same address. A client that has been
// running all along still has that address among its seeds. Then leaders change, as in a rolling restart.
func TestAClientKeepsToItsCluster(t *testing.T) {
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

func bookFor(ctx context.Context, store *client.Client, buyer, seat string) error {
	desk := booking.NewDesk(store)
	hold, err := desk.Hold(ctx, buyer, time.Minute, seat)
	if err == nil {
		_, err = desk.Confirm(ctx, hold)
	}
	return err
}

// One node founded the cluster, and four joined. Its start script runs init each time.
// It loses its disk. The other four are a healthy majority throughout.
func TestNoSecondClusterSellsTheSeatsAgain(t *testing.T) {
	for name, prepare := range map[string]func(*testing.T, *lab.Cluster){
		"the survivors' calls come 2 s late": func(t *testing.T, c *lab.Cluster) { e2e.Cut(t, c.Nodes[1:], c.Nodes[:1]) },
		"they come at once, to another name": func(_ *testing.T, c *lab.Cluster) { e2e.SetFlag(c.Nodes[0], "--name", "") },
	} {
		t.Run(name, func(t *testing.T) {
			c := e2e.StartCluster(t, lab.Config{Nodes: 1, Groups: 6, Prepare: e2e.WithFaults})
			founder := c.Nodes[0]
			for range 4 {
				_, err := c.Add(t.Context())
				e2e.NoError(t, err)
			}
			e2e.AwaitStatus(t, founder, e2e.SettledOn(5))
			e2e.AwaitPreferredLeaders(t, c)
			store, seats := e2e.DialStore(t, c, client.Options{}), e2e.KeysOfGroups(6)
			for _, seat := range seats {
				e2e.NoError(t, bookFor(t.Context(), store, "ann", seat))
			}

			e2e.NoError(t, founder.Wipe())
			prepare(t, c)
			time.Sleep(200 * time.Millisecond)
			e2e.NoError(t, founder.Start())
			out, err := c.Tappet(t.Context(), "init", "--groups", "6", founder.Addr)
			for _, n := range c.Nodes[1:] {
				e2e.NoError(t, fault.Impose(n.Dir+".faults", fault.Conditions{Serial: 2}))
			}
			if err != nil {
				return // refused
			}
			time.Sleep(3 * time.Second) // the survivors have called again and again
			for _, n := range c.Nodes[:2] {
				_, err := c.Tappet(t.Context(), "status", n.Addr)
				t.Logf("%s: status: %v; readyz: %v", n.Name, err, n.Ready(t.Context()))
			}
			late, err := client.Dial(t.Context(), client.Options{Addrs: []string{founder.Addr}, Timeout: 3 * time.Second})
			if err == nil {
				defer late.Close()
			}
			for name, store := range map[string]*client.Client{"the client that sold them": store, "a new client": late} {
				var twice []string
				for _, seat := range seats {
					if store != nil && bookFor(t.Context(), store, "bob", seat) == nil {
						twice = append(twice, seat)
					}
				}
				if len(twice) > 0 {
					t.Errorf("after %q, %s sold bob %d of ann's %d seats", strings.TrimSpace(string(out)), name, len(twice), len(seats))
				}
			}
		})
	}
}

// A second cluster has been founded on a wiped node that was cut off, and has grown, so most of its nodes are never called by the first.
func TestAllOfASecondClusterStopsForGood(t *testing.T) {
	c := e2e.StartCluster(t, lab.Config{Nodes: 3, Groups: 2, Prepare: func(n *lab.Node) { e2e.SetFlag(n, "--join", "") }})
	intact, wiped, survivors := e2e.PlantKeys(t, c), c.Nodes[0], c.Nodes[1:3]
	for _, n := range survivors {
		n.Pause()
	}
	e2e.NoError(t, wiped.Wipe())
	e2e.SetFlag(wiped, "--name", "other")
	e2e.NoError(t, wiped.Start())
	_, err := c.Tappet(t.Context(), "init", "--groups", "2", wiped.Addr)
	e2e.NoError(t, err)
	second := []*lab.Process{&wiped.Process}
	for _, name := range []string{"m2", "m3"} {
		addr, err := lab.FreeAddr(0)
		e2e.NoError(t, err)
		second = append(second, e2e.StartLoneNode(t, nil, "--name", name, "--listen", addr, "--join", wiped.Peer))
	}
	grown := e2e.AwaitStatus(t, wiped, e2e.SettledOn(3))

	for _, n := range survivors {
		n.Resume()
	}
	const why = "founded on wiped nodes"
	for _, p := range second {
		e2e.AwaitLog(t, p, why)
	}
	for _, n := range grown.Nodes {
		e2e.RunRefused(t, why, "status", n.Client)
	}
	intact()

	c.Each((*lab.Node).Kill)
	e2e.NoError(t, wiped.Start())
	e2e.Eventually(t, func() error {
		if err := wiped.Ready(t.Context()); err == nil || !strings.Contains(err.Error(), why) {
			return fmt.Errorf("after a restart its readiness is %v", err)
		}
		return nil
	})
}

// No node can know that the second cluster was meant, so the operator does as the manual says. All goes through TLS.
func TestAStopCanBeUndone(t *testing.T) {
	c := e2e.StartCluster(t, lab.Config{Nodes: 3, Groups: 2, Secure: true, Prepare: func(n *lab.Node) { e2e.SetFlag(n, "--join", "") }})
	reused, older := c.Nodes[0], c.Nodes[1:]
	for _, n := range older {
		n.Pause()
	}
	e2e.NoError(t, errors.Join(reused.Wipe(), reused.Start()))
	out, err := c.Tappet(t.Context(), "init", "--groups", "2", reused.Addr)
	e2e.NoError(t, err)
	c.SetID("")
	options := c.ClientOptions()
	options.Addrs = []string{lastLine(out)}
	store, err := client.Dial(t.Context(), options)
	e2e.NoError(t, err)
	defer store.Close()
	e2e.NoError(t, bookFor(t.Context(), store, "ann", "seat"))

	for _, n := range older {
		n.Resume()
	}
	e2e.Eventually(t, func() error {
		if _, err := c.Tappet(t.Context(), "status", reused.Addr); err == nil || !strings.Contains(err.Error(), "founded on wiped nodes") {
			return fmt.Errorf("its status is %v", err)
		}
		return nil
	})

	c.Each((*lab.Node).Kill)
	e2e.NoError(t, errors.Join(os.Remove(filepath.Join(reused.Dir, "stopped")), reused.Start(), reused.Await(t.Context(), reused.Ready)))
	e2e.WantSeats(t, store, booking.Sold, "ann", "seat")
}

// The wiped node has a new peer address, as a container would, so no survivor ever calls it. Its seed is silent during init.
func TestASecondClusterLearnsOfTheFirstFromItsSeed(t *testing.T) {
	c := e2e.StartCluster(t, lab.Config{Nodes: 3, Groups: 2})
	wiped, seed := c.Nodes[0], c.Nodes[1]
	seed.Pause()
	peer, err := lab.FreeAddr(0)
	e2e.NoError(t, errors.Join(err, wiped.Wipe()))
	e2e.SetFlag(wiped, "--peer", peer)
	e2e.SetFlag(wiped, "--join", seed.Peer)
	e2e.NoError(t, wiped.Start())
	_, err = c.Tappet(t.Context(), "init", "--groups", "2", wiped.Addr)
	e2e.NoError(t, err)
	seed.Resume()
	e2e.AwaitLog(t, &wiped.Process, "founded on wiped nodes")
}

// Three disks were lost, and a new cluster is founded on those machines, as the manual says. The old one has stopped for good.
func TestStatusTakesNoOtherClustersWord(t *testing.T) {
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
