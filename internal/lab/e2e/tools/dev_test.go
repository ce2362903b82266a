package tools

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/net/security"
)

func TestDevLeavesNodesToWhoeverKillsThemAndResumes(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	dev := &lab.Process{Name: "dev", Log: filepath.Join(dir, "dev.log"), Argv: []string{e2e.Binary, "dev", "--dir", dir, "--port", freePorts(t, 5)}}
	t.Cleanup(dev.Kill)
	start := func() (nodes []lab.NodeRecord) {
		e2e.NoError(t, dev.Start())
		e2e.NoError(t, dev.Await(t.Context(), func(context.Context) error {
			list, err := os.ReadFile(filepath.Join(dir, lab.NodesFile))
			if err == nil {
				e2e.NoError(t, json.Unmarshal(list, &nodes))
				err = syscall.Kill(nodes[0].PID, 0) // or it is still the last run's list
			}
			return err
		}))
		return nodes
	}
	nodes := start()
	store, err := client.Dial(t.Context(), client.Options{Addrs: []string{nodes[0].Addr}})
	e2e.NoError(t, err)
	defer store.Close()
	e2e.NoError(t, store.Set(t.Context(), "seat", "ann", 0))
	e2e.RunRefused(t, "another 'tappet dev'", "dev", "--dir", dir)

	e2e.NoError(t, syscall.Kill(nodes[1].PID, syscall.SIGKILL))
	e2e.AwaitLog(t, dev, "n2 ended with signal: killed")
	e2e.Eventually(t, func() error { return listenOn(nodes[1].Addr) })
	byHand := &lab.Process{Name: "n2", Log: filepath.Join(dir, "by-hand.log"), Argv: nodes[1].Argv}
	e2e.NoError(t, byHand.Start())
	t.Cleanup(byHand.Kill)
	e2e.NoError(t, byHand.Await(t.Context(), func(ctx context.Context) error {
		_, err := (&lab.Node{HTTP: nodes[1].HTTP}).Fetch(ctx, "/readyz")
		return err
	}))
	byHand.Kill()

	dev.Stop()
	e2e.NoError(t, dev.Crashed())
	for _, n := range nodes {
		e2e.NoError(t, listenOn(n.Addr))
	}
	e2e.RunRefused(t, "holds a cluster of 5 nodes", "dev", "--dir", dir, "--nodes", "3")
	nodes = start()
	if got, _, err := store.Get(t.Context(), "seat"); got != "ann" {
		t.Errorf("after resuming, the seat holds %q (%v)", got, err)
	}

	dev.Kill()
	for _, n := range nodes {
		e2e.Eventually(t, func() error { return listenOn(n.Addr) })
	}
}

// A single node waits for an operator after a reboot. dev cannot know that its directory is the newest, so it only says how to vouch (B111).
func TestDevLeavesVouchingToItsUser(t *testing.T) {
	dir, old, witnesses, port := t.TempDir(), t.TempDir(), e2e.WitnessDir(t), freePorts(t, 2)
	run := func(dir, boot string) *lab.Process {
		t.Setenv("TAPPET_WITNESS_DIR", filepath.Join(witnesses, boot))
		return startDev(t, dir, "--port", port, "--nodes", "1", "--groups", "2")
	}
	dev := run(dir, "first")
	e2e.AwaitLog(t, dev, "Every group serves")
	dev.Stop()
	e2e.NoError(t, os.CopyFS(old, os.DirFS(dir)))

	dev = run(dir, "first")
	e2e.AwaitLog(t, dev, "Every group serves")
	store, err := client.Dial(t.Context(), client.Options{Addrs: []string{"127.0.0.1:" + port}})
	e2e.NoError(t, err)
	defer store.Close()
	e2e.NoError(t, store.Set(t.Context(), "seat", "sold", 0))
	dev.Stop()

	dev = run(old, "second")
	awaitAdvice(t, dev)
	brief, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if got, _, err := store.Get(brief, "seat"); err == nil {
		t.Fatalf("an old copy serves, and the sold seat holds %q", got)
	}
	dev.Stop()

	followAdvice(t, run(dir, "third"))
	if got, _, err := store.Get(t.Context(), "seat"); got != "sold" {
		t.Errorf("the seat holds %q (%v)", got, err)
	}
}

// awaitAdvice returns the commands that dev has printed for a vouch, or nil once it serves.
func awaitAdvice(t *testing.T, dev *lab.Process) (commands []string) {
	t.Helper()
	e2e.Eventually(t, func() error {
		log := dev.LogTail(100)
		if commands = regexp.MustCompile(`(?m)^  .* node vouch \S+\n`).FindAllString(log, -1); strings.Contains(log, "Every group serves") {
			commands = nil
		} else if commands == nil {
			return fmt.Errorf("dev neither serves nor asks for a vouch:\n%s", log)
		}
		return nil
	})
	return commands
}

// followAdvice runs what dev prints, until it serves.
func followAdvice(t *testing.T, dev *lab.Process) {
	t.Helper()
	done := map[string]bool{}
	e2e.Eventually(t, func() error {
		commands := awaitAdvice(t, dev)
		if commands == nil {
			return nil
		}
		for _, command := range commands {
			if !done[command] {
				done[command] = true
				e2e.NoError(t, exec.CommandContext(t.Context(), "sh", "-c", command).Run())
			}
		}
		return fmt.Errorf("dev still waits:\n%s", dev.LogTail(20))
	})
}

// The last run ends as init begins, or once that has founded a node (B102).
func TestDevResumesAnInterruptedFounding(t *testing.T) {
	for _, c := range []struct{ nodes, file string }{{"1", "dev.json"}, {"1", "n1/store"}, {"3", "n1/store"}} {
		dir := t.TempDir()
		t.Setenv("TAPPET_WITNESS_DIR", e2e.WitnessDir(t))
		dev := startDev(t, dir, "--port", freePorts(t, 3), "--nodes", c.nodes, "--groups", "2")
		e2e.NoError(t, dev.Await(t.Context(), func(context.Context) error {
			_, err := os.Stat(filepath.Join(dir, c.file))
			return err
		}))
		dev.Stop()
		dev = startDev(t, dir, "--port", freePorts(t, 3))
		if c.nodes == "1" { // it may have ended before it had a witness
			followAdvice(t, dev)
		}
		e2e.AwaitLog(t, dev, "Every group serves")
		dev.Stop()
	}
}

// The manual has an operator export the login of a real cluster, and dev's has no credentials (B2410).
func TestDevIgnoresTheLoginOfAnotherCluster(t *testing.T) {
	t.Parallel()
	secrets := security.Set(filepath.Join(t.TempDir(), "secrets"))
	e2e.NoError(t, secrets.Create())
	login, port := secrets.LoginDir("admin"), freePorts(t, 1)
	dev := &lab.Process{Name: "dev", Log: filepath.Join(t.TempDir(), "dev.log"), Env: []string{"TAPPET_LOGIN=" + login, "TAPPET_WITNESS_DIR=" + e2e.WitnessDir(t)},
		Argv: []string{e2e.Binary, "dev", "--dir", t.TempDir(), "--port", port, "--nodes", "1", "--groups", "1"}}
	e2e.NoError(t, dev.Start())
	t.Cleanup(dev.Kill)
	e2e.AwaitLog(t, dev, "Every group serves")
	e2e.RunRefused(t, "unset TAPPET_LOGIN", "status", "--login", login, "127.0.0.1:"+port)
}

func startDev(t *testing.T, dir string, flags ...string) *lab.Process {
	dev := &lab.Process{Name: "dev", Log: filepath.Join(t.TempDir(), "dev.log"), Argv: append([]string{e2e.Binary, "dev", "--dir", dir}, flags...)}
	e2e.NoError(t, dev.Start())
	t.Cleanup(dev.Kill)
	return dev
}

// listenOn succeeds if nobody else does.
func listenOn(addr string) error {
	listener, err := net.Listen("tcp", addr)
	if err != nil {
		return err
	}
	return listener.Close()
}

// freePorts returns the first of n free ports in a row.
func freePorts(t *testing.T, n int) string {
	for {
		addr, err := lab.FreeAddr(0)
		e2e.NoError(t, err)
		first, claimed := int(netip.MustParseAddrPort(addr).Port()), 1
		for claimed < n && lab.ClaimPort(first+claimed) {
			claimed++
		}
		if claimed == n {
			return strconv.Itoa(first)
		}
	}
}
