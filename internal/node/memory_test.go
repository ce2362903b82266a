package node

import (
	"cmp"
	"log/slog"
	"math"
	"runtime"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harrowgate/tappet/internal/base/arena"
	"github.com/harrowgate/tappet/internal/node/loop"
)

// B3400. These are the limits of release 1.2.0, so a node that is upgraded takes writes as it did.
func TestTheDefaultLimitFitsTheMachineAndIsNoLowerThanItWas(t *testing.T) {
	for machine, wasMiB := range map[int64]int64{1 << 30: 136, 4 << 30: 1058, 5 << 30: 1820, 8 << 30: 4278, 16 << 30: 10831, 64 << 30: 50153} {
		b := boundIn(machine, 0)
		if b.dataBytes>>20 < wasMiB || neededBytes(b.dataBytes) > b.bytes || b.bytes > usable(machine) || b.bytes < machine/8*7 {
			t.Errorf("in %d MiB, the limit is %d MiB, and the process may hold %d", machine>>20, b.dataBytes>>20, b.bytes>>20)
		}
	}
	if dataBytesIn(128<<20) <= 0 || DefaultMemoryBytes(1000) <= 0 {
		t.Error("a small share leaves no room for data")
	}
}

func nodeWith(bound processBound) *node {
	n := &node{config: Config{Log: slog.New(slog.DiscardHandler)}}
	n.bound.Store(&bound)
	return n
}

// watch returns what the node tells its loop.
func watch(t *testing.T, n *node) <-chan loop.Memory {
	told := make(chan loop.Memory)
	go n.watchMemory(t.Context(), n.memory(), func(m loop.Memory) {
		select {
		case told <- m:
		case <-t.Context().Done():
		}
	})
	return told
}

// B3003.
func TestANodeFollowsTheMemoryOfItsContainer(t *testing.T) {
	for _, chosen := range []int64{0, 5 << 30} {
		synctest.Test(t, func(t *testing.T) {
			n := nodeWith(boundIn(64<<30, chosen))
			n.config.MemoryBytesMax = chosen
			told, sizes := watch(t, n), make(chan int64)
			go n.followMachine(t.Context(), 64<<30, func() (int64, error) {
				select {
				case size := <-sizes:
					return size, nil
				default:
					return 1 << 40, syscall.EMFILE
				}
			})
			for _, size := range []int64{8 << 30, 12 << 30} {
				time.Sleep(3 * machineInterval) // The limit cannot be read meanwhile.
				sizes <- size
				want := loop.Memory{DataBytesMax: cmp.Or(chosen, dataBytesIn(size)), RoomBytes: usable(size) - memoryFixedBytes}
				if got := <-told; got.DataBytesMax != want.DataBytesMax || want.RoomBytes-got.RoomBytes > 2 || got.RoomBytes > want.RoomBytes {
					t.Errorf("in %d GiB the loop was told %+v, and not %+v", size>>30, got, want)
				}
			}
		})
	}
}

func TestMemoryThatNobodyCountsIsNoticedAndSoIsItsEnd(t *testing.T) {
	n := nodeWith(processBound{bytes: 140 << 20})
	told := watch(t, n)
	held := make([]byte, n.bound.Load().heapBytes(0))
	runtime.GC()
	if !(<-told).Short {
		t.Error("it was not noticed")
	}
	runtime.KeepAlive(held)
	if (<-told).Short {
		t.Error("its end was not noticed")
	}
}

func TestTheArenaCountsTowardsTheBound(t *testing.T) {
	b := processBound{bytes: 256 << 20, asked: math.MaxInt64}
	if alone, beside := b.collectorLimit(0, 0), b.collectorLimit(64<<20, 0); alone-beside < 50<<20 || b.collectorLimit(1<<30, 8<<20) < 64<<20 {
		t.Errorf("the collector may use %d MiB, and %d beside 64 in the arena, or next to nothing past the bound", alone>>20, beside>>20)
	}
	if arena.Checked {
		t.Skip("this build's arena is on the heap")
	}
	a := arena.New()
	for a.Bytes() < 200<<20 {
		a.Alloc(new(arena.Block), arena.BlockBytesMax)
	}
	told := watch(t, nodeWith(b))
	if !(<-told).Short {
		t.Error("it was not noticed")
	}
	if a.Close(); (<-told).Short {
		t.Error("its end was not noticed")
	}
}
