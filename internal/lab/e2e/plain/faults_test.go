package plain

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"

	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/lab/fault"
	"github.com/harrowgate/tappet/internal/resp"
)

// timeoutMin is the shortest default timeout of any stock client, which is Jedis's.
const timeoutMin = 2 * time.Second

func TestWithNoLeaderItSaysWhatItKnowsInTime(t *testing.T) {
	t.Parallel()
	c := e2e.StartSteadyCluster(t, lab.Config{Nodes: 3, Groups: 1})
	s := connect(t, resp.Dialer{}, startProxy(t, c).Addr)
	s.expect("INCR n", "1")

	c.Each((*lab.Node).Pause)
	began := time.Now()
	// The write with its own token waits behind the first batch, and must never be sent.
	s.expect("GET n", "-NOTDONE", "INCR n", "-UNCERTAIN", "ONCE n "+uuid.Must(uuid.NewV7()).String()+" INCRBY n 100", "-NOTDONE")
	if took := time.Since(began); took > timeoutMin {
		t.Errorf("the answers took %v", took)
	}

	c.Each((*lab.Node).Resume)
	e2e.Eventually(t, func() error {
		if got := s.pipeline("GET n")[0]; got != "1" && got != "2" {
			return fmt.Errorf("on the same connection, the counter is %s", got)
		}
		return nil
	})
}

func TestANodeInAMinorityRefusesAndFailsItsHealthCheck(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t, lab.Config{Nodes: 3, Groups: 6, Plain: true, MustBeNamed: true, Prepare: e2e.WithFaults})
	checker, s := connect(t, resp.Dialer{}, c.Nodes[0].Plain), connect(t, resp.Dialer(c.Login), c.Nodes[0].Plain)
	awaitPing := func(want string) {
		e2e.Eventually(t, func() error {
			if got := checker.pipeline("PING")[0]; !strings.HasPrefix(got, want) {
				return errors.New(got)
			}
			return nil
		})
	}
	heal := isolate(t, c, c.Nodes[0])
	awaitPing("-CLUSTERDOWN")
	s.expect("INCR n", "-CLUSTERDOWN")
	connect(t, resp.Dialer(c.Login), c.Nodes[1].Plain).expect("PING", "PONG", "INCR n", "1")
	heal()
	awaitPing("PONG")
	s.expect("INCR n", "2")
}

func TestAWrongClockSpoilsNoToken(t *testing.T) {
	t.Parallel()
	c := e2e.StartSteadyCluster(t, lab.Config{Nodes: 3, Groups: 6, Plain: true, Prepare: func(n *lab.Node) {
		e2e.WithFaults(n)
		// The cluster is an hour away from the forwarder's clock, and one node another hour from the rest.
		step := map[bool]time.Duration{false: time.Hour, true: 2 * time.Hour}[n.Name == "n1"]
		e2e.NoError(t, n.Suffer(fault.Conditions{WallStep: step}))
	}})
	for round, addr := range []string{c.Nodes[0].Plain, startProxy(t, c).Addr} {
		s := connect(t, resp.Dialer{}, addr)
		for i := range 60 {
			s.expect(fmt.Sprint("INCR k", i), fmt.Sprint(round+1))
		}
	}
}

// isolate cuts a node off from its peers. Clients still reach it.
func isolate(t *testing.T, c *lab.Cluster, victim *lab.Node) (heal func()) {
	e2e.Cut(t, c.Nodes, []*lab.Node{victim})
	e2e.Cut(t, []*lab.Node{victim}, c.Nodes)
	return func() { e2e.Cut(t, c.Nodes, nil) }
}

// By a mistake, each node gives out the next one's plain address as its own cluster address.
func TestNoRequestGoesInACircle(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t, lab.Config{Nodes: 3, Groups: 6, Plain: true})
	c.Each((*lab.Node).Stop)
	for i, n := range c.Nodes {
		e2e.SetFlag(n, "--advertise-client", c.Nodes[(i+1)%3].Plain)
		e2e.NoError(t, n.Start())
	}
	e2e.NoError(t, c.Nodes[0].Await(t.Context(), c.Nodes[0].Ready))
	s := connect(t, resp.Dialer{}, c.Nodes[0].Plain)
	var reads []string
	for _, key := range e2e.KeysOfGroups(6) {
		reads = append(reads, "GET "+key)
	}
	if replies := s.pipeline(reads...); !strings.Contains(fmt.Sprint(replies), "-NOTDONE") {
		t.Errorf("a node forwarded to a plain address: %q", replies)
	}
}
