package disks

import (
	"errors"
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

// Three of seven nodes were started without their volumes, so the groups that are on all three have stopped, and only those volumes
// can bring them back. The volumes are then mounted, by the operator or by the system, a little before the nodes are restarted.
func TestAVolumeThatIsMountedUnderARunningNodeIsKept(t *testing.T) {
	t.Parallel()
	for name, stopFirst := range map[string]bool{"control, stopped first": true, "still running": false} {
		t.Run(name, func(t *testing.T) {
			c := e2e.StartSteadyCluster(t, lab.Config{Nodes: 7, Groups: 12, Flags: []string{"--log-bytes", "1MiB"}})
			e2e.SetEverywhere(t, c, 10*time.Second, "sold")
			time.Sleep(2 * time.Second) // for a round of the controller, which ends the founding
			s := e2e.AwaitStatus(t, c.Nodes[0], e2e.SettledOn(7))
			late, onAll := threeThatSpareGroup0(t, s)
			var nodes []*lab.Node
			for _, id := range late {
				nodes = append(nodes, c.Nodes[id-1])
			}
			for _, n := range nodes {
				t.Cleanup(n.Forgive)
				n.Kill()
			}
			for _, n := range nodes {
				e2e.NoError(t, errors.Join(os.Rename(n.Dir, n.Dir+".volume"), n.Start()))
			}
			via := c.Nodes[slices.IndexFunc(c.Nodes, func(n *lab.Node) bool { return !slices.Contains(nodes, n) })]
			e2e.AwaitStatus(t, via, func(s *admin.Status) bool { return s.Nodes[len(s.Nodes)-1].ID == 10 && s.Unsettled == len(onAll) })

			for _, n := range nodes { // a mount does just this to a path
				if stopFirst {
					n.Stop()
				}
				n.Pause()
				e2e.NoError(t, errors.Join(os.Rename(n.Dir, n.Dir+".covered"), os.Rename(n.Dir+".volume", n.Dir)))
				n.Resume()
			}
			store := e2e.DialStore(t, c, client.Options{Timeout: 2 * time.Second})
			for group, key := range e2e.KeysOfGroups(12) { // the other groups go on selling
				for range 10 {
					if !slices.Contains(onAll, group) {
						_ = store.Set(t.Context(), key, strings.Repeat("v", 30_000), 0)
					}
				}
			}
			for _, n := range nodes {
				n.Stop()
			}
			for _, n := range nodes {
				e2e.NoError(t, n.Start())
			}
			if unanswered := e2e.ReadEverywhere(t, c, 30*time.Second, "sold"); unanswered > 0 {
				t.Errorf("no disk failed, but %d of 600 sold seats cannot be read; groups %v were on all three. %s", unanswered, onAll, nodes[0].LogTail(1))
			}
		})
	}
}

// Five machines boot, and their volumes are mounted just after their nodes have started. The start script then runs init.
func TestInitSparesVolumesThatCameLate(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t, lab.Config{Groups: 6})
	e2e.SetEverywhere(t, c, 10*time.Second, "sold")
	c.Each((*lab.Node).Kill)
	for _, n := range c.Nodes {
		t.Cleanup(n.Forgive)
		e2e.NoError(t, errors.Join(os.Rename(n.Dir, n.Dir+".volume"), n.Start()))
	}
	for _, n := range c.Nodes {
		e2e.Eventually(t, func() error { return admin.Admin{}.Call(t.Context(), n.Addr, "identify", nil, nil) })
		e2e.NoError(t, errors.Join(os.Rename(n.Dir, n.Dir+".covered"), os.Rename(n.Dir+".volume", n.Dir)))
	}
	if _, err := c.Tappet(t.Context(), append([]string{"init", "--timeout", "5s"}, c.Addrs()...)...); err == nil {
		t.Error("init founded a cluster in the directories that are covered")
	}
	c.Each((*lab.Node).Kill)
	for _, n := range c.Nodes {
		n.Forgive()
		e2e.NoError(t, n.Start())
	}
	if err := c.WaitServing(t.Context()); err != nil {
		t.Fatalf("no node was empty, but init has replaced their member files, of which there is no other copy: %s", c.Nodes[0].LogTail(1))
	}
	e2e.ReadEverywhere(t, c, 10*time.Second, "sold")
}

// threeThatSpareGroup0 returns three nodes that are no majority of group 0, and the groups that are on all of them.
func threeThatSpareGroup0(t *testing.T, s *admin.Status) (three []placement.NodeID, onAll []placement.GroupID) {
	for _, g := range s.Groups[1:] {
		three = slices.Clone(g.Members)
		slices.SortStableFunc(three, func(a, b placement.NodeID) int {
			return slices.Index(s.Groups[0].Members, a) - slices.Index(s.Groups[0].Members, b)
		})
		if three = three[:3]; !slices.Contains(s.Groups[0].Members, three[0]) {
			break
		}
	}
	for _, g := range s.Groups {
		if !slices.ContainsFunc(three, func(id placement.NodeID) bool { return !slices.Contains(g.Members, id) }) {
			onAll = append(onAll, g.ID)
		}
	}
	if len(onAll) == 0 || onAll[0] == placement.Meta {
		t.Fatalf("no three nodes will do in %+v", s.Groups)
	}
	return three, onAll
}

func TestANodeEndsOnceItsPathLeadsElsewhere(t *testing.T) {
	t.Parallel()
	n := e2e.StartCluster(t, lab.Config{Nodes: 1, Groups: 2}).Nodes[0]
	e2e.NoError(t, errors.Join(os.Rename(n.Dir, n.Dir+".covered"), os.Mkdir(n.Dir, 0o700)))
	e2e.AwaitLog(t, &n.Process, "is not the one that this process opened")
	<-n.Ended()
	n.Forgive()
	if made, _ := os.ReadDir(n.Dir); len(made) > 0 {
		t.Errorf("it has made %v there", made)
	}
}

func TestASoleNodeDoesNotStartWithoutItsStore(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t, lab.Config{Nodes: 1, Groups: 2})
	n, store := c.Nodes[0], filepath.Join(c.Nodes[0].Dir, "store")
	e2e.PlantKeys(t, c)
	time.Sleep(2 * time.Second) // for a round of the controller, which ends the founding
	n.Kill()
	e2e.NoError(t, errors.Join(os.Rename(store, n.Dir+".store"), n.Start()))
	select {
	case <-n.Ended():
		n.Forgive()
	case <-time.After(5 * time.Second):
		made, _ := filepath.Glob(filepath.Join(store, "*"))
		t.Errorf("it runs, has made %d new files in place of the missing ones, and says: %v", len(made), n.Ready(t.Context()))
	}
}

// The default witness directory, /dev/shm/tappet-UID, can be made first by any local user.
// A link in it would have the node overwrite the start of any file that it can write.
func TestAWitnessDirectoryOfAnotherUserIsRefused(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t, lab.Config{Nodes: 1, Groups: 2})
	n := c.Nodes[0]
	n.Kill()
	const text = "only the node's user may write this file\n"
	victim := filepath.Join(t.TempDir(), "victim")
	e2e.NoError(t, os.WriteFile(victim, []byte(text), 0o600))

	e2e.NoError(t, os.Chmod(n.WitnessDir, 0o777))
	_ = os.Chown(n.WitnessDir, 65534, 65534) // if the test may
	notes, _ := filepath.Glob(filepath.Join(n.WitnessDir, "*"))
	e2e.NoError(t, errors.Join(os.Remove(notes[0]), os.Symlink(victim, notes[0])))
	e2e.NoError(t, n.Start())
	e2e.AwaitLog(t, &n.Process, "give --witness-dir")
	<-n.Ended()
	n.Forgive()
	if now, _ := os.ReadFile(victim); string(now) != text {
		t.Errorf("the file now reads %q", now)
	}
}

// A replacement is started on a directory that has some other program's "store".
// If the node took that for a damaged one of its own, it would set it aside, and delete it after its next start.
func TestAStoreThatWasNeverTappetsIsRefused(t *testing.T) {
	t.Parallel()
	const text = "not Tappet's"
	c := e2e.StartCluster(t, lab.Config{Nodes: 3, Groups: 2})
	n := c.Nodes[2]
	store := filepath.Join(n.Dir, "store")
	e2e.NoError(t, errors.Join(n.Wipe(), os.MkdirAll(store, 0o700), os.WriteFile(filepath.Join(store, "payments.db"), []byte(text), 0o600)))
	for range 2 {
		e2e.NoError(t, n.Start())
		select {
		case <-n.Ended():
		case <-time.After(12 * time.Second):
			t.Error("the node runs")
		}
		n.Kill()
		n.Forgive()
	}
	if kept, _ := filepath.Glob(filepath.Join(store, "payments.db")); len(kept) == 0 {
		t.Errorf("store/payments.db is gone:\n%s", n.LogTail(1))
	}
}
