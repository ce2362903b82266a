package e2e

import (
	"context"
	"fmt"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/net/security"
	"github.com/harrowgate/tappet/internal/resp"
)

// IncrementOnce sends one write with the given token to whichever node takes it.
func IncrementOnce(ctx context.Context, c *lab.Cluster, token string) (err error) {
	for _, n := range slices.Repeat(c.Nodes, 2) { // The leader may hand over to a node that has just answered MOVED.
		conn, dialErr := resp.Dialer(c.Login).Dial(ctx, n.Addr)
		if dialErr != nil {
			continue
		}
		_, err = conn.Do(ctx, "ONCE", "sales", token, "INCR", "sales")
		if conn.Close(); err == nil || !strings.HasPrefix(err.Error(), "MOVED") {
			return err
		}
	}
	return fmt.Errorf("no node took the write: %w", err)
}

func DialStore(t testing.TB, c *lab.Cluster, options client.Options) *client.Client {
	t.Helper()
	options.Addrs = c.Addrs()
	options.Addrs[0] = c.URL(options.Addrs[0])
	store, err := client.Dial(t.Context(), options)
	NoError(t, err)
	t.Cleanup(store.Close)
	return store
}

// LeaderOf waits out a change of leader, for the 5 s that are promised. The last round of questions begins after them.
func LeaderOf(t testing.TB, c *lab.Cluster, key string) *lab.Node {
	t.Helper()
	for start, late := time.Now(), false; !late; time.Sleep(20 * time.Millisecond) {
		late = time.Since(start) > 5*time.Second
		for _, n := range c.Nodes {
			if Attempt(t.Context(), resp.Dialer(c.Login), n.Addr, "EXISTS", key) == nil {
				return n
			}
		}
	}
	t.Fatal("no node has served " + key + " for 5 s")
	return nil
}

func AskNode(t *testing.T, addr string, args ...string) (resp.Value, error) {
	t.Helper()
	conn, err := resp.Dialer{}.Dial(t.Context(), addr)
	NoError(t, err)
	defer conn.Close()
	return conn.Do(t.Context(), args...)
}

// AskLeader tries the nodes in turn, and returns the answer of the one that leads the key's group.
// A node that has just been started may not listen yet, so it waits for that.
func AskLeader(t *testing.T, c *lab.Cluster, args ...string) (v resp.Value) {
	t.Helper()
	Eventually(t, func() (err error) {
		for _, n := range c.Nodes {
			if !n.Running() {
				continue
			}
			conn, dialErr := resp.Dialer(c.Login).Dial(t.Context(), n.Addr)
			if dialErr != nil {
				return dialErr
			}
			v, err = conn.Do(t.Context(), args...)
			if conn.Close(); err == nil {
				break
			}
		}
		return err
	})
	return v
}

func LoginOf(t *testing.T, set security.Set, name string) resp.Dialer {
	login, err := security.OpenClient(set.LoginDir(name))
	NoError(t, err)
	return resp.Dialer(login)
}

// Attempt makes a connection for one command.
func Attempt(ctx context.Context, as resp.Dialer, addr string, args ...string) error {
	conn, err := as.Dial(ctx, addr)
	if err != nil {
		return err
	}
	defer conn.Close()
	_, err = conn.Do(ctx, args...)
	return err
}

// Connect opens a bare connection that lasts no longer than the test.
func Connect(t *testing.T, addr string) net.Conn {
	t.Helper()
	conn, err := net.Dial("tcp", addr)
	NoError(t, err)
	conn.SetDeadline(time.Now().Add(30 * time.Second))
	t.Cleanup(func() { conn.Close() })
	return conn
}
