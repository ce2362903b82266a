package admin

import (
	"encoding/json"
	"fmt"
	"net"
	"sync/atomic"
	"testing"

	"github.com/harrowgate/tappet/internal/cluster"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/format"
	"github.com/harrowgate/tappet/internal/resp"
)

// B1380. A new leader's first report may lack a follower, which is then unready.
func TestInitWaitsUntilNoGroupLacksANode(t *testing.T) {
	var id atomic.Value
	overview := func(lacks ...placement.NodeID) func() any {
		return func() any {
			var g cluster.GroupOverview
			g.Commits, g.Lacks = true, lacks
			return cluster.Overview{Cluster: id.Load().(string), Groups: []cluster.GroupOverview{g, g}}
		}
	}
	identity := func() any {
		return cluster.Identity{Node: placement.Node{Name: "n1", Nonce: "empty"}, Build: cluster.Build{Levels: format.Spoken}}
	}
	done := func() any { return nil }
	answers := make(chan func() any, 5)
	for _, answer := range []func() any{identity, done, done, overview(1), overview()} {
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
			text, _ := json.Marshal((<-answers)())
			fmt.Fprintf(conn, "$%d\r\n%s\r\n", len(text), text)
			conn.Close()
		}
	}()
	founding := Founding{Groups: 1, Record: func(given string) error { id.Store(given); return nil }}
	if _, err := (Admin{}).Init(t.Context(), []string{listener.Addr().String()}, founding); err != nil || len(answers) > 0 {
		t.Errorf("it returned %v, with %d answers still to come", err, len(answers))
	}
}
