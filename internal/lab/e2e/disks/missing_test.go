package disks

import (
	"errors"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
)

var logFiles = map[string]func(names []string) string{
	"oldest": func(names []string) string { return names[0] },
	"newest": func(names []string) string { return names[len(names)-1] },
}

func logOf(n *lab.Node) []string {
	names, _ := filepath.Glob(filepath.Join(n.Dir, "store", "*.log"))
	return names
}

// stoppedWithTwoLogFiles has "sold" in every key, and too short a log for any checkpoint.
func stoppedWithTwoLogFiles(t *testing.T, nodes int) *lab.Cluster {
	c := e2e.StartCluster(t, lab.Config{Nodes: nodes, Groups: 4, Flags: []string{"--log-bytes", "1MiB"}})
	for _, n := range c.Nodes {
		for len(logOf(n)) < 2 {
			e2e.SetEverywhere(t, c, time.Minute, strings.Repeat("x", 100))
		}
	}
	e2e.SetEverywhere(t, c, time.Minute, "sold")
	c.Each((*lab.Node).Stop)
	return c
}

func requireAllSold(t *testing.T, c *lab.Cluster) {
	t.Helper()
	if unanswered := e2e.ReadEverywhere(t, c, 30*time.Second, "sold"); unanswered > 0 {
		t.Fatalf("%d reads went unanswered with every file back", unanswered)
	}
}

func TestASoleNodeDoesNotStartWithoutALogFile(t *testing.T) {
	t.Parallel()
	for which, pick := range logFiles {
		t.Run(which, func(t *testing.T) {
			c := stoppedWithTwoLogFiles(t, 1)
			n := c.Nodes[0]
			putBack := e2e.Hide(t, pick(logOf(n)))
			e2e.Refuses(t, c, "put back what is missing", n.Argv[1:]...)
			putBack()
			e2e.NoError(t, errors.Join(n.Start(), c.WaitServing(t.Context())))
			requireAllSold(t, c)
		})
	}
}

func TestASoleNodeNamesItsMissingMemberFile(t *testing.T) {
	t.Parallel()
	c := stoppedWithTwoLogFiles(t, 1)
	n := c.Nodes[0]
	member := filepath.Join(n.Dir, "member")
	putBack := e2e.Hide(t, member)
	e2e.NoError(t, n.Start())
	e2e.AwaitLog(t, &n.Process, member+" is missing")
	e2e.RunRefused(t, member+" is missing", "status", n.Addr)
	n.Stop()
	putBack()
	e2e.NoError(t, errors.Join(n.Start(), c.WaitServing(t.Context())))
	requireAllSold(t, c)
}

func TestThreeOfFiveNodesRecoverOnceALogFileIsPutBack(t *testing.T) {
	t.Parallel()
	for which, pick := range logFiles {
		t.Run(which, func(t *testing.T) {
			c := stoppedWithTwoLogFiles(t, 5)
			putBack := map[*lab.Node]func(){}
			for _, n := range c.Nodes[:3] {
				putBack[n] = e2e.Hide(t, pick(logOf(n)))
			}
			for _, n := range c.Nodes {
				e2e.NoError(t, n.Start())
			}
			for n := range putBack {
				e2e.AwaitLog(t, &n.Process, "part of the log cannot be read")
			}
			e2e.ReadEverywhere(t, c, time.Second, "sold")
			for n, putBack := range putBack {
				n.Stop()
				putBack()
				e2e.NoError(t, n.Start())
			}
			if which == "newest" { // the witnesses have followed the shorter logs
				for n := range putBack {
					e2e.Eventually(t, func() error {
						_, err := c.Tappet(t.Context(), "node", "vouch", "--force", n.Addr)
						return err
					})
				}
			}
			requireAllSold(t, c)
		})
	}
}
