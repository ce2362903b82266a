package imports

import (
	"net"
	"strings"
	"testing"

	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/resp"
)

// B3069
func TestASourceWithASlotThatIsHalfMovedIsRefused(t *testing.T) {
	t.Parallel()
	nodes, addrs := startShards(t)
	c, _ := startTarget(t, lab.Config{Nodes: 1})
	nodes[0].do("CLUSTER", "SETSLOT", "1", "MIGRATING", nodes[1].do("CLUSTER", "MYID").Text)
	for _, flag := range []string{"--dry-run", "--replace"} {
		_, err := imports(t, c, "redis://:p%40ss@"+addrs[1], flag)
		e2e.FailWith(t, err, "half moved")
	}
}

// B3070
func TestAnImportDoesNotFinishWhileAReplicaMayHaveTakenOver(t *testing.T) {
	t.Parallel()
	master, addr := startReplica(t, "SET seat sold")
	c, _ := startTarget(t, lab.Config{Nodes: 1})
	source, replica := master.RemoteAddr().String(), connect(t, resp.Dialer{}, addr)
	f := follow(t, c, source)
	replica.run("REPLICAOF NO ONE")
	awaitInfo(t, source, "connected_slaves:0")
	finished := make(chan error)
	go func() { finished <- f.finish() }()
	f.await("the replica at " + addr + " has left")

	host, port, _ := net.SplitHostPort(source)
	replica.do("REPLICAOF", host, port)
	e2e.NoError(t, <-finished)
}

// B3071
func TestAFollowerAtAPlainAddressSeesWhatOthersChangeElsewhere(t *testing.T) {
	t.Parallel()
	addr := e2e.StartRedisAs(t, valkey)
	source := connect(t, resp.Dialer{}, addr)
	source.do("EVAL", "for i = 1, 2000 do redis.call('SET', 'seat:' .. i, 'sold') end", "0")
	c, target := startTarget(t, lab.Config{Nodes: 1})
	f := startFollowerAt(t, c.URL(c.Nodes[0].Plain), addr)
	f.await("s behind")
	e2e.AskLeader(t, c, "DEL", "seat:777")
	if err := f.finish(); err == nil && target.do("GET", "seat:777").Text != "sold" || err != nil && !strings.Contains(err.Error(), "seat:777") {
		t.Errorf("the import has ended with %v:\n%s", err, f.said())
	}
}
