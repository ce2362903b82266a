package node

import (
	"cmp"
	"context"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/harrowgate/tappet/internal/base/arena"
	"github.com/harrowgate/tappet/internal/base/pause"
	"github.com/harrowgate/tappet/internal/node/loop"
)

// One number, the limit on data, decides all of a node's memory. The process may hold a multiple of it, for room to grow, the log's tail,
// old pages that a snapshot still reads, and garbage; and a fixed amount for its buffers and its clients'. docs/limits.md promises both figures.
//
// Where the machine has less, a large node makes do with an eighth more than its limit and spareBytes. It then keeps
// less log, and its frozen states move their old pages to the disk sooner. See journal/spilling.md.
const (
	memoryFactor     = 3
	memoryFixedBytes = 512 << 20
	spareBytes       = 2 << 30

	programBytes   = 64 << 20 // which the collector does not know of
	memoryInterval = 250 * time.Millisecond
)

// A machine's memory is shared with its kernel.
func usable(machineBytes int64) int64 { return machineBytes / 10 * 9 }

// ampleBytes is the most that a process with this limit on data may take.
func ampleBytes(limit int64) int64 { return memoryFactor*limit + memoryFixedBytes }

// neededBytes is the least in which it can work.
func neededBytes(limit int64) int64 {
	return min(ampleBytes(limit), limit+limit/8+spareBytes+memoryFixedBytes)
}

// ampleDataBytesIn is the highest limit whose ampleBytes fit. It leaves a little for data even where the fixed amount does not fit, as most nodes never use that.
func ampleDataBytesIn(machineBytes int64) int64 {
	return max((usable(machineBytes)-memoryFixedBytes)/memoryFactor, machineBytes/16)
}

// dataBytesIn is the highest limit whose neededBytes fit.
func dataBytesIn(machineBytes int64) int64 {
	return max(ampleDataBytesIn(machineBytes), (usable(machineBytes)-memoryFixedBytes-spareBytes)/9*8)
}

// A processBound is the most that the process may hold, in Go's heap and in the arena together.
type processBound struct {
	bytes     int64
	asked     int64 // $GOMEMLIMIT may ask for less. That is only an aim, for which no write is refused.
	dataBytes int64 // This is the limit on data that goes with it.
}

// askedBytes is read before the node sets the collector's limit.
var askedBytes = debug.SetMemoryLimit(-1)

// boundIn takes the operator's limit on data, or 0.
func boundIn(machineBytes, chosenLimit int64) processBound {
	limit := cmp.Or(chosenLimit, dataBytesIn(machineBytes))
	return processBound{min(ampleBytes(min(limit, machineBytes)), usable(machineBytes)), askedBytes, limit}
}

// roomBytes is for the data, and all that grows with it.
func (b processBound) roomBytes() int64 {
	bytes := min(b.bytes, b.asked)
	return max(bytes-memoryFixedBytes, bytes/2)
}

// heapBytes is what Go's heap may take beside so much in the arena. There is a margin, since the collector overshoots
// when it is short of CPU, and hears only at the next interval that a snapshot has had many pages copied.
func (b processBound) heapBytes(arenaBytes int64) int64 {
	both := max(b.bytes-programBytes, b.bytes/2)
	margin := max((both-arenaBytes)/8, min(both/8, memoryFixedBytes))
	return both - arenaBytes - margin
}

// liveBytesMax is how much of that may be live. More would leave the collector too little room.
func (b processBound) liveBytesMax(arenaBytes int64) int64 { return b.heapBytes(arenaBytes) / 8 * 7 }

// preparedBytesMax is how much of the heap may be given memory before it is needed.
func (n *node) preparedBytesMax() int64 { return n.bound.Load().heapBytes(0) / memoryFactor }

// collectorLimit always leaves some room for garbage. Otherwise an arena that has passed the bound would have the collector run without a break.
func (b processBound) collectorLimit(arenaBytes, liveBytes int64) int64 {
	limit := min(b.heapBytes(arenaBytes), b.asked-arenaBytes)
	return min(max(limit, liveBytes+liveBytes/headroomParts+headroomBytesMin), b.heapBytes(0), b.asked)
}

// tendArena keeps as much memory ready as the arena could grow by in four intervals, gives back the rest, and has the collector allow for both. It runs until ctx ends.
func (n *node) tendArena(ctx context.Context) {
	const stepBytes = 8 << 20 // The arena is supplied in such steps, and a smaller change is not worth stopping the world for.
	var ahead, set int64
	for used, going := arena.Measure().Used, true; going; going = pause.Until(ctx, pause.Beat(memoryInterval)) {
		now, b := arena.Measure(), n.bound.Load()
		if limit := b.collectorLimit(now.Used+now.Ready, liveBytes()); max(limit-set, set-limit) > stepBytes {
			debug.SetMemoryLimit(limit)
			set = limit
		}
		ahead, used = min(max(4*(now.Used-used), ahead/16*15), aheadBytesMax, b.bytes/64), now.Used
		if ahead < stepBytes/8 {
			ahead = 0
		}
		arena.Prepare(ahead, ahead+ahead/2+min(8*ahead, stepBytes), n.pages.prepareArena)
	}
}

// liveBytes is what the last collection found in Go's heap.
func liveBytes() int64 {
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(live)
	return int64(live[0].Value.Uint64())
}

func (n *node) memory() loop.Memory {
	b := n.bound.Load()
	return loop.Memory{DataBytesMax: b.dataBytes, RoomBytes: b.roomBytes(), Short: n.short.Load()}
}

// watchMemory measures what is really held, whatever holds it. While that leaves the
// collector too little room, the node takes on no more: it is as if its data were at the limit.
// It tells of each change in that or in the bound.
func (n *node) watchMemory(ctx context.Context, told loop.Memory, tell func(loop.Memory)) {
	tooMuch := func() bool { return liveBytes() > n.bound.Load().liveBytesMax(arena.Measure().Used) }
	for pause.Until(ctx, pause.Beat(memoryInterval)) {
		if tooMuch() {
			runtime.GC() // the figure is that of the last collection, and a node that refuses work causes no more
		}
		short := tooMuch()
		changed := n.short.Swap(short) != short
		if now := n.memory(); now != told {
			told = now
			tell(now)
		}
		if changed && short {
			n.config.Log.Warn("the process is near the bound on its memory, and refuses writes that add data", "held", liveBytes()+arena.Measure().Used)
		} else if changed {
			n.config.Log.Info("the process has memory to spare again")
		}
	}
}
