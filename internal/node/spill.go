package node

import (
	"context"
	"log/slog"
	"math"
	"runtime/metrics"
	"sync/atomic"
	"time"

	"github.com/harrowgate/tappet/internal/base/arena"
	"github.com/harrowgate/tappet/internal/base/pause"
)

// While a group is frozen for a checkpoint, a scrub, a backup or a copy, all that changes in it is kept as it was too. All frozen states share
// one budget for that, which is what the rest of the process leaves free. Beyond half of it they spill to the disk, and beyond three quarters
// whoever changes a frozen state waits for that. See journal/spilling.md.
const (
	spillTimesFree, brakeTimesFree = 1, 3
	// However little is free, so much is not worth spilling. The bound's fixed part has room for it.
	keptBytesMin = 16 << 20
	// Old pages pile up faster than the heap gives back the memory that its garbage has had. So this much is left for that, or a quarter of a small bound.
	unreturnedBytes = 256 << 20
	// A loop that waits is not heard from, so it waits for no longer than this at a time, even for a disk that has stopped.
	brakeTimeMax = 50 * time.Millisecond
)

// A freezeBudget keeps what frozen states hold within the memory that is free.
type freezeBudget struct {
	// ceiling is the most that the arena, the data on the heap, and the values that frozen states keep, may take together.
	ceiling atomic.Int64

	wake    chan struct{}
	spilled atomic.Pointer[chan struct{}] // It is closed and replaced after each step.
	freed   atomic.Int64                  // This is all that spilling has freed so far.
}

func newFreezeBudget() *freezeBudget {
	b := &freezeBudget{wake: make(chan struct{}, 1)}
	b.ceiling.Store(math.MaxInt64 / 8)
	b.spilled.Store(new(make(chan struct{})))
	return b
}

// exceeded reports whether frozen states keep over so many times what is free.
func (b *freezeBudget) exceeded(times int64) bool {
	u := arena.Measure()
	return u.Kept() > times*max(keptBytesMin, b.ceiling.Load()-u.Used-heapData(u))
}

func heapData(u arena.Usage) int64 { return u.Values + u.KeptValues }

// brake is called by whoever has made frozen states keep another arena.BrakeBytes. If they keep far too much, it waits until twice that has been freed.
func (b *freezeBudget) brake() {
	if !b.wakeIfExceeded() {
		return
	}
	timeout := time.NewTimer(brakeTimeMax)
	defer timeout.Stop()
	for until := b.freed.Load() + 2*arena.BrakeBytes; ; {
		spilled := *b.spilled.Load()
		if b.freed.Load() >= until || !b.exceeded(brakeTimesFree) {
			return
		}
		select {
		case <-spilled:
		case <-timeout.C:
			return
		}
	}
}

func (b *freezeBudget) wakeIfExceeded() bool {
	if !b.exceeded(spillTimesFree) {
		return false
	}
	select {
	case b.wake <- struct{}{}:
	default:
	}
	return true
}

// spill runs until ctx ends.
func (b *freezeBudget) spill(ctx context.Context, open func() (arena.File, error), log *slog.Logger) {
	arena.SetBrake(b.brake)
	defer arena.SetBrake(nil)
	for spiller := (arena.Spiller{Open: open}); ; {
		select {
		case <-ctx.Done():
			return
		case <-b.wake:
		}
		for more := true; more && ctx.Err() == nil && b.exceeded(spillTimesFree); {
			step := spiller.Spill()
			if step.Err != nil {
				log.Warn("a frozen state has neither memory nor a file for its old data, so a checkpoint, scrub, backup or copy may have to begin again; "+
					"give the node more disk or more memory", "error", step.Err)
			}
			b.freed.Add(step.Freed)
			close(*b.spilled.Swap(new(make(chan struct{}))))
			more = step.Written > 0 || step.Freed > 0
		}
	}
}

// follow keeps the ceiling up to date until ctx ends. The heap is measured only by collections, which may be minutes apart.
// So the data in it is counted as it changes, and only the rest, such as logs and buffers, is taken from the last collection.
func (b *freezeBudget) follow(ctx context.Context, bound func() *processBound) {
	heap := []metrics.Sample{{Name: "/gc/cycles/total:gc-cycles"}, {Name: "/gc/heap/live:bytes"}}
	var cycles uint64
	var rest int64
	for going := true; going; going = pause.Until(ctx, pause.Beat(memoryInterval)) {
		u := arena.Measure()
		if metrics.Read(heap); heap[0].Value.Uint64() != cycles {
			cycles, rest = heap[0].Value.Uint64(), max(0, int64(heap[1].Value.Uint64())-heapData(u))
		}
		now := bound()
		b.ceiling.Store(u.Used + now.liveBytesMax(u.Used) - rest - min(unreturnedBytes, now.bytes/4))
		b.wakeIfExceeded()
	}
}
