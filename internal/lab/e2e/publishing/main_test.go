// Package publishing tests PUBLISH, SUBSCRIBE and their kin, at every kind of address.
package publishing

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/resp"
)

func TestMain(m *testing.M) { e2e.Main(m) }

const patience = 30 * time.Second

// A site is a cluster with plain addresses and a proxy.
type site struct {
	*lab.Cluster
	proxy *lab.Proxy
}

// startSite gives one node by default, so that no leader can change.
func startSite(t testing.TB, config lab.Config) site {
	config.Nodes, config.Groups, config.Plain = max(config.Nodes, 1), max(config.Groups, 4), true
	c := e2e.StartSteadyCluster(t, config)
	var flags []string
	if config.Secure {
		flags = []string{"--certificate", c.Credentials.NodeDir() + "/node.pem"}
	}
	p, err := c.StartProxy(t.Context(), flags...)
	e2e.NoError(t, err)
	t.Cleanup(func() {
		p.Stop()
		e2e.NoError(t, p.Crashed())
	})
	return site{c, p}
}

// addresses returns one of each kind.
func (s site) addresses() map[string]string {
	return map[string]string{"cluster": s.Nodes[0].Addr, "plain": s.Nodes[0].Plain, "proxy": s.proxy.Addr}
}

type session struct {
	*resp.Conn
	t testing.TB
}

func connect(t testing.TB, addr string) session { return connectAs(t, resp.Dialer{}, addr) }

func connectAs(t testing.TB, who resp.Dialer, addr string) session {
	conn, err := who.Dial(t.Context(), addr)
	e2e.NoError(t, err)
	t.Cleanup(func() { conn.Close() })
	return session{conn, t}
}

// send writes inline commands.
func (s session) send(lines ...string) session {
	s.t.Helper()
	_, err := s.Write([]byte(strings.Join(lines, "\r\n") + "\r\n"))
	e2e.NoError(s.t, err)
	return s
}

func (s session) read() resp.Value {
	s.t.Helper()
	e2e.NoError(s.t, s.SetReadDeadline(time.Now().Add(patience)))
	v, err := s.Replies.Read()
	e2e.NoError(s.t, err)
	return v
}

// expect requires the next replies or messages. Of an error, it needs only the beginning.
func (s session) expect(wanted ...string) session {
	s.t.Helper()
	for _, want := range wanted {
		if got := show(s.read()); got != want && !(want[0] == '-' && strings.HasPrefix(got, want)) {
			s.t.Fatalf("got %.200q, and not %.200q", got, want)
		}
	}
	return s
}

// await repeats a command until it has the given reply.
func (s session) await(line, want string) {
	s.t.Helper()
	e2e.Eventually(s.t, func() error {
		if got := show(s.send(line).read()); got != want {
			return fmt.Errorf("%s got %q, and not %q", line, got, want)
		}
		return nil
	})
}

func show(v resp.Value) string {
	switch v.Kind {
	case resp.Int:
		return fmt.Sprint(v.Int)
	case resp.Error:
		return "-" + v.Text
	case resp.Null:
		return "nil"
	}
	words := []string{v.Text}
	for _, item := range v.Items {
		words = append(words, show(item))
	}
	return strings.TrimSpace(strings.Join(words, " "))
}
