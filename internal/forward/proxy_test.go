package forward

import (
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/internal/front"
	"github.com/harrowgate/tappet/internal/net/clusterid"
	"github.com/harrowgate/tappet/internal/net/tcp/tcptest"
)

func TestAProxyAdmitsANewLoginAfterItsFirstNodesHaveGone(t *testing.T) {
	t.Parallel()
	successor := startLeader(t, new(leaderState), func(attempt) string { return "+OK\r\n" })
	state := new(leaderState)
	first := startLeader(t, state, func(attempt) string {
		state.heir.Store(int64(successor.Addr().(*net.TCPAddr).Port))
		return "-MOVED 0 " + successor.Addr().String() + "\r\n"
	})
	proxy, port := Proxy{Cluster: client.Options{Addrs: []string{first.Addr().String()}}, Log: slog.New(slog.DiscardHandler)}, tcptest.Listen(t)
	var serving sync.WaitGroup
	serving.Go(func() { proxy.Serve(t.Context(), port) })
	t.Cleanup(serving.Wait)

	r := &rig{t: t, addr: port.Addr().String()}
	r.send("AUTH app "+clusterid.Password(clusterID, "old"), "SET k 1").expect("OK", "OK")
	first.Close()
	for began := time.Now(); ; {
		v, _ := r.send("AUTH app " + clusterid.Password(clusterID, time.Now().Format("150405000"))).Replies.Read()
		if v.Text == "OK" {
			return
		}
		if time.Since(began) > 20*time.Second {
			t.Fatal(v.Text)
		}
	}
}

// B3627. A machine that stands still can spoil a try, but none succeeds if the turn is kept.
func TestALoginThatWaitsForASilentNodeHoldsUpNoOther(t *testing.T) {
	t.Parallel()
	leader := startLeader(t, new(leaderState), done)
	for range 10 {
		asked, gaveUp := make(chan struct{}), make(chan struct{})
		var isLater atomic.Bool
		logins := NewLogins(func() client.Options {
			if !isLater.Swap(true) {
				close(asked)
				<-gaveUp
			}
			return client.Options{Addrs: []string{leader.Addr().String()}}
		})
		defer logins.Close()
		learn, began := loginLearner(logins), time.Now()
		go func() { learn(front.Credentials{Username: "app", Secret: "old"}); close(gaveUp) }()
		<-asked
		if learn(front.Credentials{Username: "app", Secret: "new"}) == nil && time.Since(began) < front.UsualPatience {
			return
		}
	}
	t.Error("the right login always had to wait for the other")
}
