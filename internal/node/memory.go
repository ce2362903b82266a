package node

import (
	"context"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"github.com/harrowgate/tappet/internal/base/arena"
	"github.com/harrowgate/tappet/internal/base/pause"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// One number, the limit on data, decides all of a node's memory. The process may hold a multiple of it, for room to grow, the log's tail,
// old pages that a snapshot still reads, and garbage; and a fixed amount for its buffers and its clients'. docs/limits.md promises both figures.
//
// Where the machine has less, a large node makes do with an eighth more than its limit and spareBytes, since it handles
// a few groups at a time, and those are bounded. It then keeps less log, and so writes more snapshots.
const (
	memoryFactor     = 3
	memoryFixedBytes = 512 << 20
	spareBytes       = 2 * placement.LargeBytes

	programBytes   = 64 << 20 // which the collector does not know of
	memoryInterval = 250 * time.Millisecond
)

// A machine's memory is shared with its kernel.
func usable(machineBytes int64) int64 { return machineBytes / 10 * 9 }

// machineBytes is the memory of the machine, or of the container if that has less.
func machineBytes() int64 {
	bytes, _ := memlimit.FromSystem() // every system that can build the server says
	if limit, err := memlimit.FromCgroup(); err == nil {
		bytes = min(bytes, limit)
	}
	return int64(bytes)
}

// neededBytes is the least in which a process with this limit on data can work.
func neededBytes(limit int64) int64 {
	return min(memoryFactor*limit, limit+limit/8+spareBytes) + memoryFixedBytes
}

// DefaultMemoryBytes is the limit on data at which so many nodes fit on this machine. Several must fit with all that each may take.
func DefaultMemoryBytes(nodes int) int64 {
	if nodes == 1 {
		return dataBytesIn(machineBytes())
	}
	return ampleDataBytesIn(machineBytes() / int64(nodes))
}

// ampleDataBytesIn leaves a little for data even where the fixed amount does not fit, as most nodes never use that.
func ampleDataBytesIn(machineBytes int64) int64 {
	return max((usable(machineBytes)-memoryFixedBytes)/memoryFactor, machineBytes/16)
}

// dataBytesIn is the highest limit whose neededBytes fit.
func dataBytesIn(machineBytes int64) int64 {
	return max(ampleDataBytesIn(machineBytes), (usable(machineBytes)-memoryFixedBytes-spareBytes)/9*8)
}

// A processBound is the most that the process may hold, in Go's heap and in the arena together.
type processBound struct {
	bytes int64
	asked int64 // $GOMEMLIMIT may ask for less. That is only an aim, for which no write is refused.
}

// askedBytes is read before the node sets the collector's limit.
var askedBytes = debug.SetMemoryLimit(-1)

func boundFor(c *Config) processBound {
	machine := machineBytes()
	limit := min(c.MemoryBytesMax, machine)
	if needed := neededBytes(limit); needed > usable(machine) {
		c.Log.Warn("this node may need more memory than there is; give it more, or lower --memory-bytes", "may_need", needed, "has", machine)
	}
	return processBound{min(memoryFactor*limit+memoryFixedBytes, usable(machine)), askedBytes}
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

// collectorLimit always leaves some room for garbage. Otherwise an arena that has passed the bound would have the collector run without a break.
func (b processBound) collectorLimit(arenaBytes, liveBytes int64) int64 {
	limit := min(b.heapBytes(arenaBytes), b.asked-arenaBytes)
	return min(max(limit, liveBytes+liveBytes/headroomParts+headroomBytesMin), b.heapBytes(0), b.asked)
}

// tendArena keeps as much memory ready as the arena could grow by in four intervals, gives back the rest, and has the collector allow for both. It runs until ctx ends.
func (b processBound) tendArena(ctx context.Context) {
	const stepBytes = 8 << 20 // The arena is supplied in such steps, and a smaller change is not worth stopping the world for.
	var ahead, set int64
	for used, going := arena.Measure().Used, true; going; going = pause.Until(ctx, pause.Beat(memoryInterval)) {
		now := arena.Measure()
		if limit := b.collectorLimit(now.Used+now.Ready, liveBytes()); max(limit-set, set-limit) > stepBytes {
			debug.SetMemoryLimit(limit)
			set = limit
		}
		ahead, used = min(max(4*(now.Used-used), ahead/16*15), aheadBytesMax, b.bytes/64), now.Used
		if ahead < stepBytes/8 {
			ahead = 0
		}
		arena.Prepare(ahead, ahead+ahead/2+min(8*ahead, stepBytes), touchAll)
	}
}

// liveBytes is what the last collection found in Go's heap.
func liveBytes() int64 {
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(live)
	return int64(live[0].Value.Uint64())
}

// watchMemory measures what is really held, whatever holds it. While that leaves the
// collector too little room, the node takes on no more: it is as if its data were at the limit.
func (n *node) watchMemory(ctx context.Context, tell func(short bool)) {
	tooMuch := func() bool { return liveBytes() > n.bound.heapBytes(arena.Measure().Used)/8*7 }
	for pause.Until(ctx, pause.Beat(memoryInterval)) {
		if tooMuch() {
			runtime.GC() // the figure is that of the last collection, and a node that refuses work causes no more
		}
		short := tooMuch()
		if n.short.Swap(short) == short {
			continue
		}
		tell(short)
		if short {
			n.config.Log.Warn("the process is near the bound on its memory, and refuses writes that add data", "held", liveBytes()+arena.Measure().Used)
		} else {
			n.config.Log.Info("the process has memory to spare again")
		}
	}
}
