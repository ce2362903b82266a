package members

import (
	"errors"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/cluster"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/lab/fault"
	"github.com/harrowgate/tappet/internal/ops/admin"
)

// Group 1's leader dies, and its last report says that the group is on n1 to n5. The group moves to n6, and
// is on its way back when it loses its majority. That old report is then the best that anyone has.
func TestDeadLeadersReportRemovesNoNodeThatIsNeeded(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t, lab.Config{Groups: 2, Prepare: e2e.WithFaults})
	hang := func(n *lab.Node, hung bool) {
		e2e.NoError(t, n.Suffer(fault.Conditions{DiskHung: hung}))
		e2e.Eventually(t, func() error {
			if !n.Felt(fault.Obeyed) {
				return errors.New("the disk is as it was")
			}
			return nil
		})
	}
	key := 0
	for placement.Slot([]byte(strconv.Itoa(key))) >= placement.Slots/2 {
		key++
	}
	e2e.AskLeader(t, c, "SET", strconv.Itoa(key), "sold")

	// Every node must have the report before its author dies.
	dead := c.Nodes[0]
	for _, n := range c.Nodes {
		e2e.AwaitStatus(t, n, func(s *admin.Status) bool { return s.Groups[1].Leader == 1 })
	}
	dead.Kill()
	sixth, err := c.Add(t.Context())
	e2e.NoError(t, err)
	s := e2e.AwaitStatus(t, c.Nodes[1], func(s *admin.Status) bool { return e2e.SettledOn(6)(s) && slices.Contains(s.Groups[1].Voters, 6) })
	var stayed []*lab.Node
	var left *lab.Node
	for i, n := range c.Nodes[1:5] {
		if slices.Contains(s.Groups[1].Voters, placement.NodeID(i+2)) {
			stayed = append(stayed, n)
		} else {
			left = n
		}
	}
	if left == nil {
		t.Fatalf("the group has left its dead member, and is on %v", s.Groups[1].Voters)
	}
	watcher := stayed[0]
	group := func() (g cluster.GroupOverview, nodes int) {
		o, err := admin.Admin{}.Overview(t.Context(), watcher.Addr)
		e2e.NoError(t, err)
		return o.Groups[1], len(o.Nodes)
	}
	stillNeeded := func(d time.Duration) {
		t.Helper()
		for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
			if g, nodes := group(); !g.Moving || nodes != 6 || !sixth.Running() {
				t.Fatalf("the group cannot have left n6, but the map has %d nodes and %+v", nodes, g)
			}
		}
	}

	hang(left, true) // so that the move back cannot end
	_, _, err = admin.Admin{}.BeginRemoval(t.Context(), watcher.Addr, sixth.Name)
	e2e.NoError(t, err)
	e2e.AwaitStatus(t, watcher, func(s *admin.Status) bool { return s.Groups[1].Moving })
	stayed[1].Kill()
	sixth.Pause()
	hang(left, false)
	stillNeeded(8 * time.Second)

	hang(left, true) // as a long copy would
	sixth.Resume()
	stillNeeded(5 * time.Second)
	hang(left, false)
	e2e.AwaitStatus(t, watcher, e2e.SettledOn(5))
	<-sixth.Ended()
	sixth.Forgive()
	if seat := e2e.AskLeader(t, c, "GET", strconv.Itoa(key)); seat.Text != "sold" {
		t.Errorf("the seat is %v", seat)
	}
}

// A node is removed, and its machine joins again under the same name. Then the network repeats the request.
func TestALateCopyOfARemovalRemovesNobody(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t, lab.Config{Nodes: 4, Groups: 2})
	other := e2e.StartCluster(t, lab.Config{Nodes: 4, Groups: 2})
	via, n, copied := c.Nodes[0], c.Nodes[2], make(chan []string, 1)
	relay := e2e.RelayTo(t, via.Addr, func(args []string) {
		if args[1] == "remove" {
			copied <- args
		}
	})
	e2e.AwaitStatus(t, via, func(s *admin.Status) bool { return s.Version > 1 })
	_, err := c.Tappet(t.Context(), "node", "remove", relay, n.Name)
	e2e.NoError(t, err)
	<-n.Ended()
	n.Forgive()
	e2e.NoError(t, errors.Join(n.Wipe(), n.Start()))
	e2e.AwaitStatus(t, via, e2e.SettledOn(4))

	request := <-copied
	for _, addr := range []string{via.Addr, other.Nodes[0].Addr} {
		if reply, err := e2e.AskNode(t, addr, request...); err == nil {
			t.Errorf("%s took the copy, and answered %s", addr, reply.Text)
		}
	}
}
