// Package plain tests the plain address, in a node and as `tappet proxy`.
package plain

import (
	"fmt"
	"strings"
	"testing"

	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/resp"
)

func TestMain(m *testing.M) { e2e.Main(m) }

func startProxy(t *testing.T, c *lab.Cluster, flags ...string) *lab.Proxy {
	t.Helper()
	p, err := c.StartProxy(t.Context(), flags...)
	e2e.NoError(t, err)
	t.Cleanup(func() {
		p.Stop()
		e2e.NoError(t, p.Crashed())
	})
	return p
}

// A session is one connection, on which commands and replies are plain text.
type session struct {
	*resp.Conn
	t *testing.T
}

func connect(t *testing.T, as resp.Dialer, addr string) session {
	t.Helper()
	conn, err := as.Dial(t.Context(), addr)
	e2e.NoError(t, err)
	t.Cleanup(func() { conn.Close() })
	return session{conn, t}
}

// pipeline sends the commands in one write, and returns their replies.
func (s session) pipeline(commands ...string) (replies []string) {
	s.t.Helper()
	go s.Write([]byte(strings.Join(commands, "\r\n") + "\r\n"))
	for range commands {
		v, err := s.Replies.Read()
		e2e.NoError(s.t, err)
		replies = append(replies, show(v))
	}
	return replies
}

// expect takes commands and replies by turns, and sends the commands as one pipeline. An error need only begin as given.
func (s session) expect(dialogue ...string) {
	s.t.Helper()
	var commands []string
	for i := 0; i < len(dialogue); i += 2 {
		commands = append(commands, dialogue[i])
	}
	for i, got := range s.pipeline(commands...) {
		if want := dialogue[2*i+1]; got != want && !(strings.HasPrefix(want, "-") && strings.HasPrefix(got, want)) {
			s.t.Errorf("%.80s: got %.200q, want %.200q", commands[i], got, want)
		}
	}
}

func show(v resp.Value) string {
	switch v.Kind {
	case resp.Null:
		return "nil"
	case resp.Error:
		return "-" + v.Text
	case resp.Int:
		return fmt.Sprint(v.Int)
	case resp.Array, resp.Map:
		var items []string
		for _, item := range v.Items {
			items = append(items, show(item))
		}
		return fmt.Sprint(items)
	}
	return v.Text
}

// atBoth runs a test at a node's plain address and at a proxy, each with a cluster of its own.
func atBoth(t *testing.T, config lab.Config, test func(t *testing.T, c *lab.Cluster, addr string)) {
	config.Nodes, config.Groups, config.Plain = 3, 6, true
	t.Run("node", func(t *testing.T) {
		t.Parallel()
		c := e2e.StartCluster(t, config)
		test(t, c, c.Nodes[0].Plain)
	})
	t.Run("proxy", func(t *testing.T) {
		t.Parallel()
		c := e2e.StartCluster(t, config)
		var flags []string
		if config.Secure {
			flags = []string{"--certificate", c.Credentials.NodeDir() + "/node.pem"}
		}
		test(t, c, startProxy(t, c, flags...).Addr)
	})
}
