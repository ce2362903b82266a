package archiving

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/cluster"
	"github.com/harrowgate/tappet/internal/core/archive"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/disk/wal"
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/lab/known"
	"github.com/harrowgate/tappet/internal/ops/admin"
	"github.com/harrowgate/tappet/internal/ops/place"
)

// These tests are of rules A9 and A10. A dev cluster cannot tell a copy of its directory from the original, so such a copy stands for the snapshot of a volume.

const givenUp = "has given up its archive"

func copyOf(t *testing.T, n *lab.Node) string {
	dir := filepath.Join(t.TempDir(), "copy")
	e2e.NoError(t, os.CopyFS(dir, os.DirFS(n.Dir)))
	return dir
}

// startClone runs a single node's directory on other addresses.
func startClone(t *testing.T, c *lab.Cluster, dir string) *lab.Node {
	clone := &lab.Node{Process: lab.Process{Name: "clone", Dir: dir, Log: dir + ".log"}}
	for _, addr := range []*string{&clone.Addr, &clone.Peer, &clone.HTTP} {
		var err error
		*addr, err = lab.FreeAddr(0)
		e2e.NoError(t, err)
	}
	clone.Argv = []string{e2e.Binary, "serve", "--name", c.Nodes[0].Name, "--dir", dir, "--witness-dir", t.TempDir(), "--listen", clone.Addr, "--peer", clone.Peer, "--http", clone.HTTP}
	e2e.NoError(t, clone.Start())
	t.Cleanup(clone.Kill)
	e2e.Vouch(t, c, clone)
	e2e.AwaitStatus(t, clone, (*admin.Status).Serves)
	return clone
}

func awaitGivenUp(t *testing.T, n *lab.Node) {
	t.Helper()
	e2e.AwaitStatus(t, n, func(s *admin.Status) bool { return s.Archive != nil && strings.Contains(s.Archive.String(), givenUp) })
}

// expectLatest requires that the archive's latest state has just one of the keys "original" and "clone".
func expectLatest(t *testing.T, dir place.Directory, key string) {
	t.Helper()
	empty := e2e.StartCluster(t, lab.Config{Nodes: 1, Groups: 1})
	_, err := empty.Tappet(t.Context(), "restore", "--at", "latest", empty.Nodes[0].Addr, string(dir))
	e2e.NoError(t, e2e.ExceptLoose(err))
	for _, name := range []string{"original", "clone"} {
		if found := e2e.AskLeader(t, empty, "EXISTS", name).Int == 1; found != (name == key) {
			t.Errorf("the archive has the key %q: %v", name, found)
		}
	}
}

func TestACloneLeavesTheArchiveToItsOriginal(t *testing.T) {
	t.Parallel()
	for _, copiedWhile := range []string{"on", "off"} {
		t.Run(copiedWhile, func(t *testing.T) {
			t.Parallel()
			c, dir := startArchived(t, lab.Config{Nodes: 1, Groups: 2})
			if copiedWhile == "off" {
				set(t, c, "archive", "off")
			}
			c.Nodes[0].Stop()
			copied := copyOf(t, c.Nodes[0])
			e2e.Restart(t, c)
			set(t, c, "archive", string(dir))
			e2e.AskLeader(t, c, "SET", "original", "1")
			awaitArchived(t, c)

			clone := startClone(t, c, copied)
			_, err := e2e.AskNode(t, clone.Addr, "SET", "clone", "1")
			e2e.NoError(t, err)
			if copiedWhile == "off" { // This gives the clone a later history than its original's.
				tappet(t, c, "config", clone.Addr, "archive", filepath.Join(t.TempDir(), "other"))
				tappet(t, c, "config", clone.Addr, "archive", string(dir))
			}
			awaitGivenUp(t, clone)
			tappet(t, c, "config", clone.Addr, "archive", "off")
			e2e.Refuses(t, c, givenUp, "config", clone.Addr, "archive", string(dir))
			awaitArchived(t, c)
			expectLatest(t, dir, "original")
		})
	}
}

// listing returns the names of all that a place holds.
func listing(t *testing.T, dir place.Directory) []string {
	names, err := place.Shelf{Context: t.Context(), Place: dir}.Names("")
	e2e.NoError(t, err)
	return names
}

func TestACloneLeavesTheArchiveToAnOriginalThatIsDown(t *testing.T) {
	t.Parallel()
	for _, history := range []string{"same", "new"} {
		t.Run(history, func(t *testing.T) {
			t.Parallel()
			c, dir := startArchived(t, lab.Config{Nodes: 1, Groups: 2})
			e2e.AskLeader(t, c, "SET", "original", "1")
			awaitArchived(t, c)
			c.Nodes[0].Stop()
			before, clone := listing(t, dir), startClone(t, c, copyOf(t, c.Nodes[0]))
			_, err := e2e.AskNode(t, clone.Addr, "SET", "clone", "1")
			e2e.NoError(t, err)
			if history == "new" {
				tappet(t, c, "config", clone.Addr, "archive", filepath.Join(t.TempDir(), "other"))
				tappet(t, c, "config", clone.Addr, "archive", string(dir))
			}
			now := time.Now()
			e2e.AwaitStatus(t, clone, func(s *admin.Status) bool {
				return s.Archive != nil && (strings.Contains(s.Archive.String(), "may be a clone") || s.Archive.Through.After(now))
			})
			if after := listing(t, dir); !slices.Equal(before, after) {
				t.Fatalf("the clone has changed the place from %q to %q", before, after)
			}
			e2e.Restart(t, c)
			awaitArchived(t, c)
			expectLatest(t, dir, "original")
		})
	}
}

func TestACloneAtTheOriginalsAddressesLeavesItsArchiveAlone(t *testing.T) {
	known.Bug(t, 2042, `the archive has the key "clone": true`)
	t.Parallel()
	c, dir := startArchived(t, lab.Config{Nodes: 1, Groups: 2})
	node := c.Nodes[0]
	e2e.AskLeader(t, c, "SET", "original", "1")
	node.Stop()
	node.Argv[slices.Index(node.Argv, "--dir")+1] = copyOf(t, node)
	e2e.NoError(t, node.Reboot())
	e2e.NoError(t, node.Start())
	e2e.Vouch(t, c, node)
	e2e.AskLeader(t, c, "SET", "clone", "1")
	awaitArchived(t, c)
	expectLatest(t, dir, "original")
}

// The original's marks and logs are ahead of the clone's here, so nothing in them has gone back.
func TestAClusterDoesNotGoOnWithWhatItsCloneHasArchived(t *testing.T) {
	t.Parallel()
	c, dir := startArchived(t, lab.Config{Nodes: 3, Groups: 2})
	var originals, clones []string
	c.Each((*lab.Node).Stop)
	for _, n := range c.Nodes {
		originals, clones = append(originals, n.Dir), append(clones, copyOf(t, n))
	}
	runOn := func(dirs []string) {
		c.Each((*lab.Node).Stop)
		for i, n := range c.Nodes {
			n.Argv[slices.Index(n.Argv, "--dir")+1] = dirs[i]
			e2e.NoError(t, n.Reboot())
		}
		e2e.Restart(t, c)
	}
	putBack := e2e.Hide(t, filepath.Join(string(dir), archive.LabelName))
	runOn(originals)
	e2e.AskLeader(t, c, "SET", "original", "1")
	time.Sleep(8 * time.Second)
	c.Each((*lab.Node).Stop)
	putBack()
	runOn(clones)
	e2e.AskLeader(t, c, "SET", "clone", "1")
	awaitArchived(t, c)
	c.Each((*lab.Node).Stop)
	before := listing(t, dir)

	runOn(originals)
	awaitGivenUp(t, c.Nodes[0])
	if after := listing(t, dir); !slices.Equal(before, after) {
		t.Errorf("the cluster has mixed its own objects with its clone's: the place had %q, and has %q", before, after)
	}
	expectUnbroken(t, dir, place.SecretKeys{})
	expectArchivedElsewhere(t, c)
}

// Its log would otherwise reuse indexes that the archive has, with other entries. It cannot know that it is not a clone.
func TestANodeThatHasGoneBackGivesUpItsArchive(t *testing.T) {
	t.Parallel()
	c, dir := startArchived(t, lab.Config{Nodes: 1, Groups: 2})
	node := c.Nodes[0]
	node.Stop()
	old := copyOf(t, node)
	e2e.Restart(t, c)
	e2e.PlantKeys(t, c)
	e2e.AskLeader(t, c, "SET", "original", "1")
	awaitArchived(t, c)

	e2e.NoError(t, node.Reboot())
	e2e.NoError(t, os.RemoveAll(node.Dir))
	e2e.NoError(t, os.CopyFS(node.Dir, os.DirFS(old)))
	e2e.NoError(t, node.Start())
	e2e.Vouch(t, c, node)
	awaitGivenUp(t, node)
	awaitHistories(t, dir, 1)
	expectUnbroken(t, dir, place.SecretKeys{})
	expectLatest(t, dir, "original")
	expectArchivedElsewhere(t, c)
}

func expectArchivedElsewhere(t *testing.T, c *lab.Cluster) {
	t.Helper()
	other := filepath.Join(t.TempDir(), "other")
	set(t, c, "archive", other)
	awaitArchived(t, c)
	expectUnbroken(t, place.Directory(other), place.SecretKeys{})
}

// B3648 and B3649. No manifest is written while the nodes move.
func TestAClusterThatHasMovedNodeByNodeKeepsItsArchive(t *testing.T) {
	t.Parallel()
	c, dir := startArchived(t, lab.Config{Nodes: 3, Groups: 2})
	set(t, c, "archive", "off")
	for _, n := range c.Nodes {
		n.Stop()
		var err error
		n.Peer, err = lab.FreeAddr(0)
		e2e.NoError(t, err)
		e2e.SetFlag(n, "--peer", n.Peer)
		e2e.NoError(t, n.Start())
		e2e.Eventually(t, func() error { // The next node stays until the cluster has seen this one move.
			_, m, err := cluster.ReadRecord(wal.OS{}, n.Dir)
			if err == nil && !slices.ContainsFunc(m.Archive.Fleet.Machines[:], func(at placement.Machine) bool { return strings.HasPrefix(at.Address, n.Peer+" ") }) {
				return fmt.Errorf("the fleet lacks %s", n.Peer)
			}
			return err
		})
		e2e.AwaitStatus(t, n, (*admin.Status).Serves)
	}
	set(t, c, "archive", string(dir))
	awaitArchived(t, c)
}
