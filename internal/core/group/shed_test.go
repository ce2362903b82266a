package group

import (
	"runtime"
	"slices"
	"testing"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/consensus"
)

func heapBytes() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

func TestAnIdleGroupKeepsNothingOfItsLastWrite(t *testing.T) {
	const groups, groupBytesMax = 32, 32 << 10
	for name, write := range map[string]command.Batch{
		"large":  manyTimes(7, 1<<20),
		"medium": manyTimes(3, 100<<10),
		"wide":   manyTimes(1000, 1),
	} {
		before := heapBytes()
		rigs := make([]*rig, groups)
		for i := range rigs {
			r := newRig(t, false)
			req := &Request{Batch: write, Caller: make(Signal, 1)}
			r.Submit(req)
			r.commit()
			r.ended(Done, req)
			r.tick()
			r.sent, r.log, r.replay, rigs[i] = nil, nil, consensus.Replay{}, r
		}
		if each := (heapBytes() - before) / groups; each > groupBytesMax {
			t.Errorf("after a %s write each group keeps %d KiB", name, each>>10)
		}
		runtime.KeepAlive(rigs)
	}
}

// manyTimes sets one key so often, and then leaves it empty.
func manyTimes(times, bytes int) command.Batch {
	return command.New("mset", append(slices.Repeat([][]byte{[]byte("k"), make([]byte, bytes)}, times), []byte("k"), nil)...)
}

func TestOnlyAGroupWithSteadyWorkKeepsItsBuffers(t *testing.T) {
	const ticks = 4 * shedTicks
	for every, want := range map[int]struct{ least, most int }{1: {4, 8}, 4: {4, 50}, 10: {ticks, ticks}} {
		var w warmth
		shed := 0
		for tick := range ticks {
			if w.tick(false, uint64(tick/every)) {
				shed++
			}
		}
		if shed < want.least || shed > want.most {
			t.Errorf("with a request in every %d ticks, it shed in %d of %d", every, shed, ticks)
		}
		for range warmthMax - warmthNeeded {
			w.tick(false, w.ops)
		}
		if !w.tick(false, w.ops) {
			t.Errorf("with a request in every %d ticks, it is still warm long after the last", every)
		}
	}
}
