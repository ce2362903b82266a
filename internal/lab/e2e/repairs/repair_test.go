package repairs

import (
	"flag"
	"fmt"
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

// The full trial is -nodes 15 -groups 180 -deaths 5.
var (
	nodes  = flag.Int("nodes", 10, "in the cluster whose nodes die")
	groups = flag.Int("groups", 4, "in that cluster")
	deaths = flag.Int("deaths", 2, "one after another")
)

func inThreeZones() func(*lab.Node) {
	made := 0
	return func(n *lab.Node) {
		e2e.SetFlag(n, "--zone", string("abc"[made%3]))
		made++
	}
}

func config(t *testing.T, c *lab.Cluster, via *lab.Node, args ...string) string {
	t.Helper()
	out, err := c.Tappet(t.Context(), append([]string{"config", c.URL(via.Addr)}, args...)...)
	e2e.NoError(t, err)
	return string(out)
}

func named(c *lab.Cluster, s *admin.Status, id placement.NodeID) *lab.Node {
	name := s.Nodes[slices.IndexFunc(s.Nodes, func(n admin.NodeStatus) bool { return n.ID == id })].Name
	return c.Nodes[slices.IndexFunc(c.Nodes, func(n *lab.Node) bool { return n.Name == name })]
}

func survivor(c *lab.Cluster) *lab.Node {
	return c.Nodes[slices.IndexFunc(c.Nodes, (*lab.Node).Running)]
}

// awaitRepairs waits until nothing moves, and so many repairs are all at one stage.
func awaitRepairs(t *testing.T, c *lab.Cluster, repairs int, stage placement.Stage) *admin.Status {
	t.Helper()
	return e2e.AwaitStatus(t, survivor(c), func(s *admin.Status) bool {
		elsewhere := func(r placement.Repair) bool { return r.Stage != stage }
		return len(s.Repairs) == repairs && !slices.ContainsFunc(s.Repairs, elsewhere) && e2e.SettledOn(len(c.Nodes))(s)
	})
}

// changes counts the replicas that the victim had, and those that have been made since.
func changes(before, after *admin.Status, victim placement.NodeID) (lost, copied int) {
	for i, g := range before.Groups {
		if slices.Contains(g.Voters, victim) {
			lost++
		}
		for _, id := range after.Groups[i].Voters {
			if !slices.Contains(g.Voters, id) {
				copied++
			}
		}
	}
	return lost, copied
}

// Each victim leads group 0, so it is the node that would have done the repair.
func TestNodesThatDieInTurnAreReplacedUnaided(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t, lab.Config{Nodes: *nodes, Groups: *groups, Prepare: inThreeZones(), MustBeNamed: true})
	config(t, c, c.Nodes[0], "replace-after", "2s")
	s := awaitRepairs(t, c, 0, "")
	report := e2e.WhileSelling(t, c, func() {
		var last *lab.Node
		for dead := 1; dead <= *deaths; dead++ {
			before, victim, start := s, s.Groups[placement.Meta].Leader, time.Now()
			last = named(c, s, victim)
			last.Kill()
			s = awaitRepairs(t, c, dead, placement.Rebuilt)
			lost, copied := changes(before, s, victim)
			t.Logf("%s held %d replicas, and %d were copied within %v", last.Name, lost, copied, time.Since(start).Round(time.Second/10))
			short := func(g admin.GroupStatus) bool { return len(g.Voters) < placement.Replicas }
			if copied < lost || 2*copied > 3*lost || s.Exposed() > 0 || slices.ContainsFunc(s.Groups, short) {
				t.Fatalf("the groups are now %+v", s.Groups)
			}
		}
		e2e.AwaitLog(t, &named(c, s, s.Groups[placement.Meta].Leader).Process, last.Name+" is dead, and its replicas have been rebuilt")

		e2e.NoError(t, last.Start())
		e2e.AwaitStatus(t, last, func(now *admin.Status) bool {
			back := func(n admin.NodeStatus) bool { return n.Name == last.Name && n.Cell != 0 && n.Replicas > 0 }
			return now.Version > s.Version && slices.ContainsFunc(now.Nodes, back) && e2e.SettledOn(*nodes)(now)
		})
	})
	reads, writes := report.WorstSecond()
	t.Logf("%d requests failed; in the worst second, reads took %v and writes %v", report.Failed(), reads, writes)
}

func TestAZonesOutageStartsNoCopying(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t, lab.Config{Nodes: 6, Groups: 6, Prepare: inThreeZones()})
	config(t, c, c.Nodes[0], "replace-after", "2s")
	before := awaitRepairs(t, c, 0, "")
	for _, n := range before.Nodes {
		if n.Zone == "a" {
			named(c, before, n.ID).Kill()
		}
	}
	awaitRepairs(t, c, 2, placement.Outage)
	time.Sleep(5 * time.Second)
	if _, copied := changes(before, awaitRepairs(t, c, 2, placement.Outage), 0); copied > 0 {
		t.Errorf("%d replicas were copied", copied)
	}
}

func TestARepairWaitsForRoomAndSaysSo(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t, lab.Config{Nodes: 6, Groups: 6, Flags: []string{"--memory-bytes", "20MB"}})
	config(t, c, c.Nodes[0], "replace-after", "1s")
	store := e2e.DialStore(t, c, client.Options{})
	fill := func(keys int) {
		for _, tag := range e2e.KeysOfGroups(6) {
			for i := range keys {
				_, err := store.Send(t.Context(), "SET", fmt.Sprint("{", tag, "}", keys, ":", i), strings.Repeat("x", 100_000))
				e2e.NoError(t, err)
			}
		}
	}
	fill(34) // Five groups fit on a node, and six do not.
	c.Nodes[5].Kill()
	awaitRepairs(t, c, 1, placement.NoSubstitute)
	fill(1)
	status, _ := c.Tappet(t.Context(), "status", c.Nodes[0].Addr)
	metrics, _ := c.Nodes[0].Fetch(t.Context(), "/metrics")
	if !strings.Contains(string(status), "wait for a node that has room") || !strings.Contains(string(metrics), "tappet_cluster_repairs_stalled 1") {
		t.Errorf("the status or the metrics do not say that the repair waits:\n%s\n%s", status, metrics)
	}

	_, err := c.Add(t.Context())
	e2e.NoError(t, err)
	awaitRepairs(t, c, 1, placement.Rebuilt)
	_, err = c.Tappet(t.Context(), "node", "remove", c.URL(c.Nodes[0].Addr), c.Nodes[5].Name)
	e2e.NoError(t, err)
}

func TestLeadersKeepToTheirZoneWhileItIsWell(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t, lab.Config{Nodes: 3, Groups: 6, Prepare: inThreeZones()})
	url := c.URL(c.Nodes[0].Addr)
	e2e.Refuses(t, c, "the settings are archive, archive-keep, archive-key, former-id, leader-zone, merge-after, min-groups, replace-after", "config", url, "leader")
	e2e.Refuses(t, c, "the settings are archive, archive-keep, archive-key, former-id, leader-zone, merge-after, min-groups, replace-after", "config", url, "leader", "b")
	e2e.Refuses(t, c, `and not "d"`, "config", url, "leader-zone", "d")
	config(t, c, c.Nodes[0], "leader-zone", "b")
	if got := config(t, c, c.Nodes[2]); got != "archive off\narchive-keep 168h\narchive-key off\nformer-id off\nleader-zone b\nmerge-after 24h\nmin-groups 6\nreplace-after 10m\nscript-time 100ms\nscrub-every 1h\nsplit-groups on\nstandby-lag off\n" {
		t.Errorf("the settings are %q", got)
	}
	ledFromB := func(s *admin.Status) bool {
		return !slices.ContainsFunc(s.Groups[1:], func(g admin.GroupStatus) bool { return !g.Led() || s.Nodes[g.Leader-1].Zone != "b" })
	}
	s := e2e.AwaitStatus(t, c.Nodes[0], ledFromB)

	b := named(c, s, s.Groups[1].Leader)
	b.Stop()
	other := survivor(c)
	e2e.AwaitStatus(t, other, (*admin.Status).Serves)
	e2e.NoError(t, b.Start())
	e2e.AwaitStatus(t, other, ledFromB)
}
