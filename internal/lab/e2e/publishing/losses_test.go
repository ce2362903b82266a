package publishing

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"

	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/lab/fault"
	"github.com/harrowgate/tappet/internal/net/security"
	"github.com/harrowgate/tappet/internal/resp"
)

func (s session) expectClosed() {
	s.t.Helper()
	e2e.NoError(s.t, s.SetReadDeadline(time.Now().Add(patience)))
	if v, err := s.Replies.Read(); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
		s.t.Fatalf("it has missed a message, and is still connected: %.100s, %v", show(v), err)
	}
}

// sellAndDropTheReply sends what a forwarder would, but passes no message on. It returns the same request as a client sends it.
func sellAndDropTheReply(t *testing.T, addr, text string) []string {
	token := uuid.Must(uuid.NewV7()).String()
	script := []string{"redis.call('SET', KEYS[1], 'sold') redis.call('PUBLISH', 'sales', ARGV[1]) return 7", "1", "seat", text}
	batch, s := command.New("eval", script...), connect(t, addr)
	_, err := s.Write(resp.AppendCommand(nil, "ONCE", "seat", token, "BATCH", "seat", "0", string(batch.Encoded())))
	e2e.NoError(t, err)
	connect(t, addr).await("GET seat", "sold")
	return append([]string{"ONCE", "seat", token, "EVAL"}, script...)
}

// B861.
func TestARepeatedReplyBringsItsMessagesOnce(t *testing.T) {
	t.Parallel()
	s := startSite(t, lab.Config{})
	sub := connect(t, s.proxy.Addr).send("SUBSCRIBE sales").expect("subscribe sales 1")
	text := strings.Repeat("bob", 4000)
	again := sellAndDropTheReply(t, s.Nodes[0].Addr, text)
	for _, addr := range s.addresses() {
		_, err := connect(t, addr).Do(t.Context(), again...)
		e2e.NoError(t, err)
	}
	connect(t, s.proxy.Addr).send("PUBLISH sales cy").expect("1")
	sub.expect("message sales "+text, "message sales cy")
}

// B861.
func TestSubscribersAreClosedIfALostReplyHadTooMuchToKeep(t *testing.T) {
	t.Parallel()
	s := startSite(t, lab.Config{})
	sub := connect(t, s.proxy.Addr).send("SUBSCRIBE sales").expect("subscribe sales 1")
	other := connect(t, s.proxy.Addr).send("SUBSCRIBE news").expect("subscribe news 1")
	_, err := connect(t, s.proxy.Addr).Do(t.Context(), sellAndDropTheReply(t, s.Nodes[0].Addr, strings.Repeat("x", 500_000))...)
	e2e.NoError(t, err)
	sub.expectClosed()
	connect(t, s.proxy.Addr).send("PUBLISH news fine").expect("1")
	other.expect("message news fine")
}

// B798. However the pipeline fares, each script that succeeds is heard of.
func TestScriptsGoNoFasterThanTheirMessages(t *testing.T) {
	s := startSite(t, lab.Config{Prepare: e2e.WithFaults})
	const scripts = 200
	sub, pub := connect(t, s.proxy.Addr).send("SUBSCRIBE timetable").expect("subscribe timetable 1"), connect(t, s.Nodes[0].Addr)
	e2e.NoError(t, s.Nodes[0].Suffer(fault.Conditions{SyncDelay: 20 * time.Millisecond}))
	script := `EVAL "local n = redis.call('INCR', KEYS[1]) redis.call('PUBLISH', 'timetable', n .. ' ' .. string.rep('x', 33000)) return n" 1 version`
	pub.send(slices.Repeat([]string{script}, scripts)...)
	for range scripts {
		if reply := pub.read(); reply.Kind == resp.Int {
			if got := sub.read().Items[2].Text; !strings.HasPrefix(got, fmt.Sprint(reply.Int, " ")) {
				t.Fatalf("after script %d came %.10s", reply.Int, got)
			}
		}
	}
}

// B803. This is what a forwarder sends when it could not pass a message on.
func TestAReportOfALossClosesTheSlotsSubscribers(t *testing.T) {
	t.Parallel()
	addr := startSite(t, lab.Config{}).proxy.Addr
	subs := []session{
		connect(t, addr).send("SUBSCRIBE sales").expect("subscribe sales 1"),
		connect(t, addr).send("PSUBSCRIBE s*").expect("psubscribe s* 1"),
	}
	_, err := connect(t, addr).Do(t.Context(), "BATCH", "sales", "0", string(resp.LossReport(0).Commands))
	e2e.NoError(t, err)
	for _, sub := range subs {
		sub.expectClosed()
	}
}

// B812. The nodes that come back have nothing to repeat.
func TestASubscriberIsClosedIfNoNodeCanRepeatWhatItHasMissed(t *testing.T) {
	t.Parallel()
	s := startSite(t, lab.Config{Nodes: 3})
	sub := connect(t, s.proxy.Addr).send("SUBSCRIBE sales").expect("subscribe sales 1")
	leader := e2e.LeaderOf(t, s.Cluster, "sales")
	s.proxy.Pause()
	defer s.proxy.Resume()
	leader.Kill()
	others := slices.DeleteFunc(slices.Clone(s.Nodes), func(n *lab.Node) bool { return n == leader })
	connect(t, others[0].Plain).await("PUBLISH sales missed", "0")
	for _, n := range others {
		n.Stop()
	}
	for _, n := range others {
		e2e.NoError(t, n.Start())
	}
	s.proxy.Resume()
	e2e.NoError(t, sub.SetReadDeadline(time.Now().Add(patience)))
	if v, err := sub.Replies.Read(); errors.Is(err, os.ErrDeadlineExceeded) || err == nil && show(v) != "message sales missed" {
		t.Fatalf("it has missed a message, and is still connected: %s, %v", show(v), err)
	}
}

// B955. The message comes once, even if the request is resent afterwards.
func TestAnUnansweredRequestsMessagesArrive(t *testing.T) {
	t.Parallel()
	s := startSite(t, lab.Config{})
	sub := connect(t, s.proxy.Addr).send("SUBSCRIBE sales").expect("subscribe sales 1")
	again := sellAndDropTheReply(t, s.Nodes[0].Addr, "ann")
	sub.expect("message sales ann")
	_, err := connect(t, s.proxy.Addr).Do(t.Context(), again...)
	e2e.NoError(t, err)
	connect(t, s.proxy.Addr).send("PUBLISH sales bob").expect("1")
	sub.expect("message sales bob")
}

// B955 and B1025.
func TestAnUnansweredRequestsMessagesOutlastItsLeader(t *testing.T) {
	t.Parallel()
	s := startSite(t, lab.Config{Nodes: 3})
	sub := connect(t, s.proxy.Addr).send("PSUBSCRIBE s*").expect("psubscribe s* 1")
	leader := e2e.LeaderOf(t, s.Cluster, "seat")
	sellAndDropTheReply(t, leader.Addr, "ann")
	leader.Kill()
	sub.expect("pmessage s* sales ann")
}

// A censoredConn fails the writes that its function refuses.
type censoredConn struct {
	net.Conn
	refuses func(written string) bool
}

func (c censoredConn) Write(b []byte) (int, error) {
	if c.refuses(string(b)) {
		return 0, net.ErrClosed
	}
	return c.Conn.Write(b)
}

// B1197 and B1303. The publisher is not told of success, and the cluster publishes the message by itself.
func TestSubscriptionsOutlastARelayThatIsOverdue(t *testing.T) {
	t.Parallel()
	s := startSite(t, lab.Config{})
	sub := connect(t, s.proxy.Addr).send("SUBSCRIBE sales").expect("subscribe sales 1")
	ctx, giveUp := context.WithCancel(t.Context())
	refuses := func(written string) bool {
		refused := strings.Contains(written, command.Relay)
		if refused {
			giveUp()
		}
		return refused
	}
	store, err := client.Dial(t.Context(), client.Options{Addrs: s.Addrs(), Dial: func(ctx context.Context, addr string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
		return censoredConn{conn, refuses}, err
	}})
	e2e.NoError(t, err)
	defer store.Close()
	_, err = store.Eval(ctx, client.NewScript("redis.call('PUBLISH', 'sales', 'ann')"), []string{"seat"})
	if !errors.Is(err, client.ErrUnknown) {
		t.Fatalf("its message has not been published, but it ended with %v", err)
	}
	sub.expect("message sales ann")
	_, err = store.Send(t.Context(), "PUBLISH", "sales", "bob")
	e2e.NoError(t, err)
	sub.expect("message sales bob")
}

// B1133. The password changes between the commit and the relay.
func TestMessagesOutlastTheirPublishersLogin(t *testing.T) {
	t.Parallel()
	s := startSite(t, lab.Config{Secure: true})
	addr, app := s.Nodes[0].Addr, e2e.LoginOf(t, s.Credentials, "app")
	sub := connectAs(t, e2e.LoginOf(t, s.Credentials, "admin"), addr).send("SUBSCRIBE sales").expect("subscribe sales 1")
	batch, pub := command.New("eval", "redis.call('SET', KEYS[1], 'sold') redis.call('PUBLISH', 'sales', 'ann')", "1", "seat"), connectAs(t, app, addr)
	_, err := pub.Write(resp.AppendCommand(nil, "BATCH", "seat", "0", string(batch.Encoded())))
	e2e.NoError(t, err)
	connectAs(t, app, addr).await("GET seat", "sold")
	e2e.NoError(t, s.Credentials.AddUser("app", security.ReadOnly))
	sub.expect("message sales ann")
}

// B1025.
func TestSubscriptionsOutlastADetour(t *testing.T) {
	t.Parallel()
	c := e2e.StartSteadyCluster(t, lab.Config{Nodes: 3, Groups: 3, Plain: true})
	leader := e2e.LeaderOf(t, c, "sales")
	inReach, cut := context.WithCancel(t.Context())
	defer cut()
	dial := func(ctx context.Context, addr string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
		if err == nil && (addr == leader.Addr || addr == leader.Plain) {
			context.AfterFunc(inReach, func() { conn.Close() })
			err = inReach.Err()
		}
		return conn, err
	}
	sub := connect(t, serveProxy(t, client.Options{Addrs: c.Addrs(), Dial: dial})).send("SUBSCRIBE sales").expect("subscribe sales 1")
	cut()
	for _, buyer := range []string{"ann", "bob", "cy"} {
		connect(t, leader.Addr).send("PUBLISH sales " + buyer).read()
		sub.expect("message sales " + buyer)
	}
}

// B1027.
func TestASubscriberIsSentAwayFromANodeThatStaysInAMinority(t *testing.T) {
	t.Parallel()
	s := startSite(t, lab.Config{Nodes: 3})
	plain := connect(t, s.Nodes[0].Plain).send("SUBSCRIBE sales").expect("subscribe sales 1")
	direct := connect(t, s.Nodes[0].Addr).send("SUBSCRIBE sales").expect("subscribe sales 1") // B1601.
	s.Nodes[1].Kill()
	s.Nodes[2].Kill()
	plain.expectClosed()
	direct.expectClosed()
}
