package founding

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/ops/admin"
)

func TestSmallClustersKeepTheirData(t *testing.T) {
	t.Parallel()
	for _, nodes := range []int{1, 3} {
		c := e2e.StartCluster(t, lab.Config{Nodes: nodes, Groups: 4})
		intact := e2e.PlantKeys(t, c)
		c.Each(func(n *lab.Node) { _ = n.Reboot() })
		for _, n := range c.Nodes {
			e2e.NoError(t, n.Start())
		}
		if nodes == 1 { // nobody else can show that its disk is current (B2)
			e2e.Vouch(t, c, c.Nodes[0])
		}
		e2e.NoError(t, c.WaitServing(t.Context()))
		intact()
	}
}

// A node that has lost all is not let in. One that has lost only its store is, with empty replicas.
func TestClusterIsFoundedOnce(t *testing.T) {
	t.Parallel()
	t.Run("wiped", func(t *testing.T) { testFoundedOnce(t, ".") })
	t.Run("without stores", func(t *testing.T) { testFoundedOnce(t, "store") })
}

func testFoundedOnce(t *testing.T, lost string) {
	c := e2e.StartCluster(t, lab.Config{Groups: 6, Prepare: func(n *lab.Node) { e2e.SetFlag(n, "--join", "") }})
	intact := e2e.PlantKeys(t, c)
	initAll := append([]string{"init"}, c.Addrs()...)
	if out, err := c.Tappet(t.Context(), initAll...); err != nil || lastLine(out) != c.URL(c.Nodes[0].Addr) {
		t.Fatalf("the second init printed %q, %v", out, err)
	}
	intact()

	// Three wiped nodes are a majority, and empty. They must not start the groups afresh.
	c.Each((*lab.Node).Kill)
	for _, n := range c.Nodes[:3] {
		e2e.NoError(t, os.RemoveAll(filepath.Join(n.Dir, lost)))
	}
	for _, n := range c.Nodes {
		e2e.NoError(t, n.Start())
	}
	e2e.Refuses(t, c, "already belongs", initAll...)
	for _, n := range c.Nodes[:3] {
		if lost == "." {
			e2e.AwaitLog(t, &n.Process, "cannot join yet")
		} else {
			e2e.AwaitStatus(t, n, func(s *admin.Status) bool {
				return !slices.ContainsFunc(s.Nodes, func(n admin.NodeStatus) bool { return !n.Up })
			})
		}
	}
	store, err := client.Dial(t.Context(), client.Options{Addrs: c.Addrs(), Timeout: 3 * time.Second})
	e2e.NoError(t, err)
	defer store.Close()
	if _, found, err := store.Get(t.Context(), "planted:1"); err == nil && !found {
		t.Fatal("the wiped nodes answered that an acknowledged key is absent")
	}
}

// outgrowFounders returns a cluster that has grown from three nodes to five.
func outgrowFounders(t *testing.T) (c *lab.Cluster, founders []*lab.Node) {
	c = e2e.StartCluster(t, lab.Config{Nodes: 3, Groups: 6})
	founders = c.Nodes[:3]
	for range 2 {
		_, err := c.Add(t.Context())
		e2e.NoError(t, err)
	}
	e2e.AwaitStatus(t, founders[0], e2e.SettledOn(5))
	e2e.PlantKeys(t, c)
	return c, founders
}

// The cluster has outgrown its founders. They are wiped, and whatever deploys them runs its init again.
func TestWipedFoundersServeNoEmptyStore(t *testing.T) {
	t.Parallel()
	c, founders := outgrowFounders(t)
	for _, n := range founders {
		e2e.NoError(t, n.Wipe())
	}
	for _, n := range c.Nodes[3:] { // they call twice a second, and have just done so
		n.Pause()
		time.AfterFunc(500*time.Millisecond, n.Resume)
	}
	for _, n := range founders {
		e2e.NoError(t, n.Start())
	}
	foundAgain(t, c, founders)
}

// The survivors' calls arrive, but the wiped founders are waiting for a seed that is frozen.
func TestWipedFoundersWithASilentSeedServeNoEmptyStore(t *testing.T) {
	t.Parallel()
	c, founders := outgrowFounders(t)
	c.Nodes[4].Pause()
	for _, n := range founders {
		e2e.NoError(t, n.Wipe())
	}
	for _, n := range founders {
		e2e.SetFlag(n, "--join", c.Nodes[4].Peer)
		e2e.NoError(t, n.Start())
	}
	foundAgain(t, c, founders)
}

// The nodes are wiped in two batches, so the second has reached the first.
func TestNodesThatAreWipedInBatchesServeNoEmptyStore(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t, lab.Config{Groups: 6})
	e2e.PlantKeys(t, c)
	wipe := func(nodes []*lab.Node) {
		for _, n := range nodes {
			e2e.NoError(t, n.Wipe())
		}
		for _, n := range nodes {
			e2e.NoError(t, n.Start())
		}
	}
	wipe(c.Nodes[:3])
	for _, n := range c.Nodes[:3] {
		e2e.AwaitLog(t, &n.Process, "has not let this node in")
	}
	c.Nodes[3].Kill()
	c.Nodes[4].Kill()
	foundAgain(t, c, c.Nodes[:3])

	wipe(c.Nodes)
	e2e.NoError(t, c.Found(t.Context()))
	e2e.PlantKeys(t, c)()
}

// Nothing has changed the map since the founding, and the second cell has stopped.
func TestAStoppedGroupKeepsNoWipedNodeOfAnotherCellWaiting(t *testing.T) {
	t.Parallel()
	c := e2e.StartSteadyCluster(t, lab.Config{Nodes: 10, Groups: 6})
	time.Sleep(2 * time.Second) // for a round of the controller
	c.Each((*lab.Node).Kill)
	wiped := c.Nodes[0]
	e2e.NoError(t, wiped.Wipe())
	for _, n := range slices.Concat(c.Nodes[:5], c.Nodes[8:]) {
		e2e.NoError(t, n.Start())
	}
	e2e.Eventually(t, func() error { return wiped.Ready(t.Context()) })
}

// Only group 0 can make a new node. The wiped one's own groups serve without it meanwhile.
func TestAWipedNodeSaysThatItWaitsForGroup0(t *testing.T) {
	t.Parallel()
	c := e2e.StartSteadyCluster(t, lab.Config{Nodes: 10, Groups: 6})
	intact, wiped := e2e.PlantKeys(t, c), c.Nodes[9]
	for _, n := range c.Nodes[:3] {
		n.Kill()
	}
	e2e.NoError(t, errors.Join(wiped.Wipe(), wiped.Start()))
	e2e.AwaitLog(t, &wiped.Process, "group 0 has not let this node in")
	e2e.RunRefused(t, "waits for group 0", "status", wiped.Addr)
	for _, n := range c.Nodes[:3] {
		e2e.NoError(t, n.Start())
	}
	e2e.NoError(t, c.WaitServing(t.Context()))
	c.Nodes[7].Kill()
	c.Nodes[8].Kill()
	intact()
}

func TestNodeThatForgotItselfIsTakenBack(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t, lab.Config{Groups: 6, Prepare: func(n *lab.Node) { e2e.SetFlag(n, "--join", "") }})
	intact := e2e.PlantKeys(t, c)
	wiped, damaged := c.Nodes[0], c.Nodes[1]
	e2e.NoError(t, wiped.Wipe())
	damaged.Kill()
	e2e.NoError(t, os.WriteFile(filepath.Join(damaged.Dir, "member"), []byte("not what was written"), 0o600))
	e2e.NoError(t, wiped.Start())
	e2e.NoError(t, damaged.Start())
	e2e.NoError(t, c.WaitServing(t.Context()))

	c.Nodes[2].Kill() // so that both are needed for a majority
	c.Nodes[3].Kill()
	intact()
}

func TestNodeOfAnotherClusterIsTurnedAway(t *testing.T) {
	t.Parallel()
	ours, theirs := e2e.StartCluster(t, lab.Config{Nodes: 3, Groups: 2}), e2e.StartCluster(t, lab.Config{Nodes: 3, Groups: 2})
	intact := e2e.PlantKeys(t, ours)
	// The stranger has the name, the number and now the address of one of ours.
	absent, stranger := ours.Nodes[2], theirs.Nodes[2]
	absent.Kill()
	theirs.Each((*lab.Node).Kill)
	e2e.SetFlag(stranger, "--peer", absent.Peer)
	e2e.SetFlag(stranger, "--join", ours.Nodes[0].Peer)
	e2e.NoError(t, stranger.Start())
	e2e.NoError(t, stranger.Await(t.Context(), func(context.Context) error {
		if !strings.Contains(stranger.LogTail(100), "another cluster") {
			return fmt.Errorf("its log does not mention the other cluster")
		}
		return nil
	}))
	e2e.AwaitStatus(t, ours.Nodes[0], func(s *admin.Status) bool { return len(s.Nodes) == 3 && !s.Nodes[2].Up })
	e2e.AwaitStatus(t, stranger, func(s *admin.Status) bool { return !s.Nodes[0].Up && s.Groups[1].Leader == 0 })
	stranger.Kill()
	intact()
}

func TestServeRefusesWhatWouldHarmANode(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t, lab.Config{Nodes: 1, Groups: 2})
	intact, n := e2e.PlantKeys(t, c), c.Nodes[0]
	const free = "127.0.0.1:0"
	e2e.Refuses(t, c, "another process is using", "serve", "--dir", n.Dir, "--listen", free, "--peer", free, "--http", free)
	e2e.Refuses(t, c, "give --peer a free", "serve", "--dir", t.TempDir(), "--listen", free, "--peer", n.Peer, "--http", free)
	e2e.Refuses(t, c, "does not answer as a node's client port", "status", n.Peer)
	e2e.Refuses(t, c, "last node", "node", "remove", n.Addr, n.Name)

	twin, err := c.Add(t.Context())
	e2e.NoError(t, err)
	e2e.AwaitLog(t, &twin.Process, "a single node takes in no others")
	e2e.NoError(t, twin.Wipe())
	e2e.SetFlag(twin, "--name", n.Name)
	e2e.NoError(t, twin.Start())
	e2e.NoError(t, twin.Await(t.Context(), func(context.Context) error {
		if !strings.Contains(twin.LogTail(100), "is running at") {
			return fmt.Errorf("its log does not say that the name is taken")
		}
		return nil
	}))
	twin.Kill()

	n.Stop()
	e2e.Refuses(t, c, "belongs to the node", "serve", "--dir", n.Dir, "--name", "other", "--listen", free, "--peer", free, "--http", free)
	e2e.NoError(t, n.Start())
	e2e.NoError(t, c.WaitServing(t.Context()))
	intact()
}

func TestEveryAddressChangesAcrossARestart(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t, lab.Config{Groups: 6})
	intact := e2e.PlantKeys(t, c)
	c.Each((*lab.Node).Kill)
	for _, n := range c.Nodes {
		var err error
		n.Addr, err = lab.FreeAddr(0)
		e2e.NoError(t, err)
		n.Peer, err = lab.FreeAddr(0)
		e2e.NoError(t, err)
		e2e.SetFlag(n, "--listen", n.Addr)
		e2e.SetFlag(n, "--peer", n.Peer)
		e2e.SetFlag(n, "--join", c.Nodes[0].Peer)
		e2e.SetFlag(n, "--advertise", "localhost")
		e2e.NoError(t, n.Start())
	}
	e2e.NoError(t, c.WaitServing(t.Context()))
	intact()

	// Status has its addresses from gossip. They must reach the map too, which is all that a node has at its next start.
	e2e.Eventually(t, func() error {
		saved := savedMap(t, c.Nodes[4])
		for _, n := range c.Nodes {
			got := saved.Named(n.Name)
			if got.Client != onLocalhost(n.Addr) || got.Peer != onLocalhost(n.Peer) {
				return fmt.Errorf("map %d has %s at %+v", saved.Version, n.Name, got.Addrs)
			}
		}
		return nil
	})
	s, err := admin.Admin{}.Status(t.Context(), c.Nodes[4].Addr)
	e2e.NoError(t, err)
	if want := onLocalhost(c.Nodes[1].Addr); s.Nodes[1].Client != want {
		t.Errorf("n2 is advertised at %s, not %s", s.Nodes[1].Client, want)
	}
}

func onLocalhost(addr string) string { return strings.Replace(addr, "127.0.0.1", "localhost", 1) }

// savedMap returns the map in the node's directory.
func savedMap(t *testing.T, n *lab.Node) *placement.Map {
	const headerBytes = 7
	record, err := os.ReadFile(filepath.Join(n.Dir, "member"))
	e2e.NoError(t, err)
	m, err := placement.Decode(record[headerBytes:])
	e2e.NoError(t, err)
	return m
}

func TestThreeRebootedNodesWaitForAVouch(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t, lab.Config{Groups: 6})
	intact := e2e.PlantKeys(t, c)
	c.Each(func(n *lab.Node) { _ = n.Reboot() })
	back := c.Nodes[:3]
	for _, n := range back {
		e2e.NoError(t, n.Start())
	}
	e2e.AwaitStatus(t, back[0], func(s *admin.Status) bool { return s.Nodes[1].Up && s.Nodes[2].Up })
	time.Sleep(2 * time.Second) // time for an election, if they would hold one
	out, err := c.Tappet(t.Context(), "status", back[0].Addr)
	e2e.FailWith(t, err, "exit status 1")
	if !strings.Contains(string(out), "tappet node vouch") || !strings.Contains(string(out), " 0 of 6 groups serve") {
		t.Fatalf("status says:\n%s", out)
	}
	for _, n := range back {
		_, err := c.Tappet(t.Context(), "node", "vouch", n.Addr)
		e2e.NoError(t, err)
	}
	intact()
}

func TestNewMachineTakesOverAName(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t, lab.Config{Groups: 6})
	intact, gone := e2e.PlantKeys(t, c), c.Nodes[0]
	e2e.NoError(t, gone.Wipe())
	var err error
	gone.Peer, err = lab.FreeAddr(0)
	e2e.NoError(t, err)
	e2e.SetFlag(gone, "--peer", gone.Peer)
	e2e.NoError(t, gone.Start())
	e2e.NoError(t, c.WaitServing(t.Context()))
	c.Nodes[1].Kill()
	c.Nodes[2].Kill()
	intact()
}
