package admin

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/cluster"
	"github.com/harrowgate/tappet/internal/resp"
)

// nodeThatSays returns the address of a node that has this overview, or other answer, for ever.
func nodeThatSays[T any](t *testing.T, o T) string {
	return nodeThatAsks(t, func() *T { return &o })
}

// nodeThatAsks hangs up if it is given no overview.
func nodeThatAsks[T any](t *testing.T, overview func() *T) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			_, _ = resp.NewReader(conn).Read()
			if o := overview(); o != nil {
				text, _ := json.Marshal(o)
				fmt.Fprintf(conn, "$%d\r\n%s\r\n", len(text), text)
			}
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

// Each node that gives no answer may cost a callTimeout.
func TestANodeThatAnswersIsAskedAgainAfterEachThatDoesNot(t *testing.T) {
	var unanswered atomic.Uint64
	addrs := []string{nodeThatAsks(t, func() *cluster.Overview {
		var o cluster.Overview
		o.Version = unanswered.Load()
		return &o
	})}
	var asked [4]atomic.Int32
	for i := range asked {
		addrs = append(addrs, nodeThatAsks(t, func() *cluster.Overview {
			asked[i].Add(1)
			unanswered.Add(1)
			return nil
		}))
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	err := Admin{}.await(ctx, "", addrs, func(o *cluster.Overview) (string, bool) { return "", o.Version >= 2 })
	if err != nil || unanswered.Load() != 2 || asked[1].Load() != 1 {
		t.Errorf("%d calls went unanswered, %d of them to the second such node: %v", unanswered.Load(), asked[1].Load(), err)
	}
}

func TestANodeThatIsOutOfTouchIsWaitedForOnlyOnce(t *testing.T) {
	addrs := []string{nodeThatSays(t, cluster.Overview{})}
	for range 20 {
		addrs = append(addrs, nodeThatAsks(t, func() *cluster.Overview { return nil }))
	}
	var end cluster.Overview
	end.Version = 1
	ctx, cancel := context.WithTimeout(t.Context(), 15*hearsayMax)
	defer cancel()
	if err := (Admin{}).await(ctx, "", append(addrs, nodeThatSays(t, end)), func(o *cluster.Overview) (string, bool) { return "", o.Version == 1 }); err != nil {
		t.Error(err)
	}
}
