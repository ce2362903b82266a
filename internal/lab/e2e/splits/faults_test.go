package splits

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/ops/admin"
	"github.com/harrowgate/tappet/internal/ops/backup"
	"github.com/harrowgate/tappet/internal/resp"
)

// Some slots of the second split have moved before, so their first giver names a group that no longer has them.
func TestABackupThatASecondSplitOvertakesEnds(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t, lab.Config{Nodes: 1, Groups: 14})
	plantTrains(t, c)
	split(t, c, 16)
	var once sync.Once
	operator := admin.Admin{Dialer: resp.Dialer(c.Login), Progress: func(string) { once.Do(func() { split(t, c, 18) }) }}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	dir := t.TempDir()
	_, err := backup.Take(ctx, operator, c.Nodes[0].Addr, backup.At(dir))
	e2e.NoError(t, err)
	wantRestored(t, dir, nil)
}

func TestASplitOfThreeNodesWaitsForOneThatIsTakenForDead(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t, lab.Config{Nodes: 3, Groups: 7})
	plantTrains(t, c)
	_, err := c.Tappet(t.Context(), "config", c.URL(c.Nodes[0].Addr), "replace-after", "1s")
	e2e.NoError(t, err)
	c.Nodes[2].Kill()
	e2e.AwaitStatus(t, c.Nodes[0], func(s *admin.Status) bool {
		return slices.ContainsFunc(s.Repairs, func(r placement.Repair) bool { return r.Stage == placement.NoSubstitute })
	})
	beginSplit(t, c, 8)
	if added := awaitSlotsLeft(t, c, 8, placement.Slots).Groups[8]; len(added.Members) < placement.VotersMin {
		t.Fatalf("the new group has the members %v", added.Members)
	}
	_, err = c.Add(t.Context())
	e2e.NoError(t, err)
	split(t, c, 8)
	wantTrains(t, c)
}

// A node gets such a map from a copy that was made file by file, or from a peer that is behind.
func TestANodeStartsWithAMapFromBeforeTheSplit(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t, lab.Config{Nodes: 3, Groups: 7})
	plantTrains(t, c)
	n := c.Nodes[2]
	record := filepath.Join(n.Dir, "member")
	old, err := os.ReadFile(record)
	e2e.NoError(t, err)
	split(t, c, 8)
	c.Each((*lab.Node).Kill)
	e2e.NoError(t, os.WriteFile(record, old, 0o600))
	e2e.NoError(t, n.Start())
	time.Sleep(2 * time.Second) // It runs alone for a while, with nobody to correct its map.
	e2e.NoError(t, n.Crashed())
	e2e.NoError(t, c.Nodes[0].Start()) // The two are a majority only if it has kept its replica.
	e2e.NoError(t, c.WaitServing(t.Context()))
	wantTrains(t, c)
}

// A copied replica counts only once it has caught up from a leader, and a group that is being founded has none.
func TestASplitEndsThoughMostNodesMovedWhileItWaited(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t, lab.Config{Nodes: 5, Groups: 7, MustBeNamed: true})
	plantTrains(t, c)
	c.Nodes[4].Kill()
	beginSplit(t, c, 8)
	time.Sleep(time.Second) // The others volunteer meanwhile.
	for _, n := range c.Nodes[1:4] {
		n.Stop()
		elsewhere := t.TempDir()
		e2e.NoError(t, os.CopyFS(elsewhere, os.DirFS(n.Dir)))
		e2e.SetFlag(n, "--dir", elsewhere)
		e2e.NoError(t, n.Start())
		e2e.Eventually(t, func() error { return n.Ready(t.Context()) })
	}
	e2e.NoError(t, c.Nodes[4].Start())
	awaitSlotsLeft(t, c, 8, placement.Slots/8-1)
	split(t, c, 8)
	wantTrains(t, c)
}

// Each of four slots would fit twice, but not all of them at once.
func TestASplitLeavesRoomForClients(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t, lab.Config{Nodes: 1, Groups: 4, MemoryBytes: func(int) int64 { return 128 << 20 }})
	store := e2e.DialStore(t, c, c.ClientOptions())
	for _, r := range placement.EvenSlots(4).Ranges() {
		tag := tagOf(r.Last)
		sideBySide(t, 240, func(i int) error { return store.Set(t.Context(), fmt.Sprint(tag, i), strings.Repeat("v", 100<<10), 0) })
	}
	defer meanwhile(t, func() error { return store.Set(t.Context(), "seat", "held", 0) })()
	split(t, c, 8)
}
