package memory

import (
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/front/resp"
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/lab/known"
)

// The slices that are reused for a command's arguments and keys are cut to nothing, but not cleared. So a command with fewer
// arguments than the one before leaves that one's last in place, and with it the whole buffer that it points into.
func TestCommandsWithEverFewerArgumentsTakeNoNodePastItsMemory(t *testing.T) {
	known.Bug(t, 24, `a node has held`)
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

// Each group's leader keeps its last command, and its last draft's effects, until the next.
func TestOneLargeWriteToEachGroupTakesNoNodePastItsMemory(t *testing.T) {
	known.Bug(t, 24, `a node has held`)
	c, withinBound := e2e.StartLimited(t, 32<<20, lab.Config{Nodes: 1})
	addr, value, m := c.Nodes[0].Addr, strings.Repeat("v", 1<<20), placement.Map{Groups: make([]placement.Group, 61)}
	done := map[placement.GroupID]bool{}
	for i := 0; len(done) < m.DataGroups(); i++ {
		key := strconv.Itoa(i)
		if g := m.GroupOf(placement.Slot([]byte(key))); !done[g] {
			done[g] = true
			_ = e2e.Attempt(t.Context(), resp.Dialer{}, addr, slices.Concat([]string{"MSET"}, slices.Repeat([]string{key, value}, 7), []string{key, ""})...)
		}
	}
	time.Sleep(3 * time.Second)
	if err := e2e.Attempt(t.Context(), resp.Dialer{}, addr, "SET", "k", "v"); err != nil {
		t.Errorf("the node has 60 empty values, but a write gets: %v", err)
	}
	withinBound("60 writes")
}

const smallBoundBytes = 3*smallLimitBytes + 512<<20

// Scratch slices are reused as s[:0], so what lies past their length still points into old input.
// Each command that has one argument fewer than the last leaves a whole buffer there, for good.
func TestEverShorterCommandsPassTheMemoryBound(t *testing.T) {
	known.Bug(t, 24, `a node has held`)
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
