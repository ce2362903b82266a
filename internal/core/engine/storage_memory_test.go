package engine

import (
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/format"
)

func TestALongLogOnDiskKeepsNoMoreInMemory(t *testing.T) {
	h := host{&Engine{Config: Config{LogBytesMin: 2 << 30}}}
	if kept := h.LogBytesMin(); kept > 1<<20 {
		t.Errorf("each replica keeps %d MiB", kept>>20)
	}
}

func TestANodeKeepsOnlyAsMuchLogAsItsMemoryHasRoomFor(t *testing.T) {
	const gib = 1 << 30
	h := host{&Engine{Config: Config{Map: &placement.Map{Level: format.Third}, LogBytesMin: 64 << 20, MemoryBytesMax: 48 * gib, RoomBytes: 56 * gib}}}
	if h.stateBytes = 8 * gib; h.roundBytes(false) != 16*gib || h.TailBytesMax(gib) < gib/4 || !h.ReserveLog(4*gib) {
		t.Errorf("with room to spare, a round has %d MiB, and a group's tail %d", h.roundBytes(false)>>20, h.TailBytesMax(gib)>>20)
	}
	h.stateBytes, h.reserved = 48*gib, 0
	if tails := 48 * h.TailBytesMax(gib); h.roundBytes(false) > 6*gib || h.roundBytes(true) > 6*gib || tails > gib/2 || h.ReserveLog(2*gib) {
		t.Errorf("at the limit, a round has %d MiB, and the tails %d", h.roundBytes(false)>>20, tails>>20)
	}
	h.Map.Level = format.Fourth
	for stateBytes, round := range map[int64]int64{gib: 2 * gib, 8 * gib: 2 * gib, 32 * gib: 4 * gib, 48 * gib: 3 * gib / 2} {
		if h.stateBytes = stateBytes; h.roundBytes(false) != round {
			t.Errorf("with patches and %d GiB, a round has %d MiB", stateBytes/gib, h.roundBytes(false)>>20)
		}
	}
}

// B3700. The log takes half as much again in memory, and the pages a sixteenth more than the data.
func TestAStartOfAFullNodeHasRoomForItsLog(t *testing.T) {
	const mib, logPerSecond = 1 << 20, 40 << 20
	for _, limit := range []int64{2640 * mib, 10831 * mib} { // These are the defaults in 6 and 16 GiB.
		e := &Engine{Config: Config{Map: &placement.Map{Level: format.Fourth}, LogBytesMin: 64 * mib, MemoryBytesMax: limit, RoomBytes: limit*9/8 + 2048*mib}}
		e.stateBytes, e.recent = limit, logPerSecond*int64(rushRound/time.Second)
		log := e.roundBytes(false) + limit/e.checkpointPace(limit)*logPerSecond // One group has all the data.
		if held := limit*17/16 + log*3/2; held > e.RoomBytes+256*mib {
			t.Errorf("with a limit of %d MiB, a start reads %d of log, and holds %d of its %d", limit/mib, log/mib, held/mib, e.RoomBytes/mib)
		}
	}
}

func TestARushHasLongerRoundsUntilItIsOver(t *testing.T) {
	const mib = 1 << 20
	e := newShelf(t).engine
	e.LogBytesMin, e.RushLogBytes = 64*mib, 256*mib
	for _, step := range []struct{ perSecond, least, most int64 }{{2 * mib, 64, 64}, {15 * mib, 140, 150}, {100 * mib, 256, 256}, {0, 64, 64}} {
		for range 40 * time.Second / consensus.TickInterval {
			e.countLog(int(step.perSecond / int64(time.Second/consensus.TickInterval)))
			e.tickStorage()
		}
		if round := e.roundBytes(true) / mib; round < step.least || round > step.most {
			t.Errorf("at %d MiB a second, a round has %d MiB", step.perSecond/mib, round)
		}
	}
}
