package e2e

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/ops/admin"
	"github.com/harrowgate/tappet/internal/resp"
)

func Restart(t *testing.T, c *lab.Cluster) {
	t.Helper()
	for _, n := range c.Nodes {
		NoError(t, n.Start())
	}
	NoError(t, c.WaitServing(t.Context()))
}

// StartLimited returns a cluster, and a check of what docs/limits.md promises of its memory.
func StartLimited(t *testing.T, limitBytes int64, config lab.Config) (_ *lab.Cluster, withinBound func(after string)) {
	if testing.Short() {
		t.Skip("-short leaves out the tests that fill a node's memory")
	}
	config.Flags = append(config.Flags, "--memory-bytes", fmt.Sprint(limitBytes))
	c := StartSteadyCluster(t, config)
	return c, func(after string) {
		t.Helper()
		held, bound := MostResident(c), 3*limitBytes+512<<20
		t.Logf("after %s, a node has held %d MiB of the %d allowed", after, held>>20, bound>>20)
		if held > bound {
			t.FailNow()
		}
	}
}

// MostResident is the most memory that any node's present process has ever held.
func MostResident(c *lab.Cluster) (most int64) {
	for _, n := range c.Nodes {
		most = max(most, n.PeakMemoryBytes())
	}
	return most
}

// WitnessDir returns a temporary directory in memory, where a node trusts its witness.
func WitnessDir(t *testing.T) string {
	dir, err := os.MkdirTemp("/dev/shm", "tappet-test-")
	if err != nil {
		Missing(t, err)
	}
	t.Cleanup(func() { os.RemoveAll(dir) })
	return dir
}

// LoneArgs start a node on free ports, unless the flags say otherwise.
func LoneArgs(t *testing.T, flags ...string) []string {
	const free = "127.0.0.1:0"
	return append([]string{"serve", "--dir", t.TempDir(), "--witness-dir", WitnessDir(t), "--listen", free, "--peer", free, "--http", free}, flags...)
}

func StartLoneNode(t *testing.T, env []string, flags ...string) *lab.Process {
	p := &lab.Process{Name: "lone", Log: filepath.Join(t.TempDir(), "log"), Argv: append([]string{Binary}, LoneArgs(t, flags...)...), Env: env}
	NoError(t, p.Start())
	t.Cleanup(p.Kill)
	return p
}

// StartCluster returns a serving cluster that ends with the test.
// The test fails if a node exits by itself; see Forgive for one that should.
func StartCluster(t testing.TB, config lab.Config) *lab.Cluster {
	t.Helper()
	// Cleanups run in reverse, and the first call arranges for all of a test's directories to be deleted. A node may come to run in one.
	t.TempDir()
	config.Binary = cmp.Or(config.Binary, Binary)
	c, err := lab.Start(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := c.Crashed(); err != nil {
			t.Error(err)
		} else if t.Failed() {
			for _, n := range c.Nodes {
				t.Logf("the log of %s ends:\n%s", n.Name, n.LogTail(15))
			}
			keepLogs(t, c)
		}
		c.Close()
	})
	return c
}

// keepLogs ends the nodes, and saves their logs and stacks for `go test -artifacts`.
func keepLogs(t testing.TB, c *lab.Cluster) {
	c.Each((*lab.Node).Abort)
	for _, n := range c.Nodes {
		if log, err := os.ReadFile(n.Log); err == nil {
			_ = os.WriteFile(filepath.Join(t.ArtifactDir(), filepath.Base(n.Log)), log, 0o644) // The test has failed already.
		}
	}
}

// StartSteadyCluster is for tests that no change of leader may disturb. A node that
// starts over a second late may miss its turn to stand, and its groups are handed to it seconds later.
func StartSteadyCluster(t testing.TB, config lab.Config) *lab.Cluster {
	t.Helper()
	c := StartCluster(t, config)
	AwaitPreferredLeaders(t, c)
	return c
}

// AwaitLeadersBack is for after a test's fault, which must not make a node rest.
func AwaitLeadersBack(t testing.TB, c *lab.Cluster) {
	t.Helper()
	Eventually(t, func() error { return ledAsPreferred(t.Context(), c) })
}

// AwaitPreferredLeaders is for setting up. It allows 30 s, from the end of any rest. Two stalls of a busy machine begin one, and it may last 50 s.
func AwaitPreferredLeaders(t testing.TB, c *lab.Cluster) {
	t.Helper()
	rests := func(n *lab.Node) bool {
		metrics, _ := n.Fetch(t.Context(), "/metrics")
		return bytes.Contains(metrics, []byte("\ntappet_unfit 1\n"))
	}
	for start, since := time.Now(), time.Now(); ; time.Sleep(20 * time.Millisecond) {
		switch err := ledAsPreferred(t.Context(), c); {
		case err == nil:
			return
		case time.Since(since) > 30*time.Second || time.Since(start) > 2*time.Minute:
			t.Fatal(err)
		case time.Since(since) > 5*time.Second && slices.ContainsFunc(c.Nodes, rests):
			since = time.Now()
		}
	}
}

func ledAsPreferred(ctx context.Context, c *lab.Cluster) error {
	o, err := admin.Admin{Dialer: resp.Dialer(c.Login)}.Overview(ctx, c.Addrs()[0])
	if err != nil {
		return err
	}
	for _, g := range o.LiveGroups() {
		if g.Leader != g.Preferred {
			return fmt.Errorf("group %d is led by node %d, not %d", g.ID, g.Leader, g.Preferred)
		}
		// A change of leader is not over until then: a new one counts on nobody that it has not heard.
		if len(g.Lacks) > 0 {
			return fmt.Errorf("the leader of group %d does not count on nodes %v yet", g.ID, g.Lacks)
		}
		if !g.Commits {
			return fmt.Errorf("group %d does not commit yet", g.ID)
		}
	}
	return nil
}

// RequireTool skips the test if an outside program is missing, except in CI, where it fails.
func RequireTool(t testing.TB, name string) {
	t.Helper()
	if _, err := exec.LookPath(name); err != nil {
		Missing(t, err)
	}
}

func Missing(t testing.TB, err error) {
	t.Helper()
	if os.Getenv("CI") != "" {
		t.Fatal(err)
	}
	t.Skip(err)
}

func StartRedis(t *testing.T, flags ...string) (addr string) {
	return StartRedisAs(t, "redis-server", flags...)
}

// StartRedisAs starts a program that takes the flags of redis-server, such as Valkey.
func StartRedisAs(t testing.TB, program string, flags ...string) (addr string) {
	RequireTool(t, program)
	addr, err := lab.FreeAddr(0)
	NoError(t, err)
	_, port, _ := net.SplitHostPort(addr)
	redis := &lab.Process{Name: "redis", Log: filepath.Join(t.TempDir(), "log"),
		Argv: append([]string{program, "--bind", "127.0.0.1", "--port", port, "--save", "", "--dir", t.TempDir()}, flags...)}
	NoError(t, redis.Start())
	t.Cleanup(redis.Kill)
	NoError(t, redis.Await(t.Context(), func(ctx context.Context) error { return Attempt(ctx, resp.Dialer{}, addr, "PING") }))
	return addr
}
