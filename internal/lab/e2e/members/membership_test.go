package members

import (
	"context"
	"fmt"
	"net"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/google/uuid"

	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/ops/admin"
)

func inThreeZones(n *lab.Node) {
	i, _ := strconv.Atoi(n.Name[1:])
	e2e.SetFlag(n, "--zone", string(rune('a'+i%3)))
}

func TestGrowingLosesNoRequest(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t, lab.Config{Groups: 6, Prepare: inThreeZones})
	// Enough keys that some are in groups that move.
	var counts [][]string
	for i := range 12 {
		key := "counter:" + strconv.Itoa(i)
		counts = append(counts, []string{"ONCE", key, uuid.Must(uuid.NewV7()).String(), "INCR", key})
		e2e.AskLeader(t, c, "SET", key, "0", "EX", "1000")
		e2e.AskLeader(t, c, counts[i]...)
	}
	counted := time.Now()
	var s *admin.Status
	report := e2e.WhileSelling(t, c, func() {
		for range 5 {
			_, err := c.Add(t.Context())
			e2e.NoError(t, err)
		}
		s = e2e.AwaitStatus(t, c.Nodes[0], e2e.SettledOn(10))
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
		if ttl := e2e.AskLeader(t, c, "TTL", count[1]).Int; ttl < 800 || ttl > 1000 {
			t.Errorf("%s has %d s to live", count[1], ttl)
		}
		// On a slow machine the token has lapsed by now, which is an answer too, but not this one.
		if time.Since(counted) < 25*time.Second {
			if n := e2e.AskLeader(t, c, count...).Int; n != 1 {
				t.Errorf("a repeated token counted %s to %d", count[1], n)
			}
		}
	}
}

func TestRemovalSurvivesCrashes(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t, lab.Config{Nodes: 7, Groups: 8})
	intact := e2e.PlantKeys(t, c)
	e2e.WhileSelling(t, c, func() {
		// The node that goes is the one that steers the map, and it dies half way.
		s := e2e.AwaitStatus(t, c.Nodes[0], e2e.SettledOn(7))
		at := int(s.Groups[placement.Meta].Leader) - 1
		leaving, other, watcher := c.Nodes[at], c.Nodes[(at+1)%7], c.Nodes[(at+2)%7]
		removed := make(chan error, 1)
		go func() {
			_, err := c.Tappet(t.Context(), "node", "remove", leaving.Addr, leaving.Name)
			removed <- err
		}()
		e2e.AwaitStatus(t, watcher, func(s *admin.Status) bool {
			return slices.ContainsFunc(s.Groups, func(g admin.GroupStatus) bool { return g.Moving })
		})
		c.Each((*lab.Node).Kill)
		for _, n := range c.Nodes {
			e2e.NoError(t, n.Start())
		}
		e2e.NoError(t, <-removed)
		_ = leaving.Await(t.Context(), func(context.Context) error { return fmt.Errorf("it still runs") })
		if leaving.Running() {
			t.Fatal("the removed node did not end itself")
		}
		leaving.Forgive()
		e2e.Refuses(t, c, "was removed", leaving.Argv[1:]...)

		e2e.NoError(t, other.Wipe())
		_, err := c.Tappet(t.Context(), "node", "remove", watcher.Addr, other.Name)
		e2e.NoError(t, err)
		e2e.AwaitStatus(t, watcher, e2e.SettledOn(5))

		// Of the five that are left, any two may fail; but then no live one may go.
		c.Nodes[(at+3)%7].Kill()
		c.Nodes[(at+4)%7].Kill()
		e2e.AwaitStatus(t, watcher, func(s *admin.Status) bool {
			return !slices.ContainsFunc(s.Groups, func(g admin.GroupStatus) bool { return g.Live != 3 })
		})
		e2e.Refuses(t, c, "would cost group", "node", "remove", watcher.Addr, watcher.Name)
	})
	intact()
}

func TestDataOutlivesAZone(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t, lab.Config{Nodes: 12, Groups: 12, Prepare: inThreeZones})
	intact := e2e.PlantKeys(t, c)
	for i := 0; i < len(c.Nodes); i += 3 {
		c.Nodes[i].Kill()
	}
	intact()
}

func TestOtherCellsServeWithoutTheMap(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t, lab.Config{Nodes: 15, Groups: 6})
	s := e2e.AwaitStatus(t, c.Nodes[0], e2e.SettledOn(15))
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
	s = e2e.AwaitStatus(t, far, func(s *admin.Status) bool { return s.Groups[group.ID].Live == 4 })
	elected, leader := time.Now(), c.Nodes[s.Groups[group.ID].Leader-1]

	var first int64
	fmt.Sscanf(group.Slots, "%d-", &first)
	for said := ""; said != leader.Addr; time.Sleep(20 * time.Millisecond) {
		if time.Since(elected) > 2*time.Second {
			t.Fatalf("%s sends clients to %s, not to %s", far.Name, said, leader.Addr)
		}
		slots, err := e2e.AskNode(t, far.Addr, "CLUSTER", "SLOTS")
		e2e.NoError(t, err)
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
	_, err := e2e.AskNode(t, leader.Addr, "SET", strconv.Itoa(key), "v")
	e2e.NoError(t, err)
}
