package node

import (
	"encoding/json"
	"log/slog"
	"net"
	"strings"
	"testing"

	"github.com/harrowgate/tappet/internal/cluster"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/disk/wal"
	"github.com/harrowgate/tappet/internal/net/clusterid"
	"github.com/harrowgate/tappet/internal/node/loop"
)

// B2292. A plain address that has once been well no longer lets job queues wait for the peers.
func TestANodeThatHasOnlyReadItsDiskIsStillStarting(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer listener.Close()
	member, err := cluster.Open(cluster.Config{FS: wal.OS{}, Dir: t.TempDir(), WitnessDir: t.TempDir(), Name: "n1", Listener: listener, Log: slog.New(slog.DiscardHandler)})
	must(t, err)
	verbs := member.Verbs()
	identity, err := verbs["identify"](t.Context(), nil)
	must(t, err)
	first, err := placement.Found(clusterid.New(), []placement.Node{identity.(cluster.Identity).Node, {Name: "n2"}, {Name: "n3"}}, 1)
	must(t, err)
	argument, err := json.Marshal(first.Encode())
	must(t, err)
	for _, step := range []string{"reserve", "found"} {
		_, err := verbs[step](t.Context(), argument)
		must(t, err)
	}

	n := &node{member: member}
	n.loop.Store(new(loop.Loop))
	if trouble := n.plainTrouble(); !strings.Contains(trouble, "is starting") {
		t.Errorf("before it has looked for its peers, its trouble is %q", trouble)
	}
}
