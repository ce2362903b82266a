package backups

import (
	"context"
	"encoding/json"
	"sync"
	"testing"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/resp"
)

// A relayed cluster advertises client addresses of the test's, which can hold up what backups and restores send.
type relayed struct {
	*lab.Cluster
	t *testing.T

	mu    sync.Mutex
	traps []*trap
	sent  []step
}

// A step is one request of a backup or a restore.
type step struct {
	Group placement.GroupID
	Ops   []struct{ Name string }
	Step  string // It is set in a backup's questions, which copy nothing.
	verb  string
	args  []string
}

// A trap holds up the first step with its verb and group, until it is released.
type trap struct {
	verb                     string
	group                    placement.GroupID
	sprung, released, passed chan struct{}
}

func startRelayed(t *testing.T, config lab.Config) *relayed {
	c := &relayed{t: t}
	config.Prepare = func(n *lab.Node) {
		e2e.SetFlag(n, "--advertise-client", e2e.FilterTo(t, n.Addr, c.pass))
	}
	c.Cluster = e2e.StartCluster(t, config)
	return c
}

func (c *relayed) pass(args []string) bool {
	held := c.inspect(args)
	if held != nil {
		c.deliverLate(held, args)
	}
	return held == nil
}

// inspect notes a command, and returns the trap that it has sprung, if any.
func (c *relayed) inspect(args []string) *trap {
	s := step{verb: command.Freeze, args: args}
	if args[0] != "TAPPET" || args[1] != "backup" && args[1] != "restore" || json.Unmarshal([]byte(args[2]), &s) != nil {
		return nil
	}
	if len(s.Ops) > 0 {
		s.verb = s.Ops[0].Name
	} else if s.Step != "" {
		s.verb = s.Step
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.sent = append(c.sent, s)
	for i, trap := range c.traps {
		if trap.verb == s.verb && trap.group == s.Group {
			c.traps = append(c.traps[:i], c.traps[i+1:]...)
			close(trap.sprung)
			return trap
		}
	}
	return nil
}

// deliverLate loses the reply, so a caller that is still there sends the step again.
func (c *relayed) deliverLate(held *trap, args []string) {
	defer close(held.passed)
	select {
	case <-held.released:
		c.sendToAll(args)
	case <-c.t.Context().Done():
	}
}

// sendToAll reaches the leader, whichever that is now.
func (c *relayed) sendToAll(args []string) {
	for _, n := range c.Nodes {
		c.ask(c.t.Context(), n, args...)
	}
}

func (c *relayed) ask(ctx context.Context, n *lab.Node, args ...string) (resp.Value, error) {
	conn, err := resp.Dialer{}.Dial(ctx, n.Addr)
	if err != nil {
		return resp.Value{}, err
	}
	defer conn.Close()
	return conn.Do(ctx, args...)
}

// hold sets a trap for the next step with this verb for this group.
func (c *relayed) hold(verb string, group placement.GroupID) *trap {
	t := &trap{verb, group, make(chan struct{}), make(chan struct{}), make(chan struct{})}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.traps = append(c.traps, t)
	return t
}

// release returns once the step has been delivered.
func (t *trap) release() {
	close(t.released)
	<-t.passed
}

// steps returns all that have been sent so far.
func (c *relayed) steps() []step {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.sent
}

func (c *relayed) count(verb string) (steps int) {
	for _, s := range c.steps() {
		if s.verb == verb {
			steps++
		}
	}
	return steps
}

// A run is a command in the background.
type run struct {
	cancel context.CancelFunc
	ended  chan error
}

// runUntil starts a command, and returns once it has sprung the trap.
func (c *relayed) runUntil(trap *trap, args ...string) run {
	c.t.Helper()
	ctx, cancel := context.WithCancel(c.t.Context())
	r := run{cancel, make(chan error, 1)}
	go func() {
		_, err := c.Tappet(ctx, args...)
		r.ended <- err
	}()
	r.await(c.t, trap)
	return r
}

func (r run) await(t *testing.T, trap *trap) {
	t.Helper()
	select {
	case <-trap.sprung:
	case err := <-r.ended:
		t.Fatalf("the command ended too soon: %v", err)
	}
}

// kill sends SIGKILL.
func (r run) kill() {
	r.cancel()
	<-r.ended
}
