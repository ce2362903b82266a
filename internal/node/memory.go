package node

import (
	"context"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"github.com/harrowgate/tappet/internal/base/pause"
)

// One number, the limit on data, decides all of a node's memory. The process may hold a multiple of it, for
// room to grow, the log's tail, old pages that a snapshot still reads, and garbage; and a fixed amount
// for its buffers and its clients'. docs/limits.md promises both figures.
const (
	memoryFactor     = 3
	memoryFixedBytes = 512 << 20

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

// DefaultMemoryBytes is the limit on data at which so many nodes fit on this machine.
func DefaultMemoryBytes(nodes int) int64 { return dataBytesIn(machineBytes() / int64(nodes)) }

// dataBytesIn leaves a little for data even where the fixed amount does not fit, as most nodes never use that.
func dataBytesIn(machineBytes int64) int64 {
	return max((usable(machineBytes)-memoryFixedBytes)/memoryFactor, machineBytes/16)
}

// limitHeap has the collector keep the process within its bound, and returns what the heap may take.
func limitHeap(c *Config) int64 {
	machine := machineBytes()
	bound := memoryFactor*min(c.MemoryBytesMax, machine) + memoryFixedBytes
	if bound > usable(machine) {
		c.Log.Warn("this node may need more memory than there is; give it more, or lower --memory-bytes", "may_need", bound, "has", machine)
		bound = usable(machine)
	}
	heap := max(bound-programBytes, bound/2) / 8 * 7          // it overshoots when it is short of CPU
	debug.SetMemoryLimit(min(heap, debug.SetMemoryLimit(-1))) // $GOMEMLIMIT may ask for less
	return heap
}

// watchMemory measures what is really held, whatever holds it. While that leaves the
// collector too little room, the node takes on no more: it is as if its data were at the limit.
func (n *node) watchMemory(ctx context.Context, tell func(short bool)) {
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	tooMuch := func() bool {
		metrics.Read(live)
		return int64(live[0].Value.Uint64()) > n.heapBytesMax/8*7
	}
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
			n.config.Log.Warn("the process is near the bound on its memory, and refuses writes that add data", "held", live[0].Value.Uint64())
		} else {
			n.config.Log.Info("the process has memory to spare again")
		}
	}
}
