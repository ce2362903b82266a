package e2e

import (
	"errors"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/fault"
	"github.com/harrowgate/tappet/internal/ops/admin"
)

// takeOver starts a new machine under the name of one that is not running, and returns once that is ready.
func takeOver(t *testing.T, c *lab.Cluster, old *lab.Node) *lab.Node {
	t.Helper()
	successor, err := c.AddAs(t.Context(), old.Name)
	noError(t, err)
	noError(t, successor.Await(t.Context(), successor.Ready))
	return successor
}

func exitsAsReplaced(t *testing.T, old *lab.Node) {
	t.Helper()
	select {
	case <-old.Ended():
	case <-time.After(30 * time.Second):
		t.Fatal("the old machine goes on")
	}
	old.Forgive()
	if !strings.Contains(old.LogTail(3), "has been replaced") {
		t.Fatalf("the old machine did not say why it ended:\n%s", old.LogTail(10))
	}
}

// Two others of the cell are down, so its groups need the successor. It is away just as the old machine comes back.
func TestTheOldMachineWakesFirst(t *testing.T) {
	for name, tc := range map[string]struct {
		nodes      int
		away, back func(*lab.Node)
	}{
		"restarted":        {5, (*lab.Node).Kill, func(n *lab.Node) { _ = n.Start() }},
		"paused":           {5, (*lab.Node).Pause, (*lab.Node).Resume},
		"far from the map": {10, (*lab.Node).Kill, func(n *lab.Node) { _ = n.Start() }},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, lab.Config{Nodes: tc.nodes, Groups: 12})
			intact, cell := plantKeys(t, c), slices.Clone(c.Nodes[tc.nodes-5:])
			old := cell[2]
			old.Kill()
			successor := takeOver(t, c, old)
			cell[0].Kill()
			cell[1].Kill()
			tc.away(successor)
			noError(t, old.Start())
			time.Sleep(7 * time.Second) // for gossip, and any call, to give the successor up
			tc.back(successor)
			setEverywhere(t, c, 5*time.Second, "still served")
			exitsAsReplaced(t, old)
			intact()
		})
	}
}

// The successor has the old machine's host name, so both advertise one address, which leads to the successor.
func TestTheOldMachineExitsThoughItsAddressIsTaken(t *testing.T) {
	c := startCluster(t, lab.Config{Groups: 6})
	intact, n := plantKeys(t, c), c.Nodes[2]
	n.Kill()
	old := &lab.Node{Process: lab.Process{Name: n.Name, Dir: n.Dir + ".old", Log: n.Log + ".old", Argv: slices.Clone(n.Argv)}}
	t.Cleanup(old.Kill)
	noError(t, errors.Join(os.Rename(n.Dir, old.Dir), n.Start(), c.WaitServing(t.Context())))
	for flag, value := range map[string]string{
		"--dir": old.Dir, "--listen": "127.0.0.1:0", "--peer": "127.0.0.1:0", "--http": "127.0.0.1:0", "--advertise-client": n.Addr, "--advertise-peer": n.Peer,
	} {
		setFlag(old, flag, value)
	}
	c.Nodes[0].Kill()
	c.Nodes[1].Kill()
	noError(t, old.Start())
	setEverywhere(t, c, 5*time.Second, "still served")
	exitsAsReplaced(t, old)

	// Nor does it take the place of a successor that is away.
	n.Kill()
	noError(t, errors.Join(c.Nodes[0].Start(), c.Nodes[1].Start(), old.Start()))
	time.Sleep(4 * time.Second)
	noError(t, errors.Join(n.Start(), c.WaitServing(t.Context())))
	exitsAsReplaced(t, old)
	intact()
}

func TestTheOldMachineExitsThoughItCannotReachItsSuccessor(t *testing.T) {
	c := startCluster(t, lab.Config{Groups: 6, Prepare: withFaults})
	intact, old := plantKeys(t, c), c.Nodes[2]
	old.Kill()
	successor := takeOver(t, c, old)
	cut(t, []*lab.Node{old}, []*lab.Node{successor})
	cut(t, []*lab.Node{successor}, []*lab.Node{old})
	c.Nodes[0].Kill()
	c.Nodes[1].Kill()
	noError(t, old.Start())
	setEverywhere(t, c, 5*time.Second, "still served")
	exitsAsReplaced(t, old)
	intact()
}

// The successor has joined, but has copied nothing when two others die. Only the old machine can make a majority.
func TestAReplacedNodeVotesForAsLongAsItIsNeeded(t *testing.T) {
	c := startCluster(t, lab.Config{Groups: 6, Prepare: withFaults})
	intact, old := plantKeys(t, c), c.Nodes[2]
	old.Pause() // so that nobody is let in for some seconds
	successor, err := c.AddAs(t.Context(), old.Name)
	noError(t, err)
	cut(t, c.Nodes[:5], []*lab.Node{successor})
	awaitStatus(t, c.Nodes[3], func(s *admin.Status) bool { return len(s.Nodes) == 6 })
	c.Nodes[0].Kill()
	c.Nodes[1].Kill()
	old.Resume()
	setEverywhere(t, c, 5*time.Second, "still served")
	time.Sleep(3 * time.Second) // for as long as a removed node stays
	intact()
	failWith(t, successor.Ready(t.Context()), "503")

	for _, n := range c.Nodes[:5] {
		noError(t, fault.Impose(n.Dir+".faults", fault.Conditions{Serial: 2}))
	}
	exitsAsReplaced(t, old)
	intact()
}

// Some groups wait for a newcomer that has died, so the map cannot let the wiped node's former self go.
func TestAWipedNodeBecomesReadyBesideAMoveThatWaits(t *testing.T) {
	c := startCluster(t, lab.Config{Groups: 6, Prepare: withFaults})
	intact, wiped := plantKeys(t, c), c.Nodes[2]
	newcomer, err := c.Add(t.Context())
	noError(t, err)
	cut(t, c.Nodes[:5], []*lab.Node{newcomer})
	awaitStatus(t, wiped, func(s *admin.Status) bool { return len(s.Nodes) == 6 && s.Nodes[5].Replicas > 0 })
	newcomer.Kill()
	noError(t, errors.Join(wiped.Wipe(), wiped.Start()))
	eventually(t, func() error { return wiped.Ready(t.Context()) })
	c.Nodes[0].Kill() // it was not ready too soon
	c.Nodes[1].Kill()
	intact()
}

// Nodes start without their volumes, and are taken for new ones. Then the volumes are mounted.
func TestDirectoriesThatArePutBackGetTheirPlacesAgain(t *testing.T) {
	for name, tc := range map[string]struct{ unmounted, nodesMeanwhile int }{"one is replaced": {1, 10}, "three cannot be": {3, 13}} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, lab.Config{Nodes: 10, Groups: 6})
			intact, unmounted := plantKeys(t, c), c.Nodes[5:][:tc.unmounted]
			noError(t, errors.Join(c.Nodes[0].Wipe(), c.Nodes[0].Start(), c.WaitServing(t.Context()))) // the first map changes only while every group has a leader
			restart := func(dir func(*lab.Node) string) {
				for _, n := range unmounted {
					n.Kill()
				}
				for _, n := range unmounted {
					setFlag(n, "--dir", dir(n))
					noError(t, n.Start())
				}
			}
			restart(func(*lab.Node) string { return t.TempDir() })
			awaitStatus(t, c.Nodes[1], func(s *admin.Status) bool {
				return len(s.Nodes) == tc.nodesMeanwhile && int(s.Nodes[len(s.Nodes)-1].ID) == 11+tc.unmounted
			})
			restart(func(n *lab.Node) string { return n.Dir })
			awaitStatus(t, c.Nodes[1], func(s *admin.Status) bool { return settledOn(10)(s) && s.Nodes[9].ID == 11 })
			noError(t, c.WaitServing(t.Context()))
			c.Nodes[8].Kill()
			c.Nodes[9].Kill()
			intact()
		})
	}
}

// Nothing is promised of a directory that runs twice at once, but the usual slip is caught.
func TestACopyIsTurnedAwayWhileItsOriginalRuns(t *testing.T) {
	c := startCluster(t, lab.Config{Groups: 6})
	intact, n := plantKeys(t, c), c.Nodes[2]
	n.Kill()
	clone := &lab.Node{Process: lab.Process{Name: n.Name, Dir: t.TempDir(), Log: n.Log + ".copy", Argv: slices.Clone(n.Argv)}}
	t.Cleanup(clone.Kill)
	noError(t, errors.Join(os.CopyFS(clone.Dir, os.DirFS(n.Dir)), n.Start(), c.WaitServing(t.Context())))
	for flag, value := range map[string]string{
		"--dir": clone.Dir, "--witness-dir": t.TempDir(), "--listen": "127.0.0.1:0", "--peer": "127.0.0.1:0", "--http": "127.0.0.1:0",
	} {
		setFlag(clone, flag, value)
	}
	noError(t, clone.Start())
	awaitLog(t, &clone.Process, "a copy of its directory")
	c.Nodes[0].Kill()
	c.Nodes[1].Kill()
	setEverywhere(t, c, 5*time.Second, "still served")
	intact()
}
