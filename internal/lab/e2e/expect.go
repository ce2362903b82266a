package e2e

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/ops/admin"
)

func NoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func FailWith(t *testing.T, err error, want string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), want) {
		t.Errorf("got %v, want an error with %q", err, want)
	}
}

func Eventually(t testing.TB, try func() error) {
	t.Helper()
	for start := time.Now(); ; time.Sleep(20 * time.Millisecond) {
		if err := try(); err == nil {
			return
		} else if time.Since(start) > 30*time.Second {
			t.Fatal(err)
		}
	}
}

func AwaitLog(t *testing.T, p *lab.Process, text string) {
	t.Helper()
	Eventually(t, func() error {
		if log, _ := os.ReadFile(p.Log); !strings.Contains(string(log), text) {
			return fmt.Errorf("%s has not logged %q:\n%s", p.Name, text, p.LogTail(10))
		}
		return nil
	})
}

// AwaitStatus waits until the cluster, as the node sees it, is as wanted.
func AwaitStatus(t testing.TB, n *lab.Node, wanted func(*admin.Status) bool) (s *admin.Status) {
	t.Helper()
	NoError(t, n.Await(t.Context(), func(ctx context.Context) (err error) {
		if s, err = (admin.Admin{}).Status(ctx, n.Addr); err == nil && !wanted(s) {
			time.Sleep(100 * time.Millisecond)
			return fmt.Errorf("the cluster is still %+v", s)
		}
		return err
	}))
	return s
}

// Refuses requires that the command fails, and says why.
func Refuses(t *testing.T, c *lab.Cluster, why string, args ...string) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	if _, err := c.Tappet(ctx, args...); err == nil || !strings.Contains(err.Error(), why) {
		t.Fatalf("%v: want a refusal with %q, got %v", args, why, err)
	}
}

// RunRefused runs a command that must fail, and say why.
func RunRefused(t *testing.T, want string, args ...string) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	if out, err := exec.CommandContext(ctx, Binary, args...).CombinedOutput(); err == nil || ctx.Err() != nil || !strings.Contains(string(out), want) {
		t.Errorf("tappet %s: %v: %s; want %q", strings.Join(args, " "), err, out, want)
	}
}

// SetFlag replaces a flag of the node's command line; with no value it drops it.
func SetFlag(n *lab.Node, flag, value string) {
	if i := slices.Index(n.Argv, flag); i >= 0 {
		n.Argv = slices.Delete(n.Argv, i, i+2)
	}
	if value != "" {
		n.Argv = append(n.Argv, flag, value)
	}
}

func SettledOn(nodes int) func(*admin.Status) bool {
	return func(s *admin.Status) bool {
		return len(s.Nodes) == nodes && s.Unsettled == 0 &&
			!slices.ContainsFunc(s.Groups, func(g admin.GroupStatus) bool { return !slices.Equal(g.Voters, g.Members) })
	}
}

// Vouch gives an operator's word for a node that may still be starting.
func Vouch(t *testing.T, c *lab.Cluster, n *lab.Node) {
	t.Helper()
	Eventually(t, func() error {
		_, err := c.Tappet(t.Context(), "node", "vouch", c.URL(n.Addr))
		return err
	})
}
