package disks

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/lab/fault"
	"github.com/harrowgate/tappet/internal/ops/admin"
)

func catchingUp(n admin.NodeStatus) (groups int) {
	for reason, in := range n.Waiting {
		if strings.Contains(reason, "to catch up") {
			groups += len(in)
		}
	}
	return groups
}

// One disk is wiped and one goes back to before some groups moved. The two nodes that have the sale are then away.
func TestARollbackAfterAMoveAndAWipeLosesNothing(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t, lab.Config{Groups: 12, Prepare: e2e.WithFaults})
	n1, n2, n3, n4, n5 := c.Nodes[0], c.Nodes[1], c.Nodes[2], c.Nodes[3], c.Nodes[4]
	e2e.SetEverywhere(t, c, time.Minute, "free")
	n4.Kill()
	backup := t.TempDir()
	e2e.NoError(t, errors.Join(os.CopyFS(backup, os.DirFS(n4.Dir)), n4.Start(), c.WaitServing(t.Context())))

	n2.Kill()
	n5.Kill()
	n6, err := c.Add(t.Context())
	e2e.NoError(t, err)
	e2e.AwaitStatus(t, n1, func(s *admin.Status) bool { return len(s.Nodes) == 6 && s.Unsettled == 0 && s.Nodes[5].Replicas > 0 })
	e2e.SetEverywhere(t, c, time.Minute, "sold")

	n3.Kill() // it keeps its id, so its new replicas and its lost ones are on one node
	e2e.NoError(t, os.RemoveAll(filepath.Join(n3.Dir, "store")))
	e2e.NoError(t, errors.Join(n3.Suffer(fault.Conditions{SyncDelay: 700 * time.Millisecond}), n3.Start()))
	e2e.AwaitStatus(t, n1, func(s *admin.Status) bool { return catchingUp(s.Nodes[2]) > 0 })
	time.Sleep(500 * time.Millisecond) // for leaders to address it, but not for its disk to take a snapshot
	n1.Kill()
	n6.Kill()
	e2e.NoError(t, errors.Join(n4.Reboot(), n4.RollBack(backup), n3.Suffer(fault.Conditions{})))
	e2e.NoError(t, errors.Join(n2.Start(), n4.Start(), n5.Start()))
	e2e.ReadEverywhere(t, c, 8*time.Second, "sold")

	e2e.NoError(t, errors.Join(n1.Start(), n6.Start()))
	if unanswered := e2e.ReadEverywhere(t, c, time.Minute, "sold"); unanswered > 0 {
		t.Errorf("%d reads went unanswered with every node back", unanswered)
	}
}

// A rebooted node is still catching up when two others are lost. Three whole disks are left.
func TestVouchingServesANodeThatWasCatchingUp(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t, lab.Config{Prepare: e2e.WithFaults})
	n3, value := c.Nodes[2], strings.Repeat("x", 100_000)
	e2e.NoError(t, n3.Reboot())
	e2e.SetEverywhere(t, c, time.Minute, value)
	e2e.NoError(t, errors.Join(n3.Suffer(fault.Conditions{SyncDelay: 100 * time.Millisecond}), n3.Start()))
	e2e.AwaitStatus(t, c.Nodes[3], func(s *admin.Status) bool { return catchingUp(s.Nodes[2]) > 0 })
	time.Sleep(300 * time.Millisecond)
	c.Nodes[0].Kill()
	c.Nodes[1].Kill()
	e2e.NoError(t, n3.Suffer(fault.Conditions{}))

	out, err := c.Tappet(t.Context(), "node", "vouch", n3.Addr)
	if err != nil || !strings.Contains(string(out), "now trusts its disk") {
		t.Fatalf("%v: %s", err, out)
	}
	if unanswered := e2e.ReadEverywhere(t, c, 20*time.Second, value); unanswered > 0 {
		t.Errorf("%d reads went unanswered after the operator's word", unanswered)
	}
}

// The nodes run for a while with another witness directory, and then with the first again.
func TestAnOldWitnessCondemnsNoDisk(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t, lab.Config{Nodes: 3, Groups: 4, Flags: []string{"--log-bytes", "1MiB"}})
	intact := e2e.PlantKeys(t, c)
	restart := func(witnessDir func(*lab.Node) string) {
		c.Each((*lab.Node).Stop)
		for _, n := range c.Nodes {
			e2e.SetFlag(n, "--witness-dir", witnessDir(n))
			e2e.NoError(t, n.Start())
		}
		e2e.NoError(t, c.WaitServing(t.Context()))
	}
	restart(func(n *lab.Node) string { return n.WitnessDir + "-other" })
	for range 20 { // until the log that the first witness knows has been released
		e2e.SetEverywhere(t, c, time.Minute, strings.Repeat("x", 1000))
		time.Sleep(100 * time.Millisecond)
	}
	restart(func(n *lab.Node) string { return n.WitnessDir })
	intact()
	if slices.ContainsFunc(c.Nodes, func(n *lab.Node) bool { return strings.Contains(n.LogTail(1000), "level=ERROR") }) {
		t.Error("a node complains of a healthy disk")
	}
}

// n3 is frozen, an operator starts another machine under its name, and then the old one wakes.
func TestAReplacedNodeThatWakesExits(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t, lab.Config{Groups: 20})
	intact, old := e2e.PlantKeys(t, c), c.Nodes[2]
	old.Pause()
	e2e.AwaitStatus(t, c.Nodes[0], func(s *admin.Status) bool { return !s.Nodes[2].Up })
	successor, err := c.AddAs(t.Context(), old.Name)
	e2e.NoError(t, err)
	e2e.NoError(t, successor.Await(t.Context(), successor.Ready))

	for _, wake := range []func(){old.Resume, func() { e2e.NoError(t, old.Start()) }} {
		wake()
		e2e.SetEverywhere(t, c, 5*time.Second, "still served")
		select {
		case <-old.Ended():
		case <-time.After(30 * time.Second):
			t.Fatal("the old machine goes on")
		}
		old.Forgive()
		if !strings.Contains(old.LogTail(3), "has been replaced") || !successor.Running() {
			t.Fatalf("the wrong one ended, or did not say why:\n%s", old.LogTail(10))
		}
	}
	c.Nodes = slices.Delete(c.Nodes, 2, 3)
	e2e.NoError(t, c.WaitServing(t.Context()))
	c.Nodes[0].Kill()
	c.Nodes[1].Kill()
	intact()
}

// The directory must be set aside, and there is no room for a new one.
func TestADamagedFullDiskWaitsForRoomAndIsTidied(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t, lab.Config{Nodes: 3, Groups: 4, Prepare: e2e.WithFaults})
	intact, n := e2e.PlantKeys(t, c), c.Nodes[2]
	n.Kill()
	e2e.NoError(t, os.WriteFile(filepath.Join(n.Dir, "store", "identity"), []byte("damaged"), 0o600))
	e2e.NoError(t, errors.Join(n.Suffer(fault.Conditions{DiskFull: true}), n.Start()))
	e2e.AwaitLog(t, &n.Process, "once there is room")
	setAside := func() []string { names, _ := filepath.Glob(filepath.Join(n.Dir, "*set-aside*")); return names }
	if len(setAside()) != 1 {
		t.Fatalf("the damaged files are in %v", setAside())
	}
	e2e.NoError(t, n.Suffer(fault.Conditions{}))
	e2e.AwaitLog(t, &n.Process, "deletes the damaged files")
	if len(setAside()) != 0 {
		t.Errorf("%v is still there", setAside())
	}
	c.Nodes[0].Kill()
	intact()
}

// No machine reboots. The first machine's witness has been idle, so it vouches for the directory that was left there.
func TestANodeThatGoesBackToItsOldMachineDoesNotCount(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t, lab.Config{Groups: 6})
	n1, n2, n3, n4, n5 := c.Nodes[0], c.Nodes[1], c.Nodes[2], c.Nodes[3], c.Nodes[4]
	e2e.SetEverywhere(t, c, time.Minute, "free")
	n3.Kill()
	home, copied := slices.Clone(n3.Argv), t.TempDir()
	e2e.NoError(t, os.CopyFS(copied, os.DirFS(n3.Dir)))
	e2e.SetFlag(n3, "--dir", copied)
	e2e.SetFlag(n3, "--witness-dir", n3.WitnessDir+"-elsewhere")
	e2e.NoError(t, errors.Join(n3.Start(), c.WaitServing(t.Context())))

	n4.Kill()
	n5.Kill()
	e2e.SetEverywhere(t, c, time.Minute, "sold")
	c.Each((*lab.Node).Kill)
	n3.Argv = home
	e2e.NoError(t, errors.Join(n3.Start(), n4.Start(), n5.Start()))
	e2e.ReadEverywhere(t, c, 5*time.Second, "sold")
	e2e.AwaitLog(t, &n3.Process, "a copy of this disk has run since")

	e2e.NoError(t, errors.Join(n1.Start(), n2.Start()))
	if unanswered := e2e.ReadEverywhere(t, c, time.Minute, "sold"); unanswered > 0 {
		t.Errorf("%d reads went unanswered with every node back", unanswered)
	}
}
