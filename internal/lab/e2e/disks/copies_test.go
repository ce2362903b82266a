package disks

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/disk"
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
)

// startWithFreeSeats founds a cluster as an operator would, since a dev cluster takes no notice of copies.
func startWithFreeSeats(t *testing.T, nodes int) *lab.Cluster {
	if disk.HomeOf(t.TempDir(), "").Directory == "" {
		e2e.Missing(t, errors.New("this file system gives directories no identity"))
	}
	c := e2e.StartCluster(t, lab.Config{Nodes: nodes, Groups: 2, MustBeNamed: true})
	e2e.SetEverywhere(t, c, time.Minute, "free")
	return c
}

// copyElsewhere has a node's next start be on a copy of its directory, as if on another machine.
func copyElsewhere(t *testing.T, n *lab.Node) (goBack func()) {
	n.Stop()
	home, copied := slices.Clone(n.Argv), t.TempDir()
	t.Cleanup(n.Kill) // before the copy is deleted
	e2e.NoError(t, os.CopyFS(copied, os.DirFS(n.Dir)))
	e2e.SetFlag(n, "--dir", copied)
	e2e.SetFlag(n, "--witness-dir", n.WitnessDir+"-elsewhere")
	return func() {
		n.Stop()
		n.Argv = home
	}
}

func requireNoAnswer(t *testing.T, c *lab.Cluster) {
	t.Helper()
	e2e.ReadEverywhere(t, c, 3*time.Second, "no value at all")
}

func TestACopyOfASingleNodeDoesNotStart(t *testing.T) {
	t.Parallel()
	c := startWithFreeSeats(t, 1)
	n := c.Nodes[0]
	goBack := copyElsewhere(t, n)
	e2e.Refuses(t, c, "tappet salvage", n.Argv[1:]...)
	goBack()
	e2e.Restart(t, c)
}

// If the copies sold a seat, the originals would sell it again.
func TestACopyOfAWholeClusterServesNothing(t *testing.T) {
	t.Parallel()
	c := startWithFreeSeats(t, 3)
	var returns []func()
	for _, n := range c.Nodes {
		returns = append(returns, copyElsewhere(t, n))
	}
	for range 2 { // a restart changes nothing
		c.Each((*lab.Node).Kill)
		for _, n := range c.Nodes {
			e2e.NoError(t, n.Start())
		}
		requireNoAnswer(t, c)
	}
	for _, n := range c.Nodes {
		e2e.AwaitLog(t, &n.Process, "as its directory is a copy")
		e2e.Refuses(t, c, "tappet salvage", "node", "vouch", "--force", c.URL(n.Addr))
	}
	requireNoAnswer(t, c)

	for _, goBack := range returns {
		goBack()
	}
	e2e.Restart(t, c)
}

func TestAClusterMovesOneNodeAtATimeAndLeavesNothingThatServes(t *testing.T) {
	t.Parallel()
	c := startWithFreeSeats(t, 3)
	var returns []func()
	for _, n := range c.Nodes {
		returns = append(returns, copyElsewhere(t, n))
		e2e.NoError(t, errors.Join(n.Start(), c.WaitServing(t.Context())))
	}
	e2e.SetEverywhere(t, c, time.Minute, "sold")
	c.Each((*lab.Node).Stop)
	e2e.Restart(t, c) // the copies are at home by now
	requireAllSold(t, c)

	for _, goBack := range returns {
		goBack()
	}
	for _, n := range c.Nodes {
		e2e.NoError(t, n.Start())
	}
	requireNoAnswer(t, c)
	for _, n := range c.Nodes {
		e2e.NoError(t, n.Reboot())
	}
	for _, n := range c.Nodes {
		e2e.NoError(t, n.Start())
	}
	requireNoAnswer(t, c)
}

// These are the steps of 'A lost majority' in the guide, with directories that are put back by copying.
func TestADirectoryThatIsPutBackIsNoCopy(t *testing.T) {
	t.Parallel()
	c := startWithFreeSeats(t, 1)
	n := c.Nodes[0]
	save := func() (putBack func()) {
		n.Stop()
		saved := t.TempDir()
		e2e.NoError(t, os.CopyFS(saved, os.DirFS(n.Dir)))
		return func() { e2e.NoError(t, errors.Join(n.Wipe(), os.CopyFS(n.Dir, os.DirFS(saved)), n.Start())) }
	}
	putBackOld := save()
	e2e.NoError(t, n.Reboot())
	putBackOld()
	e2e.Vouch(t, c, n)
	e2e.SetEverywhere(t, c, time.Minute, "sold")

	putBackNewest := save()
	putBackOld()
	e2e.AwaitLog(t, &n.Process, "not the one that it last ran on")
	putBackNewest()
	e2e.Eventually(t, func() error {
		_, err := c.Tappet(t.Context(), "node", "vouch", "--force", c.URL(n.Addr))
		return err
	})
	requireAllSold(t, c)
}

// Machines from one image, and volumes that were formatted in the same second, have a --dir that was born at the same time.
// Here one directory plays both.
func TestACopyIsNoticedInADirectoryFromTheSameImage(t *testing.T) {
	t.Parallel()
	c := startWithFreeSeats(t, 3)
	c.Each((*lab.Node).Stop)
	for _, n := range c.Nodes {
		store, original := filepath.Join(n.Dir, "store"), filepath.Join(n.Dir, "original")
		e2e.SetFlag(n, "--witness-dir", n.WitnessDir+"-elsewhere")
		e2e.NoError(t, errors.Join(os.Rename(store, original), os.CopyFS(store, os.DirFS(original)), n.Start()))
	}
	requireNoAnswer(t, c)
	for _, n := range c.Nodes {
		e2e.AwaitLog(t, &n.Process, "as its directory is a copy")
	}
}

// B160. A reboot stands for another machine with the same image, host name and paths.
func TestCopiesOnLikeMachinesWaitForAForcedVouch(t *testing.T) {
	t.Parallel()
	c := startWithFreeSeats(t, 3)
	c.Each((*lab.Node).Stop)
	for _, n := range c.Nodes {
		original := n.Dir + "-original"
		e2e.NoError(t, errors.Join(n.Reboot(), os.Rename(n.Dir, original), os.CopyFS(n.Dir, os.DirFS(original)), n.Start()))
	}
	requireNoAnswer(t, c)
	for _, n := range c.Nodes {
		e2e.AwaitLog(t, &n.Process, "these files are copies")
		e2e.Eventually(t, func() error {
			_, err := c.Tappet(t.Context(), "node", "vouch", "--force", c.URL(n.Addr))
			return err
		})
	}
	if e2e.ReadEverywhere(t, c, time.Minute, "free") > 0 {
		t.Error("some reads went unanswered")
	}
}
