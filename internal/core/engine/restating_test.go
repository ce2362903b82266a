package engine

import (
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/command/commandtest"
	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/format"
)

// A scales is a shelf that weighs its batches.
type scales struct {
	*shelf
	largest int
}

func (s *scales) Append(batch uint64, records []byte) {
	s.largest = max(s.largest, len(records))
	s.shelf.Append(batch, records)
}

// Such a record would be copied four more times on its way to the disk.
func TestWhatIsWrittenDuringASnapshotIsNotRestatedInOneBatch(t *testing.T) {
	s := &scales{shelf: newShelf(t)}
	e := s.engine
	e.World = s
	set := commandtest.Batch("set", "k", make([]byte, 1<<20))
	turn := func() {
		e.Begin(Time{Monotonic: e.NextTick()})
		e.Submit(&group.Request{Group: 1, Batch: set, Caller: make(group.Signal, 1)})
		e.Flush()
		s.sync(s.appended)
	}
	for turn(); len(s.saved) == 0 || s.saved[0].Group != 1; turn() {
		if len(s.saved) > 0 {
			e.Saved(s.saved[0], true)
			s.saved = nil
		}
	}
	for range 200 { // four seconds, at 50 MiB a second
		turn()
	}
	e.Saved(s.saved[0], true)
	turn()
	if s.largest > unsyncedBytesMax || cap(e.records) > unsyncedBytesMax {
		t.Errorf("with 1 MiB of data, one batch had %d MiB, and the engine keeps a buffer of %d MiB", s.largest>>20, cap(e.records)>>20)
	}
}

// A slow disk always has some base yet to sync.
func TestTheLogIsReleasedWhileCheckpointsGoOn(t *testing.T) {
	s := newShelf(t)
	first, second := s.checkpoint(0), s.checkpoint(1)
	s.checkpoint(0)
	if s.sync(second); s.released != first {
		t.Errorf("it released the log before %d, not %d", s.released, first)
	}
}

func TestARoundIsNoLongerThanTheLimitOnData(t *testing.T) {
	e := newShelf(t).engine
	if e.stateBytes, e.MemoryBytesMax = 80<<20, 100<<20; e.roundBytes(false) != e.MemoryBytesMax {
		t.Errorf("a start may have to hold %d MiB of log", e.roundBytes(false)>>20)
	}
}

// What a checkpoint writes, and the padding of that, must not count as a reason for the next.
func TestAnIdleNodeComesToRest(t *testing.T) {
	s := newShelf(t)
	e := s.engine
	e.BlockBytes, e.Config.LogBytesMin = 4096, 1024
	s.set(1, 10_000)
	idle := func() uint64 {
		for range 10 * nudgeTicks {
			e.Begin(Time{Monotonic: e.NextTick()})
			for ; len(s.saved) > 0; s.saved = s.saved[1:] {
				e.Saved(s.saved[0], true)
			}
			if e.Flush(); s.appended > e.synced {
				s.sync(s.appended)
			}
		}
		return s.appended
	}
	if before, after := idle(), idle(); after != before {
		t.Errorf("it wrote %d batches with no input", after-before)
	}
}

func TestAnIdleNodeReleasesTheLogThatItHadToKeep(t *testing.T) {
	s := newShelf(t)
	e := s.engine
	e.Incomplete = true
	first := s.checkpoint(0)
	s.sync(s.checkpoint(1))
	for tick := range 2 * nudgeTicks {
		if tick == nudgeTicks {
			if s.released != 1 {
				t.Fatal("it did not keep the log")
			}
			e.MapShown(e.Map.Version)
		}
		e.Begin(Time{Monotonic: e.NextTick()})
		s.sync(s.appended)
	}
	if s.released != first {
		t.Errorf("it released the log before %d, not %d", s.released, first)
	}
}

// Each try fills the disk for a moment, and leaves a record in the log for good.
func TestAnIdleNodeSeldomTriesASnapshotThatHasNoRoom(t *testing.T) {
	s := newShelf(t)
	e := s.engine
	e.Config.LogBytesMin = 1024
	s.set(1, 10_000)
	idle := func(d time.Duration, room bool) (tries int) {
		for end := e.now.Monotonic + d; e.now.Monotonic < end; s.sync(s.appended) {
			e.Begin(Time{Monotonic: e.NextTick()})
			for ; len(s.saved) > 0; s.saved, tries = s.saved[1:], tries+1 {
				e.Saved(s.saved[0], room)
			}
		}
		return tries
	}
	idle(time.Second, false)
	if tries := idle(5*time.Minute, false); tries > 5 {
		t.Errorf("it tried %d times in five minutes", tries)
	}
	if idle(2*time.Minute, true); s.released <= 1 {
		t.Error("it kept its log once there was room")
	}
}

// A hollower is a shelf that notes what it may hollow.
type hollower struct {
	*shelf
	hollowed uint64
}

func (h *hollower) Hollow(batch uint64) { h.hollowed = batch }

// A hollow is deleted before the next frame is written, so a crash would leave neither the old log nor the new base.
func TestAnIdleNodeGivesUpNoLogForABaseThatIsNotSynced(t *testing.T) {
	for _, flushed := range []bool{false, true} {
		s := &hollower{shelf: newShelf(t)}
		e := s.engine
		e.World, e.Incomplete = s, true
		first := s.checkpoint(0)
		s.sync(s.checkpoint(1))
		if e.Group(0).Replica().Checkpoint(); flushed {
			e.Flush()
		}
		e.ticks = nudgeTicks
		if e.tickCheckpoints(); s.hollowed != first {
			t.Errorf("it gave up the log before %d, not %d", s.hollowed, first)
		}
	}
}

// B2361. A start forgets the log before the checkpoint on which its replica rests.
func TestACheckpointIsHeldBackForTheStandbyButNotForLong(t *testing.T) {
	for name, end := range map[string]func(*shelf){
		"the standby has its entries": func(s *shelf) {
			s.engine.Group(1).Replica().KeepTail(consensus.Standby, 100, consensus.NewTailRoom(1<<20, 1))
		},
		"half a round is logged": func(s *shelf) { s.set(0, 600<<10) },
		"time is up":             func(s *shelf) { s.engine.Begin(Time{Monotonic: s.engine.now.Monotonic + heldMax}); s.engine.Flush() },
	} {
		s := newShelf(t)
		e := s.engine
		replica := e.Group(1).Replica()
		replica.KeepTail(consensus.Standby, 0, consensus.NewTailRoom(1<<20, 1))
		e.Map.Level = format.Spoken.Newest
		s.set(1, 100)
		e.checkpoint(e.byGroup[1])
		saved := s.saved[0]
		e.Saved(saved, true)
		tick := func() { e.Begin(Time{Monotonic: e.NextTick()}); e.Flush() }
		if tick(); replica.RestsOn(saved.Index) || !e.saves(e.byGroup[1]) || e.savesEnough() {
			t.Fatal("the checkpoint is not held back, or keeps those of other groups waiting")
		}
		end(s)
		if tick(); !replica.RestsOn(saved.Index) {
			t.Errorf("the checkpoint is held back though %s", name)
		}
	}
}
