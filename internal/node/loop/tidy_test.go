package loop_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/node/loop"
)

// Group 1 begins to move off node 3 while that is down, and then loses node 1. Node 3 starts without its identity, and
// hears of the move only then. Its other groups catch up, but group 1 cannot do without what it has set aside.
func TestTidyKeepsTheFilesOfAGroupThatWaitsForThem(t *testing.T) {
	for _, story := range []string{"the saved map has the move (control)", "gossip brings the move"} {
		t.Run(story, func(t *testing.T) {
			var nodes []placement.Node
			for i := range 5 {
				nodes = append(nodes, placement.Node{Name: fmt.Sprint("n", i)})
			}
			before, _ := placement.Found("test", nodes, groups)
			for g := range before.Groups {
				before.Groups[g].Members, before.Groups[g].Leader = []placement.NodeID{3, 4, 5}, 4
			}
			before.Groups[1].Members, before.Groups[1].Leader = []placement.NodeID{1, 2, 3}, 1
			c := &cluster{T: t, dirs: makeDirs(t), m: before, adjust: func(*loop.Config) {}}
			for _, n := range before.Nodes {
				c.start(n.ID, true)
			}
			c.write(0, 20)
			c.stops[3]()
			after := before.Next()
			after.Groups[1] = placement.Group{Members: []placement.NodeID{1, 2, 4}, Leader: 1, Epoch: after.Version, Former: []placement.NodeID{1, 2, 3}}
			c.nodes[1].SetMap(after) // node 4 is slow to come, so node 3 stays a voter
			c.nodes[2].SetMap(after)
			c.await(2, "logs the move", func(s group.Status) bool { return s.Arrived == 0 })
			c.stops[1]()

			store, identity := filepath.Join(c.path("data", 3), "store"), filepath.Join(t.TempDir(), "identity")
			if err := os.Rename(filepath.Join(store, "identity"), identity); err != nil {
				t.Fatal(err)
			}
			if story != "gossip brings the move" {
				c.m = after
			}
			c.start(3, false)
			c.nodes[3].SetMap(after)
			time.Sleep(11 * time.Second) // for a round of tidying

			c.stops[3]()
			aside, _ := filepath.Glob(store + ".set-aside-*")
			if len(aside) == 0 {
				t.Fatalf("the old files are gone, and group 1 is stopped without them: %+v", c.nodes[2].Status().Groups[0].Status)
			}
			if err := errors.Join(os.Rename(identity, filepath.Join(aside[0], "identity")), os.RemoveAll(store), os.Rename(aside[0], store)); err != nil {
				t.Fatal(err)
			}
			c.m = after
			c.start(3, false)
			c.verify(20)
		})
	}
}

// Node 3 has caught up in all that its map gives it. But a newer map may give it a group that is only in the old files.
func TestTidyGoesByNoMapThatMayBeOld(t *testing.T) {
	for story, failure := range map[string]error{"group 0 has a newer map": nil, "group 0 does not answer": errors.New("no leader")} {
		t.Run(story, func(t *testing.T) {
			c := newClusterOf(t, 3, func(*loop.Config) {})
			c.write(0, groups)
			c.stops[3]()
			store := filepath.Join(c.path("data", 3), "store")
			if err := os.Remove(filepath.Join(store, "identity")); err != nil {
				t.Fatal(err)
			}
			c.adjust = func(config *loop.Config) {
				config.LatestMap = func(context.Context) (*placement.Map, error) {
					if failure != nil {
						return nil, failure
					}
					return c.m.Next(), nil
				}
			}
			c.start(3, false)
			c.await(3, "its votes", func(s group.Status) bool { return s.Voting && s.Settled })
			time.Sleep(6 * time.Second) // for a round of tidying
			if aside, _ := filepath.Glob(store + ".set-aside-*"); len(aside) == 0 {
				t.Error("the old files are gone")
			}
		})
	}
}
