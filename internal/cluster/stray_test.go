package cluster

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/cluster/controller"
	"github.com/harrowgate/tappet/internal/cluster/gossip/news"
	"github.com/harrowgate/tappet/internal/core/command/commandtest"
	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/disk/wal"
)

// branch returns the map after it has admitted some nodes, at the given time.
func branch(t *testing.T, from *placement.Map, nodes int, at int64) *placement.Map {
	next := from.Next()
	for i := range nodes {
		name := fmt.Sprint(at, "-", i)
		if err := next.Add(placement.Node{Name: name, Nonce: name, Joined: at}); err != nil {
			t.Fatal(err)
		}
	}
	return next
}

func TestOnlyTheLaterBranchStops(t *testing.T) {
	for _, c := range []struct {
		story  string
		change func(*meeting)
		stops  bool
	}{
		{"as it is", func(*meeting) {}, true},
		{"an earlier version grew the other", func(m *meeting) { m.rival.Nodes[5].Joined = 0 }, true},
		{"the other is stale", func(m *meeting) { m.rival.Serves = false }, false},
		{"the other is the stray", func(m *meeting) { m.rival.Nodes[5].Joined = 300 }, false},
		{"the other has its own copy of the founder", func(m *meeting) { m.rival.Misses = nil }, false},
		{"the other only has a newer map", func(m *meeting) { m.rival.Nodes = branch(t, m.View().Map, 1, 50).Nodes }, false},
		{"the other is another cluster", func(m *meeting) { m.rival.Cluster = "other" }, false},
		{"it has been restored", func(m *meeting) { m.condition.Restored = true }, false},
	} {
		m := meeting{Member: open(t, t.TempDir()), condition: group.Condition{Margin: consensus.Margin{Commits: true}}}
		first := foundWith(t, m.nonce)
		if err := m.admit(branch(t, first, 1, 200)); err != nil {
			t.Fatal(err)
		}
		m.rival = rival{Cluster: first.Cluster, Serves: true, Misses: first.Nodes[:1], Nodes: branch(t, first, 2, 100).Nodes}
		c.change(&m)
		m.gossip.Report([]news.Claim{{Group: 1, Term: 2, Condition: m.condition}})
		if own := m.lookout().strayNodes(&m.rival); (own != nil) != c.stops {
			t.Errorf("%s: stopping is %v", c.story, !c.stops)
		}
	}
}

func TestABranchAdmitsAndStopsNoNodeOfTheOther(t *testing.T) {
	dir := t.TempDir()
	m := open(t, dir)
	first := foundWith(t, m.nonce)
	ours, theirs := branch(t, first, 1, 200), branch(t, first, 1, 100)
	callFrom := func(from *placement.Map) error {
		return m.screen(&hello{Protocol: protocol, Cluster: first.Cluster, Tip: tipOf(from), ToName: "n1"})
	}
	if err := errors.Join(m.admit(ours), callFrom(ours), callFrom(first)); err != nil {
		t.Fatal(err)
	}
	if err := callFrom(theirs); err != errOtherBranch || len(m.stranger) == 0 {
		t.Errorf("it tells the other branch %v, or does not call back", err)
	}
	longer := branch(t, theirs, 1, 150)
	if err := m.screen(&hello{Protocol: protocol, Cluster: first.Cluster, Tip: tipOf(longer), From: tipOf(theirs).Node, FromNonce: tipOf(theirs).Nonce}); err != errOtherBranch {
		t.Errorf("it tells a node that has the number of one of its own, and a longer map: %v", err)
	}

	if err := m.Stop(strayed(ours.Nodes[len(first.Nodes):], "there")); err != nil {
		t.Fatal(err)
	}
	m = open(t, dir)
	stops := func(from *placement.Map) bool { return errors.As(callFrom(from), new(Second)) }
	if !stops(ours) || slices.ContainsFunc([]*placement.Map{first, theirs, longer}, stops) {
		t.Error("it does not stop its own branch, or not that alone")
	}

	if err := writeRecord(wal.OS{}, dir, 1, theirs); err != nil {
		t.Fatal(err)
	}
	if m = open(t, dir); callFrom(theirs) != nil {
		t.Error("the note stops the other branch's files, when they are put beside it")
	}
}

// metaStore is a group 0 that has stored no map, and takes any.
type metaStore struct{ Store }

func (metaStore) MapHeard(uint64) {}

func (metaStore) Submit(requests ...*group.Request) {
	commandtest.Run(kv.New(), requests[0].Batch, 0, &requests[0].Reply)
	requests[0].Answer(group.Done, 0)
}

// Or a new machine that thinks it is 1970 would make its branch the first, and stop the true one.
func TestAJoinersClockDoesNotDateItsBranch(t *testing.T) {
	m, began := open(t, t.TempDir()), time.Now().UnixMilli()
	if err := m.admit(foundWith(t, m.nonce).Next()); err != nil {
		t.Fatal(err)
	}
	m.store, m.controller = metaStore{}, controller.New(host{m})
	close(m.running)
	grown, err := m.request(t.Context(), controller.Change{Join: &placement.Node{Name: "new", Joined: 1}}, false)
	if err != nil {
		t.Fatal(err)
	}
	if joined := grown.Named("new").Joined; joined < began-time.Hour.Milliseconds() {
		t.Errorf("it joined at %d", joined)
	}
}
