package engine

import (
	"slices"
	"testing"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/membership"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/core/recovery"
)

func (s *shelf) submit(id placement.GroupID, name string) *group.Request {
	req := &group.Request{Group: id, Batch: command.New(name, "k"), Caller: make(group.Signal, 1)}
	s.engine.Submit(req)
	return req
}

// A second founder under one ID would have forgotten all that the first had promised.
func TestOnlyAnEmptyNodeWithTheFirstMapFoundsAndOnlyItsOwnGroups(t *testing.T) {
	here, away := placement.Group{Members: []placement.NodeID{1}}, placement.Group{Members: []placement.NodeID{2}}
	for name, tc := range map[string]struct {
		version uint64
		stored  []*group.Stored
		founds  bool
	}{
		"new":         {1, nil, true},
		"a later map": {2, nil, false},
		"with a disk": {1, []*group.Stored{group.Load(consensus.Founding(0, 1, here), kv.New())}, false},
	} {
		c := newSwitchboard().engine.Config
		c.Stored, c.Map = tc.stored, &placement.Map{Version: tc.version, Groups: []placement.Group{here, here, away}}
		e := New(c, Time{})
		if founded := e.Group(1).Replica().ID() == membership.Founder(1); founded != tc.founds || e.Group(2) != nil {
			t.Errorf("%s: it has %+v", name, e.Status().Groups)
		}
	}
}

// Its directory may have gone back to its reservation, from after it had voted.
func TestALateFounderIsASuspect(t *testing.T) {
	c := newSwitchboard().engine.Config
	c.Late, c.Map = true, &placement.Map{Version: 1, Groups: []placement.Group{{Members: []placement.NodeID{1, 2, 3}}}}
	if r := New(c, Time{}).Group(0).Replica(); r.ID() != membership.Founder(1) || r.Standing() != recovery.Suspect {
		t.Errorf("it is replica %v, with standing %d", r.ID(), r.Standing())
	}
}

func TestAnOlderMapAndAGroupBeyondTheMapAreIgnored(t *testing.T) {
	s := newShelf(t)
	e, old := s.engine, s.engine.Map
	e.SetMap(old.Next())
	if e.SetMap(old); e.Map == old || s.submit(2, "get").Outcome != group.Moved {
		t.Error("it went back, or has a third group")
	}
}

func TestANodeWhoseDiskIsFarBehindRefusesOnlyTheWritesThatItWouldLog(t *testing.T) {
	leader, follower := newShelf(t), newSwitchboard()
	leader.engine.unsyncedBytes, follower.engine.unsyncedBytes = unsyncedBytesMax+1, unsyncedBytesMax+1
	read, elsewhere := leader.submit(1, "get"), follower.submit(0, "incr")
	got := []group.Outcome{leader.submit(1, "incr").Outcome, read.Outcome, elsewhere.Outcome}
	if !slices.Equal(got, []group.Outcome{group.Busy, 0, 0}) {
		t.Errorf("the outcomes are %v", got)
	}
	if follower.engine.Close(); elsewhere.Outcome != group.Busy {
		t.Error("a request outlives its engine")
	}
}

// A client takes many refusals for being busy as overload, and gives its calls up.
func TestANodeWhoseDiskHangsFarBehindIsNotBusy(t *testing.T) {
	s := newShelf(t)
	s.engine.unsyncedBytes = unsyncedBytesMax + 1
	s.engine.Begin(Time{Monotonic: s.engine.NextTick() + hungAfter})
	if got := s.submit(1, "incr").Outcome; got != group.Unavailable {
		t.Errorf("the outcome is %v", got)
	}
}

// One that has had input this turn is still to be flushed, and could write after the record that drops it.
func TestAReplicaRetiresOnlyInATurnWithNoInputAndAnswersAllThatItHolds(t *testing.T) {
	s := newSwitchboard()
	e, next := s.engine, s.engine.Map.Next()
	next.Groups[0] = placement.Group{Members: []placement.NodeID{2, 3}, Epoch: 2}
	e.SetMap(next)
	without := membership.Config{Term: 1, Index: 9, Voters: []membership.ID{2, 3}, Target: membership.Target{Epoch: 2, Nodes: next.Groups[0].Members}}
	e.Begin(Time{Monotonic: e.NextTick()})
	waiting := s.submit(0, "get")
	_ = e.Receive(2, frameOf(consensus.Message{Kind: consensus.Report, From: 2, To: 1, Config: &without}))
	if len(e.touched) != 1 {
		t.Errorf("it is to be flushed %d times", len(e.touched))
	}
	if e.Flush(); e.Group(0) == nil {
		t.Fatal("it retired at once")
	}
	e.Begin(Time{Monotonic: e.NextTick()})
	if e.Flush(); e.Group(0) != nil || waiting.Outcome != group.Busy || len(e.neighbours) > 0 {
		t.Errorf("it is %v, with %d neighbours; the request has outcome %d", e.Group(0), len(e.neighbours), waiting.Outcome)
	}
}

func TestAnEngineRepeatsWhatItIsToldAndCountsEachNewLeaderOnce(t *testing.T) {
	s := newShelf(t)
	e, space := s.engine, Space{1, 2}
	before := e.Status()
	e.SetSpace(space)
	e.ShortOfMemory, e.Incomplete = true, true
	e.ForceVouch()
	e.Drain()
	after := e.Status()
	if before.Groups[1].OutOfMemory || !after.Groups[1].OutOfMemory || after.Groups[placement.Meta].OutOfMemory || after.Disk != space {
		t.Errorf("it went from %+v to %+v", before, after)
	}
	if e.Incomplete || !e.leaving || e.NewLeaders() != 2 {
		t.Errorf("incomplete: %v; leaving: %v; new leaders: %d", e.Incomplete, e.leaving, e.NewLeaders())
	}
}

func TestAMapThatCannotBeSavedCountsAsAFullDisk(t *testing.T) {
	e := newShelf(t).engine
	for _, unsaved := range []bool{true, false} {
		e.MapUnsaved = unsaved
		e.Begin(Time{Monotonic: e.NextTick()})
		if e.Flush(); e.policy.DiskFull != unsaved || e.Status().DiskFull != unsaved {
			t.Errorf("with unsaved = %v, the policy has %v, and the status %v", unsaved, e.policy.DiskFull, e.Status().DiskFull)
		}
	}
}
