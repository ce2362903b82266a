package publishing

import (
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"

	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/internal/core/access"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/core/pubsub"
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/net/security"
	"github.com/harrowgate/tappet/internal/resp"
)

// Messages keep their order, so the last one shows that no other is on its way.
func TestOnlyWhatHasTakenEffectIsPublished(t *testing.T) {
	t.Parallel()
	s := startSite(t, lab.Config{})
	for kind, addr := range s.addresses() {
		for _, channel := range []string{"{k}" + kind, kind} { // One is in the slot of the key, and one is not.
			sub, pub := connect(t, addr).send("SUBSCRIBE "+channel).expect("subscribe "+channel+" 1"), connect(t, addr)
			script := func(text, rest string) string {
				return fmt.Sprintf(`EVAL "redis.call('PUBLISH', '%s', '%s') %s" 1 k`, channel, text, rest)
			}
			once := func() string { return fmt.Sprint("ONCE k ", uuid.Must(uuid.NewV7()), " ") }
			pub.send(script("raised", "error('no')")).expect("-ERR")
			pub.send(script("endless", "while true do end")).expect("-ERR")
			pub.send(strings.Replace(script("read-only", ""), "EVAL", "EVAL_RO", 1)).expect("-ERR")
			pub.send("WATCH k", "SET k 1", "MULTI", "PUBLISH "+channel+" watched", "EXEC").expect("OK", "OK", "OK", "QUEUED", "nil")
			pub.send("MULTI", "SET k 1", script("inner", "error('no')"), "PUBLISH "+channel+" outer", "EXEC").expect("OK", "QUEUED", "QUEUED", "QUEUED").read()

			scripted, lone, exec := once()+script("scripted", "return 7"), once()+"PUBLISH "+channel+" lone", once()+"EXEC"
			for range 2 {
				pub.send(scripted, lone).expect("7", "1")
				pub.send("MULTI", "PUBLISH "+channel+" queued", exec).expect("OK", "QUEUED", "1")
			}
			pub.send("PUBLISH " + channel + " last").expect("1")
			for _, text := range []string{"outer", "scripted", "lone", "queued", "last"} {
				sub.expect("message " + channel + " " + text)
			}
		}
	}
}

func TestAPipelineKeepsTheOrderOfItsMessagesHoweverItSendsThem(t *testing.T) {
	t.Parallel()
	s := startSite(t, lab.Config{})
	forms := [][]string{{"PUBLISH c %d"}, {"PUBLISH c %d"}, {`EVAL "redis.call('PUBLISH', 'c', '%d')" 1 k`}, {"MULTI", "INCR k", "PUBLISH c %d", "EXEC"}}
	for _, addr := range s.addresses() {
		sub, pub := connect(t, addr).send("SUBSCRIBE c").expect("subscribe c 1"), connect(t, addr)
		const messages = 100
		var lines []string
		for i := range messages {
			lines = append(lines, fmt.Sprintf(strings.Join(forms[i%len(forms)], "\r\n"), i))
		}
		pub.send(lines...)
		for i := range messages {
			sub.expect(fmt.Sprint("message c ", i))
		}
		sub.Close()
	}
}

func TestChannelsBelongToNoDatabase(t *testing.T) {
	t.Parallel()
	s := startSite(t, lab.Config{})
	sub := connect(t, s.proxy.Addr).send("SELECT 2", "SUBSCRIBE job", "SSUBSCRIBE job").expect("OK", "subscribe job 1", "ssubscribe job 1")
	pub := connect(t, s.Nodes[0].Plain).send("SELECT 1", "PUBLISH job 1", "SPUBLISH job 2").expect("OK", "1", "1")
	pub.send("MULTI", "SETEX job 100 done", "PUBLISH job 3", "SPUBLISH job 4", "EXEC").expect("OK", "QUEUED", "QUEUED", "QUEUED", "OK 1 1")
	pub.send(`EVAL "redis.call('PUBLISH', 'job', 5) return redis.call('GET', 'job')" 0`).expect("done")
	pub.send("MULTI", "PUBLISH job 6", "DBSIZE", "EXEC").expect("OK", "QUEUED", "QUEUED", "1 1")
	sub.expect("message job 1", "smessage job 2", "message job 3", "smessage job 4", "message job 5", "message job 6")
}

func TestRolesApply(t *testing.T) {
	t.Parallel()
	s := startSite(t, lab.Config{Secure: true})
	e2e.NoError(t, s.Credentials.AddUser("viewer", security.ReadOnly))
	viewer, app := e2e.LoginOf(t, s.Credentials, "viewer"), e2e.LoginOf(t, s.Credentials, "app")
	var subs []session
	for kind, addr := range s.addresses() {
		e2e.Eventually(t, func() error { return e2e.Attempt(t.Context(), viewer, addr, "PING") })
		connectAs(t, resp.Dialer{TLS: app.TLS}, addr).send("SUBSCRIBE c").expect("-NOAUTH")
		sub := connectAs(t, viewer, addr).send("PUBLISH c x", "SPUBLISH c x", `EVAL "redis.call('PUBLISH', 'c', 'x')" 0`).expect("-NOPERM", "-NOPERM", "-ERR")
		subs = append(subs, sub.send("SUBSCRIBE "+kind).expect("subscribe "+kind+" 1"))
		connectAs(t, app, addr).send("PUBLISH " + kind + " x").expect("1")
		sub.expect("message " + kind + " x")
	}
	e2e.NoError(t, s.Credentials.AddUser("viewer", security.ReadOnly)) // This changes the password.
	for _, sub := range subs {
		sub.expect("-NOAUTH")
	}
}

// A listener finds its leaders, and the ends of their messages, without reading any key.
func TestAUserWhoHasNoKeysCanSubscribeAndLeave(t *testing.T) {
	t.Parallel()
	s := startSite(t, lab.Config{Secure: true})
	limits, err := access.NewLimits(nil, []string{"crm:*"})
	e2e.NoError(t, err)
	e2e.NoError(t, s.Credentials.Grant("crm", security.Rights{Role: security.ReadOnly, Limits: limits}))
	crm, app := e2e.LoginOf(t, s.Credentials, "crm"), e2e.LoginOf(t, s.Credentials, "app")
	for _, addr := range s.addresses() {
		e2e.Eventually(t, func() error { return e2e.Attempt(t.Context(), crm, addr, "PING") })
		sub := connectAs(t, crm, addr).send("GET seat", "SUBSCRIBE sales", "PSUBSCRIBE crm:*").expect("-NOPERM", "-NOPERM", "psubscribe crm:* 1")
		connectAs(t, app, addr).send("PUBLISH crm:news x").expect("1")
		sub.send("RESET", "PING").expect("pmessage crm:* crm:news x", "RESET", "-NOAUTH")
	}
}

func TestBadInputGetsAClearError(t *testing.T) {
	t.Parallel()
	s := startSite(t, lab.Config{})
	long := strings.Repeat("x", 4097)
	for _, addr := range s.addresses() {
		c := connect(t, addr)
		for line, want := range map[string]string{
			"SUBSCRIBE a " + long:                   "-ERR a channel's name",
			"PUBLISH " + long + " x":                "-ERR a channel's name",
			"PSUBSCRIBE " + long[:257]:              "-ERR a pattern may",
			"PUBSUB CHANNELS " + long:               "-ERR a pattern may",
			"LISTEN 0 a":                            "-ERR syntax",
			"LISTEN 3 a 1":                          "-ERR syntax",
			"LISTEN 0 a -1":                         "-ERR syntax",
			"CLUSTER TOPICS 16384 0 true a":         "-ERR Invalid slot",
			`EVAL "redis.call('SUBSCRIBE', 'a')" 0`: "-ERR",
			`EVAL "local m = string.rep('x', 1000000) for i = 1, 10 do redis.call('PUBLISH', 'a', m) end" 1 k`: "-ERR one request may publish",
		} {
			c.send(line, "PING").expect(want, "PONG")
		}
		c.send("MULTI", "SUBSCRIBE a", "EXEC", "PUBSUB CHANNELS").expect("OK", "-ERR Command 'subscribe' not allowed", "-EXECABORT")
		if channels := c.read(); len(channels.Items) > 0 {
			t.Errorf("a command that was refused has subscribed to %s", show(channels))
		}
	}
}

func TestASubscriberThatDoesNotReadIsClosedAndHarmsNobody(t *testing.T) {
	t.Parallel()
	s := startSite(t, lab.Config{})
	payload := strings.Repeat("x", 1<<20)
	for kind, addr := range s.addresses() {
		subscribe := func() session { return connect(t, addr).send("SUBSCRIBE " + kind).expect("subscribe " + kind + " 1") }
		idle, reader, pub := subscribe(), subscribe(), connect(t, addr)
		for range 60 {
			_, err := pub.Write(resp.AppendCommand(nil, "PUBLISH", kind, payload))
			e2e.NoError(t, err)
			if n := pub.read(); n.Int == 0 {
				t.Fatalf("PUBLISH got %s", show(n))
			}
			if m := reader.read(); m.Items[2].Text != payload {
				t.Fatal("the message is not whole")
			}
		}
		pub.await("PUBSUB NUMSUB "+kind, kind+" 1")
		e2e.NoError(t, idle.SetReadDeadline(time.Now().Add(patience)))
		if _, err := io.Copy(io.Discard, idle); errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("at the %s address it is still open", kind)
		}
	}
}

// If each had a copy of its own, they would be over the limit for all clients' buffers.
func TestALargeMessageReachesACrowd(t *testing.T) {
	t.Parallel()
	s := startSite(t, lab.Config{})
	crowd, payload := make([]session, 200), strings.Repeat("x", 1<<20)
	for i := range crowd {
		crowd[i] = connect(t, s.proxy.Addr).send("SUBSCRIBE c").expect("subscribe c 1")
	}
	pub := connect(t, s.Nodes[0].Addr)
	_, err := pub.Write(resp.AppendCommand(nil, "PUBLISH", "c", payload))
	e2e.NoError(t, err)
	pub.expect("200")
	for _, sub := range crowd {
		sub.expect("message c " + payload).send("PING").expect("pong")
	}
}

// A listener that has been slow to find a new leader asks this.
func TestALeaderRepeatsItsRecentMessages(t *testing.T) {
	t.Parallel()
	addr := startSite(t, lab.Config{}).Nodes[0].Addr
	var slots pubsub.SlotSet
	slots.Add(placement.Slot([]byte("a")))
	e2e.Eventually(t, func() error { // They are kept for only a few seconds.
		mark := uuid.NewString()
		connect(t, addr).send("PUBLISH a "+mark, "PUBLISH b "+mark, "PUBLISH {a}c "+mark).expect("0", "0", "0")
		tap := connect(t, addr)
		defer connect(t, addr).await("PUBLISH a gone", "0")
		defer tap.Close()
		for tap.send("LISTEN 0 a 1 0 b 1"); tap.read().Kind == resp.Array; { // The node's progress comes before the reply.
		}
		_, err := tap.Write(resp.AppendCommand(nil, "LISTEN", string(slots[:])))
		e2e.NoError(t, err)
		var channels []string
		for v := tap.read(); v.Kind == resp.Array; v = tap.read() {
			if v.Items[3].Text == mark {
				channels = append(channels, v.Items[2].Text)
			}
		}
		if fmt.Sprint(channels) != "[a]" {
			return fmt.Errorf("it repeated those of %v", channels)
		}
		return nil
	})
}

func TestTheGoClientPublishes(t *testing.T) {
	t.Parallel()
	s := startSite(t, lab.Config{})
	sub := connect(t, s.proxy.Addr).send("SUBSCRIBE c").expect("subscribe c 1")
	for _, addr := range s.addresses() {
		store, err := client.Dial(t.Context(), client.Options{Addrs: []string{addr}})
		e2e.NoError(t, err)
		defer store.Close()
		_, err = store.Eval(t.Context(), client.NewScript("redis.call('PUBLISH', 'c', 'scripted')"), []string{"k"})
		e2e.NoError(t, err)
		_, err = store.Send(t.Context(), "PUBLISH", "c", "sent")
		e2e.NoError(t, err)
		sub.expect("message c scripted", "message c sent")
	}
}
