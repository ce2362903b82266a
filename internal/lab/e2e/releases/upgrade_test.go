package releases

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/harrowgate/tappet/internal/cluster"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/disk/wal"
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
)

// nextLevelMark is what the next release writes before each effect, at its new level. This release cannot read it.
const nextLevelMark = "\x7fnext level"

// buildNextRelease builds a release that exists only here. It speaks this build's levels and one more.
func buildNextRelease(t *testing.T) (binary string) {
	insert := func(file, after, code string) e2e.Alteration {
		return e2e.Alteration{File: "internal/" + file, Old: after, New: after + "\n" + code}
	}
	const importFormat = `import next "github.com/harrowgate/tappet/internal/format"`
	mark, rest := strconv.Quote(nextLevelMark), strconv.Itoa(len(nextLevelMark)-1)
	return e2e.BuildAltered(t,
		insert("format/format.go", `import "fmt"`, `import "sync/atomic"; var Raised atomic.Bool; func init() { Spoken.Newest++ }`),
		insert("core/engine/engine.go", "\npackage engine", importFormat),
		insert("core/engine/engine.go", "func (e *Engine) Begin(now Time) {", "next.Raised.Store(e.Map.Level == next.Spoken.Newest)"),
		insert("core/kv/effects.go", "package kv", importFormat),
		insert("core/kv/effects.go", ") append(b []byte) []byte {", "if next.Raised.Load() { b = append(b, "+mark+"...) }"),
		insert("core/kv/effects.go", "first := d.Take(1)[0]", "if first == "+mark+"[0] { d.Take("+rest+"); first = d.Take(1)[0] }"),
	)
}

func TestARollingUpgradeAndARollBackFailNoRequest(t *testing.T) {
	t.Parallel()
	this, next := e2e.Binary, buildNextRelease(t)
	c := e2e.StartCluster(t, lab.Config{Groups: 6})
	finish := []string{"upgrade", "finish", c.URL(c.Nodes[0].Addr)}
	says := func(want string, args ...string) {
		t.Helper()
		if out, err := c.Tappet(t.Context(), args...); err != nil || !strings.Contains(string(out), want) {
			t.Fatalf("%v: want %q, got %v:\n%s", args, want, err, out)
		}
	}
	start := func(binary string, n *lab.Node) {
		t.Helper()
		n.Argv[0] = binary
		e2e.NoError(t, n.Start())
		e2e.NoError(t, n.Await(t.Context(), n.Ready))
	}
	roll := func(binary string, nodes ...*lab.Node) {
		t.Helper()
		for _, n := range nodes {
			e2e.Eventually(t, func() error { _, err := n.Fetch(t.Context(), "/ok-to-stop"); return err })
			n.Stop()
			start(binary, n)
		}
	}
	intact := e2e.PlantKeys(t, c)

	report := e2e.WhileSelling(t, c, func() {
		says("already at format level 11", finish...)
		roll(next, c.Nodes[:3]...)
		says("An upgrade is under way", "status", finish[2])
		e2e.Refuses(t, c, c.Nodes[4].Name+" runs ", finish...)
		roll(next, c.Nodes[3:]...)
		says("can still go back", "status", finish[2])

		roll(this, c.Nodes...)
		roll(next, c.Nodes[:4]...)
		c.Nodes[4].Stop()
		e2e.Refuses(t, c, c.Nodes[4].Name+" could not be asked", finish...)
		start(next, c.Nodes[4])
		if slices.ContainsFunc(c.Nodes, wroteAtNextLevel) {
			t.Fatal("a node wrote the new format before the upgrade was finished")
		}

		says("from 11 to 12", finish...)
		for _, n := range c.Nodes {
			if _, _, err := cluster.ReadRecord(wal.OS{}, n.Dir); !errors.Is(err, placement.ErrLevel) {
				t.Errorf("the upgrade is finished, but this release could still open %s: %v", n.Dir, err)
			}
		}
		e2e.Eventually(t, func() error {
			for _, n := range c.Nodes {
				if !wroteAtNextLevel(n) {
					return errors.New(n.Name + " has written nothing in the new format")
				}
			}
			return nil
		})
		roll(next, c.Nodes[0])
	})
	if report.Failed() > 0 {
		t.Errorf("%d requests failed, the first with: %s", report.Failed(), report.FirstError)
	}

	// It is too late to go back, and trying does no harm.
	back := c.Nodes[1]
	back.Stop()
	e2e.Refuses(t, c, "needs another version of Tappet", back.Argv[1:]...)
	start(next, back)
	says("already at format level 12", finish...)
	intact()
}

func wroteAtNextLevel(n *lab.Node) bool {
	logs, _ := filepath.Glob(filepath.Join(n.Dir, "store", "*.log"))
	return slices.ContainsFunc(logs, func(path string) bool {
		log, _ := os.ReadFile(path)
		return bytes.Contains(log, []byte(nextLevelMark))
	})
}
