package names

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/lab/fault"
	"github.com/harrowgate/tappet/internal/lab/known"
	"github.com/harrowgate/tappet/internal/ops/admin"
)

// within reports the last error of a try that has not succeeded in time.
func within(limit time.Duration, try func() error) (err error) {
	for start := time.Now(); time.Since(start) < limit; time.Sleep(100 * time.Millisecond) {
		if err = try(); err == nil {
			break
		}
	}
	return err
}

// Group 0 has lost its majority. A node of the other cell is wiped, and the other four of that cell are sound.
func TestAWipedNodeCatchesUpWithoutGroup0(t *testing.T) {
	t.Parallel()
	c := e2e.StartSteadyCluster(t, lab.Config{Nodes: 10, Groups: 6})
	time.Sleep(2 * time.Second) // for a round of the controller, which ends the founding
	wiped := c.Nodes[9]
	for _, n := range c.Nodes[:3] {
		n.Kill()
	}
	e2e.NoError(t, errors.Join(wiped.Wipe(), wiped.Start()))
	e2e.NoError(t, within(30*time.Second, func() error { return wiped.Ready(t.Context()) }))
}

// replacedForAWhile starts a node without its volume, and stops it once that has replaced the real directory.
func replacedForAWhile(t *testing.T) (c *lab.Cluster, n *lab.Node, home []string) {
	c = e2e.StartCluster(t, lab.Config{Groups: 6, Prepare: e2e.WithFaults})
	n, home = c.Nodes[2], slices.Clone(c.Nodes[2].Argv)
	t.Cleanup(n.Forgive)
	n.Kill()
	e2e.SetFlag(n, "--dir", t.TempDir())
	e2e.NoError(t, n.Start())
	e2e.AwaitStatus(t, c.Nodes[0], func(s *admin.Status) bool { return e2e.SettledOn(5)(s) && s.Nodes[4].ID == 6 })
	n.Kill()
	e2e.AwaitStatus(t, c.Nodes[0], func(s *admin.Status) bool {
		return !slices.ContainsFunc(s.Groups, func(g admin.GroupStatus) bool { return g.Live != 4 })
	})
	e2e.SetFlag(n, "--dir", n.Dir)
	return c, n, home
}

func isWholeAgain(t *testing.T, c *lab.Cluster, n *lab.Node) {
	t.Helper()
	if err := within(20*time.Second, func() error {
		s, err := admin.Admin{}.Status(t.Context(), c.Nodes[0].Addr)
		if err == nil && slices.ContainsFunc(s.Groups, func(g admin.GroupStatus) bool { return g.Live < 5 }) {
			err = errors.New("groups have only four live voters")
		}
		return err
	}); err != nil {
		t.Errorf("%v; %s runs: %v; its last words: %s", err, n.Name, n.Running(), n.LogTail(1))
	}
}

// "Its addresses may change at any restart", as a container's do. The empty directory is gone for good.
func TestADirectoryIsPutBackAtANewAddress(t *testing.T) {
	t.Parallel()
	c, n, _ := replacedForAWhile(t)
	moveAddresses(n)
	e2e.NoError(t, n.Start())
	isWholeAgain(t, c, n)
}

// It is then started where it was told to be, and its peers' calls take 4 s to arrive.
func TestADirectoryThatIsPutBackIsCalledLate(t *testing.T) {
	t.Parallel()
	c, n, home := replacedForAWhile(t)
	moveAddresses(n)
	e2e.NoError(t, n.Start())
	select {
	case <-n.Ended():
	case <-time.After(10 * time.Second):
		n.Kill()
	}
	others := slices.Concat(c.Nodes[:2], c.Nodes[3:])
	e2e.Cut(t, others, []*lab.Node{n})
	time.Sleep(200 * time.Millisecond)
	n.Argv = home
	e2e.NoError(t, n.Start())
	time.Sleep(4 * time.Second)
	for _, other := range others {
		e2e.NoError(t, other.Suffer(fault.Conditions{}))
	}
	isWholeAgain(t, c, n)
}

// keepsNumber puts an empty directory in the place of the last node's while group 0 is down. It returns the old machine, which has yet to wake.
func keepsNumber(t *testing.T, c *lab.Cluster) (old *lab.Node) {
	n := c.Nodes[9]
	for _, n := range append(c.Nodes[:3:3], n) {
		n.Kill()
	}
	old = &lab.Node{Process: lab.Process{Name: n.Name, Dir: n.Dir + ".old", Log: n.Log + ".old", Argv: slices.Clone(n.Argv)}}
	t.Cleanup(old.Kill)
	e2e.SetFlag(old, "--dir", old.Dir)
	moveAddresses(old)
	e2e.NoError(t, errors.Join(os.Rename(n.Dir, old.Dir), n.Start()))
	e2e.AwaitLog(t, &n.Process, "keeps the number")
	for _, n := range c.Nodes[:3] {
		e2e.NoError(t, n.Start())
	}
	return old
}

// The successor came while group 0 was down, so it has the old machine's number. Two others of the cell are down, so its groups
// need it. It is away just as the old machine wakes: at an address of its own, and then under a host name that has moved.
func TestTheOldMachineWakesBesideASuccessorWithItsNumber(t *testing.T) {
	t.Parallel()
	c := e2e.StartSteadyCluster(t, lab.Config{Nodes: 10, Groups: 6})
	intact, n := e2e.PlantKeys(t, c), c.Nodes[9]
	old := keepsNumber(t, c)
	e2e.NoError(t, c.WaitServing(t.Context()))
	c.Nodes[7].Kill()
	c.Nodes[8].Kill()

	for range 2 {
		n.Kill()
		e2e.NoError(t, old.Start())
		time.Sleep(3 * time.Second) // for its peers to take it for the node
		e2e.NoError(t, n.Start())
		e2e.SetEverywhere(t, c, 5*time.Second, "still served")
		exitsSaying(t, old, "one that has replaced it")
		e2e.SetFlag(old, "--advertise-client", n.Addr)
		e2e.SetFlag(old, "--advertise-peer", n.Peer)
	}
	intact()
}

// The same, but one group is large and the links are slow. So the old machine is still that group's voter, and the successor that of others.
func TestTheOldMachineWakesInTheMiddleOfTheCopy(t *testing.T) {
	t.Parallel()
	known.Sometimes(t, 46, "a write was not served")
	c := e2e.StartSteadyCluster(t, lab.Config{Nodes: 10, Groups: 6, Prepare: e2e.WithFaults})
	s, err := admin.Admin{}.Status(t.Context(), c.Nodes[0].Addr)
	e2e.NoError(t, err)
	cell := func(g admin.GroupStatus) bool { return slices.Contains(g.Members, 10) }
	large := s.Groups[slices.IndexFunc(s.Groups, cell)].ID
	store, err := client.Dial(t.Context(), c.ClientOptions())
	e2e.NoError(t, err)
	defer store.Close()
	for i := range 16 {
		key := fmt.Sprintf("{%s}%d", e2e.KeysOfGroups(6)[large], i)
		if r := store.Do(t.Context(), client.Command{Kind: client.Set, Keys: []string{key}, Values: []string{strings.Repeat("x", 256<<10)}}); r.Outcome != client.Done {
			t.Fatalf("%s: %+v", key, r)
		}
	}
	limit := func(bytesPerSecond int) {
		for _, n := range c.Nodes[5:9] {
			e2e.NoError(t, n.Suffer(fault.Conditions{BytesPerSecond: bytesPerSecond}))
		}
	}
	// A follower that lagged could not catch up over such links, and the group would stop before the story has begun.
	e2e.AwaitStatus(t, c.Nodes[5], func(s *admin.Status) bool {
		return !slices.ContainsFunc(s.Groups, func(g admin.GroupStatus) bool { return g.Live < 5 || *g.Lag > 0 })
	})
	limit(50 << 10)
	old := keepsNumber(t, c)
	e2e.AwaitStatus(t, c.Nodes[5], func(s *admin.Status) bool {
		return slices.ContainsFunc(s.Groups, func(g admin.GroupStatus) bool { return cell(g) && g.Live == 5 })
	})
	c.Nodes[7].Kill()
	c.Nodes[8].Kill()
	limit(0)
	e2e.NoError(t, old.Start())

	// These are subtests, so that the known failure hides no other.
	serves := func(t *testing.T) { e2e.SetEverywhere(t, c, 5*time.Second, "three sound voters of each group are up") }
	t.Run("at once", serves)
	select { // until one has given way, each might serve its own groups for a moment
	case <-old.Ended():
	case <-c.Nodes[9].Ended():
	case <-time.After(10 * time.Second):
	}
	t.Run("later", serves)
	t.Run("a twin ends only to give way", func(t *testing.T) {
		for _, n := range []*lab.Node{old, c.Nodes[9]} {
			if err := n.Crashed(); err != nil && !strings.Contains(n.LogTail(10), "keep only one of the two") {
				t.Error(err)
			}
			n.Forgive()
		}
	})
}

// A name is removed, and later given to a new machine, which is then down. Two old directories bore it, of which the first was replaced by the second.
func TestARetiredNodeDoesNotOustALaterNamesake(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t, lab.Config{Groups: 6})
	via, replaced := c.Nodes[0], c.Nodes[4]
	replaced.Kill()
	retired := takeOver(t, c, replaced)
	e2e.AwaitStatus(t, via, e2e.SettledOn(5))
	_, err := c.Tappet(t.Context(), "node", "remove", via.Addr, retired.Name)
	e2e.NoError(t, err)
	exitsSaying(t, retired, "was removed")

	later := takeOver(t, c, retired)
	e2e.AwaitStatus(t, via, e2e.SettledOn(5))
	later.Kill()
	for _, old := range []*lab.Node{retired, replaced} {
		e2e.NoError(t, old.Start())
		exitsSaying(t, old, "was removed")
	}
	e2e.NoError(t, later.Start())
	e2e.AwaitStatus(t, via, func(s *admin.Status) bool { return e2e.SettledOn(5)(s) && s.Nodes[4].ID == 7 })
}
