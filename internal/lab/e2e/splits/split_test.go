package splits

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/ops/admin"
	"github.com/harrowgate/tappet/internal/resp"
)

func TestASplitUnderLoadFailsNoRequest(t *testing.T) {
	t.Parallel()
	for name, config := range map[string]lab.Config{"one node": {Nodes: 1}, "two cells": {Nodes: 10}, "with TLS": {Nodes: 3, Secure: true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			config.Groups = 3
			c := e2e.StartCluster(t, config)
			plantTrains(t, c)
			store := e2e.DialStore(t, c, c.ClientOptions())
			report := e2e.WhileSelling(t, c, func() {
				defer meanwhile(t, func() error { return scanTrains(t.Context(), store) })()
				split(t, c, 8)
				split(t, c, 11)
			})
			if report.Failed() > 0 {
				t.Errorf("%d requests failed: %s", report.Failed(), report.FirstError)
			}
			t.Log(report.WorstSecond())
			e2e.Restart(t, c)
			wantTrains(t, c)
			e2e.Eventually(t, func() error {
				s, err := admin.Admin{Dialer: resp.Dialer(c.Login)}.Status(t.Context(), c.Nodes[0].Addr)
				empty := func(g admin.GroupStatus) bool { return g.Keys == nil || *g.Keys == 0 }
				if err == nil && (len(s.Groups) != 1+11 || !s.Serves() || slices.ContainsFunc(s.Groups, empty)) {
					err = errors.New("there are not 11 groups that serve and have keys")
				}
				return err
			})
		})
	}
}

func TestASplitOutlastsCrashes(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t, lab.Config{Nodes: 3, Groups: 2})
	plantTrains(t, c)
	e2e.WhileSelling(t, c, func() {
		beginSplit(t, c, 6)
		for _, slotsLeft := range []int{placement.Slots, 8000, 4000} {
			awaitSlotsLeft(t, c, 6, slotsLeft)
			c.Each((*lab.Node).Kill)
			c.Each(func(n *lab.Node) { e2e.NoError(t, n.Start()) })
			e2e.NoError(t, c.WaitServing(t.Context()))
		}
		split(t, c, 6)
	})
	wantTrains(t, c)
}

func TestASplitWaitsForANodeThatIsDownAndSaysSo(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t, lab.Config{Nodes: 3, Groups: 7})
	plantTrains(t, c)
	c.Nodes[2].Kill()
	beginSplit(t, c, 8)
	awaitSlotsLeft(t, c, 8, placement.Slots)
	e2e.NoError(t, c.WaitServing(t.Context()))
	url := c.URL(c.Nodes[0].Addr)
	said, err := c.Tappet(t.Context(), "status", url)
	if err != nil || !strings.Contains(string(said), "splitting into 8 groups: 2048 slots have yet to move; 1 new groups are being founded") {
		t.Errorf("status said %s, %v", said, err)
	}
	_, err = c.Tappet(t.Context(), "backup", url, filepath.Join(t.TempDir(), "backup"))
	e2e.NoError(t, err)
	for groups, why := range map[string]string{"9": "still splitting into 8", "7": "cannot be lowered", "0": "from 1 to 4096", "5000": "from 1 to 4096"} {
		e2e.Refuses(t, c, why, "split", "--groups", groups, url)
	}
	e2e.NoError(t, c.Nodes[2].Start())
	split(t, c, 8)
	wantTrains(t, c)
}

func TestSlotsWaitUntilTheirTakerHasRoom(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t, lab.Config{Nodes: 1, Groups: 7, MemoryBytes: func(int) int64 { return 64 << 20 }})
	store, tag := e2e.DialStore(t, c, c.ClientOptions()), tagOf(placement.Slots-1)
	sideBySide(t, 400, func(i int) error { return store.Set(t.Context(), fmt.Sprint(tag, i), strings.Repeat("v", 100<<10), 0) })
	beginSplit(t, c, 8)
	e2e.AwaitStatus(t, c.Nodes[0], func(s *admin.Status) bool { return s.Splitting.NoRoom })
	sideBySide(t, 200, func(i int) error { return store.Set(t.Context(), fmt.Sprint(tag, i), "small", 0) })
	split(t, c, 8)
}

// tagOf returns a tag of a slot. A split always moves the last one.
func tagOf(slot uint16) string {
	for i := 0; ; i++ {
		if tag := fmt.Sprintf("{%d}", i); placement.Slot([]byte(tag)) == slot {
			return tag
		}
	}
}

func TestASplitGoesOnOnceItsDeadNodeIsRemoved(t *testing.T) {
	t.Parallel()
	for _, nodes := range []int{5, 10} {
		t.Run(fmt.Sprint(nodes, " nodes"), func(t *testing.T) {
			t.Parallel()
			c := e2e.StartCluster(t, lab.Config{Nodes: nodes, Groups: 4})
			plantTrains(t, c)
			dead := c.Nodes[nodes-1]
			dead.Kill()
			beginSplit(t, c, 6)
			_, err := c.Tappet(t.Context(), "node", "remove", c.URL(c.Nodes[0].Addr), dead.Name)
			e2e.NoError(t, err)
			awaitSlotsLeft(t, c, 6, 0)
			split(t, c, 8)
			wantTrains(t, c)
		})
	}
}
