package admin

import (
	"encoding/json"
	"fmt"
	"net"
	"strings"
	"testing"

	"github.com/harrowgate/tappet/internal/cluster"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/format"
	"github.com/harrowgate/tappet/internal/resp"
)

// A node whose gossip lags has yet to hear that n2 joined. That is not n2 having left.
func TestRemoveDoesNotTakeAnOldMapForTheEnd(t *testing.T) {
	overview := func(version uint64, nodes ...placement.NodeID) (o cluster.Overview) {
		o.Version = version
		for _, id := range nodes {
			o.Nodes = append(o.Nodes, cluster.NodeOverview{Node: placement.Node{ID: id, Name: fmt.Sprint("n", id)}, Up: true})
		}
		return o
	}
	script := []any{overview(1, 1), overview(2, 1, 2), cluster.Removal{Node: 2, Version: 5}, overview(1, 1), overview(5, 1, 2), overview(6, 1)}
	answers := make(chan any, len(script))
	for _, answer := range script {
		answers <- answer
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			_, _ = resp.NewReader(conn).Read()
			text, _ := json.Marshal(<-answers)
			fmt.Fprintf(conn, "$%d\r\n%s\r\n", len(text), text)
			conn.Close()
		}
	}()
	if _, err := (Admin{}).Remove(t.Context(), listener.Addr().String(), "n2"); err != nil || len(answers) > 0 {
		t.Errorf("it returned %v, with %d maps still to come", err, len(answers))
	}
}

func TestInitFoundsNothingOnMixedBuilds(t *testing.T) {
	var addrs []string
	for i, levels := range []format.Range{format.Spoken, format.Spoken, {}} {
		addrs = append(addrs, nodeThatSays(t, cluster.Identity{Node: placement.Node{Name: fmt.Sprint("n", i), Nonce: "empty"}, Build: cluster.Build{Levels: levels}}))
	}
	if _, err := (Admin{}).founders(t.Context(), addrs); err == nil || !strings.Contains(err.Error(), "run one version") {
		t.Error(err)
	}
}
