// Package queues tests commands that block, and what is built on them, at every kind of address.
package queues

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/resp"
)

func TestMain(m *testing.M) { e2e.Main(m) }

// A site is a cluster of one group, with a proxy. All keys have the tag {q}.
type site struct {
	*lab.Cluster
	t     *testing.T
	proxy *lab.Proxy
}

func startSite(t *testing.T) site {
	c := e2e.StartSteadyCluster(t, lab.Config{Nodes: 3, Groups: 1, Plain: true, Prepare: e2e.WithFaults})
	p, err := c.StartProxy(t.Context())
	e2e.NoError(t, err)
	t.Cleanup(func() {
		p.Stop()
		e2e.NoError(t, p.Crashed())
	})
	return site{c, t, p}
}

func (s site) leader() *lab.Node { return e2e.LeaderOf(s.t, s.Cluster, "{q}") }

func (s site) ask(line string) string {
	return show(e2e.AskLeader(s.t, s.Cluster, strings.Fields(line)...))
}

// awaitBlocked waits until so many connections are blocked at the leader, and stay so for a moment.
func (s site) awaitBlocked(n int) {
	s.t.Helper()
	leader := s.leader()
	for range 2 {
		time.Sleep(30 * time.Millisecond)
		e2e.Eventually(s.t, func() error {
			info, err := e2e.AskNode(s.t, leader.Addr, "INFO", "clients")
			if err == nil && !strings.Contains(info.Text, fmt.Sprintf("blocked_clients:%d\r", n)) {
				err = fmt.Errorf("%d should be blocked, but: %s", n, info.Text)
			}
			return err
		})
	}
}

// A sender sends one command at a time. It returns the strings of the reply, with spaces between them. If ctx ends, it hangs up.
type sender func(ctx context.Context, line string) (string, error)

// over sends to an address, and follows no redirection.
func (s site) over(addr string) sender {
	conn, err := resp.Dialer{}.Dial(s.t.Context(), addr)
	e2e.NoError(s.t, err)
	s.t.Cleanup(func() { conn.Close() })
	return func(ctx context.Context, line string) (string, error) {
		defer context.AfterFunc(ctx, func() { conn.Close() })()
		v, err := conn.Do(context.WithoutCancel(ctx), strings.Fields(line)...)
		return show(v), err
	}
}

func (s site) goClient(addrs ...string) sender {
	c, err := client.Dial(s.t.Context(), client.Options{Addrs: addrs})
	e2e.NoError(s.t, err)
	s.t.Cleanup(c.Close)
	return func(ctx context.Context, line string) (string, error) {
		r := c.Do(ctx, client.Command{Kind: client.Other, Keys: []string{"{q}"}, Args: strings.Fields(line)})
		return showReply(r.Reply), errors.Join(r.Err, r.Reply.Err)
	}
}

// ways returns a sender for each way to reach the leader.
func (s site) ways() map[string]sender {
	return map[string]sender{
		"cluster address": s.over(s.leader().Addr), "plain address": s.over(s.Nodes[0].Plain), "proxy": s.over(s.proxy.Addr),
		"Go client": s.goClient(s.Addrs()...), "Go client at a plain address": s.goClient(s.Nodes[0].Plain),
	}
}

// start sends a command, and returns a function that requires its reply.
func (s site) start(send sender, line string) (expect func(want string)) {
	answer := make(chan string, 1)
	go func() {
		got, err := send(s.t.Context(), line)
		if err != nil {
			got = err.Error()
		}
		answer <- got
	}()
	return func(want string) {
		s.t.Helper()
		select {
		case got := <-answer:
			if got != want {
				s.t.Errorf("%.80s got %q, and not %q", line, got, want)
			}
		case <-time.After(8 * time.Second): // This is less than a try lasts, so no wait is saved by the end of one.
			s.t.Fatalf("%s is still waiting for %q", line, want)
		}
	}
}

func show(v resp.Value) string {
	text := v.Text
	if v.Kind == resp.Int {
		text = fmt.Sprint(v.Int)
	}
	for _, item := range v.Items {
		text += " " + show(item)
	}
	return strings.TrimSpace(text)
}

func showReply(r client.Reply) string {
	for _, item := range r.Items {
		r.Text += " " + showReply(item)
	}
	return strings.TrimSpace(r.Text)
}
