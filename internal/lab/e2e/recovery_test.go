package e2e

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
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/fault"
	"github.com/harrowgate/tappet/internal/ops/admin"
)

func withFaults(n *lab.Node) { setFlag(n, "--unsafe-faults", n.Dir+".faults") }

// doEverywhere runs a command on enough keys to reach every group, and returns the results.
func doEverywhere(t *testing.T, c *lab.Cluster, patience time.Duration, command client.Command) []client.Result {
	t.Helper()
	store, err := client.Dial(t.Context(), client.Options{Addrs: c.Addrs()})
	noError(t, err)
	defer store.Close()
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	const keys = 600
	results := make(chan client.Result, keys)
	for i := range keys {
		command := command
		command.Keys = []string{fmt.Sprint("seat:", i)}
		go func() { results <- store.Do(ctx, command) }()
	}
	all := make([]client.Result, keys)
	for i := range all {
		all[i] = <-results
	}
	return all
}

func setEverywhere(t *testing.T, c *lab.Cluster, patience time.Duration, value string) {
	t.Helper()
	for _, r := range doEverywhere(t, c, patience, client.Command{Kind: client.Set, Values: []string{value}}) {
		if r.Outcome != client.Done {
			t.Fatalf("a write was not served within %v: %+v", patience, r)
		}
	}
}

// readEverywhere fails on any other value, and returns how many reads went unanswered.
func readEverywhere(t *testing.T, c *lab.Cluster, patience time.Duration, value string) (unanswered int) {
	t.Helper()
	for _, r := range doEverywhere(t, c, patience, client.Command{Kind: client.Get}) {
		if r.Outcome != client.Done {
			unanswered++
		} else if r.Saw[0].Data != value {
			t.Fatalf("a read saw %.20q after %.20q was acknowledged", r.Saw[0].Data, value)
		}
	}
	return unanswered
}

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
	c := startCluster(t, lab.Config{Groups: 12, Prepare: withFaults})
	n1, n2, n3, n4, n5 := c.Nodes[0], c.Nodes[1], c.Nodes[2], c.Nodes[3], c.Nodes[4]
	setEverywhere(t, c, time.Minute, "free")
	n4.Kill()
	backup := t.TempDir()
	noError(t, errors.Join(os.CopyFS(backup, os.DirFS(n4.Dir)), n4.Start(), c.WaitServing(t.Context())))

	n2.Kill()
	n5.Kill()
	n6, err := c.Add(t.Context())
	noError(t, err)
	awaitStatus(t, n1, func(s *admin.Status) bool { return len(s.Nodes) == 6 && s.Unsettled == 0 && s.Nodes[5].Replicas > 0 })
	setEverywhere(t, c, time.Minute, "sold")

	n3.Kill() // it keeps its id, so its new replicas and its lost ones are on one node
	noError(t, os.RemoveAll(filepath.Join(n3.Dir, "store")))
	noError(t, errors.Join(fault.Impose(n3.Dir+".faults", fault.Conditions{Serial: 1, SyncDelay: 700 * time.Millisecond}), n3.Start()))
	awaitStatus(t, n1, func(s *admin.Status) bool { return catchingUp(s.Nodes[2]) > 0 })
	time.Sleep(500 * time.Millisecond) // for leaders to address it, but not for its disk to take a snapshot
	n1.Kill()
	n6.Kill()
	noError(t, errors.Join(n4.Wipe(), n4.Reboot(), os.CopyFS(n4.Dir, os.DirFS(backup)), fault.Impose(n3.Dir+".faults", fault.Conditions{Serial: 2})))
	noError(t, errors.Join(n2.Start(), n4.Start(), n5.Start()))
	readEverywhere(t, c, 8*time.Second, "sold")

	noError(t, errors.Join(n1.Start(), n6.Start()))
	if unanswered := readEverywhere(t, c, time.Minute, "sold"); unanswered > 0 {
		t.Errorf("%d reads went unanswered with every node back", unanswered)
	}
}

// A rebooted node is still catching up when two others are lost. Three whole disks are left.
func TestVouchingServesANodeThatWasCatchingUp(t *testing.T) {
	c := startCluster(t, lab.Config{Prepare: withFaults})
	n3, value := c.Nodes[2], strings.Repeat("x", 100_000)
	noError(t, n3.Reboot())
	setEverywhere(t, c, time.Minute, value)
	noError(t, errors.Join(fault.Impose(n3.Dir+".faults", fault.Conditions{Serial: 1, SyncDelay: 100 * time.Millisecond}), n3.Start()))
	awaitStatus(t, c.Nodes[3], func(s *admin.Status) bool { return catchingUp(s.Nodes[2]) > 0 })
	time.Sleep(300 * time.Millisecond)
	c.Nodes[0].Kill()
	c.Nodes[1].Kill()
	noError(t, fault.Impose(n3.Dir+".faults", fault.Conditions{Serial: 2}))

	out, err := c.Tappet(t.Context(), "node", "vouch", n3.Addr)
	if err != nil || !strings.Contains(string(out), "now trusts its disk") {
		t.Fatalf("%v: %s", err, out)
	}
	if unanswered := readEverywhere(t, c, 20*time.Second, value); unanswered > 0 {
		t.Errorf("%d reads went unanswered after the operator's word", unanswered)
	}
}

// The nodes run for a while with another witness directory, and then with the first again.
func TestAnOldWitnessCondemnsNoDisk(t *testing.T) {
	c := startCluster(t, lab.Config{Nodes: 3, Groups: 4, Flags: []string{"--log-bytes", "1MiB"}})
	intact := plantKeys(t, c)
	restart := func(witnessDir func(*lab.Node) string) {
		c.Each((*lab.Node).Stop)
		for _, n := range c.Nodes {
			setFlag(n, "--witness-dir", witnessDir(n))
			noError(t, n.Start())
		}
		noError(t, c.WaitServing(t.Context()))
	}
	restart(func(*lab.Node) string { return t.TempDir() })
	for range 20 { // until the log that the first witness knows has been released
		setEverywhere(t, c, time.Minute, strings.Repeat("x", 1000))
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
	c := startCluster(t, lab.Config{Groups: 20})
	intact, old := plantKeys(t, c), c.Nodes[2]
	old.Pause()
	awaitStatus(t, c.Nodes[0], func(s *admin.Status) bool { return !s.Nodes[2].Up })
	successor, err := c.AddAs(t.Context(), old.Name)
	noError(t, err)
	noError(t, successor.Await(t.Context(), successor.Ready))

	for _, wake := range []func(){old.Resume, func() { noError(t, old.Start()) }} {
		wake()
		setEverywhere(t, c, 5*time.Second, "still served")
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
	noError(t, c.WaitServing(t.Context()))
	c.Nodes[0].Kill()
	c.Nodes[1].Kill()
	intact()
}

// The directory must be set aside, and there is no room for a new one.
func TestADamagedFullDiskWaitsForRoomAndIsTidied(t *testing.T) {
	c := startCluster(t, lab.Config{Nodes: 3, Groups: 4, Prepare: withFaults})
	intact, n := plantKeys(t, c), c.Nodes[2]
	n.Kill()
	noError(t, os.WriteFile(filepath.Join(n.Dir, "store", "identity"), []byte("damaged"), 0o600))
	noError(t, errors.Join(fault.Impose(n.Dir+".faults", fault.Conditions{Serial: 1, DiskFull: true}), n.Start()))
	awaitLog(t, &n.Process, "once there is room")
	setAside := func() []string { names, _ := filepath.Glob(filepath.Join(n.Dir, "*set-aside*")); return names }
	if len(setAside()) != 1 {
		t.Fatalf("the damaged files are in %v", setAside())
	}
	noError(t, fault.Impose(n.Dir+".faults", fault.Conditions{Serial: 2}))
	awaitLog(t, &n.Process, "deletes the damaged files")
	if len(setAside()) != 0 {
		t.Errorf("%v is still there", setAside())
	}
	c.Nodes[0].Kill()
	intact()
}

// No machine reboots. The first machine's witness has been idle, so it vouches for the directory that was left there.
func TestANodeThatGoesBackToItsOldMachineDoesNotCount(t *testing.T) {
	c := startCluster(t, lab.Config{Groups: 6})
	n1, n2, n3, n4, n5 := c.Nodes[0], c.Nodes[1], c.Nodes[2], c.Nodes[3], c.Nodes[4]
	setEverywhere(t, c, time.Minute, "free")
	n3.Kill()
	home, copied := slices.Clone(n3.Argv), t.TempDir()
	noError(t, os.CopyFS(copied, os.DirFS(n3.Dir)))
	setFlag(n3, "--dir", copied)
	setFlag(n3, "--witness-dir", t.TempDir())
	noError(t, errors.Join(n3.Start(), c.WaitServing(t.Context())))

	n4.Kill()
	n5.Kill()
	setEverywhere(t, c, time.Minute, "sold")
	c.Each((*lab.Node).Kill)
	n3.Argv = home
	noError(t, errors.Join(n3.Start(), n4.Start(), n5.Start()))
	readEverywhere(t, c, 5*time.Second, "sold")
	awaitLog(t, &n3.Process, "a copy of this disk has run since")

	noError(t, errors.Join(n1.Start(), n2.Start()))
	if unanswered := readEverywhere(t, c, time.Minute, "sold"); unanswered > 0 {
		t.Errorf("%d reads went unanswered with every node back", unanswered)
	}
}
