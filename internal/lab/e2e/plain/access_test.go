package plain

import (
	"errors"
	"testing"

	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/net/clusterid"
	"github.com/harrowgate/tappet/internal/net/security"
	"github.com/harrowgate/tappet/internal/resp"
)

func TestClientsNameTheClusterHereToo(t *testing.T) {
	t.Parallel()
	atBoth(t, lab.Config{MustBeNamed: true}, func(t *testing.T, c *lab.Cluster, addr string) {
		connect(t, resp.Dialer{}, addr).expect("PING", "PONG", "INCR n", "-READONLY", "AUTH "+c.Login.Password, "OK", "INCR n", "1")
		connect(t, resp.Dialer{}, addr).expect("AUTH "+clusterid.Password(clusterid.New(), ""), "-READONLY", "INCR n", "-READONLY")
	})
}

// The proxy's own login is an admin's, and must lend nobody anything.
func TestEachRequestRunsAsItsOwnUser(t *testing.T) {
	t.Parallel()
	atBoth(t, lab.Config{Secure: true}, func(t *testing.T, c *lab.Cluster, addr string) {
		viewer, app := addViewer(t, c), e2e.LoginOf(t, c.Credentials, "app")
		e2e.FailWith(t, e2e.Attempt(t.Context(), resp.Dialer{}, addr, "GET", "n"), "requires TLS")
		connect(t, resp.Dialer{TLS: app.TLS}, addr).expect("GET n", "-NOAUTH", "AUTH app wrong", "-WRONGPASS", "GET n", "-NOAUTH")
		connect(t, viewer, addr).expect("GET n", "nil", "INCR n", "-NOPERM", "AUTH app wrong", "-WRONGPASS", "INCR n", "-NOPERM",
			"AUTH app "+app.Password, "OK", "INCR n", "1", "AUTH viewer "+viewer.Password, "OK", "GET n", "1", "INCR n", "-NOPERM")

		open := connect(t, viewer, addr)
		e2e.NoError(t, c.Credentials.AddUser("viewer", security.ReadOnly)) // This changes the password.
		e2e.Eventually(t, func() error {
			if _, err := open.Do(t.Context(), "PING"); err == nil {
				return errors.New("an old password is still connected")
			}
			return nil
		})
		connect(t, app, addr).expect("INCR n", "2")
	})
}

func TestAProxyDoesNotListenBeyondLoopbackUnguarded(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t, lab.Config{Nodes: 1, Groups: 1})
	e2e.Refuses(t, c, "--insecure", "proxy", "--listen", ":0", c.Nodes[0].Addr)
}

// The Go client cannot tell whether such a call writes, so it gives each a token.
func TestAReaderCanUseSendAndEval(t *testing.T) {
	t.Parallel()
	atBoth(t, lab.Config{Secure: true}, func(t *testing.T, c *lab.Cluster, addr string) {
		viewer := addViewer(t, c)
		for _, seed := range []string{addr, c.Nodes[0].Addr} {
			store, err := client.Dial(t.Context(), client.Options{Addrs: []string{seed}, TLS: viewer.TLS, Username: "viewer", Password: viewer.Password})
			e2e.NoError(t, err)
			defer store.Close()
			_, err = store.Send(t.Context(), "HGETALL", "n")
			e2e.NoError(t, err)
			_, err = store.Send(t.Context(), "INCR", "n")
			e2e.FailWith(t, err, "NOPERM")

			script := client.NewScript("return redis.call(ARGV[1], KEYS[1])")
			_, err = store.Eval(t.Context(), script, []string{"n"}, "GET")
			e2e.NoError(t, err)
			_, err = store.Eval(t.Context(), script, []string{"n"}, "INCR")
			e2e.FailWith(t, err, "no permissions")
		}
	})
}

// addViewer returns the login of a new user who may only read, once every node knows it.
func addViewer(t *testing.T, c *lab.Cluster) resp.Dialer {
	e2e.NoError(t, c.Credentials.AddUser("viewer", security.ReadOnly))
	return awaitLogin(t, c, "viewer")
}
