package releases

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/cluster"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/disk/wal"
	"github.com/harrowgate/tappet/internal/format"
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

// buildRelease builds a commit of this repository. It skips the test in a copy that lacks the history.
func buildRelease(t *testing.T, commit string) (binary string) {
	archive := exec.Command("git", "archive", commit)
	archive.Dir = "../../../.."
	source, err := archive.Output()
	if err != nil {
		t.Skipf("needs commit %s from the repository's history: %v", commit, err)
	}
	dir := t.TempDir()
	unpack, build := exec.Command("tar", "x"), exec.Command("nice", "go", "build", "-buildvcs=false", "-trimpath", "./cmd/tappet")
	unpack.Stdin = bytes.NewReader(source)
	for _, step := range []*exec.Cmd{unpack, build} {
		step.Dir = dir
		if out, err := step.CombinedOutput(); err != nil {
			t.Fatalf("%v: %v\n%s", step, err, out)
		}
	}
	return filepath.Join(dir, "tappet")
}

// An operator changes the builds that a cluster's nodes run.
type operator struct {
	*testing.T
	*lab.Cluster
}

func (o operator) finish() []string { return []string{"upgrade", "finish", o.URL(o.Nodes[0].Addr)} }

// run returns what the binary has printed, and whether it has succeeded.
func (o operator) run(binary string, args ...string) (string, bool) {
	ctx, cancel := context.WithTimeout(o.Context(), time.Minute)
	defer cancel()
	out, err := exec.CommandContext(ctx, binary, args...).CombinedOutput()
	e2e.NoError(o.T, ctx.Err())
	return string(out), err == nil
}

func (o operator) says(want, binary string, args ...string) {
	o.Helper()
	if out, ok := o.run(binary, args...); !ok || !strings.Contains(out, want) {
		o.Fatalf("%v: want %q, got:\n%s", args, want, out)
	}
}

func (o operator) refuses(want, binary string, args ...string) {
	o.Helper()
	if out, ok := o.run(binary, args...); ok || !strings.Contains(out, want) {
		o.Fatalf("%v: want a refusal with %q, got:\n%s", args, want, out)
	}
}

// launch does not wait for the nodes.
func (o operator) launch(binary string, nodes ...*lab.Node) {
	o.Helper()
	for _, n := range nodes {
		n.Argv[0] = binary
		e2e.NoError(o.T, n.Start())
	}
}

func (o operator) start(binary string, nodes ...*lab.Node) {
	o.Helper()
	o.launch(binary, nodes...)
	for _, n := range nodes {
		e2e.NoError(o.T, n.Await(o.Context(), n.Ready))
	}
}

func (o operator) roll(binary string, nodes ...*lab.Node) {
	o.Helper()
	for _, n := range nodes {
		e2e.Eventually(o.T, func() error { _, err := n.Fetch(o.Context(), "/ok-to-stop"); return err })
		n.Stop()
		o.start(binary, n)
	}
}

// upgradeAndStepBack takes a cluster of the earlier build to the later one under load, but first goes all the way back once.
// It calls beforeFinish and afterFinish while the load still runs.
func upgradeAndStepBack(t *testing.T, earlier, later string, from, to format.Level, beforeFinish, afterFinish func(*lab.Cluster)) {
	c := e2e.StartCluster(t, lab.Config{Binary: earlier, Groups: 6})
	o := operator{t, c}
	finish, intact := o.finish(), e2e.PlantKeys(t, c)

	report := e2e.WhileSelling(t, c, func() {
		o.says(fmt.Sprint("already at format level ", from), e2e.Binary, finish...)
		o.roll(later, c.Nodes[:3]...)
		o.says("An upgrade is under way", e2e.Binary, "status", finish[2])
		o.refuses(c.Nodes[4].Name+" runs ", e2e.Binary, finish...)
		o.roll(later, c.Nodes[3:]...)
		o.says("can still go back", e2e.Binary, "status", finish[2])

		o.roll(earlier, c.Nodes...)
		o.roll(later, c.Nodes[:4]...)
		c.Nodes[4].Stop()
		o.refuses(c.Nodes[4].Name+" could not be asked", e2e.Binary, finish...)
		o.start(later, c.Nodes[4])
		beforeFinish(c)

		o.says(fmt.Sprint("from ", from, " to ", to), e2e.Binary, finish...)
		afterFinish(c)
		o.roll(later, c.Nodes[0])
	})
	if report.Failed() > 0 {
		t.Errorf("%d requests failed, the first with: %s", report.Failed(), report.FirstError)
	}

	// It is too late to go back, and trying does no harm.
	back := c.Nodes[1]
	back.Stop()
	o.refuses("needs another version of Tappet", earlier, back.Argv[1:]...)
	o.start(later, back)
	o.says(fmt.Sprint("already at format level ", to), e2e.Binary, finish...)
	intact()
}

func TestARollingUpgradeAndARollBackFailNoRequest(t *testing.T) {
	t.Parallel()
	beforeFinish := func(c *lab.Cluster) {
		if slices.ContainsFunc(c.Nodes, wroteAtNextLevel) {
			t.Fatal("a node wrote the new format before the upgrade was finished")
		}
	}
	afterFinish := func(c *lab.Cluster) {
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
	}
	upgradeAndStepBack(t, e2e.Binary, buildNextRelease(t), format.Spoken.Newest, format.Spoken.Newest+1, beforeFinish, afterFinish)
}

func wroteAtNextLevel(n *lab.Node) bool {
	logs, _ := filepath.Glob(filepath.Join(n.Dir, "store", "*.log"))
	return slices.ContainsFunc(logs, func(path string) bool {
		log, _ := os.ReadFile(path)
		return bytes.Contains(log, []byte(nextLevelMark))
	})
}
