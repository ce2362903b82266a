package publishing

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/internal/forward"
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
)

// serveProxy starts one in this process, and returns its address.
func serveProxy(t *testing.T, cluster client.Options) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	e2e.NoError(t, err)
	served := make(chan error, 1)
	proxy := forward.Proxy{Cluster: cluster, Log: slog.New(slog.DiscardHandler)}
	go func() { served <- proxy.Serve(t.Context(), listener) }()
	t.Cleanup(func() { e2e.NoError(t, <-served) })
	return listener.Addr().String()
}

// B1652.
func TestASubscriberGetsWhatWasAcknowledgedBeforeItLeaves(t *testing.T) {
	t.Parallel()
	s := startSite(t, lab.Config{})
	addrs := s.addresses()
	addrs["a proxy behind a plain address"] = serveProxy(t, client.Options{Addrs: []string{s.Nodes[0].Plain}})
	pub := connect(t, s.Nodes[0].Addr)
	for name, addr := range addrs {
		t.Log(name)
		sub := connect(t, addr)
		for i := range 20 {
			for _, c := range []struct{ join, joined, message, leave, left string }{
				{"SSUBSCRIBE news", "ssubscribe news 1", "smessage news", "RESET", "RESET"},
				{"SUBSCRIBE news", "subscribe news 1", "message news", "UNSUBSCRIBE", "unsubscribe news 0"},
				{"PSUBSCRIBE n*", "psubscribe n* 1", "pmessage n* news", "RESET", "RESET"},
			} {
				sub.send(c.join).expect(c.joined)
				publish := map[bool]string{true: "SPUBLISH", false: "PUBLISH"}[c.join[:2] == "SS"]
				pub.send(fmt.Sprint(publish, " news ", i)).expect("1")
				sub.send(c.leave, "PING").expect(fmt.Sprint(c.message, " ", i), c.left, "PONG")
			}
		}
	}
}

// B1650.
func TestALeaderThatWakesFromAPauseConfirmsNoUnsubscribe(t *testing.T) {
	t.Parallel()
	s := startSite(t, lab.Config{Nodes: 3})
	old := e2e.LeaderOf(t, s.Cluster, "news")
	var subs []session
	for _, addr := range []string{old.Addr, old.Plain, s.proxy.Addr} {
		subs = append(subs, connect(t, addr).send("SUBSCRIBE news").expect("subscribe news 1"))
	}
	old.Pause()
	defer old.Resume()
	pub := connect(t, s.Nodes[slices.IndexFunc(s.Nodes, func(n *lab.Node) bool { return n != old })].Plain)
	e2e.Eventually(t, func() error {
		_, err := pub.Do(t.Context(), "SET", "news", "has a new leader")
		return err
	})
	_, err := pub.Do(t.Context(), "PUBLISH", "news", "sold")
	e2e.NoError(t, err)
	for _, sub := range subs {
		sub.send("UNSUBSCRIBE news")
	}
	old.Resume()
	for _, sub := range subs {
		e2e.NoError(t, sub.SetReadDeadline(time.Now().Add(patience)))
		if v, err := sub.Replies.Read(); errors.Is(err, os.ErrDeadlineExceeded) || err == nil && show(v) != "message news sold" {
			t.Errorf("it has missed a message, and is still connected: %s, %v", show(v), err)
		}
	}
}

// B1653. Celery would miss the results on its other channels if it were closed. B1650: nor may it be told that it has had all.
func TestASubscriberThatLeavesAChannelInAnOutageStaysConnected(t *testing.T) {
	t.Parallel()
	s := startSite(t, lab.Config{})
	sub := connect(t, s.proxy.Addr).send("SUBSCRIBE sales").expect("subscribe sales 1")
	s.Nodes[0].Pause()
	defer s.Nodes[0].Resume()
	e2e.NoError(t, sub.send("UNSUBSCRIBE sales").SetReadDeadline(time.Now().Add(3*time.Second)))
	if v, err := sub.Replies.Read(); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("in the outage it got %s, %v", show(v), err)
	}
	s.Nodes[0].Resume()
	sub.expect("unsubscribe sales 0").send("PING").expect("PONG")
}

// B1653 again. Killed nodes close their connections to the proxy, which a paused one does not.
func TestASubscriberThatLeavesAChannelWhileAllNodesAreDownStaysConnected(t *testing.T) {
	t.Parallel()
	s := startSite(t, lab.Config{Nodes: 3})
	sub := connect(t, s.proxy.Addr).send("SUBSCRIBE sales").expect("subscribe sales 1")
	s.Each((*lab.Node).Kill)
	e2e.NoError(t, sub.send("UNSUBSCRIBE sales").SetReadDeadline(time.Now().Add(3*time.Second)))
	if v, err := sub.Replies.Read(); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("in the outage it got %s, %v", show(v), err)
	}
	e2e.Restart(t, s.Cluster)
	sub.expect("unsubscribe sales 0").send("PING").expect("PONG")
}

func TestAClientThatHangsUpWhileItWaitsToLeaveIsForgotten(t *testing.T) {
	t.Parallel()
	s := startSite(t, lab.Config{})
	sub := connect(t, s.proxy.Addr).send("SUBSCRIBE sales").expect("subscribe sales 1")
	s.Nodes[0].Kill()
	sub.send("UNSUBSCRIBE sales").Close()
	e2e.Eventually(t, func() error {
		c := connect(t, s.proxy.Addr)
		defer c.Close()
		if list := c.send("CLIENT LIST").read(); strings.Count(list.Text, "\n") != 1 {
			return fmt.Errorf("it has these clients: %s", list.Text)
		}
		return nil
	})
}

// B1411. Celery leaves one result's channel, and joins the next without waiting.
func TestASlowSubscriptionCatchesUpThoughItsChannelHasAnother(t *testing.T) {
	t.Parallel()
	s := startSite(t, lab.Config{Nodes: 3, Groups: 6})
	stalled, next := e2e.LeaderOf(t, s.Cluster, "first"), ""
	for i := 0; next == "" || e2e.LeaderOf(t, s.Cluster, next) == stalled; i++ {
		next = fmt.Sprint("next", i)
	}
	pub := connect(t, e2e.LeaderOf(t, s.Cluster, next).Addr)
	other := connect(t, s.proxy.Addr).send("SUBSCRIBE " + next).expect("subscribe " + next + " 1")
	sub := connect(t, s.proxy.Addr).send("SUBSCRIBE first").expect("subscribe first 1")
	stalled.Pause()
	defer stalled.Resume()
	sub.send("UNSUBSCRIBE first", "SUBSCRIBE "+next)
	time.Sleep(200 * time.Millisecond)
	for _, text := range []string{"ann", "bob"} {
		if _, err := pub.Do(t.Context(), "PUBLISH", next, text); err != nil {
			t.Fatal(err)
		}
		if other.expect("message " + next + " " + text); text == "ann" {
			sub.expect("unsubscribe first 0", "subscribe "+next+" 1")
		}
		sub.expect("message " + next + " " + text)
	}
}
