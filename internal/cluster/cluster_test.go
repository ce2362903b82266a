package cluster

import (
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/engine"
	"github.com/harrowgate/tappet/internal/gossip"
	"github.com/harrowgate/tappet/internal/placement"
	"github.com/harrowgate/tappet/internal/wal"
)

func open(t *testing.T, dir string) *Member {
	t.Helper()
	m, err := Open(Config{FS: wal.OS{}, Dir: dir, Name: "n1", Listener: newStreams(&net.TCPAddr{}), Log: slog.New(slog.DiscardHandler)})
	if err != nil {
		t.Fatal(err)
	}
	return m
}

// foundWith returns the map of five nodes, of which the first has the nonce.
func foundWith(t *testing.T, nonce string) *placement.Map {
	t.Helper()
	nodes := make([]placement.Node, 5)
	for i := range nodes {
		nodes[i].Name = fmt.Sprint("n", i+1)
	}
	nodes[0].Nonce = nonce
	m, err := placement.Found("c", nodes, 20)
	if err != nil {
		t.Fatal(err)
	}
	return m
}

func TestOnlyTheProcessThatWasSeenEmptyFounds(t *testing.T) {
	founds := func(m *Member, offered *placement.Map) bool {
		t.Helper()
		if err := m.admit(offered.Encode()); err != nil {
			t.Fatal(err)
		}
		return m.admission.Found
	}
	dir := t.TempDir()
	founder := open(t, dir)
	first := foundWith(t, founder.identity().Nonce)
	if !founds(founder, first) {
		t.Error("the founder did not found")
	}
	if founds(open(t, dir), first) {
		t.Error("it founded again after a restart")
	}
	if founds(open(t, t.TempDir()), first) {
		t.Error("it founded again after losing its disk")
	}

	if err := os.Truncate(filepath.Join(dir, recordFile), 20); err != nil {
		t.Fatal(err)
	}
	if damaged := open(t, dir); damaged.identity().Nonce != "" || founds(damaged, foundWith(t, "")) {
		t.Error("a damaged record passed for an empty directory")
	}

	other := first.Next()
	other.Cluster = "other"
	if founder.admit(other.Encode()) == nil {
		t.Error("a member let itself into another cluster")
	}
}

// reporting is a store that has only a status.
type reporting struct {
	Store
	status engine.Status
}

func (r *reporting) Status() *engine.Status { return &r.status }

// A rejoined node votes at once, but until the change is over its dead former self counts as a failure.
func TestNotReadyWhileTheOldVotersStillCount(t *testing.T) {
	m, first, store := open(t, t.TempDir()), foundWith(t, ""), &reporting{}
	if err := m.admit(first.Encode()); err != nil {
		t.Fatal(err)
	}
	var leads []gossip.Claim
	for g := range placement.GroupID(len(first.Groups)) {
		leads = append(leads, gossip.Claim{Group: g, Term: 2})
		store.status.Groups = append(store.status.Groups, group.Status{Status: consensus.Status{Group: g, Leader: m.admission.Self, Voting: true}})
	}
	m.gossip.Report(leads)
	m.store = store
	close(m.running)
	for _, changing := range []bool{false, true} {
		if store.status.Groups[3].Changing = changing; (m.Ready() != nil) != changing {
			t.Errorf("with changing = %v, Ready returns %v", changing, m.Ready())
		}
	}
}

func TestViewNamesTheBestLiveLeader(t *testing.T) {
	m := foundWith(t, "")
	claim := func(term uint64) *gossip.Report { return &gossip.Report{Leads: []gossip.Claim{{Group: 1, Term: term}}} }
	news := &gossip.News{
		Map: m, Reports: map[placement.NodeID]*gossip.Report{2: claim(7), 3: claim(8), 4: claim(6)},
		Up: map[placement.NodeID]bool{2: true, 3: true, 4: true, 5: true},
	}
	leader := func(local consensus.Status) placement.NodeID {
		return nextView(placement.NewView(m, 5), news, leadsIn(news), []group.Status{{Status: local}}).Leaders[1]
	}
	if got := leader(consensus.Status{Group: 1, Leader: 2, Term: 7}); got != 3 {
		t.Errorf("the highest term is node 3's, not %d's", got)
	}
	if got := leader(consensus.Status{Group: 1, Leader: 4, Term: 9}); got != 4 {
		t.Errorf("the local replica knows that node 4 leads, not %d", got)
	}
	delete(news.Up, 3)
	if got := leader(consensus.Status{}); !news.Up[got] {
		t.Errorf("clients are sent to node %d, which is down", got)
	}
	delete(news.Up, 2)
	if got := leader(consensus.Status{}); got != 3 {
		t.Errorf("the small side of a split names node %d, and not the last leader", got)
	}
}

// Node 1 died leading group 1. The group has since moved to node 6, is on its way back, and has no leader just now.
func TestADeadNodesReportDoesNotEndAMove(t *testing.T) {
	home := []placement.NodeID{1, 2, 3, 4, 5}
	m := &placement.Map{Version: 9, Groups: []placement.Group{
		{Members: home, Leader: 3, Epoch: 1},
		{Members: home, Leader: 1, Epoch: 8, Former: []placement.NodeID{1, 2, 3, 4, 6}},
	}}
	for id := range placement.NodeID(6) {
		m.Nodes = append(m.Nodes, placement.Node{ID: id + 1, Cell: 1})
	}
	m.Node(6).State = placement.Leaving
	for arrived, want := range map[uint64]placement.State{1: placement.Leaving, 8: placement.Removed} {
		next := m.Next()
		new(controller).steer(next, placement.NewView(m, 3), []placement.Sighting{{}, {Arrived: arrived}}, time.Now())
		if got := next.Node(6).State; got != want {
			t.Errorf("on a report of epoch %d, node 6 is %q", arrived, got)
		}
	}
}

func TestOnlyLastingLoadMovesALeader(t *testing.T) {
	m := foundWith(t, "")
	var c controller
	now := time.Now()
	moved := func(hot int, d time.Duration) bool {
		seen := make([]placement.Sighting, len(m.Groups))
		for g := range seen {
			seen[g].Load = 1000
		}
		seen[1].Load += hot
		for end := now.Add(d); now.Before(end); now = now.Add(idleRound) {
			next := m.Next()
			if c.steer(next, placement.NewView(m, 1), seen, now); !next.SamePlaces(m) {
				return true
			}
		}
		return false
	}
	for range 5 {
		if moved(10_000, 2*loadWindow) || moved(0, loadWindow) {
			t.Fatal("a burst moved a leader")
		}
	}
	if !moved(10_000, 3*loadWindow) {
		t.Error("a lasting load moved none")
	}
}
