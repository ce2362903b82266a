package rescue

import (
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/net/clusterid"
	"github.com/harrowgate/tappet/internal/ops/admin"
	"github.com/harrowgate/tappet/internal/resp"
)

const (
	groups   = 6
	patience = 30 * time.Second
)

// cellOf returns the nodes of group 0's cell, or those of the other cell.
func cellOf(t *testing.T, c *lab.Cluster, withMap bool) (cell, others []*lab.Node) {
	s := e2e.AwaitStatus(t, c.Nodes[0], e2e.SettledOn(len(c.Nodes)))
	for i, n := range c.Nodes {
		if slices.Contains(s.Groups[placement.Meta].Members, s.Nodes[i].ID) == withMap {
			cell = append(cell, n)
		} else {
			others = append(others, n)
		}
	}
	return cell, others
}

// awaitCopied waits until the node's logs have all that any other's has now.
func awaitCopied(t *testing.T, c *lab.Cluster, n *lab.Node) {
	id, _ := clusterid.Split(c.Login.Password)
	logEnds := func(n *lab.Node) map[placement.GroupID]uint64 {
		var report struct{ Replicas []group.Survivor }
		e2e.NoError(t, admin.Admin{Dialer: resp.Dialer(c.Login)}.Call(t.Context(), n.Addr, "survivors", map[string]any{"cluster": id, "by_slot": true}, &report))
		ends := map[placement.GroupID]uint64{}
		for _, r := range report.Replicas {
			ends[r.Group] = r.Replica.End.Index
		}
		return ends
	}
	for _, other := range c.Nodes {
		if !other.Running() {
			continue
		}
		theirs := logEnds(other)
		e2e.Eventually(t, func() error {
			for g, end := range logEnds(n) {
				if end < theirs[g] {
					return fmt.Errorf("%s is behind %s in group %d", n.Name, other.Name, g)
				}
			}
			return nil
		})
	}
}

// awaitPlan waits until a run that changes nothing says all of these.
func awaitPlan(t *testing.T, c *lab.Cluster, url string, wanted ...string) {
	e2e.Eventually(t, func() error {
		plan, err := c.Tappet(t.Context(), "recover", url)
		lacks := func(text string) bool { return !strings.Contains(string(plan), text) }
		if err == nil || !strings.Contains(err.Error(), "again with --accept-loss") || slices.ContainsFunc(wanted, lacks) {
			return fmt.Errorf("%v:\n%s", err, plan)
		}
		return nil
	})
}

// destroy kills the nodes, and waits until the witness sees that, and that some group has stopped.
func destroy(t *testing.T, witness *lab.Node, nodes ...*lab.Node) {
	for _, n := range nodes {
		n.Kill()
	}
	e2e.AwaitStatus(t, witness, func(s *admin.Status) bool {
		for _, is := range s.Nodes {
			lost := slices.ContainsFunc(nodes, func(n *lab.Node) bool { return n.Addr == is.Client })
			if is.Up == lost {
				return false
			}
		}
		return !slices.ContainsFunc(s.Groups, func(g admin.GroupStatus) bool { return g.Unknown || g.Commits && len(g.Holders) < 3 })
	})
}

func run(t *testing.T, c *lab.Cluster, args ...string) string {
	t.Helper()
	out, err := c.Tappet(t.Context(), args...)
	if err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	return string(out)
}

func wantStatus(t *testing.T, err error, status int) {
	t.Helper()
	if exit, ok := errors.AsType[*exec.ExitError](err); !ok || exit.ExitCode() != status {
		t.Fatalf("got %v, want exit status %d", err, status)
	}
}

// bootLost starts the lost nodes with their disks and their witnesses, which makes them a majority of the old groups.
func bootLost(t *testing.T, c *lab.Cluster, lost []*lab.Node) {
	for _, n := range lost {
		e2e.NoError(t, n.Start())
	}
	for deadline := time.Now().Add(patience); slices.ContainsFunc(lost, (*lab.Node).Running); {
		for _, n := range lost {
			for _, key := range e2e.KeysOfGroups(groups) {
				if e2e.Attempt(t.Context(), resp.Dialer(c.Login), n.Addr, "GET", key) == nil {
					t.Fatalf("%s served a read after it was given up", n.Name)
				}
			}
		}
		if time.Now().After(deadline) {
			t.Fatal("a lost node goes on running")
		}
	}
	for _, n := range lost {
		n.Forgive()
		e2e.AwaitLog(t, &n.Process, "was given up by 'tappet recover'")
	}
}

func TestThreeNodesOfOneCellAreLost(t *testing.T) {
	for name, withMap := range map[string]bool{"with group 0": true, "without group 0": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := e2e.StartCluster(t, lab.Config{Nodes: 10, Groups: groups})
			cell, others := cellOf(t, c, withMap)
			behind, current, lost, url := cell[0], cell[1], cell[2:], c.URL(others[0].Addr)
			e2e.SetEverywhere(t, c, patience, "old")
			behind.Stop()
			e2e.SetEverywhere(t, c, patience, "sold")
			awaitCopied(t, c, current)
			e2e.AwaitStatus(t, others[0], func(s *admin.Status) bool { return !s.Nodes[slices.Index(c.Nodes, behind)].Up })
			e2e.Refuses(t, c, "a majority", "recover", url, "--accept-loss")

			// The survivor that is behind comes back alone, so that it cannot catch up.
			current.Stop()
			for _, n := range lost {
				n.Kill()
			}
			e2e.NoError(t, behind.Start())
			e2e.NoError(t, current.Start())
			destroy(t, others[0], lost...)
			awaitPlan(t, c, url, "the log of "+current.Name, "given up for good: "+lost[0].Name)

			stop := keepWriting(t, c, others[0])
			t.Log(run(t, c, "recover", url, "--accept-loss"))
			stop()
			if e2e.ReadEverywhere(t, c, patience, "sold") > 0 {
				t.Fatal("some reads were not served")
			}
			e2e.SetEverywhere(t, c, patience, "later")
			bootLost(t, c, lost)
			e2e.AwaitStatus(t, others[0], e2e.SettledOn(7))

			// Nothing of it depends on memory, and a lost node needs no peer to know what it is.
			c.Each((*lab.Node).Kill)
			e2e.Refuses(t, c, "was given up", lost[0].Argv[1:]...)
			for _, n := range append(others, behind, current) {
				e2e.NoError(t, n.Start())
			}
			if e2e.ReadEverywhere(t, c, patience, "later") > 0 {
				t.Fatal("some reads were not served after a restart")
			}
			e2e.AwaitStatus(t, others[0], func(*admin.Status) bool { return true }) // The reads did not need it to have started.
			run(t, c, "backup", url, filepath.Join(t.TempDir(), "backup"))
		})
	}
}

func TestNewNodesJoinAClusterThatHasTooFewLeft(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t, lab.Config{Groups: groups})
	survivor, lost := c.Nodes[0], slices.Clone(c.Nodes[1:])
	url := c.URL(survivor.Addr)
	e2e.SetEverywhere(t, c, patience, "sold")
	awaitCopied(t, c, survivor)
	destroy(t, survivor, lost...)
	e2e.Refuses(t, c, "start more with --join", "recover", url, "--accept-loss")

	for _, name := range []string{lost[0].Name, ""} {
		_, err := c.AddAs(t.Context(), name)
		e2e.NoError(t, err)
	}
	awaitPlan(t, c, url, c.Nodes[5].Addr+", joins", c.Nodes[6].Addr+", joins")
	run(t, c, "recover", url, "--accept-loss")
	if e2e.ReadEverywhere(t, c, patience, "sold") > 0 {
		t.Fatal("some reads were not served")
	}
	bootLost(t, c, lost)
	_, err := c.Add(t.Context())
	e2e.NoError(t, err)
	e2e.AwaitStatus(t, survivor, e2e.SettledOn(4))
}

func TestAWholeCellIsFilledFromABackup(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t, lab.Config{Nodes: 10, Groups: groups})
	lost, others := cellOf(t, c, true)
	url, whole, partial := c.URL(others[0].Addr), filepath.Join(t.TempDir(), "whole"), filepath.Join(t.TempDir(), "partial")
	keys := e2e.KeysOfGroups(groups)
	for _, key := range keys {
		e2e.AskLeader(t, c, "SET", key, "saved", "EX", "1000")
	}
	run(t, c, "backup", url, whole)
	for _, key := range keys {
		e2e.AskLeader(t, c, "SET", key, "later")
	}
	destroy(t, others[0], lost...)
	before := e2e.AwaitStatus(t, others[0], func(s *admin.Status) bool {
		return !slices.ContainsFunc(s.Groups, func(g admin.GroupStatus) bool { return len(g.Holders) > 0 && !g.Commits })
	})

	e2e.Eventually(t, func() error {
		out, err := c.Tappet(t.Context(), "backup", "--partial", url, partial+time.Now().Format("150405.000"))
		wantStatus(t, err, 3)
		if !strings.Contains(string(out), "Wrote 3 keys") || strings.Contains(string(out), "Saved") || !strings.Contains(err.Error(), "lacks all keys of the 3 groups") {
			return fmt.Errorf("%v: %s", err, out)
		}
		return nil
	})

	// With no backup, group 0 comes back, and the groups with data wait for one.
	e2e.Refuses(t, c, "give a backup with --backup", "recover", url, "--accept-loss")
	t.Log(run(t, c, "recover", url, "--accept-loss", "--backup", whole))
	for g, key := range keys {
		want := map[bool]string{true: "later", false: "saved"}[before.Groups[g].Commits]
		if got := e2e.AskLeader(t, c, "GET", key).Text; got != want {
			t.Errorf("group %d has %q, and not %q", g, got, want)
		}
		if ttl := e2e.AskLeader(t, c, "TTL", key).Int; want == "saved" && (ttl < 500 || ttl > 1000) {
			t.Errorf("a hold of group %d has %d s to live", g, ttl)
		}
	}
	bootLost(t, c, lost)
	e2e.AwaitStatus(t, others[0], e2e.SettledOn(5))
	if out := run(t, c, "backup", url, partial); !strings.Contains(out, "Saved 6 keys") {
		t.Error(out)
	}
}

// keepWriting increments a counter in a group that serves, and then checks that it is as high as its replies said.
func keepWriting(t *testing.T, c *lab.Cluster, witness *lab.Node) (stop func()) {
	s := e2e.AwaitStatus(t, witness, func(s *admin.Status) bool {
		return slices.ContainsFunc(s.Groups[1:], func(g admin.GroupStatus) bool { return g.Serves() })
	})
	serving := s.Groups[1+slices.IndexFunc(s.Groups[1:], func(g admin.GroupStatus) bool { return g.Serves() })]
	key, store := e2e.KeysOfGroups(groups)[serving.ID], e2e.DialStore(t, c, client.Options{})
	stopping, ended := make(chan struct{}), make(chan error, 1)
	go func() {
		for want := int64(1); ; want++ {
			if got, err := store.Incr(t.Context(), key); err != nil || got != want {
				ended <- fmt.Errorf("increment %d of a group that was not lost gave %d, %v", want, got, err)
				return
			}
			select {
			case <-stopping:
				ended <- nil
				return
			case <-time.After(5 * time.Millisecond):
			}
		}
	}()
	return func() {
		close(stopping)
		e2e.NoError(t, <-ended)
	}
}
