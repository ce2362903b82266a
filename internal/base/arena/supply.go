package arena

import (
	"fmt"
	"math/bits"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// This file is the process's supply of slabs. To take one or give it back is an atomic operation on a bitmap.

const (
	regionSlabs = 64
	regionBytes = regionSlabs * slabBytes
	wholeRegion = 1<<regionSlabs - 1
)

// A region is a mapping, which is never undone. Each of its slabs has a bit in at most one of the two maps, and with none it is in use.
type region struct {
	bytes []byte
	ready atomic.Uint64 // These are free, and have memory behind them.
	bare  atomic.Uint64 // These are free, and have none.
	index int64
}

var supply struct {
	regions atomic.Pointer[[]*region]
	mapping sync.Mutex // It is held to add a region, which takes a lock in the kernel anyway. Prepare does that ahead of the need.

	ready, bare stock
	used        atomic.Int64 // In slabs.
}

// A stock sums up one of the two maps of all regions.
type stock struct {
	slabs atomic.Int64
	from  atomic.Int64 // A search begins at this region, as it is likely the lowest that has any.
}

func regions() []*region {
	if all := supply.regions.Load(); all != nil {
		return *all
	}
	return nil
}

func (r *region) mapOf(s *stock) *atomic.Uint64 {
	if s == &supply.ready {
		return &r.ready
	}
	return &r.bare
}

// put adds some of a region's slabs to the stock.
func (s *stock) put(r *region, slabs uint64) {
	r.mapOf(s).Or(slabs)
	s.slabs.Add(int64(bits.OnesCount64(slabs)))
	if r.index < s.from.Load() {
		s.from.Store(r.index)
	}
}

// takeFrom takes up to so many of a region's slabs, the lowest first.
func (s *stock) takeFrom(r *region, most int) uint64 {
	for free := r.mapOf(s); ; {
		before := free.Load()
		rest := before
		for n := 0; n < most && rest != 0; n++ {
			rest &= rest - 1
		}
		if before == 0 {
			return 0
		} else if free.CompareAndSwap(before, rest) {
			s.slabs.Add(-int64(bits.OnesCount64(before ^ rest)))
			return before ^ rest
		}
	}
}

// take takes up to so many slabs of one region. That is nil if it has found none.
func (s *stock) take(most int) (*region, uint64) {
	all, from := regions(), s.from.Load()
	for i := int64(0); i < int64(len(all)) && s.slabs.Load() > 0; i++ {
		r := all[(from+i)%int64(len(all))]
		if slabs := s.takeFrom(r, most); slabs != 0 {
			s.from.CompareAndSwap(from, r.index)
			return r, slabs
		}
	}
	return nil, 0
}

// takeBare maps another region if it must. Like Go's own allocator, it ends the process if the system refuses.
func takeBare(most int) (*region, uint64) {
	for {
		if r, slabs := supply.bare.take(most); r != nil {
			return r, slabs
		}
		bytes, err := unix.Mmap(-1, 0, regionBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
		if err != nil {
			panic(fmt.Sprintf("the system has no more memory for keys and values (%v); give the node more, or lower --memory-bytes", err))
		}
		useHugePages(bytes, true)
		supply.mapping.Lock()
		r := &region{bytes: bytes, index: int64(len(regions()))}
		supply.regions.Store(new(append(regions(), r)))
		supply.mapping.Unlock()
		supply.bare.put(r, wholeRegion)
	}
}

// Prepare has the system supply memory until at least the first amount is ready, and gives it back what is ready beyond the second.
// On a virtual machine a new huge page can take 10 ms, and otherwise an arena's owner would wait for it.
// The function is given addresses that nobody uses, and must write to each page of them.
func Prepare(bytesMin, bytesMax int64, touch func([]byte)) {
	for lacking := bytesMin - Measure().Ready; lacking > 0; {
		r, slabs := takeBare(regionSlabs)
		if r.bare.Load() == 0 {
			useHugePages(r.bytes, true)
		}
		r.eachRun(slabs, touch)
		supply.ready.put(r, slabs)
		lacking -= int64(bits.OnesCount64(slabs)) * slabBytes
	}
	all := regions()
	for i := len(all) - 1; i >= 0 && Measure().Ready-bytesMax >= slabBytes; i-- {
		r := all[i]
		if slabs := supply.ready.takeFrom(r, int((Measure().Ready-bytesMax)/slabBytes)); slabs != 0 {
			useHugePages(r.bytes, false) // Or the kernel would fill the holes again.
			r.eachRun(slabs, giveBack)
			supply.bare.put(r, slabs)
		}
	}
}

// eachRun visits the bytes of some slabs, with neighbours together.
func (r *region) eachRun(slabs uint64, visit func([]byte)) {
	for slabs != 0 {
		first := bits.TrailingZeros64(slabs)
		count := bits.TrailingZeros64(^(slabs >> first))
		visit(r.bytes[first*slabBytes:][:count*slabBytes])
		slabs &^= (1<<count - 1) << first
	}
}

func giveBack(b []byte) { _ = unix.Madvise(b, unix.MADV_DONTNEED) } // If that fails, the memory only stays resident.
