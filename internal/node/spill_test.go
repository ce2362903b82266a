package node

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harrowgate/tappet/internal/base/arena"
)

// A slowFile takes 100 MB a second, and keeps nothing.
type slowFile struct {
	arena.File
	written *atomic.Int64
}

func (f slowFile) Close() {}

func (f slowFile) WriteAt(p []byte, _ int64) (int, error) {
	time.Sleep(time.Duration(len(p)) * 10 * time.Nanosecond)
	f.written.Add(int64(len(p)))
	return len(p), nil
}

// changeAllWhileFrozen has a writer that takes no time change every block of an arena, with so much memory free.
func changeAllWhileFrozen(t *testing.T, bytes, free int64) (grownMost, written int64, waited time.Duration) {
	if arena.Checked {
		t.Skip("this build's arena is on the heap")
	}
	synctest.Test(t, func(t *testing.T) {
		a, blocks := arena.New(), make([]arena.Block, bytes/arena.BlockBytesMax)
		defer a.Close()
		for i := range blocks {
			a.Alloc(&blocks[i], arena.BlockBytesMax)
		}
		before, b, file := arena.Measure(), newFreezeBudget(), slowFile{written: new(atomic.Int64)}
		b.ceiling.Store(before.Used + heapData(before) + free)
		ctx, stop := context.WithCancel(t.Context())
		var spiller sync.WaitGroup
		spiller.Go(func() { b.spill(ctx, func() (arena.File, error) { return file, nil }, slog.New(slog.DiscardHandler)) })
		synctest.Wait()

		reader, began := a.Freeze(), time.Now()
		defer reader.End()
		for i := range blocks {
			a.Move(&blocks[i])
			grownMost = max(grownMost, arena.Measure().Used-before.Used)
		}
		waited = time.Since(began)
		stop()
		spiller.Wait()
		written = file.written.Load()
	})
	return grownMost, written, waited
}

// B3000 to B3002.
func TestAWriterThatOutrunsTheDiskIsSlowedWithinTheMemoryThatIsFree(t *testing.T) {
	const bytes, free = 400 << 20, 100 << 20
	grown, written, waited := changeAllWhileFrozen(t, bytes, free)
	if grown > free || written < bytes-free || waited > 5*time.Second {
		t.Errorf("the arena grew by %d MiB, %d were spilled, and the writer waited for %v", grown>>20, written>>20, waited)
	}
}

func TestNothingIsSpilledOrSlowedWhileHalfOfTheMemoryIsFree(t *testing.T) {
	if _, written, waited := changeAllWhileFrozen(t, 100<<20, 210<<20); written > 0 || waited > 0 {
		t.Errorf("%d bytes were spilled, and the writer waited for %v", written, waited)
	}
}
