package memory

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/resp"
)

// A command with fewer arguments than the one before must not leave that one's last in a reused slice: it would keep its whole input alive.
func TestCommandsWithEverFewerArgumentsTakeNoNodePastItsMemory(t *testing.T) {
	for _, name := range []string{"EXISTS", "NOSUCHCOMMAND"} {
		t.Run(name, func(t *testing.T) {
			c, withinBound := e2e.StartLimited(t, 32<<20, lab.Config{Nodes: 1, Groups: 1})
			addr, key := c.Nodes[0].Addr, strings.Repeat("k", 4000)
			conn, err := resp.Dialer{}.Dial(t.Context(), addr)
			e2e.NoError(t, err)
			for keys := 2000; keys > 1900; keys-- { // one at a time, and each under 8 MiB
				_, _ = conn.Do(t.Context(), append([]string{name}, slices.Repeat([]string{key}, keys)...)...)
			}
			conn.Close()
			time.Sleep(3 * time.Second)
			if err := e2e.Attempt(t.Context(), resp.Dialer{}, addr, "SET", "k", "v"); err != nil {
				t.Errorf("the client has gone and the node is empty, but a write gets: %v", err)
			}
			withinBound("100 commands that store nothing")
		})
	}
}

// No group may keep its last command, or its effects, until the next.
func TestOneLargeWriteToEachGroupTakesNoNodePastItsMemory(t *testing.T) {
	c, withinBound := e2e.StartLimited(t, 32<<20, lab.Config{Nodes: 1})
	addr := c.Nodes[0].Addr
	for _, key := range aKeyOfEach(60) {
		_ = e2e.Attempt(t.Context(), resp.Dialer{}, addr, largeWriteOfNothing(key)...)
	}
	time.Sleep(3 * time.Second)
	if err := e2e.Attempt(t.Context(), resp.Dialer{}, addr, "SET", "k", "v"); err != nil {
		t.Errorf("the node has 60 empty values, but a write gets: %v", err)
	}
	withinBound("60 writes")
}

const smallBoundBytes = 3*smallLimitBytes + 512<<20

// The same, by a user who may only read.
func TestAReadersEverShorterCommandsKeepToTheMemoryBound(t *testing.T) {
	for name, argument := range map[string]string{"PING": strings.Repeat("x", 4000), "EXISTS": "{t}" + strings.Repeat("k", 4000)} {
		t.Run(name, func(t *testing.T) {
			c, withinBound := e2e.StartLimited(t, smallLimitBytes, lab.Config{Nodes: 1, Groups: 2, Secure: true})
			n := c.Nodes[0]
			conn, err := e2e.LoginOf(t, c.Credentials, "reader").Dial(t.Context(), n.Addr)
			e2e.NoError(t, err)
			for count := 2000; count > 1850 && n.PeakMemoryBytes() < 2*smallBoundBytes; count-- {
				conn.Do(t.Context(), append([]string{name}, slices.Repeat([]string{argument}, count)...)...)
			}
			conn.Close()
			time.Sleep(2 * time.Second)
			if err := e2e.Attempt(t.Context(), e2e.LoginOf(t, c.Credentials, "app"), n.Addr, "SET", "seat", "sold"); err != nil {
				t.Errorf("the reader has gone, the store is empty, and a write gets: %v", err)
			}
			withinBound("up to 150 commands, one at a time, on one connection")
		})
	}
}
