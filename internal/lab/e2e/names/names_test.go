package names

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

// takeOver starts a new machine under the name of one that is not running, and returns once that is ready.
func takeOver(t *testing.T, c *lab.Cluster, old *lab.Node) *lab.Node {
	t.Helper()
	successor, err := c.AddAs(t.Context(), old.Name)
	e2e.NoError(t, err)
	e2e.NoError(t, successor.Await(t.Context(), successor.Ready))
	return successor
}

func exitsAsReplaced(t *testing.T, old *lab.Node) {
	t.Helper()
	exitsSaying(t, old, "has been replaced")
}

func exitsSaying(t *testing.T, old *lab.Node, why string) {
	t.Helper()
	select {
	case <-old.Ended():
	case <-time.After(30 * time.Second):
		t.Fatal("the old machine goes on")
	}
	old.Forgive()
	if !strings.Contains(old.LogTail(3), why) {
		t.Fatalf("the old machine did not say why it ended:\n%s", old.LogTail(10))
	}
}

// Two others of the cell are down, so its groups need the successor. It is away just as the old machine comes back.
func TestTheOldMachineWakesFirst(t *testing.T) {
	t.Parallel()
	for name, tc := range map[string]struct {
		nodes      int
		away, back func(*lab.Node)
	}{
		"restarted":        {5, (*lab.Node).Kill, func(n *lab.Node) { _ = n.Start() }},
		"paused":           {5, (*lab.Node).Pause, (*lab.Node).Resume},
		"far from the map": {10, (*lab.Node).Kill, func(n *lab.Node) { _ = n.Start() }},
	} {
		t.Run(name, func(t *testing.T) {
			c := e2e.StartCluster(t, lab.Config{Nodes: tc.nodes, Groups: 12})
			intact, cell := e2e.PlantKeys(t, c), slices.Clone(c.Nodes[tc.nodes-5:])
			old := cell[2]
			old.Kill()
			successor := takeOver(t, c, old)
			cell[0].Kill()
			cell[1].Kill()
			tc.away(successor)
			e2e.NoError(t, old.Start())
			time.Sleep(7 * time.Second) // for gossip, and any call, to give the successor up
			tc.back(successor)
			e2e.SetEverywhere(t, c, 5*time.Second, "still served")
			exitsAsReplaced(t, old)
			intact()
		})
	}
}

// The successor has the old machine's host name, so both advertise one address, which leads to the successor.
func TestTheOldMachineExitsThoughItsAddressIsTaken(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t, lab.Config{Groups: 6})
	intact, n := e2e.PlantKeys(t, c), c.Nodes[2]
	n.Kill()
	old := &lab.Node{Process: lab.Process{Name: n.Name, Dir: n.Dir + ".old", Log: n.Log + ".old", Argv: slices.Clone(n.Argv)}}
	t.Cleanup(old.Kill)
	e2e.NoError(t, errors.Join(os.Rename(n.Dir, old.Dir), n.Start(), c.WaitServing(t.Context())))
	for flag, value := range map[string]string{
		"--dir": old.Dir, "--listen": "127.0.0.1:0", "--peer": "127.0.0.1:0", "--http": "127.0.0.1:0", "--advertise-client": n.Addr, "--advertise-peer": n.Peer,
	} {
		e2e.SetFlag(old, flag, value)
	}
	c.Nodes[0].Kill()
	c.Nodes[1].Kill()
	e2e.NoError(t, old.Start())
	e2e.SetEverywhere(t, c, 5*time.Second, "still served")
	exitsAsReplaced(t, old)

	// Nor does it take the place of a successor that is away.
	n.Kill()
	e2e.NoError(t, errors.Join(c.Nodes[0].Start(), c.Nodes[1].Start(), old.Start()))
	time.Sleep(4 * time.Second)
	e2e.NoError(t, errors.Join(n.Start(), c.WaitServing(t.Context())))
	exitsAsReplaced(t, old)
	intact()
}

func TestTheOldMachineExitsThoughItCannotReachItsSuccessor(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t, lab.Config{Groups: 6, Prepare: e2e.WithFaults})
	intact, old := e2e.PlantKeys(t, c), c.Nodes[2]
	old.Kill()
	successor := takeOver(t, c, old)
	e2e.Cut(t, []*lab.Node{old}, []*lab.Node{successor})
	e2e.Cut(t, []*lab.Node{successor}, []*lab.Node{old})
	c.Nodes[0].Kill()
	c.Nodes[1].Kill()
	e2e.NoError(t, old.Start())
	e2e.SetEverywhere(t, c, 5*time.Second, "still served")
	exitsAsReplaced(t, old)
	intact()
}

// The successor has joined, but has copied nothing when two others die. Only the old machine can make a majority.
func TestAReplacedNodeVotesForAsLongAsItIsNeeded(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t, lab.Config{Groups: 6, Prepare: e2e.WithFaults})
	intact, old := e2e.PlantKeys(t, c), c.Nodes[2]
	old.Pause() // so that nobody is let in for some seconds
	successor, err := c.AddAs(t.Context(), old.Name)
	e2e.NoError(t, err)
	e2e.Cut(t, c.Nodes[:5], []*lab.Node{successor})
	e2e.AwaitStatus(t, c.Nodes[3], func(s *admin.Status) bool { return len(s.Nodes) == 6 })
	c.Nodes[0].Kill()
	c.Nodes[1].Kill()
	old.Resume()
	e2e.SetEverywhere(t, c, 5*time.Second, "still served")
	time.Sleep(3 * time.Second) // for as long as a removed node stays
	intact()
	e2e.FailWith(t, successor.Ready(t.Context()), "503")

	for _, n := range c.Nodes[:5] {
		e2e.NoError(t, n.Suffer(fault.Conditions{}))
	}
	exitsAsReplaced(t, old)
	intact()
}

// Some groups wait for a newcomer that has died, so the map cannot let the wiped node's former self go.
func TestAWipedNodeBecomesReadyBesideAMoveThatWaits(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t, lab.Config{Groups: 6, Prepare: e2e.WithFaults})
	intact, wiped := e2e.PlantKeys(t, c), c.Nodes[2]
	newcomer, err := c.Add(t.Context())
	e2e.NoError(t, err)
	e2e.Cut(t, c.Nodes[:5], []*lab.Node{newcomer})
	e2e.AwaitStatus(t, wiped, func(s *admin.Status) bool { return len(s.Nodes) == 6 && s.Nodes[5].Replicas > 0 })
	newcomer.Kill()
	e2e.NoError(t, errors.Join(wiped.Wipe(), wiped.Start()))
	e2e.Eventually(t, func() error { return wiped.Ready(t.Context()) })
	c.Nodes[0].Kill() // it was not ready too soon
	c.Nodes[1].Kill()
	intact()
}

// Nodes start without their volumes, and are taken for new ones. Then the volumes are mounted.
func TestDirectoriesThatArePutBackGetTheirPlacesAgain(t *testing.T) {
	t.Parallel()
	for name, tc := range map[string]struct{ unmounted, nodesMeanwhile int }{"one is replaced": {1, 10}, "three cannot be": {3, 13}} {
		t.Run(name, func(t *testing.T) {
			c := e2e.StartCluster(t, lab.Config{Nodes: 10, Groups: 6})
			intact, unmounted := e2e.PlantKeys(t, c), c.Nodes[5:][:tc.unmounted]
			e2e.NoError(t, errors.Join(c.Nodes[0].Wipe(), c.Nodes[0].Start(), c.WaitServing(t.Context()))) // the first map changes only while every group has a leader
			restart := func(dir func(*lab.Node) string) {
				for _, n := range unmounted {
					n.Kill()
				}
				for _, n := range unmounted {
					e2e.SetFlag(n, "--dir", dir(n))
					e2e.NoError(t, n.Start())
				}
			}
			restart(func(*lab.Node) string { return t.TempDir() })
			e2e.AwaitStatus(t, c.Nodes[1], func(s *admin.Status) bool {
				return len(s.Nodes) == tc.nodesMeanwhile && int(s.Nodes[len(s.Nodes)-1].ID) == 11+tc.unmounted
			})
			restart(func(n *lab.Node) string { return n.Dir })
			e2e.AwaitStatus(t, c.Nodes[1], func(s *admin.Status) bool { return e2e.SettledOn(10)(s) && s.Nodes[9].ID == 11 })
			e2e.NoError(t, c.WaitServing(t.Context()))
			c.Nodes[8].Kill()
			c.Nodes[9].Kill()
			intact()
		})
	}
}

// Nothing is promised of a directory that runs twice at once, but the usual slip is caught.
func TestACopyIsTurnedAwayWhileItsOriginalRuns(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t, lab.Config{Groups: 6})
	intact, n := e2e.PlantKeys(t, c), c.Nodes[2]
	n.Kill()
	clone := &lab.Node{Process: lab.Process{Name: n.Name, Dir: t.TempDir(), Log: n.Log + ".copy", Argv: slices.Clone(n.Argv)}}
	t.Cleanup(clone.Kill)
	e2e.NoError(t, errors.Join(os.CopyFS(clone.Dir, os.DirFS(n.Dir)), n.Start(), c.WaitServing(t.Context())))
	for flag, value := range map[string]string{
		"--dir": clone.Dir, "--witness-dir": e2e.WitnessDir(t), "--listen": "127.0.0.1:0", "--peer": "127.0.0.1:0", "--http": "127.0.0.1:0",
	} {
		e2e.SetFlag(clone, flag, value)
	}
	e2e.NoError(t, clone.Start())
	e2e.AwaitLog(t, &clone.Process, "a copy of its directory")
	c.Nodes[0].Kill()
	c.Nodes[1].Kill()
	e2e.SetEverywhere(t, c, 5*time.Second, "still served")
	intact()
}

// The operator has started a successor, which has copied nothing yet, and now removes the dead machine's name.
func TestRemovingANameThatTwoBearRemovesNeither(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t, lab.Config{Groups: 6, Prepare: e2e.WithFaults})
	intact, old, via := e2e.PlantKeys(t, c), c.Nodes[2], c.Nodes[0]
	old.Pause() // so that nobody is let in for some seconds
	successor, err := c.AddAs(t.Context(), old.Name)
	e2e.NoError(t, err)
	e2e.Cut(t, c.Nodes[:5], []*lab.Node{successor})
	e2e.AwaitStatus(t, via, func(s *admin.Status) bool { return len(s.Nodes) == 6 })
	old.Kill()
	e2e.Refuses(t, c, "say n3@6", "node", "remove", via.Addr, "n3")

	// A successor that will never catch up can still be removed.
	successor.Kill()
	_, err = c.Tappet(t.Context(), "node", "remove", via.Addr, "n3@6")
	e2e.NoError(t, err)
	e2e.AwaitStatus(t, via, e2e.SettledOn(4))
	intact()
}

// moveAddresses has the node listen elsewhere from its next start.
func moveAddresses(n *lab.Node) {
	for _, flag := range []string{"--listen", "--peer", "--http"} {
		e2e.SetFlag(n, flag, "127.0.0.1:0")
	}
}

// A node was started without its volume, which then turns up at another address while that node still runs.
func TestAReplacedDirectorySaysWhereItsPlaceIs(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t, lab.Config{Groups: 6})
	intact, n := e2e.PlantKeys(t, c), c.Nodes[2]
	home := slices.Clone(n.Argv)
	n.Kill()
	e2e.SetFlag(n, "--dir", t.TempDir())
	e2e.NoError(t, n.Start())
	e2e.AwaitStatus(t, c.Nodes[0], func(s *admin.Status) bool { return e2e.SettledOn(5)(s) && s.Nodes[4].ID == 6 })
	old := &lab.Node{Process: lab.Process{Name: n.Name, Dir: n.Dir, Log: n.Log + ".old", Argv: slices.Clone(home)}}
	t.Cleanup(old.Kill)
	moveAddresses(old)
	e2e.NoError(t, old.Start())
	exitsAsReplaced(t, old)
	if !strings.Contains(old.LogTail(1), n.Peer) {
		t.Errorf("its last words do not name its successor's address: %s", old.LogTail(1))
	}

	n.Kill()
	n.Argv = home
	e2e.NoError(t, n.Start())
	e2e.AwaitStatus(t, c.Nodes[0], func(s *admin.Status) bool { return e2e.SettledOn(5)(s) && s.Nodes[2].ID == 3 })
	c.Nodes[0].Kill()
	c.Nodes[1].Kill()
	intact()
}

// The old machine goes silent and closes no connection, so its peers will not miss it for seconds.
func TestANodeAtANewAddressIsNotTakenForACopy(t *testing.T) {
	t.Parallel()
	t.Run("its files are copied, in a dev cluster", func(t *testing.T) {
		moveNeededNode(t, lab.Config{Groups: 6}, func(from, to string) error { return os.CopyFS(to, os.DirFS(from)) })
	})
	t.Run("its files go along, as on a volume", func(t *testing.T) {
		moveNeededNode(t, lab.Config{Groups: 6, MustBeNamed: true}, func(from, to string) error {
			return errors.Join(os.Rename(from+"/store", to+"/store"), os.Rename(from+"/member", to+"/member"))
		})
	})
}

func moveNeededNode(t *testing.T, config lab.Config, moveFiles func(from, to string) error) {
	c := e2e.StartCluster(t, config)
	intact, n := e2e.PlantKeys(t, c), c.Nodes[2]
	moved := &lab.Node{Process: lab.Process{Name: n.Name, Dir: t.TempDir(), Log: n.Log + ".moved", Argv: slices.Clone(n.Argv)}}
	t.Cleanup(moved.Kill)
	e2e.SetFlag(moved, "--dir", moved.Dir)
	moveAddresses(moved)
	c.Nodes[0].Kill()
	c.Nodes[1].Kill()
	intact()
	n.Pause()
	start := time.Now()
	e2e.NoError(t, errors.Join(moveFiles(n.Dir, moved.Dir), moved.Start()))
	e2e.SetEverywhere(t, c, 5*time.Second, "still served")
	t.Log("served after", time.Since(start))
	if strings.Contains(moved.LogTail(1000), "a copy of its directory") {
		t.Errorf("it was turned away:\n%s", moved.LogTail(20))
	}
	intact()
}

// Three nodes of the second cell no longer know who they are, and join as new ones. Only their stores' files turn up.
func TestDirectoriesThatForgotWhoTheyAreLoseNothing(t *testing.T) {
	t.Parallel()
	c := e2e.StartSteadyCluster(t, lab.Config{Nodes: 10, Groups: 6})
	time.Sleep(2 * time.Second) // for a round of the controller, which ends the founding
	intact, forgetful := e2e.PlantKeys(t, c), c.Nodes[5:8]
	putBack := map[*lab.Node]func(){}
	for _, n := range forgetful {
		n.Kill()
	}
	for _, n := range forgetful {
		putBack[n] = e2e.Hide(t, filepath.Join(n.Dir, "store", "identity"))
		e2e.NoError(t, errors.Join(os.Remove(filepath.Join(n.Dir, "member")), n.Start()))
	}
	for _, n := range forgetful {
		e2e.AwaitLog(t, &n.Process, " groups=") // it says what they wait for, so it has also thought of tidying up
	}
	for _, n := range forgetful {
		n.Kill()
		aside, _ := filepath.Glob(filepath.Join(n.Dir, "store.set-aside-*"))
		if len(aside) != 1 {
			t.Fatalf("the old files of %s are in %v", n.Name, aside)
		}
		store := filepath.Join(n.Dir, "store")
		e2e.NoError(t, errors.Join(os.RemoveAll(store), os.Rename(aside[0], store)))
		putBack[n]()
		e2e.NoError(t, n.Start())
	}
	e2e.AwaitStatus(t, c.Nodes[0], e2e.SettledOn(10))
	c.Nodes[8].Kill()
	c.Nodes[9].Kill()
	intact()
}
