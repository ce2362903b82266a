package arena

import (
	"bytes"
	"math/rand/v2"
	"runtime"
	"sync"
	"testing"
	"time"
)

// An owned block is filled with one byte.
type owned struct {
	Block
	fill byte
}

func (a *Arena) filled(size int, fill byte) *owned {
	o := &owned{fill: fill}
	a.Alloc(&o.Block, size)
	copy(o.Bytes(), bytes.Repeat([]byte{fill}, BlockBytesMax))
	return o
}

func holds(b []byte, fill byte) bool { return bytes.Count(b, []byte{fill}) == len(b) }

func (a *Arena) tidyAll() {
	for a.Untidy() {
		a.Tidy(1)
	}
}

func TestEverySizeHasABlockThatIsLittleLarger(t *testing.T) {
	for size := 1; size <= BlockBytesMax; size++ {
		if fit := Fit(size); fit < size || fit > max(size+size/8+unitBytes, min(size+size/4+unitBytes, size+200), 5*unitBytes) {
			t.Fatalf("%d bytes get a block of %d", size, fit)
		}
	}
}

// Several arenas share the supply, and each has readers on other goroutines, while memory is given back to the system.
func TestBlocksKeepTheirBytesForOwnersAndReaders(t *testing.T) {
	before := Measure().Used
	var all sync.WaitGroup
	for seed := range uint64(4) {
		all.Go(func() { churn(t, rand.New(rand.NewPCG(seed, 1))) })
	}
	all.Go(func() {
		for i := range int64(200) {
			Prepare(i%3<<22, i%3<<23, func(b []byte) { b[0] = 1 })
		}
	})
	if all.Wait(); Measure().Used != before {
		t.Errorf("%d bytes were not given back", Measure().Used-before)
	}
}

func churn(t *testing.T, random *rand.Rand) {
	a := New()
	var blocks []*owned
	var readers sync.WaitGroup
	defer readers.Wait()
	defer a.Close() // Some readers outlast it.
	for step := range 20_000 {
		if growing := step/4000%2 == 0; len(blocks) == 0 || random.IntN(3) > 0 == growing {
			blocks = append(blocks, a.filled(1+random.IntN(BlockBytesMax>>random.IntN(6)), byte(step)))
		} else {
			i, last := random.IntN(len(blocks)), len(blocks)-1
			if !holds(blocks[i].Bytes(), blocks[i].fill) {
				t.Errorf("step %d: a block has changed", step)
				return
			}
			a.Free(blocks[i].Block)
			blocks[i], blocks = blocks[last], blocks[:last]
		}
		if a.Tidy(1); step%700 < 2 {
			reader, seen := a.Freeze(), make([]owned, len(blocks))
			for i, b := range blocks {
				seen[i] = *b
			}
			readers.Go(func() {
				defer reader.End()
				for _, b := range seen {
					if runtime.Gosched(); !holds(b.Bytes(), b.fill) {
						t.Errorf("a block that was frozen at step %d has changed", step)
						return
					}
				}
			})
		}
	}
}

func TestAnArenaShrinksWithItsBlocks(t *testing.T) {
	a := New()
	defer a.Close()
	var kept, dropped []*owned
	for i := range 4000 {
		if b := a.filled(8<<10, byte(i)); i%8 == 0 {
			kept = append(kept, b)
		} else {
			dropped = append(dropped, b)
		}
	}
	full, reader := a.Bytes(), a.Freeze()
	for _, b := range dropped {
		a.Free(b.Block)
	}
	if a.tidyAll(); a.Bytes() < full-heapBytesMax {
		t.Errorf("it went from %d bytes to %d while it had a reader", full, a.Bytes())
	}
	reader.End()
	if a.tidyAll(); a.Bytes() > full/7 {
		t.Errorf("an eighth of the blocks hold %d bytes of %d", a.Bytes(), full)
	}
	for _, b := range kept {
		if !holds(b.Bytes(), b.fill) {
			t.Fatal("a block changed as it was moved")
		}
	}
}

func TestAFewBlocksOfEachSizeTakeNoSlabs(t *testing.T) {
	if Checked {
		t.Skip("this build has every block in a slab")
	}
	a, total := New(), 0
	defer a.Close()
	for _, size := range classBytes {
		a.filled(size, 1)
		total += size
	}
	if a.Bytes() != int64(total) {
		t.Errorf("%d bytes take %d", total, a.Bytes())
	}
}

// A reader that lasts for long must not keep what came and went after it began.
func TestAReaderKeepsOnlyWhatItCanSee(t *testing.T) {
	a := New()
	defer a.Close()
	for range 100 {
		a.filled(BlockBytesMax, 0)
	}
	b, long := a.filled(BlockBytesMax, 1), a.Freeze()
	defer long.End()
	seen, before := b.Bytes(), a.Bytes()
	for range 100 {
		short := a.Freeze()
		if !a.Shared(&b.Block) {
			t.Fatal("a frozen block is not shared")
		}
		a.Move(&b.Block)
		clear(b.Bytes())
		short.End()
		a.Tidy(1)
	}
	if !holds(seen, 1) || a.Shared(&b.Block) || a.Bytes() > before+slabBytes {
		t.Errorf("the reader's block has changed, the new one is shared, or the arena has grown from %d to %d", before, a.Bytes())
	}
}

func TestTheLastUserFreesTheArena(t *testing.T) {
	a := New()
	first := a.Freeze()
	second := first.Share()
	first.End()
	first.End()
	a.Close()
	if a.Close(); a.Users() != 1 {
		t.Errorf("it has %d users while one reads", a.Users())
	}
	if second.End(); a.Users() != 0 {
		t.Errorf("it has %d users at the end", a.Users())
	}
	defer func() {
		if recover() == nil {
			t.Error("a reader that had ended was shared")
		}
	}()
	first.Share()
}

func TestAReaderThatIsDroppedEnds(t *testing.T) {
	if Checked {
		t.Skip("this build shows it as a leak")
	}
	a := New()
	a.Freeze()
	a.Close()
	for began := time.Now(); a.Users() > 0; runtime.GC() {
		if time.Since(began) > time.Minute {
			t.Fatal("it still has a user")
		}
	}
}

func TestAStalePointerFindsPoison(t *testing.T) {
	if !Checked {
		t.Skip("it needs the build tag 'checked'")
	}
	a := New()
	moved, freed, left := a.filled(100, 1), a.filled(100, 1), a.filled(100, 1)
	stale := [][]byte{moved.Bytes(), freed.Bytes()}
	a.Move(&moved.Block)
	if a.Free(freed.Block); !holds(stale[0], 0xdb) || !holds(stale[1], 0xdb) || !holds(moved.Bytes(), 1) {
		t.Error("a block that was moved or freed is as it was")
	}
	if a.Close(); !holds(left.Bytes(), 0xdb) {
		t.Error("a closed arena's block is as it was")
	}
}

func TestPrepareKeepsWhatIsReadyWithinBounds(t *testing.T) {
	Prepare(0, 0, nil)
	touched := 0
	if Prepare(20<<20, 40<<20, func(b []byte) { touched += len(b) }); Measure().Ready < 20<<20 || int64(touched) != Measure().Ready {
		t.Errorf("%d bytes are ready, and %d were touched", Measure().Ready, touched)
	}
	if Prepare(0, 1<<20, nil); Measure().Ready != 1<<20 {
		t.Errorf("%d bytes are still ready", Measure().Ready)
	}
}

func TestASmallArenaMakesNoGarbage(t *testing.T) {
	if Checked {
		t.Skip("this build keeps its slabs on Go's heap")
	}
	a, b := New(), new(Block)
	defer a.Close()
	a.Alloc(b, 5000)
	if allocations := testing.AllocsPerRun(1000, func() { a.Move(b) }); allocations > 0 {
		t.Errorf("each move makes %v allocations", allocations)
	}
}
