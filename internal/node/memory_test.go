package node

import (
	"log/slog"
	"math"
	"runtime"
	"testing"

	"github.com/harrowgate/tappet/internal/base/arena"
)

func TestTheDefaultLimitFitsTheMachine(t *testing.T) {
	for _, machine := range []int64{1 << 30, 4 << 30, 5 << 30, 64 << 30, 1 << 40} {
		data := dataBytesIn(machine)
		if bound := neededBytes(data); bound > usable(machine) || bound < machine/2 {
			t.Errorf("in %d MiB, the limit is %d MiB, and the process may hold %d", machine>>20, data>>20, bound>>20)
		}
	}
	if data := dataBytesIn(64 << 30); data < 48<<30 {
		t.Errorf("a machine of 64 GiB takes only %d MiB", data>>20)
	}
	if dataBytesIn(128<<20) <= 0 || DefaultMemoryBytes(1000) <= 0 {
		t.Error("a small share leaves no room for data")
	}
}

func TestMemoryThatNobodyCountsIsNoticedAndSoIsItsEnd(t *testing.T) {
	n := &node{config: Config{Log: slog.New(slog.DiscardHandler)}, bound: processBound{bytes: 140 << 20}}
	told := make(chan bool)
	go n.watchMemory(t.Context(), func(short bool) { told <- short })
	held := make([]byte, n.bound.heapBytes(0))
	runtime.GC()
	if !<-told {
		t.Error("it was not noticed")
	}
	runtime.KeepAlive(held)
	if <-told {
		t.Error("its end was not noticed")
	}
}

func TestTheArenaCountsTowardsTheBound(t *testing.T) {
	n := &node{config: Config{Log: slog.New(slog.DiscardHandler)}, bound: processBound{256 << 20, math.MaxInt64}}
	if alone, beside := n.bound.collectorLimit(0, 0), n.bound.collectorLimit(64<<20, 0); alone-beside < 50<<20 || n.bound.collectorLimit(1<<30, 8<<20) < 64<<20 {
		t.Errorf("the collector may use %d MiB, and %d beside 64 in the arena, or next to nothing past the bound", alone>>20, beside>>20)
	}
	if arena.Checked {
		t.Skip("this build's arena is on the heap")
	}
	told, a := make(chan bool), arena.New()
	for a.Bytes() < 200<<20 {
		a.Alloc(new(arena.Block), arena.BlockBytesMax)
	}
	go n.watchMemory(t.Context(), func(short bool) { told <- short })
	if !<-told {
		t.Error("it was not noticed")
	}
	if a.Close(); <-told {
		t.Error("its end was not noticed")
	}
}
