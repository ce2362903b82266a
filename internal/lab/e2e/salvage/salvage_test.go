package salvage

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/ops/admin"
)

// Ten nodes are two cells, so that no directory has every group.
func TestAClusterThatIsKilledUnderLoadLosesNothing(t *testing.T) {
	t.Parallel()
	for _, nodes := range []int{1, 3, 5, 10} {
		t.Run(fmt.Sprint(nodes, " nodes"), func(t *testing.T) {
			c := start(t, nodes)
			s := sell(t, c)
			s.killAll(c)
			backup := s.wantAll(t, c, complete, witnessed(c.Nodes...)...)
			_, err := c.Tappet(t.Context(), "restore", "--verify", backup)
			e2e.NoError(t, err)
		})
	}
}

func TestCopiesAreSalvagedEvenAfterTheyWereStarted(t *testing.T) {
	t.Parallel()
	c := start(t, 3)
	s := sell(t, c)
	s.killAll(c)
	for _, n := range c.Nodes {
		n.Dir = copyOf(t, n)
		e2e.SetFlag(n, "--dir", n.Dir)
	}
	s.wantAll(t, c, complete, dirsOf(c.Nodes...)...)

	for _, n := range c.Nodes {
		e2e.NoError(t, n.Reboot())
		e2e.NoError(t, n.Start())
		e2e.AwaitStatus(t, n, func(*admin.Status) bool { return true })
	}
	refuses(t, c, "a node is running on", dirsOf(c.Nodes...)...)
	c.Each((*lab.Node).Kill)
	s.wantAll(t, c, complete, witnessed(c.Nodes...)...)
}

func TestAMajorityIsEnoughAndAMinorityIsNot(t *testing.T) {
	t.Parallel()
	c := start(t, 5)
	s := sell(t, c)
	behind := c.Nodes[:2]
	for _, n := range behind {
		n.Kill()
	}
	s.goOn(t)
	s.killAll(c)

	s.wantAll(t, c, complete, witnessed(c.Nodes[:3]...)...)
	s.wantAll(t, c, complete, dirsOf(c.Nodes[:4]...)...)
	e2e.Refuses(t, c, "exit status 3", "restore", "--verify", s.wantAll(t, c, unproven, dirsOf(c.Nodes[:3]...)...))

	refuses(t, c, "the replica of n3 is missing", witnessed(behind...)...)
	backup := salvage(t, c, "acknowledged writes may be missing", append(dirsOf(behind...), "--accept-loss")...)
	e2e.Refuses(t, c, "exit status 3", "restore", "--verify", backup)
	if s.missingFrom(t, backup) == 0 {
		t.Error("the minority was not behind, so the test shows nothing")
	}
}

// The old copy and the node that was down are a majority, and both lack the last sales.
func TestAnOldCopyIsNeverCalledComplete(t *testing.T) {
	t.Parallel()
	c := start(t, 3)
	s := sell(t, c)
	copied, behind, current := c.Nodes[0], c.Nodes[1], c.Nodes[2]
	copied.Kill()
	old := copyOf(t, copied)
	e2e.NoError(t, copied.Start())
	behind.Kill()
	s.goOn(t)
	s.killAll(c)

	refuses(t, c, "is not the directory on which its node last ran", "--witness-dir", copied.WitnessDir, old, behind.Dir)
	salvage(t, c, unproven, old, behind.Dir)
	s.wantAll(t, c, complete, old, behind.Dir, current.Dir)
	refuses(t, c, "copies of one node's directory", old, copied.Dir, behind.Dir)
}

func TestDamageCostsOnlyTheReplicasThatItTouches(t *testing.T) {
	t.Parallel()
	c := start(t, 3)
	s := sell(t, c)
	e2e.Eventually(t, func() error {
		for _, n := range c.Nodes {
			if len(filesOf(t, n.Dir, "[1-6]-*.snapshot")) < 6 {
				return fmt.Errorf("%s lacks some snapshots", n.Name)
			}
		}
		return nil
	})
	s.goOn(t)
	c.Nodes[0].Kill() // so the other two have every sale
	s.goOn(t)
	s.killAll(c)
	for _, pattern := range []string{"*.snapshot", "*.log"} {
		damaged := []string{copyOf(t, c.Nodes[1]), copyOf(t, c.Nodes[2])}
		for _, dir := range damaged {
			for _, file := range filesOf(t, dir, pattern) {
				e2e.NoError(t, os.Remove(file))
			}
		}
		s.wantAll(t, c, complete, append(witnessed(c.Nodes[0], c.Nodes[2]), damaged[0])...)
		s.wantAll(t, c, complete, append(damaged[1:], witnessed(c.Nodes[0], c.Nodes[1])...)...)
		refuses(t, c, "acknowledged writes may be missing", append(damaged, c.Nodes[0].Dir)...)
	}
}

func filesOf(t *testing.T, dir, pattern string) []string {
	files, err := filepath.Glob(filepath.Join(dir, "store", pattern))
	e2e.NoError(t, err)
	return files
}

func TestAClusterThatIsKilledWhileItGrowsLosesNothing(t *testing.T) {
	t.Parallel()
	c := start(t, 3)
	s := sell(t, c)
	for range 7 {
		_, err := c.Add(t.Context())
		e2e.NoError(t, err)
	}
	e2e.AwaitStatus(t, c.Nodes[0], func(status *admin.Status) bool {
		grown := slices.ContainsFunc(status.Groups, func(g admin.GroupStatus) bool { return len(g.Voters) > 3 })
		return len(status.Nodes) == 10 && grown && status.Unsettled > 0
	})
	s.killAll(c)
	s.wantAll(t, c, complete, dirsOf(c.Nodes...)...)
}

// The founders' directories look like a whole cluster of three, but their logs know better.
func TestTheFoundersOfAGrownClusterAreTooFew(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t, lab.Config{Nodes: 3, Groups: 2})
	s := sell(t, c)
	for range 2 {
		_, err := c.Add(t.Context())
		e2e.NoError(t, err)
	}
	e2e.AwaitStatus(t, c.Nodes[0], e2e.SettledOn(5))
	s.goOn(t)
	s.killAll(c)
	refuses(t, c, "the replica of n5 is missing", witnessed(c.Nodes[:2]...)...)
	s.wantAll(t, c, complete, witnessed(c.Nodes[2:]...)...)
}

func TestSlipsAreRefused(t *testing.T) {
	t.Parallel()
	c, other := start(t, 3), start(t, 3)
	c.Each((*lab.Node).Kill)
	other.Each((*lab.Node).Kill)
	refuses(t, c, "belongs to cluster", c.Nodes[0].Dir, other.Nodes[1].Dir)
	refuses(t, c, "cannot be read as a node's --dir", append(dirsOf(c.Nodes...), t.TempDir())...)
	refuses(t, c, "cannot be read as a node's --dir", c.Nodes[0].Log)
	e2e.Refuses(t, c, "the last argument must be a new directory", append([]string{"salvage"}, dirsOf(c.Nodes...)...)...)
}

// n1 applies a write wrongly, and saves the result in a snapshot with good checksums.
func TestAStateThatDiffersIsNotSalvaged(t *testing.T) {
	t.Parallel()
	faulty := e2e.BuildAltered(t, e2e.Alteration{
		File: "internal/core/kv/apply.go", Old: "func (s *State) put(e *Effect) {",
		New: `func (s *State) put(e *Effect) { if string(e.Value) == "sold" { e.Value = []byte("free") }`,
	})
	t.Run("no round has found it", func(t *testing.T) {
		c := stopDiffering(t, faulty, "off", level)
		wantSold(t, c, witnessed(c.Nodes...)...)
		refuses(t, c, "nothing shows which is right", witnessed(c.Nodes[:2]...)...) // B1564
	})
	t.Run("the sound replicas have no entry in common", func(t *testing.T) { // B3065
		c := stopDiffering(t, faulty, "off", behindOneSnapshot)
		wantSold(t, c, witnessed(c.Nodes...)...)
		refuses(t, c, "nothing shows which is right", witnessed(c.Nodes[:2]...)...)
	})
	t.Run("the third replica is far behind", func(t *testing.T) { // B2293
		c := stopDiffering(t, faulty, "off", farBehind)
		refuses(t, c, "nothing shows which is right", witnessed(c.Nodes...)...)
		wantSold(t, c, append(witnessed(c.Nodes[1:]...), "--accept-loss")...)
	})
	t.Run("a round has named it", func(t *testing.T) { // B1564
		c := stopDiffering(t, faulty, "1s", level)
		wantSold(t, c, append(witnessed(c.Nodes[:2]...), "--accept-loss")...)
		said, err := c.Tappet(t.Context(), "salvage", "--accept-loss", c.Nodes[0].Dir, filepath.Join(t.TempDir(), "backup"))
		if err != nil || !strings.Contains(string(said), outvoted) {
			t.Errorf("from that directory alone, salvage said %q, %v", said, err)
		}
	})
}

// A lag says where the third node's logs end.
type lag int

const (
	level             lag = iota // with the others'
	behindOneSnapshot            // before the second node's snapshots, but within the first one's logs
	farBehind                    // before the snapshots of both
)

func stopDiffering(t *testing.T, faulty, scrubEvery string, third lag) *lab.Cluster {
	c := start(t, 3)
	_, err := c.Tappet(t.Context(), "config", c.URL(c.Nodes[0].Addr), "scrub-every", scrubEvery)
	e2e.NoError(t, err)
	odd := c.Nodes[0]
	odd.Stop()
	odd.Argv[0] = faulty
	e2e.NoError(t, odd.Start())
	e2e.NoError(t, c.WaitServing(t.Context()))
	e2e.NoError(t, e2e.DialStore(t, c, client.Options{}).Set(t.Context(), "seat", "sold", 0))
	e2e.SetEverywhere(t, c, time.Minute, "sold")
	if scrubEvery != "off" {
		e2e.AwaitStatus(t, odd, func(s *admin.Status) bool {
			return !slices.ContainsFunc(s.Groups[1:], func(g admin.GroupStatus) bool { return len(g.Odd) == 0 || !g.Commits })
		})
	}
	awaitLevel := func() {
		e2e.AwaitStatus(t, odd, func(s *admin.Status) bool {
			return !slices.ContainsFunc(s.Groups, func(g admin.GroupStatus) bool { return g.Lag == nil || *g.Lag > 0 })
		})
	}
	if third == farBehind {
		c.Nodes[2].Kill()
		sellUntilSnapshots(t, c, c.Nodes[1])
	}
	sellUntilSnapshots(t, c, odd)
	switch third {
	case level:
		awaitLevel()
	case behindOneSnapshot:
		odd.Stop()
		e2e.SetFlag(odd, "--log-bytes", "1GiB")
		e2e.NoError(t, odd.Start())
		e2e.NoError(t, c.WaitServing(t.Context()))
		awaitLevel()
		c.Nodes[2].Kill()
		sellUntilSnapshots(t, c, c.Nodes[1])
	}
	for _, n := range slices.Backward(c.Nodes) { // Of equally new logs, the first is preferred.
		n.Kill()
	}
	return c
}

// sellUntilSnapshots goes on until the node has saved a checkpoint of each group with some of these sales, and then a little further.
func sellUntilSnapshots(t *testing.T, c *lab.Cluster, n *lab.Node) {
	s := sell(t, c)
	for range 2 { // The first may have been begun earlier.
		old := filesOf(t, n.Dir, "[1-6]-*")
		e2e.Eventually(t, func() error {
			for g := 1; g <= 6; g++ {
				if !slices.ContainsFunc(filesOf(t, n.Dir, fmt.Sprint(g, "-*.snapshot")), func(file string) bool { return !slices.Contains(old, file) }) {
					return fmt.Errorf("group %d has no new snapshot", g)
				}
			}
			return nil
		})
	}
	s.goOn(t)
	s.stop()
}

func wantSold(t *testing.T, c *lab.Cluster, args ...string) {
	backup := filepath.Join(t.TempDir(), "backup")
	_, err := c.Tappet(t.Context(), slices.Concat([]string{"salvage"}, args, []string{backup})...)
	e2e.NoError(t, err)
	store := e2e.DialStore(t, restored(t, backup), client.Options{})
	if got, _, err := store.Get(t.Context(), "seat"); got != "sold" {
		t.Errorf("the seat is %q, %v", got, err)
	}
}
