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

func TestSnapshotsAreLetInOnlyIfAllOfThemFit(t *testing.T) {
	const gib = 1 << 30 // beside which the test's own heap is nothing
	in := &intake{heapBytesMax: 14 * gib}
	fits := func(bytes int64, owed bool) bool {
		release, err := in.reserve(bytes, owed)
		if err == nil {
			release()
		}
		return err == nil
	}
	if fits(15*gib, false) || !fits(15*gib, true) {
		t.Error("a snapshot that does not fit is let in if it is owed a place, and only then")
	}
	release, err := in.reserve(8*gib, false)
	if err != nil {
		t.Fatal(err)
	}
	if fits(8*gib, false) || fits(8*gib, true) || !fits(5*gib, false) {
		t.Error("one that is still arriving was not counted")
	}
	if release(); !fits(8*gib, false) {
		t.Error("its room was not given back")
	}
}
