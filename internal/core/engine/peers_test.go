package engine

import (
	"log/slog"
	"slices"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/membership"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// A switchboard is the world of node 1, whose one group is also on nodes 2 and 3.
type switchboard struct {
	shelf
	frames      []int // the length of each
	reconnected []placement.NodeID
	hungUp      []placement.NodeID
}

func (s *switchboard) Send(_ placement.NodeID, frame []byte)   { s.frames = append(s.frames, len(frame)) }
func (s *switchboard) Reconnect(to placement.NodeID)           { s.reconnected = append(s.reconnected, to) }
func (s *switchboard) Hangup(to placement.NodeID)              { s.hungUp = append(s.hungUp, to) }
func (s *switchboard) Transfer(*consensus.Message, *kv.Frozen) {}

func newSwitchboard() *switchboard {
	s := &switchboard{}
	s.engine = New(Config{
		Self: 1, World: s, Found: true, LogBytesMin: 1 << 20, Random: func() uint64 { return 1 }, Log: slog.New(slog.DiscardHandler),
		Map: &placement.Map{Version: 1, Groups: []placement.Group{{Members: []placement.NodeID{1, 2, 3}, Leader: 2, Epoch: 1}}},
	}, Time{})
	s.engine.Flush()
	s.frames = nil
	return s
}

func frameOf(messages ...consensus.Message) []byte {
	frame := header{}.append(make([]byte, 4)) // behind a head that says nothing
	for _, m := range messages {
		frame = m.Append(frame)
	}
	return frame
}

// A node speaks only for its own replicas, or one node's word could be counted as another's.
func TestAFrameIsRefusedUnlessItIsWholeAndBetweenItsOwnNodes(t *testing.T) {
	beat := func(from, to membership.ID) []byte {
		return frameOf(consensus.Message{Kind: consensus.Heartbeat, From: from, To: to, Term: 5})
	}
	e, good := newSwitchboard().engine, beat(2, 1)
	for i, tc := range []struct {
		from  placement.NodeID
		frame []byte
	}{{2, beat(3, 1)}, {2, beat(2, 3)}, {1, beat(1, 1)}, {2, good[:1]}, {2, good[:len(good)-1]}} {
		if e.Receive(tc.from, tc.frame) == nil || e.Group(0).Status().Term == 5 {
			t.Errorf("frame %d was taken", i)
		}
	}
	if err := e.Receive(2, good); err != nil || e.Group(0).Status().Term != 5 {
		t.Errorf("a good one was not: %v", err)
	}
}

func TestANodeWhoseDiskIsFarBehindTakesNoEntriesButStillListens(t *testing.T) {
	e := newSwitchboard().engine
	frame := frameOf(
		consensus.Message{Kind: consensus.Heartbeat, From: 2, To: 1, Term: 2},
		consensus.Message{Kind: consensus.Append, From: 2, To: 1, Term: 2, LogTerm: 1, Index: 1, Entries: []*pb.Entry{{Term: new(uint64(2))}}})
	for i, unsynced := range []int{unsyncedBytesMax + 1, unsyncedBytesMax} {
		e.unsyncedBytes = unsynced
		if err := e.Receive(2, frame); err != nil || e.Group(0).Replica().Leader() != 2 || e.Group(0).Replica().LogEnd().Index != uint64(1+i) {
			t.Errorf("with %d bytes unsynced its log ends at %v: %v", unsynced, e.Group(0).Replica().LogEnd(), err)
		}
	}
}

func TestATurnSendsAPeerOneFrameUnlessThatIsFull(t *testing.T) {
	s := newSwitchboard()
	send := func(bytes int) {
		host{s.engine}.Send(&consensus.Message{Kind: consensus.Append, To: 2, Entries: []*pb.Entry{{Data: make([]byte, bytes)}}})
	}
	for _, bytes := range []int{10, 10, 450} {
		send(bytes)
	}
	early := len(s.frames)
	if s.engine.Flush(); early != 1 || len(s.frames) != 1 {
		t.Errorf("it sent frames of %v bytes, %d of them early", s.frames, early)
	}
}

func TestOnlyALinkThatIsSilentIsMadeAnew(t *testing.T) {
	s := newSwitchboard()
	e, next := s.engine, s.engine.Map.Next()
	next.Groups[0].Former = []placement.NodeID{4, 2}
	e.SetMap(next)
	const ticks = 130 // over two seconds
	for range ticks {
		e.Begin(Time{Monotonic: e.NextTick()})
		_, _ = e.Receive(2, frameOf()), e.Receive(3, frameOf())
		e.Flush()
	}
	if !slices.Equal(s.reconnected, []placement.NodeID{4, 4}) {
		t.Errorf("it reconnected to %v", s.reconnected)
	}
	if len(e.neighbours) != 3 || len(e.seats) != 1 || len(s.frames) >= 3*ticks {
		t.Errorf("it has %d neighbours and %d seats, and sent %d frames", len(e.neighbours), len(e.seats), len(s.frames))
	}
	e.peer(2).mapVersion = next.Version + 1
	old := e.mapIsOld()
	if e.Lost(2); !old || e.mapIsOld() {
		t.Errorf("its map is old by a peer's word: %v; and once that is lost: %v", old, e.mapIsOld())
	}
}

// A silent peer may only be paused, with the frames in its hands.
func TestAStreamIsThrownAwayIfItsPeerIsHeardButAcknowledgesNothing(t *testing.T) {
	s := newSwitchboard()
	for e := s.engine; e.ticks < 75; e.Flush() {
		e.Begin(Time{Monotonic: e.NextTick()})
		_ = e.Receive(2, frameOf())
	}
	if !slices.Equal(s.hungUp, []placement.NodeID{2}) {
		t.Errorf("it hung up on %v", s.hungUp)
	}
}

// Node 4 shares no group with this one, so neither greets the other.
func TestWhatAStrangerLostKeepsNoWindowShut(t *testing.T) {
	s := newSwitchboard()
	e := s.engine
	e.Lost(4)
	host{e}.Send(&consensus.Message{Kind: consensus.Ask, To: 4})
	for ; e.ticks < 75; e.Flush() {
		e.Begin(Time{Monotonic: e.NextTick()})
	}
	if !slices.Contains(s.hungUp, 4) {
		t.Errorf("it hung up only on %v", s.hungUp)
	}
}

func TestTransfersToOnePeerAreBoundedAndMayOutliveTheirGroup(t *testing.T) {
	e := newSwitchboard().engine
	install := &consensus.Message{Kind: consensus.Install, To: 2}
	for range transfersMax {
		if !(host{e}).CanSendSnapshot(0, 2, false) {
			t.Fatal("there is no room")
		}
		(&sharedHost{node: host{e}}).SendSnapshot(install)
	}
	if (host{e}).CanSendSnapshot(0, 2, false) {
		t.Error("there is room for more")
	}
	hosted := e.byGroup[0]
	e.byGroup[0] = nil
	e.Install(install, kv.New(), true)
	e.Transferred(install, true)
	if e.byGroup[0] = hosted; !(host{e}).CanSendSnapshot(0, 2, false) {
		t.Error("its place was not given back")
	}
}

func TestUrgentTransfersAreBoundedInNumberAndInBytes(t *testing.T) {
	e := newSwitchboard().engine
	for _, tc := range []struct {
		transfers int
		bytes     int64 // of each
		room      bool
	}{
		{urgentTransfersMax - 1, 1, true},
		{urgentTransfersMax, 1, false},
		{transfersMax, urgentBytesMax/transfersMax + 1, false},
		{transfersMax - 1, 2 * urgentBytesMax, true},
	} {
		e.peer(2).transfers = slices.Repeat([]transfer{{bytes: tc.bytes}}, tc.transfers)
		if (host{e}).CanSendSnapshot(0, 2, true) != tc.room {
			t.Errorf("not so: %+v", tc)
		}
	}
}

func TestTheLogThatIsKeptForCatchingUpIsBoundedForAllGroupsTogether(t *testing.T) {
	h := host{newSwitchboard().engine}
	if !h.ReserveLog(catchUpBytes-1<<20) || h.ReserveLog(2<<20) || !h.ReserveLog(1<<20) {
		t.Errorf("%d bytes are reserved", h.reserved)
	}
	if h.tickStorage(); !h.ReserveLog(catchUpBytes) {
		t.Error("a reservation outlasted its tick")
	}
	h.tickStorage()
	if h.ShortOfMemory = true; h.ReserveLog(1) {
		t.Error("it keeps more log, though it is short of memory")
	}
}
