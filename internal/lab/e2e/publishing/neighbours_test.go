package publishing

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/lab/known"
	"github.com/harrowgate/tappet/internal/resp"
)

// B799.
func TestALargeCountOfSubscribersHarmsNoOtherSubscription(t *testing.T) {
	t.Parallel()
	addr := startSite(t, lab.Config{}).proxy.Addr
	sub := connect(t, addr).send("SUBSCRIBE {a}sales").expect("subscribe {a}sales 1")
	connect(t, addr).send("LISTEN 0 {a}other 2147483647").read()
	connect(t, addr).send("SUBSCRIBE {a}other").expect("subscribe {a}other 1")
	connect(t, addr).send("PUBLISH {a}sales sold").expect("1")
	sub.expect("message {a}sales sold")
}

// B799 and B1025.
func TestASubscriberMissesNothingIfItsLeaderHangsUpOnItsForwarder(t *testing.T) {
	t.Parallel()
	s := startSite(t, lab.Config{})
	subs := []session{
		connect(t, s.proxy.Addr).send("SUBSCRIBE sales").expect("subscribe sales 1"),
		connect(t, s.proxy.Addr).send("PSUBSCRIBE s*").expect("psubscribe s* 1"),
	}
	if killed := connect(t, s.Nodes[0].Addr).send("CLIENT KILL TYPE pubsub").read(); killed.Int == 0 {
		t.Fatal(show(killed))
	}
	connect(t, s.Nodes[0].Addr).send("PUBLISH sales sold").read()
	subs[0].expect("message sales sold")
	subs[1].expect("pmessage s* sales sold")
}

// B814.
func TestOneUsersPatternsStopNobodysPublishing(t *testing.T) {
	t.Parallel()
	addr := startSite(t, lab.Config{}).proxy.Addr
	greedy := connect(t, addr)
	for i := range 5 {
		words := []string{"PSUBSCRIBE"}
		for j := range 1000 {
			words = append(words, fmt.Sprintf("*%d:%0250d", i, j))
		}
		_, err := greedy.Write(resp.AppendCommand(nil, words...))
		e2e.NoError(t, err)
		for n := 0; n < 1000 && greedy.read().Kind != resp.Error; n++ {
		}
	}
	connect(t, addr).send("PUBLISH " + strings.Repeat("c", 100) + " sold").expect("0")
}

// B814. Each pattern nearly fits at every place in the channel.
func TestCostlyPatternsCloseTheirSubscriberAndFailNoSale(t *testing.T) {
	t.Parallel()
	s, channel := startSite(t, lab.Config{}), strings.Repeat("c", 4000)
	greedy := connect(t, s.Nodes[0].Addr)
	for i := range 500 {
		greedy.send(fmt.Sprint("PSUBSCRIBE *", strings.Repeat("?", 240), i, "*")).read()
	}
	plain := connect(t, s.proxy.Addr).send("SUBSCRIBE " + channel).expect("subscribe " + channel + " 1")
	connect(t, s.proxy.Addr).send(`EVAL "redis.call('SET', KEYS[1], 'ann') redis.call('PUBLISH', KEYS[1], 'sold') return 7" 1 ` + channel).expect("7")
	greedy.expectClosed()
	plain.expect("message " + channel + " sold").send("PING").expect("pong")
}

func TestOneUsersCostlyPatternsCloseNoOtherUsersSubscriber(t *testing.T) {
	t.Parallel()
	known.Bug(t, 3766, "another user's subscriber was closed")
	s := startSite(t, lab.Config{Secure: true})
	addr, admin := s.Nodes[0].Addr, e2e.LoginOf(t, s.Credentials, "admin")
	greedy := connectAs(t, e2e.LoginOf(t, s.Credentials, "app"), addr)
	for i := range 500 {
		greedy.send(fmt.Sprint("PSUBSCRIBE *", strings.Repeat("?", 240), i, "*")).read()
	}
	other := connectAs(t, admin, addr).send("PSUBSCRIBE news:*").expect("psubscribe news:* 1")
	connectAs(t, admin, addr).send("PUBLISH " + strings.Repeat("c", 4000) + " sold").read()
	greedy.expectClosed()
	connectAs(t, admin, addr).send("PUBLISH news:1 sold").read()
	e2e.NoError(t, other.SetReadDeadline(time.Now().Add(patience)))
	if v, err := other.Replies.Read(); err != nil || show(v) != "pmessage news:* news:1 sold" {
		t.Errorf("another user's subscriber was closed: %s, %v", show(v), err)
	}
}
