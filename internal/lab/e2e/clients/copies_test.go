package clients

import (
	"bytes"
	"context"
	"errors"
	"net"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/resp"
)

// A wiretap is a network that passes everything on unchanged, and keeps a copy of each write that has a token.
type wiretap struct {
	mu     sync.Mutex
	copies [][]string

	turnedAway func() // if set, it is called as such a reply passes
}

type tapped struct {
	net.Conn
	tap *wiretap
}

func (tap *wiretap) dial(ctx context.Context, addr string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
	return tapped{conn, tap}, err
}

func (c tapped) Write(p []byte) (int, error) {
	c.tap.mu.Lock()
	for commands := resp.NewReader(bytes.NewReader(p)); ; {
		command, err := commands.Read()
		if err != nil {
			break
		}
		var args []string
		for _, arg := range command.Items {
			args = append(args, arg.Text)
		}
		if slices.Contains(args, "ONCE") {
			c.tap.copies = append(c.tap.copies, args)
		}
	}
	c.tap.mu.Unlock()
	return c.Conn.Write(p)
}

func (c tapped) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.tap.mu.Lock()
	defer c.tap.mu.Unlock()
	if c.tap.turnedAway != nil && (bytes.HasPrefix(p[:n], []byte("-MOVED")) || bytes.HasPrefix(p[:n], []byte("-CLUSTERDOWN"))) {
		c.tap.turnedAway()
	}
	return n, err
}

// repeat delivers every copy, late.
func (tap *wiretap) repeat(t *testing.T, c *lab.Cluster) {
	tap.mu.Lock()
	defer tap.mu.Unlock()
	for _, args := range tap.copies {
		for _, n := range c.Nodes {
			if n.Running() {
				_, _ = e2e.AskNode(t, n.Addr, args...)
			}
		}
	}
}

// withoutAMajority returns a client whose writes are all turned away, until the nodes are restarted.
func withoutAMajority(t *testing.T) (*lab.Cluster, *client.Client, *wiretap) {
	c, tap := e2e.StartSteadyCluster(t, lab.Config{Nodes: 3, Groups: 2}), new(wiretap)
	store := e2e.DialStore(t, c, client.Options{Dial: tap.dial, Timeout: 25 * time.Second, AttemptTimeout: time.Minute})
	leader := e2e.LeaderOf(t, c, "sales")
	for _, n := range c.Nodes {
		if n != leader {
			n.Kill()
		}
	}
	time.Sleep(4 * time.Second) // for the last node to stop leading
	return c, store, tap
}

// The network repeats one attempt of a call that sat out an outage of over 5 s.
func TestARenewedTokenAppliesNoWriteTwice(t *testing.T) {
	t.Parallel()
	c, store, tap := withoutAMajority(t)
	time.AfterFunc(6*time.Second, func() { c.Each(func(n *lab.Node) { _ = n.Start() }) })
	_, err := store.Incr(t.Context(), "sales")
	e2e.NoError(t, err)
	e2e.NoError(t, c.WaitServing(t.Context()))
	tap.repeat(t, c)
	if sales := e2e.AskLeader(t, c, "GET", "sales").Text; sales != "1" {
		t.Errorf("one call of Incr counted to %s", sales)
	}
}

// The network repeats one attempt of a call that has ended as "certainly had no effect, and never will".
func TestAWriteThatIsNotDoneStaysSo(t *testing.T) {
	t.Parallel()
	c, store, tap := withoutAMajority(t)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	tap.mu.Lock()
	tap.turnedAway = func() {
		if len(tap.copies) > 0 {
			cancel() // so the call ends between two attempts
		}
	}
	tap.mu.Unlock()
	r := store.Do(ctx, client.Command{Kind: client.Incr, Keys: []string{"sales"}})
	if r.Outcome != client.NotDone {
		return // it claims nothing
	}
	e2e.Restart(t, c)
	before := e2e.AskLeader(t, c, "GET", "sales").Text
	tap.repeat(t, c)
	if after := e2e.AskLeader(t, c, "GET", "sales").Text; after != before {
		t.Errorf("the counter went from %q to %q by a call that had ended with: %v", before, after, r.Err)
	}
}

// An echoing is a network that keeps a copy of each write that it carries, and can deliver the copies later.
type echoing struct {
	mu     sync.Mutex
	copies [][]byte
}

type echoConn struct {
	net.Conn
	echo *echoing
}

func (c echoConn) Write(p []byte) (int, error) {
	if bytes.Contains(p, []byte("ONCE")) {
		c.echo.mu.Lock()
		c.echo.copies = append(c.echo.copies, slices.Clone(p))
		c.echo.mu.Unlock()
	}
	return c.Conn.Write(p)
}

func (e *echoing) dial(ctx context.Context, addr string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
	return echoConn{conn, e}, err
}

func (e *echoing) repeat(t *testing.T, c *lab.Cluster) {
	e.mu.Lock()
	defer e.mu.Unlock()
	for _, n := range c.Nodes {
		conn, err := net.Dial("tcp", n.Addr)
		e2e.NoError(t, err)
		defer conn.Close()
		_, err = conn.Write(bytes.Join(e.copies, nil))
		e2e.NoError(t, err)
	}
	time.Sleep(time.Second)
}

// outage returns a cluster of three of which only the former leader is up, and a client that has yet to write.
func outage(t *testing.T, echo *echoing) (c *lab.Cluster, store *client.Client, mend func()) {
	c = e2e.StartSteadyCluster(t, lab.Config{Nodes: 3, Groups: 1})
	time.Sleep(time.Second) // until every node names the leader
	store = e2e.DialStore(t, c, client.Options{Dial: echo.dial})
	down := slices.DeleteFunc(slices.Clone(c.Nodes), func(n *lab.Node) bool {
		return e2e.Attempt(t.Context(), resp.Dialer{}, n.Addr, "SET", "leads", "yes") == nil
	})
	for _, n := range down {
		n.Kill()
	}
	time.Sleep(3 * time.Second)
	return c, store, func() {
		for _, n := range down {
			if err := n.Start(); err != nil {
				t.Error(err)
			}
		}
	}
}

// "Messages are lost, repeated, reordered or delayed" may cost time, but "a write takes effect once or not at all".
func TestOneCallOfTheGoClientAppliesOnce(t *testing.T) {
	t.Parallel()
	echo := new(echoing)
	c, store, mend := outage(t, echo)
	time.AfterFunc(7*time.Second, mend)
	ctx, cancel := context.WithTimeout(t.Context(), 25*time.Second)
	defer cancel()
	_, err := store.Incr(ctx, "sales")
	e2e.NoError(t, err)
	e2e.NoError(t, c.WaitServing(t.Context()))
	echo.repeat(t, c)
	if n, _, err := store.Get(t.Context(), "sales"); err != nil || n != "1" {
		t.Fatalf("one Incr left the counter at %q (%v)", n, err)
	}
}

// "Once a token's sender is told that its write changed nothing, it never will, whichever of its attempts or their copies come later."
func TestAWriteThatTimedOutAsNotDoneStaysSo(t *testing.T) {
	t.Parallel()
	echo := new(echoing)
	c, store, mend := outage(t, echo)
	told := map[string]error{}
	for i := range 10 { // some end as unknown, which claims nothing
		buyer, seat := e2e.DialStore(t, c, client.Options{Dial: echo.dial}), "seat:"+strconv.Itoa(i)
		ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
		told[seat] = buyer.Set(ctx, seat, "ann", 0)
		cancel()
	}
	mend()
	e2e.NoError(t, c.WaitServing(t.Context()))
	e2e.AwaitLeadersBack(t, c)
	echo.repeat(t, c)
	for seat, told := range told {
		if value, found, err := store.Get(t.Context(), seat); err != nil || found && errors.Is(told, client.ErrNotDone) {
			t.Fatalf("%s is %q (%v), though its writer was told: %v", seat, value, err, told)
		}
	}
}
