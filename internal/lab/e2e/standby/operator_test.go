package standby

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/internal/core/archive"
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/lab/fault"
	"github.com/harrowgate/tappet/internal/ops/admin"
)

func startSingle(t *testing.T, flags ...string) *lab.Cluster {
	return e2e.StartCluster(t, lab.Config{Nodes: 1, Groups: 2, MustBeNamed: true, Flags: flags, Prepare: e2e.WithFaults})
}

func fill(t *testing.T, store *client.Client, prefix string, mebibytes int) {
	t.Helper()
	for i := range 2 * mebibytes {
		e2e.NoError(t, store.Set(t.Context(), fmt.Sprint(prefix, i), strings.Repeat("x", 512<<10), 0))
	}
}

func TestAStandbyThatCannotServeAsOneIsRefusedWithTheCause(t *testing.T) {
	t.Parallel()
	p := pairOf(t, startSingle(t), startSingle(t))
	used, small := startSingle(t), startSingle(t, "--memory-bytes", "20000000")
	fill(t, e2e.DialStore(t, p.primary, client.Options{}), "seat", 40)
	kept := e2e.DialStore(t, used, client.Options{})
	e2e.NoError(t, kept.Set(t.Context(), "seat", "ann", 0))

	p.refuses("cannot be its own standby", "start", urlOf(p.primary), urlOf(p.primary))
	p.refuses("has data", "start", urlOf(p.primary), urlOf(used))
	p.refuses("is too small", "start", urlOf(p.primary), urlOf(small))
	p.refuses("not a primary and its standby", "switch", urlOf(p.primary), urlOf(p.standby))
	p.refuses("is not a standby", "promote", "--primary-is-stopped", urlOf(used))
	e2e.Refuses(t, p.primary, "needs a standby", "config", urlOf(p.primary), "standby-lag", "5s")
	p.cutLink(true)
	p.refuses("cannot reach the other's peer ports", "start", urlOf(p.primary), urlOf(p.standby))
	p.cutLink(false)

	p.start()
	p.refuses("is the standby of", "start", urlOf(small), urlOf(p.standby))
	p.refuses("is the primary of", "start", urlOf(small), urlOf(p.primary))
	p.refuses("is not a primary", "start", urlOf(p.standby), urlOf(small))
	p.refuses("already has the standby", "start", urlOf(p.primary), urlOf(used))
	p.refuses("never in a pair", "rejoin", "--erase", urlOf(p.primary), urlOf(used))
	e2e.Refuses(t, p.standby, "is a standby", "backup", urlOf(p.standby), filepath.Join(t.TempDir(), "backup"))
	if value, _, err := kept.Get(t.Context(), "seat"); value != "ann" {
		t.Fatal("a cluster that was refused has", value, err)
	}

	p.run("stop", urlOf(p.primary))
	p.wantClosed(p.standby, "is fenced")
	p.refuses("is not a standby", "promote", "--primary-is-stopped", urlOf(p.standby))
	if lost := p.rejoin(); len(lost) > 0 {
		t.Fatal("a standby that was dropped has lost", lost)
	}
}

// The primary's log is far shorter than what it writes meanwhile, so the standby is copied again, and the list is incomplete.
func TestAStandbyThatFallsFarBehind(t *testing.T) {
	t.Parallel()
	tight := []string{"--memory-bytes", "256000000"}
	p := pairOf(t, startSingle(t, tight...), startSingle(t, tight...))
	p.start()
	store := p.dial()
	outrun := func(round string) {
		p.cutLink(true)
		for range 10 {
			fill(t, store, "seat", 10)
		}
		e2e.NoError(t, store.Set(t.Context(), "round", round, 0))
	}
	outrun("first")
	p.cutLink(false)
	p.awaitCut()
	outrun("second")
	p.primary.Nodes[0].Pause()
	p.run("promote", "--primary-is-stopped", urlOf(p.standby))
	if round, _, err := store.Get(t.Context(), "round"); round != "first" {
		t.Fatal("the new primary has the round", round, err)
	}
	p.cutLink(false)
	p.primary.Nodes[0].Resume()
	p.swap()

	list := filepath.Join(t.TempDir(), "lost.jsonl")
	p.refuses("is incomplete, so nothing was erased", "rejoin", "--lost", list, urlOf(p.primary), urlOf(p.standby))
	if text, _ := os.ReadFile(list); !strings.Contains(string(text), `"op":"set","key":"round","value":"second"`) {
		t.Fatal("the list lacks the last write")
	}
	p.refuses("a new file", "rejoin", "--erase", "--lost", list, urlOf(p.primary), urlOf(p.standby))

	old, backup := p.standby.Nodes[0], filepath.Join(t.TempDir(), "backup")
	old.Stop()
	e2e.Refuses(t, p.standby, "add --fenced", "salvage", old.Dir, backup)
	_, err := p.standby.Tappet(t.Context(), "salvage", "--fenced", old.Dir, backup+"2")
	e2e.NoError(t, err)
	p.restart(p.standby)
	p.wantClosed(p.standby, "is fenced")
	p.run("rejoin", "--erase", "--lost", list+"2", urlOf(p.primary), urlOf(p.standby))
	p.switchOver()
	if round, _, err := store.Get(t.Context(), "round"); round != "first" {
		t.Fatal("the old primary has kept the round", round, err)
	}
}

// recoverFromOne gives up all nodes of a site but its first, and starts others in their place.
func (p *pair) recoverFromOne(c *lab.Cluster) {
	p.Helper()
	for _, n := range c.Nodes[1:] {
		e2e.NoError(p, n.Wipe())
		e2e.NoError(p, n.Start())
	}
	e2e.Eventually(p, func() error {
		_, err := c.Tappet(p.Context(), "recover", "--accept-loss", "--overwrite-standby", c.URL(c.Nodes[0].Addr))
		return err
	})
}

func TestARecoveryKeepsTheFenceAndTheStandby(t *testing.T) {
	t.Parallel()
	p := newPair(t)
	p.start()
	store := p.dial()
	for _, c := range []*lab.Cluster{p.primary, p.standby} {
		p.recoverFromOne(c)
		e2e.Eventually(t, func() error { return store.Set(t.Context(), "recovered", c.Login.Cluster(), 0) })
		p.awaitCut()
	}
	want := p.standby.Login.Cluster()
	kill(p.primary)
	p.run("promote", "--primary-is-stopped", urlOf(p.standby))
	if value, _, err := store.Get(t.Context(), "recovered"); value != want {
		t.Fatal("the new primary has", value, err)
	}
	p.swap()
	p.restart(p.standby)
	p.wantClosed(p.standby, "is fenced")
	p.cutLink(true)
	p.recoverFromOne(p.standby)
	p.wantClosed(p.standby, "is fenced")
}

func TestSitesWithCredentialsAndArchives(t *testing.T) {
	t.Parallel()
	primary := e2e.StartCluster(t, lab.Config{Nodes: 3, Groups: 2, MustBeNamed: true, Secure: true})
	p := pairOf(t, primary, e2e.StartCluster(t, lab.Config{Nodes: 1, Groups: 2, MustBeNamed: true, Secure: true, Credentials: primary.Credentials}))
	places := map[*lab.Cluster]string{p.primary: t.TempDir(), p.standby: t.TempDir()}
	for c, place := range places {
		_, err := c.Tappet(t.Context(), "config", urlOf(c), "archive", place)
		e2e.NoError(t, err)
	}
	p.start()
	store := p.dial()
	for round := range 3 {
		e2e.NoError(t, store.Set(t.Context(), fmt.Sprint("seat", round), "ann", 0))
		p.switchOver()
	}
	e2e.Eventually(t, func() error {
		out, err := p.primary.Tappet(t.Context(), "restore", "--verify", places[p.primary])
		if err == nil && !strings.Contains(string(out), "3 keys") {
			return fmt.Errorf("the new primary's archive has: %s", out)
		}
		return err
	})
}

// B3641.
func TestASwitchWaitsForThePrimarysArchive(t *testing.T) {
	t.Parallel()
	p, place := pairOf(t, startSingle(t), startSingle(t)), t.TempDir()
	_, err := p.primary.Tappet(t.Context(), "config", urlOf(p.primary), "archive", place)
	e2e.NoError(t, err)
	p.start()
	e2e.Hide(t, filepath.Join(place, archive.LabelName))
	e2e.AwaitStatus(t, p.primary.Nodes[0], func(s *admin.Status) bool { return s.Archive != nil && s.Archive.Behind > 3*time.Second })
	p.refuses("the primary's archive is behind", "switch", urlOf(p.primary), urlOf(p.standby))
	p.run("switch", "--accept-archive-gap", urlOf(p.primary), urlOf(p.standby))
}

// B3642.
func TestAPromotionIsNotDatedByTheStandbysFastClock(t *testing.T) {
	t.Parallel()
	p := pairOf(t, startSingle(t), startSingle(t))
	e2e.NoError(t, p.standby.Nodes[0].Suffer(fault.Conditions{WallStep: 20 * time.Second}))
	p.start()
	kill(p.primary)
	lostAt := time.Now()
	_, said, _ := strings.Cut(p.run("promote", "--primary-is-stopped", urlOf(p.standby)), "acknowledged before ")
	said, _, _ = strings.Cut(said, ",")
	if since, err := time.Parse(time.RFC3339, said); err != nil || since.After(lostAt) {
		t.Errorf("the primary was lost at %v, and the standby claims all before %q: %v", lostAt, said, err)
	}
}
