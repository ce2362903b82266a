package plain

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/resp"
)

const (
	noKey     = "-NOPERM No permissions to access a key"
	noChannel = "-NOPERM No permissions to access a channel"
	inScript  = "-ERR ACL failure in script: No permissions"
)

// editUsers runs `tappet credentials verb` on the cluster's set.
func editUsers(t *testing.T, c *lab.Cluster, verb string, args ...string) {
	t.Helper()
	_, err := c.Tappet(t.Context(), append([]string{"credentials", verb, string(c.Credentials)}, args...)...)
	e2e.NoError(t, err)
}

// awaitLogin returns a user's login once every node knows it.
func awaitLogin(t *testing.T, c *lab.Cluster, name string) resp.Dialer {
	login := e2e.LoginOf(t, c.Credentials, name)
	for _, n := range c.Nodes {
		e2e.Eventually(t, func() error { return e2e.Attempt(t.Context(), login, n.Addr, "PING") })
	}
	return login
}

func (s session) next() string {
	s.SetReadDeadline(time.Now().Add(20 * time.Second))
	s.t.Helper()
	v, err := s.Replies.Read()
	if err != nil && v.Kind != resp.Error {
		return err.Error()
	}
	return show(v)
}

func (s session) expectNext(want string) {
	s.t.Helper()
	if got := s.next(); !strings.HasPrefix(got, want) {
		s.t.Errorf("got %.200q, want %q", got, want)
	}
}

func TestLimitsHoldThroughAForwarder(t *testing.T) {
	t.Parallel()
	atBoth(t, lab.Config{Secure: true}, func(t *testing.T, c *lab.Cluster, addr string) {
		editUsers(t, c, "user", "crm", "read-write", "--keys", "crm:*", "--channels", "crm:*")
		login := awaitLogin(t, c, "crm")
		admin, crm := connect(t, resp.Dialer(c.Login), addr), connect(t, login, addr)
		for _, database := range []string{"SELECT 1", "SELECT 0"} {
			admin.expect(database, "OK", "MSET crm:a 1 hr:a SECRET hr:b SECRET", "OK")
			crm.expect(database, "OK", "GET crm:a", "1", "GET hr:a", noKey, "MGET crm:a hr:a", noKey, "RENAME crm:a hr:a", noKey, "BLPOP hr:q 0", noKey, "WATCH hr:a", noKey,
				"KEYS *", "[crm:a]", "RANDOMKEY", "crm:a", "SCAN 0 COUNT 1000", "[0 [crm:a]]", "MSET crm:b 2 crm:c 3", "OK", "DEL crm:b crm:c", "2",
				"MULTI", "OK", "INCR crm:a", "QUEUED", "GET hr:a", noKey, "EXEC", "-EXECABORT", "GET crm:a", "1",
				`EVAL "return redis.call('get','hr:a')" 0`, inScript,
				`EVAL "return redis.call('mget',KEYS[1],'hr:b')" 1 crm:a`, inScript,
				`EVAL "return redis.call('get','crm:a')" 0`, "1",
				`EVAL "return redis.call('publish','hr:news',1)" 1 crm:a`, inScript)
		}
		crm.expect("SELECT 1", "OK", `EVAL "return redis.call('keys','*')" 0`, "[crm:a]", "SORT crm:l BY hr:*", "-ERR BY option of SORT denied",
			"FEED crm:feed PREFIX hr:", noKey, `FEED crm:feed PREFIX ""`, noKey, "FEED crm:feed PREFIX crm:seat:", "OK", "ACL WHOAMI", "crm")
		admin.expect("ACL DRYRUN crm get hr:a", "User crm has no permissions to access the 'hr:a' key", "ACL USERS", "[admin app crm reader]")
		if log := admin.pipeline("ACL LOG 100")[0]; !strings.Contains(log, "context lua object hr:news username crm") || !strings.Contains(log, "context toplevel object hr:q") {
			t.Errorf("ACL LOG has %s", log)
		}

		others, listener := connect(t, resp.Dialer(c.Login), addr), connect(t, login, addr)
		others.expect("SUBSCRIBE hr:news", "[subscribe hr:news 1]")
		listener.expect("SUBSCRIBE hr:news", noChannel, "PSUBSCRIBE *", noChannel, "PSUBSCRIBE crm:*", "[psubscribe crm:* 1]", "SUBSCRIBE crm:own", "[subscribe crm:own 2]")
		crm.expect("PUBSUB CHANNELS", "[crm:own]", "PUBSUB NUMSUB hr:news", "[hr:news 0]", "PUBLISH hr:news x", noChannel,
			`EVAL "redis.call('publish','crm:news','hello')" 1 crm:a`, "nil")
		listener.expectNext("[pmessage crm:* crm:news hello]")

		blocked := connect(t, login, addr)
		blocked.Write([]byte("BLPOP crm:q 0\r\n"))
		editUsers(t, c, "user", "crm", "read-write", "--keys", "crm:a", "--channels", "crm:own", "--keep-password")
		if got := listener.next(); got != "EOF" && !strings.HasPrefix(got, "-NOAUTH") { // The node or the forwarder may be the first to notice.
			t.Errorf("the subscriber got %s", got)
		}
		if got := blocked.next(); got != "nil" && got != "EOF" && !strings.HasPrefix(got, "-") {
			t.Errorf("the wait ended with %s", got)
		}
		e2e.Eventually(t, func() error {
			if crm.pipeline("GET crm:b")[0] != noKey {
				return errors.New("an open connection keeps its old limits")
			}
			return nil
		})
		listener = connect(t, login, addr)
		listener.expect("SUBSCRIBE crm:own", "[subscribe crm:own 1]")
		crm.expect("GET crm:a", "1", `EVAL "redis.call('publish','crm:own','again')" 1 crm:a`, "nil")
		listener.expectNext("[message crm:own again]")
	})
}

// A forwarder's own checks only spare the nodes. Those must hold a user to its limits whatever is sent.
func TestLimitsHoldAgainstWhatForwardersSend(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t, lab.Config{Nodes: 1, Groups: 2, Secure: true})
	editUsers(t, c, "user", "crm", "read-write", "--keys", "crm:*", "--channels", "crm:*")
	login, addr := awaitLogin(t, c, "crm"), c.Nodes[0].Addr
	relay := command.RelaysFor([]command.Message{{Channel: []byte("hr:news"), Slot: placement.Slot([]byte("hr:news"))}}, [16]byte{1})[0]
	get := command.New("get", "hr:a")
	for _, words := range [][]string{
		{"LISTEN", "0", "hr:news", "1"},
		{"BATCH", "hr:news", "0", string(relay.Encoded())},
		{"BATCH", "crm:a", "0", string(get.Encoded())},
	} {
		e2e.FailWith(t, e2e.Attempt(t.Context(), login, addr, words...), "NOPERM")
	}

	const slow = "redis.call('set',KEYS[1],ARGV[1]) for i = 1, 1e9 do end"
	admin := connect(t, resp.Dialer(c.Login), addr)
	admin.pipeline(fmt.Sprintf("EVAL %q 1 hr:a SECRET", slow))
	if own, shown := admin.pipeline("SLOWLOG GET")[0], connect(t, login, addr).pipeline("SLOWLOG GET")[0]; !strings.Contains(own, "SECRET") || strings.Contains(shown, "hr:a") {
		t.Errorf("the slow log has %s, and shows %s", own, shown)
	}
}

func TestAPasswordChangesWithNoGap(t *testing.T) {
	t.Parallel()
	atBoth(t, lab.Config{Secure: true}, func(t *testing.T, c *lab.Cluster, addr string) {
		old := connect(t, e2e.LoginOf(t, c.Credentials, "app"), addr)
		editUsers(t, c, "password", "app")
		fresh := connect(t, awaitLogin(t, c, "app"), addr)
		old.expect("INCR n", "1")
		editUsers(t, c, "password", "app", "--drop-old")
		e2e.Eventually(t, func() error {
			fresh.expect("GET n", "1")
			if _, err := old.Do(t.Context(), "PING"); err == nil {
				return errors.New("the old password is still connected")
			}
			return nil
		})
		fresh.expect("INCR n", "2")
	})
}
