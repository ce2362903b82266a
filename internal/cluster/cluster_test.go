package cluster

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/harrowgate/tappet/internal/cluster/gossip"
	"github.com/harrowgate/tappet/internal/core/engine"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/disk"
	"github.com/harrowgate/tappet/internal/disk/wal"
	"github.com/harrowgate/tappet/internal/format"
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

func TestARecordThatCameLateIsNotWrittenOver(t *testing.T) {
	dir := t.TempDir()
	m, earlier := open(t, dir), foundWith(t, "")
	earlier.Cluster = "earlier"
	if err := writeRecord(wal.OS{}, dir, 1, earlier); err != nil {
		t.Fatal(err)
	}
	refusal := m.admit(foundWith(t, m.nonce))
	if _, saved, err := ReadRecord(wal.OS{}, dir); refusal == nil || err != nil || saved.Cluster != "earlier" {
		t.Errorf("founding gave %v, and left %+v, %v", refusal, saved, err)
	}
}

func TestOnlyTheProcessThatWasSeenEmptyFounds(t *testing.T) {
	founds := func(m *Member, offered *placement.Map) bool {
		return m.admit(offered) == nil && m.admission.Found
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
	if founder.admit(other) == nil {
		t.Error("a member let itself into another cluster")
	}
}

// The first n1 has lost its record, and a second has joined since.
func TestADirectoryGetsBackOnlyItsOwnPlace(t *testing.T) {
	offered := foundWith(t, "").Next()
	_ = offered.Add(placement.Node{Name: "n1"})
	offered.Replace(1, 6)
	for owner, want := range map[disk.Owner]placement.NodeID{{Cluster: "c", Node: 1}: 1, {Cluster: "c", Node: 6}: 6, {Cluster: "d", Node: 1}: 0, {}: 0} {
		m := open(t, t.TempDir())
		m.config.Owner = owner
		if err := m.admit(offered); m.admission.Self != want {
			t.Errorf("the directory of %+v became node %d: %v", owner, m.admission.Self, err)
		}
	}
}

// A map that is old, or another cluster's, must not make a new node of a directory with data.
func TestADirectoryWithDataNeverJoinsAsNew(t *testing.T) {
	for name, owner := range map[string]disk.Owner{"n1": {Cluster: "d", Node: 1}, "n6": {}} {
		m := open(t, t.TempDir())
		m.config.Name, m.config.HasData, m.config.Owner = name, true, owner
		m.config.Dial = func(context.Context, string) (net.Conn, error) {
			near, far := net.Pipe()
			go func() {
				var h hello
				if gossip.ReadFrame(far, &h, helloBytesMax) != nil || h.Change.Join != nil {
					t.Errorf("%s asked to join", name)
				}
				_ = gossip.WriteFrame(far, answer{Levels: format.Spoken, Map: foundWith(t, "").Encode()})
			}()
			return near, nil
		}
		if err := m.join(t.Context(), "seed"); err == nil || closed(m.admitted) {
			t.Errorf("%s was let in", name)
		}
	}
}

func TestAnEmptyNodeCallsBackOnlyWhenCalledByItsName(t *testing.T) {
	m := open(t, t.TempDir())
	_ = m.screen(&hello{Levels: format.Spoken, Cluster: "old", ToName: "before"})
	if err := m.Ready(); len(m.caller) > 0 || !strings.Contains(err.Error(), "cluster old misses a node") {
		t.Errorf("it would join whichever cluster calls, or says only: %v", err)
	}
	if _ = m.screen(&hello{Levels: format.Spoken, Cluster: "old", ToName: "n1"}); len(m.caller) == 0 {
		t.Error("it does not call back")
	}
}

// The note is void if the first cluster's files have been copied back over those of the second.
func TestAnUpgradeRevivesNoClusterThatWasStopped(t *testing.T) {
	for stopped, starts := range map[string]bool{"c": false, "second": true} {
		m := open(t, t.TempDir())
		note := os.WriteFile(filepath.Join(m.config.Dir, "stopped"), []byte(stopped+"\nit is the second\n"), 0o600)
		if err := errors.Join(note, m.admit(foundWith(t, m.nonce))); err != nil {
			t.Fatal(err)
		}
		if _, err := Open(m.config); (err == nil) != starts {
			t.Errorf("beside a note that stops cluster %q, it opens with %v", stopped, err)
		}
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
	m := leadingAll(t, false)
	for _, changing := range []bool{false, true} {
		if m.store.Status().Groups[3].Changing = changing; (m.Ready() != nil) != changing {
			t.Errorf("with changing = %v, Ready returns %v", changing, m.Ready())
		}
	}
}

func TestANodeWithAFullDiskIsNotReadyEvenWithNoGroups(t *testing.T) {
	m, store := open(t, t.TempDir()), &reporting{}
	first := foundWith(t, "another's")
	first.Add(placement.Node{Name: "n6"})
	m.enter(Admission{Self: 6, Map: first})
	m.store = store
	close(m.running)
	for _, full := range []bool{false, true} {
		if store.status.DiskFull = full; (m.Ready() != nil) != full {
			t.Errorf("with full = %v, Ready returns %v", full, m.Ready())
		}
	}
}

// It was told that it had been replaced, and is then put back at its successor's address.
func TestAReplacedDirectoryStarts(t *testing.T) {
	dir, saved := t.TempDir(), foundWith(t, "").Next()
	saved.Node(1).Zone = "a"
	_ = saved.Add(placement.Node{Name: "n1"})
	saved.Replace(1, 6)
	saved.FinishMoves(slices.Repeat([]placement.Sighting{{Arrived: saved.Version}}, len(saved.Groups)))
	config := open(t, dir).config
	config.Zone = "a"
	if err := writeRecord(wal.OS{}, dir, 1, saved); err != nil || saved.Node(1).State != placement.Removed {
		t.Fatal(err, saved.Nodes)
	}
	if _, err := Open(config); err != nil {
		t.Error(err)
	}
}

func TestOnlyAMemberAsksForARemoval(t *testing.T) {
	m := open(t, t.TempDir())
	if err := m.admit(foundWith(t, m.nonce)); err != nil {
		t.Fatal(err)
	}
	h := hello{Levels: format.Spoken, Purpose: forChange}
	if h.Change.Remove = "n2"; m.screen(&h) == nil {
		t.Error("a node of no cluster was heard")
	}
}

func TestNotReadyWhileAGroupThatIsLeavingCannotCommit(t *testing.T) {
	m := open(t, t.TempDir())
	moving := foundWith(t, m.nonce).Next()
	_ = moving.Add(placement.Node{Name: "n6"})
	moving.Replace(1, 6)
	if err := m.admit(moving); err != nil {
		t.Fatal(err)
	}
	m.store = &reporting{}
	close(m.running)
	if err := m.Ready(); err == nil || !strings.Contains(err.Error(), "cannot commit") {
		t.Errorf("readiness is %v", err)
	}
}

// Node 2 is heard at one address, and a call comes from it with another.
func TestOnlyAnAnswerFromAnotherProcessShowsACopy(t *testing.T) {
	for answers, isCopy := range map[string]bool{"old": true, "new": false, "": false} {
		m := open(t, t.TempDir())
		first := foundWith(t, m.nonce)
		first.Node(2).Peer = "old"
		if err := m.admit(first); err != nil {
			t.Fatal(err)
		}
		m.store = &reporting{}
		close(m.running)
		m.config.Dial = func(context.Context, string) (net.Conn, error) {
			near, far := net.Pipe()
			go func() {
				if gossip.ReadFrame(far, new(hello), helloBytesMax) == nil && answers != "" {
					_ = gossip.WriteFrame(far, answer{Addr: answers})
				}
			}()
			return near, nil
		}
		if _, err := m.consider(t.Context(), &hello{Purpose: forGossip, From: 2, FromAddr: "new"}); (err != nil) != isCopy {
			t.Errorf("with %q answering at the old address, the caller is told %v", answers, err)
		}
	}
}
