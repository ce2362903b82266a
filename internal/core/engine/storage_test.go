package engine

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/command/commandtest"
	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/membership"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// A shelf is the world of an only node with two groups. Its disk syncs when the test says so.
type shelf struct {
	World
	busyAside          bool
	engine             *Engine
	appended, released uint64
	discarded          []uint64
	saved              []*Snapshot
}

func (s *shelf) Append(batch uint64, _ []byte)         { s.appended = batch }
func (s *shelf) Release(batch uint64)                  { s.released = batch }
func (*shelf) Hollow(uint64)                           {}
func (s *shelf) Discard(_ placement.GroupID, i uint64) { s.discarded = append(s.discarded, i) }
func (s *shelf) Save(snapshot *Snapshot)               { s.saved = append(s.saved, snapshot) }
func (s *shelf) Answer(ended []*group.Request)         { group.DeliverAll(ended) }
func (s *shelf) AwaitAside(placement.GroupID)          {}
func (s *shelf) BusyAside() bool                       { return s.busyAside }
func (s *shelf) Probe()                                {}

func newShelf(t *testing.T) *shelf {
	s, alone := &shelf{}, placement.Group{Members: []placement.NodeID{1}, Leader: 1, Epoch: 1}
	s.engine = New(Config{
		Self: 1, World: s, Found: true, LogBytesMin: 1 << 20, Random: func() uint64 { return 1 }, Log: slog.New(slog.DiscardHandler),
		Map: &placement.Map{Version: 1, Nodes: []placement.Node{{ID: 1}}, Groups: []placement.Group{alone, alone}},
	}, Time{})
	for tick := range time.Duration(50) {
		s.engine.Begin(Time{Monotonic: tick * consensus.TickInterval})
		s.sync(s.appended)
	}
	if !s.engine.Group(0).Status().Serving || !s.engine.Group(1).Status().Serving {
		t.Fatal("the groups do not serve")
	}
	s.discarded = nil
	return s
}

func (s *shelf) sync(batch uint64) {
	s.engine.Synced(batch, time.Millisecond)
	s.engine.Flush()
}

// checkpoint returns the batch that holds the group's new base.
func (s *shelf) checkpoint(id placement.GroupID) uint64 {
	replica := s.engine.Group(id).Replica()
	if c := replica.Checkpoint(); c != nil {
		replica.Checkpointed(c, true)
	}
	s.engine.Flush()
	return s.appended
}

// A crash would otherwise bring back a base whose snapshot, or whose log, is gone.
func TestNothingIsDeletedUntilWhatReplacesItIsSynced(t *testing.T) {
	s := newShelf(t)
	check := func(released uint64, discarded ...uint64) {
		t.Helper()
		if s.released != released || !slices.Equal(s.discarded, discarded) {
			t.Fatalf("the log before %d and the snapshots before %v are gone, not those before %d and %v", s.released, s.discarded, released, discarded)
		}
	}
	first, second := s.checkpoint(0), s.checkpoint(1)
	s.sync(first - 1)
	check(1)
	s.sync(first)
	check(1, 2)
	s.sync(second)
	check(first, 2, 2)
	s.sync(s.checkpoint(0))
	check(second, 2, 2, 2)
}

func TestASyncAnswersWhatWaitedForItAndNoMore(t *testing.T) {
	s := newShelf(t)
	write := func() (*group.Request, uint64) {
		incr := commandtest.Batch("incrby", "k", 0)
		req := &group.Request{Group: 1, Batch: incr, Caller: make(group.Signal, 1)}
		s.engine.Submit(req)
		s.engine.Flush()
		return req, s.appended
	}
	_, seeding := write() // A slot's first write is longer than the rest.
	s.sync(seeding)
	first, batch := write()
	bytes, before := s.engine.unsyncedBytes, s.engine.Status()
	second, _ := write()
	s.sync(batch)
	if first.Outcome != group.Done || second.Outcome != 0 {
		t.Errorf("the outcomes are %d and %d", first.Outcome, second.Outcome)
	}
	if bytes == 0 || s.engine.unsyncedBytes != bytes || len(s.engine.unsynced) != 1 {
		t.Errorf("with one batch of %d bytes to go, it has %+v", bytes, s.engine.storage)
	}
	if after := s.engine.Status(); after.Syncs != before.Syncs+1 || after.SyncTime != before.SyncTime+time.Millisecond {
		t.Errorf("it counts %d syncs, of %v", after.Syncs, after.SyncTime)
	}
}

func TestASnapshotMayBeSavedAfterItsGroupHasLeft(t *testing.T) {
	s := newShelf(t)
	e := s.engine
	saved := &Snapshot{Group: 1, Checkpoint: e.Group(1).Replica().Checkpoint(), State: e.Group(1).State().Freeze(), of: e.byGroup[1]}
	e.Flush()
	e.saving, e.byGroup[1] = []*Snapshot{saved}, nil
	if e.Saved(saved, true); len(e.records) > 0 || len(e.saving) > 0 {
		t.Error("it wrote a base for the group, or will save no other")
	}
}

func TestTheLogIsKeptWhileAGroupMayBeOutOfSightInIt(t *testing.T) {
	here, away := []placement.NodeID{1}, []placement.NodeID{2}
	for name, tc := range map[string]struct {
		third            placement.Group
		incomplete, kept bool
	}{
		"empty":              {placement.Group{Members: here}, true, true},
		"moving off":         {placement.Group{Members: away, Former: here}, true, true},
		"elsewhere":          {placement.Group{Members: away}, true, false},
		"empty, but no loss": {placement.Group{Members: here}, false, false},
	} {
		s := newShelf(t)
		e, next := s.engine, s.engine.Map.Next()
		next.Groups[0].Former = here
		next.Groups = append(next.Groups, tc.third)
		e.byGroup, e.Incomplete = append(e.byGroup, nil), tc.incomplete
		e.SetMap(next)
		e.MapShown(next.Version)
		s.checkpoint(0)
		s.sync(s.checkpoint(1))
		if kept := s.released == 1; kept != tc.kept || e.Incomplete != kept {
			t.Errorf("%s: it released the log before %d; incomplete: %v", name, s.released, e.Incomplete)
		}
	}
}

// A stand-in can retire on a report whose target the node's map has yet to hear of.
func TestTheLogIsKeptForAGroupThatTheMapStillGivesTheNode(t *testing.T) {
	s := newShelf(t)
	e, next := s.engine, s.engine.Map.Next()
	next.Groups = append(next.Groups, placement.Group{Members: []placement.NodeID{1}})
	e.Map, e.byGroup, e.Incomplete = next, append(e.byGroup, nil), true
	if e.MapShown(next.Version); !e.keepsLog() {
		t.Error("the log may be released")
	}
}

// Under a light load, the log would otherwise grow to many times its allowance.
func TestPaddingCountsAsLog(t *testing.T) {
	s := newShelf(t)
	s.engine.BlockBytes = 4096
	before := s.engine.logDebt
	incr := commandtest.Batch("incrby", "k", 0)
	s.engine.Submit(&group.Request{Group: 1, Batch: incr, Caller: make(group.Signal, 1)})
	s.engine.Flush()
	s.engine.Synced(s.appended, time.Millisecond)
	if grown := s.engine.logDebt - before; grown != 4096 {
		t.Errorf("one small write counts as %d bytes", grown)
	}
}

// A meter is a disk that is never slow, and knows how much log a start would read.
type meter struct {
	shelf
	ends  []int // of each batch in the log
	saved *Snapshot
}

func (m *meter) Save(s *Snapshot) { m.saved = s }

func (m *meter) Append(batch uint64, records []byte) {
	m.appended, m.ends = batch, append(m.ends, m.ends[batch-1]+len(records))
}

// The peak writes 5 MiB of log a second. With a log of twice its state, a slow disk took over 5 s to read them both.
func TestAtThePeakTheLogIsShorterThanTheState(t *testing.T) {
	const groups, keysEach, valueBytes = 12, 20, 5 << 20 / int(time.Second/consensus.TickInterval)
	m, alone := &meter{ends: []int{0}}, placement.Group{Members: []placement.NodeID{1}, Leader: 1, Epoch: 1}
	e := New(Config{
		Self: 1, World: m, Found: true, LogBytesMin: 1 << 20, Random: func() uint64 { return 1 }, Log: slog.New(slog.DiscardHandler),
		Map: &placement.Map{Version: 1, Nodes: []placement.Node{{ID: 1}}, Groups: slices.Repeat([]placement.Group{alone}, groups)},
	}, Time{})
	m.engine = e
	for tick := range 5 * groups * keysEach {
		e.Begin(Time{Monotonic: time.Duration(tick) * consensus.TickInterval})
		if m.saved != nil {
			e.Saved(m.saved, true)
			m.saved = nil
		}
		set := commandtest.Batch("set", []byte{byte(tick / groups % keysEach)}, make([]byte, valueBytes))
		e.Submit(&group.Request{Group: placement.GroupID(tick % groups), Batch: set, Caller: make(group.Signal, 1)})
		e.Flush()
		m.sync(m.appended)
	}
	logBytes, stateBytes := m.ends[m.appended]-m.ends[m.released-1], int(e.Status().Bytes)
	if stateBytes < groups*keysEach*valueBytes || logBytes > stateBytes*2/3 {
		t.Errorf("a start would read %d MiB of log, beside %d MiB of state", logBytes>>20, stateBytes>>20)
	}
}

func (s *shelf) set(id placement.GroupID, bytes int) {
	set := commandtest.Batch("set", "k", make([]byte, bytes))
	req := &group.Request{Group: id, Batch: set, Caller: make(group.Signal, 1)}
	s.engine.Submit(req)
	s.engine.Flush()
	s.sync(s.appended)
}

func TestANodeIsFullAtItsLimitOrWhenItsProcessIsShort(t *testing.T) {
	s := newShelf(t)
	e := s.engine
	s.set(1, 1000)
	e.tickStorage()
	bytes := e.Group(1).Bytes()
	for _, tc := range []struct {
		limit       int64
		short, full bool
	}{{0, false, false}, {0, true, true}, {bytes + 1, false, false}, {bytes, false, true}} {
		if e.MemoryBytesMax, e.ShortOfMemory = tc.limit, tc.short; e.full() != tc.full {
			t.Errorf("with %d bytes, %+v", bytes, tc)
		}
	}
}

func TestWhatAFollowerHasAppliedCountsSoon(t *testing.T) {
	s := newShelf(t)
	e := s.engine
	commandtest.Run(e.Group(1).State(), commandtest.Batch("incrby", "k", 0), 0, new(command.Reply))
	for range measureTicks {
		e.ticks++
		e.tickStorage()
	}
	if e.stateBytes == 0 {
		t.Error("it was never measured")
	}
}

// Each of two groups has a snapshot for half of a round's log.
func TestSnapshotsAreTakenOneAtATimeAndAsOftenAsTheirSizePaysFor(t *testing.T) {
	const logBytesMin, large = 1 << 20, 4 << 20
	for name, tc := range map[string]struct {
		value int
		spare bool
		share int64
	}{
		"small":              {1, true, logBytesMin / 2},
		"small, with a rush": {1, false, logBytesMin / 2},
		"large":              {large, true, 2 * large / 2 / 2},
		"large, with a rush": {large, false, 2 * large * 2 / 2},
	} {
		s := newShelf(t)
		e := s.engine
		s.set(0, tc.value)
		s.set(1, tc.value)
		if e.spareAt = e.now.Monotonic; !tc.spare {
			e.spareAt++
		}
		after := func(debt int64) int {
			e.logged, e.logDebt = 0, debt
			e.tickStorage()
			return len(s.saved)
		}
		if after(tc.share*9/10) != 0 || after(tc.share*11/10) != 1 || e.logDebt > tc.share/5 || after(1<<40) != 1 {
			t.Errorf("%s: it took %d, and owes %d bytes", name, len(s.saved), e.logDebt)
		}
		if tc.value == large && e.spareAt < e.now.Monotonic+time.Second/4 {
			t.Errorf("%s: the disk may be asked for more at once", name)
		}
		e.saving, e.replicas = nil, nil
		if after(1 << 40); e.logDebt > 4*tc.share {
			t.Errorf("%s: it would take snapshots for %d bytes of log, long gone", name, e.logDebt)
		}
	}
}

// Each is over before a tick could find it under way.
func TestSlowSyncsCountInTheWait(t *testing.T) {
	e := newShelf(t).engine
	e.Probed(time.Millisecond)
	for range 10 {
		e.Begin(Time{Monotonic: e.NextTick()})
		e.Synced(e.synced, 15*time.Millisecond)
		e.Flush()
	}
	if wait := e.Status().Wait; wait < 15*time.Millisecond || wait > time.Second {
		t.Errorf("a write would wait %v", wait)
	}
}

func TestManyGroupsKeepNoMoreLogThanAFew(t *testing.T) {
	e := newCell(300).members[0].engine
	e.Config.LogBytesMin = 64 << 20
	if all := int64(len(e.replicas)) * (host{e}).LogBytesMin(); all > 64<<20 {
		t.Errorf("%d replicas keep %d MiB", len(e.replicas), all>>20)
	}
}

func TestTheLogIsKeptUntilTheMapIsAsNewAsGroup0s(t *testing.T) {
	e := newShelf(t).engine
	next := e.Map.Next()
	if e.Incomplete = true; !e.keepsLog() {
		t.Error("the log may be released before group 0 has answered")
	}
	if e.MapShown(next.Version); !e.keepsLog() {
		t.Error("the log may be released")
	}
	if e.SetMap(next); e.keepsLog() {
		t.Error("the log is kept for good")
	}
}

// Two histories may each have a snapshot at one index, and their files have one name (B84).
func TestOnlyASnapshotThatIsNeededIsSavedAndNothingElseUnderItsName(t *testing.T) {
	s := newShelf(t)
	e, r := s.engine, s.engine.Group(1).Replica()
	offer := func(change func(*consensus.Message)) (*consensus.Message, bool, error) {
		m := &consensus.Message{Kind: consensus.Install, Group: 1, From: 2, To: r.ID(), LogTerm: 9, Index: 9, Config: r.Config()}
		change(m)
		save, err := e.Offer(m)
		return m, save, err
	}
	asItIs := func(*consensus.Message) {}
	for name, change := range map[string]func(*consensus.Message){
		"for another replica": func(m *consensus.Message) { m.To++ },
		"that it is past":     func(m *consensus.Message) { m.Index = r.Applied().Index },
	} {
		if _, save, err := offer(change); save || err != nil {
			t.Errorf("one %s is to be saved, or sent again: %v", name, err)
		}
	}

	e.saving = []*Snapshot{{Group: 1, Checkpoint: &consensus.Checkpoint{Position: consensus.Position{Index: 9}}}}
	if _, save, err := offer(asItIs); save || err == nil {
		t.Error("it is saved beside that of a replica which has left")
	}
	e.saving = nil
	e.receiving = append(e.receiving, offerOf(&consensus.Message{Group: 1, LogTerm: 8, Index: 9}))
	if _, save, err := offer(asItIs); save || err == nil {
		t.Error("it is saved beside another history's, which was for a replica that has left")
	}
	e.receiving = nil
	first, save, _ := offer(asItIs)
	ofAnotherTerm := func(m *consensus.Message) { m.LogTerm++ }
	standsAlone := func() bool {
		_, other, err := offer(ofAnotherTerm)
		return !other && err != nil && e.saves(e.byGroup[1])
	}
	if !save || !standsAlone() {
		t.Error("it is not saved, or another history's or a checkpoint may be saved beside it")
	}
	second, save, _ := offer(asItIs)
	if !save {
		t.Fatal("a copy has to wait for the first, which may be stuck")
	}
	if e.Install(first, nil, false); !standsAlone() {
		t.Error("another history's or a checkpoint may be saved beside the copy")
	}
	e.Install(second, nil, false)
	if _, save, _ := offer(ofAnotherTerm); !save {
		t.Error("none is saved once those attempts have failed")
	}
}

// A replica leaves at index 9. Its successor is offered a history that an operator has cut short (B112).
func TestASnapshotIsNotSavedWhereAnEarlierReplicasDiscardWouldTakeIt(t *testing.T) {
	s := newSwitchboard()
	e := s.engine
	offer := func(index uint64) (save bool, err error) {
		id := e.Group(0).Replica().ID()
		m := &consensus.Message{Kind: consensus.Install, From: 2, To: id, Term: 2, LogTerm: 2, Index: index}
		m.Config = &membership.Config{Term: 2, Index: index, Voters: []membership.ID{id, 2, 3}}
		if save, err = e.Offer(m); save {
			e.Install(m, kv.New(), true)
		}
		e.Flush()
		return save, err
	}
	move := func(members ...placement.NodeID) membership.Target {
		next := e.Map.Next()
		next.Groups[0] = placement.Group{Members: members, Epoch: next.Version}
		e.SetMap(next)
		return membership.Target{Epoch: next.Version, Nodes: members}
	}
	if save, err := offer(9); !save {
		t.Fatalf("the first replica takes none: %v", err)
	}
	without := membership.Config{Term: 2, Index: 10, Voters: []membership.ID{2, 3}, Target: move(2, 3)}
	resigns := consensus.Message{Kind: consensus.Ask, From: 2, To: 1}
	_ = e.Receive(2, frameOf(resigns, consensus.Message{Kind: consensus.Report, From: 2, To: 1, Config: &without}))
	e.Flush()
	e.Begin(Time{Monotonic: e.NextTick()})
	if e.Flush(); e.Group(0) != nil {
		t.Fatal("the first replica has not left")
	}
	move(1, 2, 3)

	waits := func(until string) {
		t.Helper()
		for _, index := range []uint64{9, 5} {
			if save, err := offer(index); save || err == nil {
				t.Fatalf("one of index %d is saved, or will not be sent again, before %s", index, until)
			}
		}
	}
	waits("the first replica's end is synced")
	s.sync(s.appended)
	for _, index := range s.discarded {
		waits("its files are gone")
		e.Discarded(0, index)
	}
	if save, err := offer(5); !save || !slices.Contains(s.discarded, 10) {
		t.Errorf("none is saved once those before %v are gone: %v", s.discarded, err)
	}
	for _, f := range []file{{0, 5}, {0, 6}, {1, 4}} {
		if e.doomed(f) {
			t.Errorf("%+v waits for a discard that would leave it", f)
		}
	}
}
