package publishing

import (
	"net"
	"testing"

	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
)

// B350. The wiped node cannot be let in while the others are down.
func TestASubscriberMayComeBeforeItsNodeHasACluster(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t, lab.Config{Nodes: 5, Groups: 2, Plain: true})
	wiped := c.Nodes[0]
	c.Each((*lab.Node).Kill)
	e2e.NoError(t, wiped.Wipe())
	e2e.NoError(t, wiped.Start())
	var subscribers []session
	for _, addr := range []string{wiped.Addr, wiped.Plain} {
		e2e.Eventually(t, func() error {
			conn, err := net.Dial("tcp", addr)
			if err == nil {
				conn.Close()
			}
			return err
		})
		subscribers = append(subscribers, connect(t, addr).send("SUBSCRIBE news").expect("subscribe news 1"))
	}
	for _, n := range c.Nodes[1:] {
		e2e.NoError(t, n.Start())
	}
	e2e.NoError(t, c.WaitServing(t.Context()))
	for i, addr := range []string{wiped.Addr, wiped.Plain} { // B950. Others may have published before the leader knew of them.
		subscribers[i].expectClosed()
		subscribers[i] = connect(t, addr).send("SUBSCRIBE news").expect("subscribe news 1")
	}
	connect(t, wiped.Plain).await("PUBLISH news hello", "2")
	for _, s := range subscribers {
		s.expect("message news hello")
	}
}
