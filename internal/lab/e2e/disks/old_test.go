package disks

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/front/resp"
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
)

// One disk of five goes back to when its node was alone. The other four can be reached throughout, and --join names them.
// It must not serve its past, nor keep entries of its own in place of the committed ones (B2).
func TestAFoundersOldDiskAmongFourThatAreUp(t *testing.T) {
	t.Parallel()
	for _, reboot := range []bool{false, true} {
		t.Run(fmt.Sprint("reboot=", reboot), func(t *testing.T) { rollBackFounder(t, reboot) })
	}
}

func rollBackFounder(t *testing.T, reboot bool) {
	c := e2e.StartCluster(t, lab.Config{Nodes: 1, Groups: 1})
	founder := c.Nodes[0]
	conns := map[*lab.Node]*resp.Conn{}
	ask := func(n *lab.Node, args ...string) (v resp.Value, err error) {
		if conns[n] == nil {
			if conns[n], err = (resp.Dialer{}).Dial(t.Context(), n.Addr); err != nil {
				return v, err
			}
		}
		if v, err = conns[n].Do(t.Context(), args...); err != nil {
			conns[n].Close()
			delete(conns, n)
		}
		return v, err
	}
	do := func(args ...string) (v resp.Value) {
		e2e.Eventually(t, func() (err error) {
			for _, n := range c.Nodes {
				if v, err = ask(n, args...); err == nil {
					break
				}
			}
			return err
		})
		return v
	}
	do("SET", "seat", "free")
	founder.Kill()
	backup := t.TempDir()
	e2e.NoError(t, errors.Join(os.CopyFS(backup, os.DirFS(founder.Dir)), founder.Start(), c.WaitServing(t.Context())))
	for range 4 {
		_, err := c.Add(t.Context())
		e2e.NoError(t, err)
	}
	e2e.AwaitStatus(t, founder, e2e.SettledOn(5))
	do("SET", "seat", "sold:ann")
	for range 300 {
		do("INCR", "counter")
	}

	e2e.SetFlag(founder, "--join", fmt.Sprint(c.Nodes[1].Peer, ",", c.Nodes[2].Peer, ",", c.Nodes[3].Peer))
	e2e.NoError(t, errors.Join(founder.Wipe(), os.CopyFS(founder.Dir, os.DirFS(backup))))
	if reboot {
		e2e.NoError(t, founder.Reboot())
	}
	e2e.NoError(t, founder.Start())
	for start, writes := time.Now(), 0; writes < 100 && time.Since(start) < 2*time.Second; {
		if v, err := ask(founder, "SET", "seat", "sold:bob", "IFEQ", "free"); err == nil && v.Text == "OK" {
			t.Errorf("the seat was sold a second time, %v after the start", time.Since(start))
		} else if _, err := ask(founder, "SET", "other", "x"); err == nil {
			writes++
		}
	}
	e2e.AwaitLeadersBack(t, c)
	e2e.AwaitStatus(t, c.Nodes[1], e2e.SettledOn(5))
	if seat := do("GET", "seat"); seat.Text != "sold:ann" {
		_, err := c.Tappet(t.Context(), "status", c.Nodes[1].Addr)
		t.Errorf("with the cluster whole again, the seat is %q, and the error of 'tappet status' is %v", seat.Text, err)
	}
}

// A copy of a vouch that was right arrives after a later rollback, for which nobody has vouched (B11).
func TestALateCopyOfAVouchCountsForNothing(t *testing.T) {
	t.Parallel()
	for _, story := range []string{"no copy (control)", "a copy"} {
		t.Run(story, func(t *testing.T) {
			c := e2e.StartCluster(t, lab.Config{Nodes: 3, Groups: 2})
			n1, n2, n3 := c.Nodes[0], c.Nodes[1], c.Nodes[2]
			var mu sync.Mutex
			var copies [][]string
			addr := e2e.RelayTo(t, n1.Addr, func(args []string) {
				mu.Lock()
				defer mu.Unlock()
				copies = append(copies, args)
			})
			e2e.SetEverywhere(t, c, time.Minute, "free")
			n3.Kill()
			e2e.NoError(t, errors.Join(n1.Reboot(), n1.Start()))
			e2e.Eventually(t, func() error {
				_, err := c.Tappet(t.Context(), "node", "vouch", addr) // rightly
				return err
			})
			e2e.NoError(t, errors.Join(n3.Start(), c.WaitServing(t.Context())))

			n1.Kill()
			old := filepath.Join(t.TempDir(), "old")
			e2e.NoError(t, errors.Join(os.CopyFS(old, os.DirFS(n1.Dir)), n1.Start(), c.WaitServing(t.Context())))
			time.Sleep(2 * time.Second)
			n3.Kill()
			e2e.SetEverywhere(t, c, time.Minute, "sold")
			n2.Kill()
			e2e.NoError(t, errors.Join(n1.Reboot(), os.RemoveAll(n1.Dir), os.CopyFS(n1.Dir, os.DirFS(old)), n1.Start(), n3.Start()))
			time.Sleep(2 * time.Second)
			mu.Lock()
			defer mu.Unlock()
			for _, args := range copies {
				if story == "a copy" {
					e2e.AskNode(t, n1.Addr, args...)
				}
			}
			e2e.ReadEverywhere(t, c, 5*time.Second, "sold")
		})
	}
}
