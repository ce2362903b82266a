package node

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/harrowgate/tappet/internal/base/pause"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/wire"
)

// By default, Go lets the heap grow to twice what is live. Large values and collections stay in a node's heap, so that would waste as much
// again at a large node, while a small and busy one would collect all the time. So the room for garbage follows how fast it is made.
// processBound still bounds the whole.
const (
	headroomTime     = 12 * time.Second // There is room for so much of the recent garbage,
	headroomTimeBusy = 48 * time.Second // or for so much at a busy node, where each collection leaves a backlog,
	headroomBytesMax = 512 << 20        // up to this.
	headroomBytesMin = 64 << 20         // A smaller heap may double, as by default.
	headroomParts    = 8                // A large one has this part of its size, so that collecting it stays cheap.
)

// A node that has had no work for restTime, and has made much garbage since its last rest, gives the system what it does not need.
const restTime = 15 * time.Second

// A headroom decides the room for garbage.
type headroom struct {
	allocated [headroomTimeBusy / memoryInterval]uint64 // These were all the bytes so far, at each of the last intervals. The oldest is first.
	earned    uint64
}

// percent is called once in each memoryInterval with the garbage of that, and returns the room as $GOGC would give it.
func (h *headroom) percent(live, garbage uint64) int {
	// A burst earns no more room than it has filled. That falls over half a minute, since memory that was given back is slow to get again.
	oldest, total := h.allocated[(headroomTimeBusy-headroomTime)/memoryInterval], h.allocated[len(h.allocated)-1]+garbage
	if total-oldest >= headroomBytesMin {
		oldest = h.allocated[0]
	}
	copy(h.allocated[:], h.allocated[1:])
	h.allocated[len(h.allocated)-1] = total
	h.earned = min(max(total-oldest, h.earned-h.earned/128), headroomBytesMax)
	forGarbage := h.earned
	if forGarbage < headroomBytesMin { // So little is mostly gossip's. A heap that is smaller still is collected in a few milliseconds.
		forGarbage = 0
	}
	live = max(live, 4<<20) // Go takes no heap for smaller than this.
	return int(100 * max(forGarbage, min(live, headroomBytesMin), live/headroomParts) / live)
}

// paceCollector adjusts the room until ctx ends, unless the operator has set it. Garbage earns room only while the count of work rises,
// because otherwise a collection delays nobody. In a large cluster, gossip alone would earn each idle node many times its live heap.
func paceCollector(ctx context.Context, work func() int64) {
	if os.Getenv("GOGC") != "" {
		return
	}
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/allocs:bytes"}}
	metrics.Read(samples)
	room, set, done := headroom{}, 100, work()
	workedAt, rested, allocatedAtRest := time.Now(), false, samples[1].Value.Uint64()
	for pause.Until(ctx, pause.Beat(memoryInterval)) {
		allocatedBefore, doneBefore := samples[1].Value.Uint64(), done
		metrics.Read(samples)
		var garbage uint64
		if done = work(); done > doneBefore {
			garbage, workedAt, rested = samples[1].Value.Uint64()-allocatedBefore, time.Now(), false
		} else if !rested && time.Since(workedAt) >= restTime {
			if rested = true; samples[1].Value.Uint64()-allocatedAtRest > headroomBytesMin {
				room, allocatedAtRest = headroom{}, samples[1].Value.Uint64()
				debug.FreeOSMemory()
			}
		}
		wanted := room.percent(samples[0].Value.Uint64(), garbage)
		if 8*max(wanted-set, set-wanted) > set { // Each change stops the world for a moment.
			debug.SetGCPercent(wanted)
			set = wanted
		}
	}
}

// collectAfterStart frees the log that a start has read, which can be half as large as the data. The last collection
// took it for live, and at a large node the next may be minutes away. This waits until the clients' backlog has gone.
func collectAfterStart(ctx context.Context) {
	if pause.For(ctx, 5*time.Second) {
		runtime.GC()
	}
}

// workOf counts the requests that the replicas have served, and the entries that they have applied.
// It leaves out what no client asked for: the map, and the entries that elections add to a group with no keys.
func workOf(replicas []group.Status) (work int64) {
	for _, r := range replicas {
		if r.Group != placement.Meta {
			work += int64(r.Ops + r.Applied*wire.Bit(r.Keys > 0))
		}
	}
	return work
}

func (n *node) work() int64 {
	if l := n.loop.Load(); l != nil {
		return workOf(l.Status().Groups)
	}
	return 0
}

// aheadBytesMax is what a slow machine supplies in a second. An interval lasts until that is done, so with no bound each would ask for more than the last.
const aheadBytesMax = 256 << 20

// prepareHeap keeps as much memory ready as the heap could grow by in eight intervals, for a heap of up to bytesMax, until ctx ends.
func prepareHeap(ctx context.Context, pages *heapPages, bytesMax func() int64) {
	samples := []metrics.Sample{
		{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/goal:bytes"},
		{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/unused:bytes"}, {Name: "/memory/classes/heap/free:bytes"},
	}
	value := func(i int) uint64 { return samples[i].Value.Uint64() }
	metrics.Read(samples)
	for pause.Until(ctx, pause.Beat(memoryInterval)) {
		before := value(0)
		metrics.Read(samples)
		recent, goal, objects, gaps, free := value(0)-before, value(1), value(2), value(3), value(4)
		ahead := min(8*recent, aheadBytesMax)
		pages.prepare(min(gaps+max(objects+free, min(objects+ahead, goal+ahead/4)), uint64(bytesMax())))
	}
}
