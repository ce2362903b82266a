package engine

import "testing"

func TestALongLogOnDiskKeepsNoMoreInMemory(t *testing.T) {
	h := host{&Engine{Config: Config{LogBytesMin: 2 << 30}}}
	if kept := h.LogBytesMin(); kept > 1<<20 {
		t.Errorf("each replica keeps %d MiB", kept>>20)
	}
}

func TestANodeKeepsOnlyAsMuchLogAsItsMemoryHasRoomFor(t *testing.T) {
	const gib = 1 << 30
	h := host{&Engine{Config: Config{LogBytesMin: 64 << 20, MemoryBytesMax: 48 * gib, RoomBytes: 56 * gib}}}
	if h.stateBytes = 8 * gib; h.roundBytes(false) != 16*gib || h.TailBytesMax(gib) < gib/4 || !h.ReserveLog(4*gib) {
		t.Errorf("with room to spare, a round has %d MiB, and a group's tail %d", h.roundBytes(false)>>20, h.TailBytesMax(gib)>>20)
	}
	h.stateBytes, h.reserved = 48*gib, 0
	if tails := 48 * h.TailBytesMax(gib); h.roundBytes(false) > 6*gib || h.roundBytes(true) > 6*gib || tails > gib/2 || h.ReserveLog(2*gib) {
		t.Errorf("at the limit, a round has %d MiB, and the tails %d", h.roundBytes(false)>>20, tails>>20)
	}
}
