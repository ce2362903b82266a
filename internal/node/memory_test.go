package node

import (
	"log/slog"
	"runtime"
	"testing"
)

func TestTheDefaultLimitFitsTheMachine(t *testing.T) {
	for _, machine := range []int64{1 << 30, 4 << 30, 1 << 40} {
		data := dataBytesIn(machine)
		if bound := memoryFactor*data + memoryFixedBytes; bound > usable(machine) || bound < machine/2 {
			t.Errorf("in %d MiB, the limit is %d MiB, and the process may hold %d", machine>>20, data>>20, bound>>20)
		}
	}
	if dataBytesIn(128<<20) <= 0 || DefaultMemoryBytes(1000) <= 0 {
		t.Error("a small share leaves no room for data")
	}
}

func TestMemoryThatNobodyCountsIsNoticedAndSoIsItsEnd(t *testing.T) {
	n := &node{config: Config{Log: slog.New(slog.DiscardHandler)}, heapBytesMax: 64 << 20}
	told := make(chan bool)
	go n.watchMemory(t.Context(), func(short bool) { told <- short })
	held := make([]byte, n.heapBytesMax)
	runtime.GC()
	if !<-told {
		t.Error("it was not noticed")
	}
	runtime.KeepAlive(held)
	if <-told {
		t.Error("its end was not noticed")
	}
}
