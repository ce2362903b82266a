package admin

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/cluster"
	"github.com/harrowgate/tappet/internal/front/resp"
)

// nodeThatSays returns the address of a node that has this overview for ever.
func nodeThatSays(t *testing.T, o cluster.Overview) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	text, _ := json.Marshal(o)
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			_, _ = resp.NewReader(conn).Read()
			fmt.Fprintf(conn, "$%d\r\n%s\r\n", len(text), text)
			conn.Close()
		}
	}()
	return listener.Addr().String()
}

func TestTheEndIsSeenThoughTheFirstNodeIsCutOff(t *testing.T) {
	var cutOff, inTouch cluster.Overview
	cutOff.Version, cutOff.Groups = 5, make([]cluster.GroupOverview, 1)
	inTouch.Version, inTouch.Groups = 6, make([]cluster.GroupOverview, 1)
	inTouch.Groups[0].Commits = true
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	addrs := []string{nodeThatSays(t, cutOff), nodeThatSays(t, inTouch)}
	if err := (Admin{}).await(ctx, "", addrs, func(o *cluster.Overview) (string, bool) { return "", o.Version == 6 }); err != nil {
		t.Error(err)
	}
}
