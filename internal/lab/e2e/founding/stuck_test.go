package founding

import (
	"context"
	"encoding/json"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/cluster"
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/ops/admin"
)

// anewAs founds a cluster of two groups, which c names from then on.
func anewAs(c *lab.Cluster) admin.Founding {
	return admin.Founding{Groups: 2, Record: func(id string) error {
		c.SetID(id)
		return nil
	}}
}

// Each machine's start script runs init, with the same addresses in an order of its own.
func TestTwoInitsFoundOneCluster(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t, lab.Config{Groups: 6})
	for range 5 { // it is a race
		for _, n := range c.Nodes {
			e2e.NoError(t, n.Wipe())
		}
		for _, n := range c.Nodes {
			e2e.NoError(t, n.Start())
		}
		var inits sync.WaitGroup
		for i := range c.Nodes {
			addrs := slices.Concat(c.Addrs()[i:], c.Addrs()[:i])
			inits.Go(func() {
				_, _ = c.Tappet(t.Context(), append([]string{"init", "--groups", "6", "--timeout", "8s"}, addrs...)...)
			})
		}
		inits.Wait()
		clusters := map[string][]string{}
		for _, n := range c.Nodes {
			if o, err := (admin.Admin{}).Overview(t.Context(), n.Addr); err == nil {
				clusters[o.Cluster] = append(clusters[o.Cluster], n.Name)
			}
		}
		if len(clusters) > 1 {
			t.Fatalf("the nodes now belong to %d clusters, for good: %v", len(clusters), clusters)
		}
	}
}

// One init is given three nodes. Just as it has found them empty, another is given one that does not decide.
func TestInitsOnOverlappingNodesLeaveNoneStuck(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t, lab.Config{Nodes: 3, Groups: 2})
	nonces := map[*lab.Node]string{}
	for _, n := range c.Nodes {
		e2e.NoError(t, n.Wipe())
	}
	for _, n := range c.Nodes {
		e2e.NoError(t, n.Start())
	}
	for _, n := range c.Nodes {
		var id cluster.Identity
		e2e.Eventually(t, func() error { return admin.Admin{}.Call(t.Context(), n.Addr, "identify", nil, &id) })
		nonces[n] = id.Nonce
	}
	byNonce := slices.SortedFunc(slices.Values(c.Nodes), func(a, b *lab.Node) int { return strings.Compare(nonces[a], nonces[b]) })
	decider, shared := byNonce[0], byNonce[1]
	relay := e2e.RelayTo(t, decider.Addr, func(args []string) {
		if args[1] == "found" {
			_, _ = c.Tappet(t.Context(), "init", "--groups", "2", shared.Addr)
		}
	})
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	_, _ = admin.Admin{Progress: func(string) { cancel() }}.Init(ctx, []string{relay, shared.Addr, byNonce[2].Addr}, admin.Founding{Groups: 2})

	in := func(n *lab.Node) string {
		var id cluster.Identity
		e2e.NoError(t, admin.Admin{}.Call(t.Context(), n.Addr, "identify", nil, &id))
		return id.Cluster
	}
	if stuck := in(decider); stuck != "" && stuck != in(shared) {
		t.Errorf("%s belongs to cluster %s, which can never serve without %s", decider.Name, stuck, shared.Name)
	}
}

// The witness directory must be tried before `init` is recorded: a founder that ended after that would never found its groups.
func TestAnUnusableWitnessDirectoryDoesNotSpoilTheFounding(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	witness := filepath.Join(dir, "witness")
	e2e.NoError(t, os.WriteFile(witness, nil, 0o600)) // as a directory of another user would, this makes it unusable
	addrs := make([]string, 3)
	for i := range addrs {
		var err error
		addrs[i], err = lab.FreeAddr(0)
		e2e.NoError(t, err)
	}
	p := &lab.Process{Name: "n1", Log: filepath.Join(dir, "log"), Argv: []string{e2e.Binary, "serve", "--dir", filepath.Join(dir, "data"),
		"--witness-dir", witness, "--listen", addrs[0], "--peer", addrs[1], "--http", addrs[2]}}
	defer p.Kill()
	run := func(args ...string) (string, error) {
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		said, err := exec.CommandContext(ctx, e2e.Binary, args...).CombinedOutput()
		return string(said), err
	}
	e2e.NoError(t, p.Start())
	time.Sleep(time.Second)
	_, _ = run("init", "--groups", "2", addrs[0])
	p.Kill()

	e2e.NoError(t, os.Remove(witness))
	e2e.NoError(t, p.Start())
	time.Sleep(5 * time.Second)
	again, _ := run("init", "--groups", "2", addrs[0])
	if status, err := run("status", addrs[0]); err != nil {
		t.Errorf("the fault is mended and no disk was lost, but the cluster does not serve.\ninit: %s\n%s", again, status)
	}
}

// A witness directory that goes bad ends each founder between its record and its first frames, as a crash could.
func TestFoundersThatEndBeforeTheirFirstFramesFoundLater(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t, lab.Config{Nodes: 3, Groups: 2})
	found := func() {
		ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second)
		defer cancel()
		_, _ = admin.Admin{}.Init(ctx, c.Addrs(), anewAs(c))
	}
	for _, n := range c.Nodes {
		e2e.NoError(t, n.Wipe())
	}
	for _, n := range c.Nodes {
		e2e.NoError(t, n.Start())
		e2e.Eventually(t, func() error { return admin.Admin{}.Call(t.Context(), n.Addr, "identify", nil, nil) })
		e2e.NoError(t, errors.Join(os.RemoveAll(n.WitnessDir), os.WriteFile(n.WitnessDir, nil, 0o600)))
	}
	found()
	c.Each((*lab.Node).Kill)
	for _, n := range c.Nodes {
		n.Forgive()
		e2e.NoError(t, errors.Join(os.Remove(n.WitnessDir), n.Start()))
	}
	found()
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	if err := c.WaitServing(ctx); err != nil {
		t.Errorf("no disk was lost, but the cluster does not serve: %v", err)
	}
}

// All nodes have been reserved, and all but the one that decides end before they hear of the founding. The only node of a cluster ends just after, and does need one.
func TestFoundersThatEndDuringInitNeedNoOperator(t *testing.T) {
	t.Parallel()
	for _, nodes := range []int{1, 5} {
		c := e2e.StartCluster(t, lab.Config{Nodes: nodes, Groups: 2})
		c.Each(func(n *lab.Node) { _ = n.Wipe() })
		var addrs []string
		var once sync.Once
		ctx, giveUp := context.WithCancel(t.Context())
		for _, n := range c.Nodes {
			e2e.NoError(t, n.Start())
			e2e.Eventually(t, func() error { return admin.Admin{}.Call(t.Context(), n.Addr, "identify", nil, nil) })
			addrs = append(addrs, e2e.RelayTo(t, n.Addr, func(args []string) {
				if args[1] == "found" {
					once.Do(func() {
						defer giveUp()
						for _, other := range c.Nodes {
							if other != n {
								other.Kill()
							}
						}
						_ = errors.Join(os.RemoveAll(n.WitnessDir), os.WriteFile(n.WitnessDir, nil, 0o600))
						_ = admin.Admin{}.Call(t.Context(), n.Addr, "found", json.RawMessage(args[2]), nil)
						n.Kill()
						n.Forgive()
						_ = os.Remove(n.WitnessDir)
					})
				}
			}))
		}
		_, _ = admin.Admin{}.Init(ctx, addrs, anewAs(c))
		once.Do(func() { t.Fatal("init founded on no node") })
		giveUp()
		for _, n := range c.Nodes {
			e2e.NoError(t, n.Start())
		}
		if nodes == 1 { // it may be a copy from that moment (B2)
			e2e.Vouch(t, c, c.Nodes[0])
		}
		e2e.NoError(t, c.WaitServing(t.Context()))
		e2e.PlantKeys(t, c)()
	}
}

// Two of three directories go back to when they were reserved, first under their witnesses and then after a reboot. Both times they are alone at first.
func TestFoundersThatGoBackToTheirReservationsFoundNothingAgain(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t, lab.Config{Nodes: 3, Groups: 2})
	c.Each(func(n *lab.Node) { _ = n.Wipe() })
	var addrs []string
	var once sync.Once
	copies := t.TempDir()
	for _, n := range c.Nodes {
		e2e.NoError(t, n.Start())
		e2e.Eventually(t, func() error { return admin.Admin{}.Call(t.Context(), n.Addr, "identify", nil, nil) })
		addrs = append(addrs, e2e.RelayTo(t, n.Addr, func(args []string) {
			if args[1] == "found" {
				once.Do(func() {
					for _, n := range c.Nodes {
						_ = os.CopyFS(filepath.Join(copies, n.Name), os.DirFS(n.Dir))
					}
				})
			}
		}))
	}
	_, err := admin.Admin{}.Init(t.Context(), addrs, anewAs(c))
	e2e.NoError(t, errors.Join(err, c.WaitServing(t.Context())))
	once.Do(func() { t.Fatal("init founded on no node") })
	c.Nodes[0].Kill() // so that the third has every write: nothing is promised of one that only two deceivers had
	e2e.SetEverywhere(t, c, 30*time.Second, "acknowledged")

	c.Each((*lab.Node).Kill)
	for _, reboots := range []bool{false, true} {
		for _, n := range c.Nodes[:2] {
			n.Kill()
			e2e.NoError(t, errors.Join(os.RemoveAll(n.Dir), os.CopyFS(n.Dir, os.DirFS(filepath.Join(copies, n.Name)))))
			first, err := os.ReadFile(filepath.Join(n.Dir, "reserved")) // which is also its first record
			e2e.NoError(t, errors.Join(err, os.WriteFile(filepath.Join(n.Dir, "member"), first, 0o600)))
			if reboots {
				e2e.NoError(t, os.RemoveAll(n.WitnessDir))
			}
		}
		e2e.NoError(t, errors.Join(c.Nodes[0].Start(), c.Nodes[1].Start()))
		time.Sleep(2 * time.Second) // for an election
		e2e.ReadEverywhere(t, c, time.Second, "acknowledged")
	}
	e2e.NoError(t, errors.Join(c.Nodes[2].Start(), c.WaitServing(t.Context())))
	if e2e.ReadEverywhere(t, c, 30*time.Second, "acknowledged") > 0 {
		t.Error("the survivor is back, and the cluster does not serve")
	}
}
