package e2e

import (
	"context"
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/google/uuid"

	"github.com/harrowgate/tappet/check"
	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/history"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/front/resp"
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/load"
	"github.com/harrowgate/tappet/internal/ops/admin"
)

func inThreeZones(n *lab.Node) {
	i, _ := strconv.Atoi(n.Name[1:])
	setFlag(n, "--zone", string(rune('a'+i%3)))
}

// whileSelling runs changes to the cluster under the booking load, and judges what the customers saw.
func whileSelling(t *testing.T, c *lab.Cluster, changes func()) *load.Report {
	t.Helper()
	store, err := client.Dial(t.Context(), client.Options{Addrs: c.Addrs()})
	noError(t, err)
	defer store.Close()
	plan := load.Peak()
	plan.Seats, plan.Rate, plan.Clients, plan.Warmup, plan.Duration = 20_000, 1000, 10_000, 0, 3*time.Minute
	plan.Impatient = true
	run, err := load.Prepare(t.Context(), plan, store)
	noError(t, err)
	path := filepath.Join(t.TempDir(), "history.jsonl")
	w, err := history.Create(path)
	noError(t, err)
	run.Record(w)
	ctx, stop := context.WithCancel(t.Context())
	driven := make(chan struct{})
	go func() {
		defer close(driven)
		run.Drive(ctx, time.Now())
	}()
	func() {
		defer func() { stop(); <-driven }()
		changes()
	}()
	_, err = run.Sweep(t.Context())
	noError(t, err)
	noError(t, run.Audit())
	noError(t, w.Close())
	if result, err := check.Files(t.Context(), []string{path}, check.Options{}); err != nil || result.Verdict != check.Valid {
		t.Fatal(result, err)
	}
	report := run.Report()
	if report.Changed == 0 {
		t.Fatal("the load changed nothing")
	}
	return report
}

func settledOn(nodes int) func(*admin.Status) bool {
	return func(s *admin.Status) bool {
		return len(s.Nodes) == nodes && s.Unsettled == 0 &&
			!slices.ContainsFunc(s.Groups, func(g admin.GroupStatus) bool { return !slices.Equal(g.Voters, g.Members) })
	}
}

func askNode(t *testing.T, addr string, args ...string) (resp.Value, error) {
	t.Helper()
	conn, err := resp.Dialer{}.Dial(t.Context(), addr)
	noError(t, err)
	defer conn.Close()
	return conn.Do(t.Context(), args...)
}

// askLeader tries the nodes in turn, and returns the answer of the one that leads the key's group.
func askLeader(t *testing.T, c *lab.Cluster, args ...string) (v resp.Value) {
	t.Helper()
	eventually(t, func() (err error) {
		for _, n := range c.Nodes {
			if n.Running() {
				if v, err = askNode(t, n.Addr, args...); err == nil {
					break
				}
			}
		}
		return err
	})
	return v
}

func TestGrowingLosesNoRequest(t *testing.T) {
	c := startCluster(t, lab.Config{Groups: 6, Prepare: inThreeZones})
	// Enough keys that some are in groups that move.
	var counts [][]string
	for i := range 12 {
		key := "counter:" + strconv.Itoa(i)
		counts = append(counts, []string{"ONCE", key, uuid.Must(uuid.NewV7()).String(), "INCR", key})
		askLeader(t, c, "SET", key, "0", "EX", "1000")
		askLeader(t, c, counts[i]...)
	}
	counted := time.Now()
	var s *admin.Status
	report := whileSelling(t, c, func() {
		for range 5 {
			_, err := c.Add(t.Context())
			noError(t, err)
		}
		s = awaitStatus(t, c.Nodes[0], settledOn(10))
	})
	if report.Failed() > 0 {
		t.Errorf("%d requests failed, the first with %s", report.Failed(), report.FirstError)
	}
	for _, n := range s.Nodes {
		if n.Replicas < 3 || n.Replicas > 4 {
			t.Errorf("%s holds %d replicas of 7 groups on 10 nodes", n.Name, n.Replicas)
		}
	}
	for _, count := range counts {
		if ttl := askLeader(t, c, "TTL", count[1]).Int; ttl < 800 || ttl > 1000 {
			t.Errorf("%s has %d s to live", count[1], ttl)
		}
		// On a slow machine the token has lapsed by now, which is an answer too, but not this one.
		if time.Since(counted) < 25*time.Second {
			if n := askLeader(t, c, count...).Int; n != 1 {
				t.Errorf("a repeated token counted %s to %d", count[1], n)
			}
		}
	}
}

func TestRemovalSurvivesCrashes(t *testing.T) {
	c := startCluster(t, lab.Config{Nodes: 7, Groups: 8})
	intact := plantKeys(t, c)
	whileSelling(t, c, func() {
		// The node that goes is the one that steers the map, and it dies half way.
		s := awaitStatus(t, c.Nodes[0], settledOn(7))
		at := int(s.Groups[placement.Meta].Leader) - 1
		leaving, other, watcher := c.Nodes[at], c.Nodes[(at+1)%7], c.Nodes[(at+2)%7]
		removed := make(chan error, 1)
		go func() {
			_, err := c.Tappet(t.Context(), "node", "remove", leaving.Addr, leaving.Name)
			removed <- err
		}()
		awaitStatus(t, watcher, func(s *admin.Status) bool {
			return slices.ContainsFunc(s.Groups, func(g admin.GroupStatus) bool { return g.Moving })
		})
		c.Each((*lab.Node).Kill)
		for _, n := range c.Nodes {
			noError(t, n.Start())
		}
		noError(t, <-removed)
		_ = leaving.Await(t.Context(), func(context.Context) error { return fmt.Errorf("it still runs") })
		if leaving.Running() {
			t.Fatal("the removed node did not end itself")
		}
		leaving.Forgive()
		refuses(t, c, "was removed", leaving.Argv[1:]...)

		noError(t, other.Wipe())
		_, err := c.Tappet(t.Context(), "node", "remove", watcher.Addr, other.Name)
		noError(t, err)
		awaitStatus(t, watcher, settledOn(5))

		// Of the five that are left, any two may fail; but then no live one may go.
		c.Nodes[(at+3)%7].Kill()
		c.Nodes[(at+4)%7].Kill()
		awaitStatus(t, watcher, func(s *admin.Status) bool {
			return !slices.ContainsFunc(s.Groups, func(g admin.GroupStatus) bool { return g.Live != 3 })
		})
		refuses(t, c, "would cost group", "node", "remove", watcher.Addr, watcher.Name)
	})
	intact()
}

func TestDataOutlivesAZone(t *testing.T) {
	c := startCluster(t, lab.Config{Nodes: 12, Groups: 12, Prepare: inThreeZones})
	intact := plantKeys(t, c)
	for i := 0; i < len(c.Nodes); i += 3 {
		c.Nodes[i].Kill()
	}
	intact()
}

func TestOtherCellsServeWithoutTheMap(t *testing.T) {
	c := startCluster(t, lab.Config{Nodes: 15, Groups: 6})
	s := awaitStatus(t, c.Nodes[0], settledOn(15))
	meta := s.Groups[placement.Meta].Members
	for _, id := range meta[:3] {
		c.Nodes[id-1].Kill()
	}
	// Even a change of leader reaches a node of a third cell.
	group := s.Groups[slices.IndexFunc(s.Groups, func(g admin.GroupStatus) bool { return !slices.Contains(meta, g.Leader) })]
	far := c.Nodes[slices.IndexFunc(s.Nodes, func(n admin.NodeStatus) bool {
		return !slices.Contains(meta, n.ID) && !slices.Contains(group.Members, n.ID)
	})]
	c.Nodes[group.Leader-1].Kill()
	s = awaitStatus(t, far, func(s *admin.Status) bool { return s.Groups[group.ID].Live == 4 })
	elected, leader := time.Now(), c.Nodes[s.Groups[group.ID].Leader-1]

	var first int64
	fmt.Sscanf(group.Slots, "%d-", &first)
	for said := ""; said != leader.Addr; time.Sleep(20 * time.Millisecond) {
		if time.Since(elected) > 2*time.Second {
			t.Fatalf("%s sends clients to %s, not to %s", far.Name, said, leader.Addr)
		}
		slots, err := askNode(t, far.Addr, "CLUSTER", "SLOTS")
		noError(t, err)
		for _, r := range slots.Items {
			if r.Items[0].Int <= first && first <= r.Items[1].Int {
				said = net.JoinHostPort(r.Items[2].Items[0].Text, fmt.Sprint(r.Items[2].Items[1].Int))
			}
		}
	}
	key := 0
	for int64(placement.Slot([]byte(strconv.Itoa(key)))) != first {
		key++
	}
	_, err := askNode(t, leader.Addr, "SET", strconv.Itoa(key), "v")
	noError(t, err)
}
